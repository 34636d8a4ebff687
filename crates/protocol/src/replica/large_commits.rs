//! Stores the versions of a large commit over several turns, before its decision is carried out.
//!
//! The locks stay until then. A replica that has both an intent and some of its versions is nothing new, since anti-entropy or
//! a crash can leave it so.

use super::replicas::Replicas;
use super::server::Server;
use crate::io::Io;
use crate::types::keys::successor;
use crate::types::{Key, KeyRange, Space};
use crate::wire::{CommitNote, Decision, Request, ViewRef, Write};

impl Replicas {
    /// Writes that were not locked here are taken only in the view that was named, since any other may be of another line.
    pub(super) fn takes_unlocked_writes_for(&self, segment: &ViewRef) -> bool {
        self.get(&segment.key).is_some_and(|it| it.view.id() == segment.id() && it.is_intact())
    }
}

impl Server {
    /// Stores a page of the versions that a `Decide` would, beginning at the key `from`. Gives the key at which to go on, or
    /// nothing once the request should be served.
    pub fn store_ahead(
        &mut self,
        io: &mut Io,
        segment: &ViewRef,
        request: &Request,
        from: Key,
    ) -> Option<Key> {
        let Request::Decide { id, scope, decision, writes, note } = request else { return None };
        let Decision::Commit { at, .. } = **decision else { return None };
        let Self { participant, replicas, .. } = self;
        let rest = scope.intersect(&KeyRange { start: from, ..KeyRange::ALL });
        let intent = participant.intents.of(*id).find(|it| !it.part.writes_within(&rest).is_empty());
        let sent = || writes.as_ref().filter(|_| replicas.takes_unlocked_writes_for(segment));
        let all = intent.map(|it| &it.part.writes).or_else(sent)?;
        let page = rest.slice_of(all, |write| &write.key).chunks(io.tuning.page_rows).next()?;
        let next = successor(&page.last()?.key);
        let range = KeyRange::new(page[0].key.clone(), next.clone());
        // A batch's writes of one key belong together.
        let page = range.slice_of(all, |write| &write.key);
        let rows = Vec::from_iter(decision.rows(page));

        let lacks_room =
            intent.is_none() && io.disk.space() >= Space::Scarce && page.iter().any(Write::needs_room);
        if lacks_room
            || !rows.iter().all(|row| replicas.get(&row.key).is_some_and(|it| it.takes(row.version.at)))
        {
            return Some(next);
        }
        let logged = intent.filter(|_| page.iter().any(|write| write.value.is_some()));
        let logged = logged.into_iter().flat_map(|intent| intent.logged_writes());
        let sources = logged.skip_while(|(write, _)| write.key < range.start).map(|(_, source)| source);
        let mut sources = Vec::from_iter(sources.take(rows.len())).into_iter();

        // Even a commit without other parts is now torn on this disk for a while. It comes without a note, but with its whole decision.
        participant.commit_notes.add(io, note.clone().or_else(|| CommitNote::of(*id, decision))?);
        for row in &rows {
            participant.apply_row(io, replicas, row, sources.next().flatten());
        }
        participant.stored_ahead.note((*id, at), range);
        Some(next)
    }
}
