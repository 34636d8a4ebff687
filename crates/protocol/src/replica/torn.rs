//! Names the commits that a recovery may keep only in part, as far as this node knows of them.
//!
//! A note that is still here shows that some member never confirmed its commit. The range that lost its majority may have nothing of
//! that commit left, and then only the nodes of its other parts can tell of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use super::mvcc::layout::Timeline;
use super::server::Server;
use crate::io::Io;
use crate::types::reserved::TICKETS;
use crate::types::timeline_key::bucket_of;
use crate::types::transitions::Transition;
use crate::types::{Key, KeyRange, Loss, Table, Timestamp};
use crate::wire::CommitNote;

/// The ring is paused meanwhile. Beyond these limits, a commit's revision has to lead to its other keys.
const MOST_ROWS_READ: usize = 1 << 20;
const MOST_KEYS_OF_A_COMMIT: usize = 1024;

impl Server {
    pub fn log_commits_at_risk(&self, io: &mut Io, losses: &[Loss]) {
        let may_lose =
            |range: &KeyRange, at| losses.iter().any(|it| at > it.kept_to && it.range.overlaps(range));
        let outcomes = self.outcomes();
        // The managers may yet commit these.
        let proposed = outcomes.accepted.iter().filter_map(|(id, _, (_, votes))| {
            let note = CommitNote::of(*id, &votes.decision())?;
            (votes.0.len() > 1 && votes.0.iter().any(|vote| may_lose(&vote.scope, note.at))).then_some(note)
        });
        let is_at_risk = |note: &CommitNote| match note.writes() {
            Some(writes) => writes.ranges().any(|range| may_lose(range, note.at)),
            None => may_lose(&KeyRange::ALL, note.at),
        };
        let mut notes =
            Vec::from_iter(outcomes.committed.iter().filter(|it| is_at_risk(it)).cloned().chain(proposed));
        notes.sort_by_key(|note| (note.at, note.id));
        notes.dedup_by_key(|note| note.id);

        let mut rows_left = MOST_ROWS_READ;
        for notes in notes.chunk_by(|one, next| bucket_of(one.at) == bucket_of(next.at)) {
            let after =
                notes.iter().map(|it| it.id.first_revision(it.at).previous()).min().unwrap_or_default();
            let written = keys_written(io, after, notes[notes.len() - 1].at, &mut rows_left);
            for note in notes {
                let stored = written.range(note.id.first_revision(note.at)..=note.at).flat_map(|it| it.1);
                let locked = self.participant.intents.of(note.id).flat_map(|it| it.part.keys_of_writes());
                let overwritten = note.key_metas().iter().map(|it| &it.key);
                let keys = stored.chain(locked).chain(overwritten).filter(|key| !key.starts_with(TICKETS));
                let keys =
                    BTreeSet::from_iter(keys).into_iter().take(MOST_KEYS_OF_A_COMMIT).cloned().collect();
                let ranges = note.writes().into_iter().flat_map(|it| it.ranges()).cloned().collect();
                io.log(Transition::KeptInPart { revisions: vec![(note.at, keys)], ranges });
            }
        }
    }
}

/// It finds none once the history of that time has been collected.
fn keys_written(
    io: &Io,
    after: Timestamp,
    until: Timestamp,
    rows_left: &mut usize,
) -> BTreeMap<Timestamp, Vec<Key>> {
    let index = Timeline { table: Table::ChangeIndex, range: &KeyRange::ALL, after, until };
    let (mut written, mut next) = (BTreeMap::<_, Vec<_>>::new(), Some(Vec::new()));
    while let Some(from) = next.filter(|_| *rows_left > 0) {
        next = index.scan(io.disk.store(), &from, |entry| {
            written.entry(entry.at).or_default().push(entry.key());
            *rows_left -= 1;
            if *rows_left > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
    }
    written
}
