//! Whether a member may have voted in its view after that had ended, and the versions by which that can be told.
//!
//! That takes a majority of machines that were restored with their memory. One of them is among the view's [`Promisers`].

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::task::Poll;

use super::mvcc::layout::{Timeline, end_of_bucket, parse, whole_buckets};
use super::mvcc::range_tombstones::RangeTombstones;
use super::mvcc::versions;
use super::replicas::Replicas;
use super::server::Server;
use super::state::{Contents, Replica};
use crate::io::Io;
use crate::types::{Direction, Heads, Key, KeyRange, Table, Timestamp};
use crate::wire::{Ballot, Finding, Promisers, TxnId, VersionId, View};

/// The newest version alone tells the lines apart, but a few more may still do so once it has been overwritten.
const VERSIONS_COMPARED: usize = 16;
const VERSIONS_SEARCHED_AT_ONCE: usize = 1 << 16;
/// A view whose end takes more ballots than these is rare, and the later ones are told by their rounds.
const PROMISES_KEPT: usize = 32;

/// Why a member has to compare its copy with a later view's, before it may adopt that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Suspicion {
    /// Nothing shows that it has been restored, but the line has gone on without it.
    Behind,
    /// Its seat has made a promise that this disk lacks, as any old copy may.
    OldDisk,
    /// It lacks that promise although it has run on, or has a good boot token. So either its memory was restored, or its
    /// disk has run twice.
    OldMemory,
}

/// How far [`Replica::newest_versions`] has got.
#[derive(Debug, Default)]
pub(crate) struct NewestSearch {
    cursor: Vec<u8>,
    found: BTreeSet<VersionId>,
}

impl Replica {
    pub(super) fn promise(&mut self, ballot: Ballot) {
        assert!(ballot >= self.promised, "an acceptor never takes a promise back");
        if ballot > self.promised && self.promises.len() < PROMISES_KEPT {
            self.promises.push(ballot.digest());
        }
        self.promised = ballot;
    }

    fn remembers(&self, promisers: &Promisers) -> bool {
        self.promised.round >= promisers.round
            && (self.promises.contains(&promisers.ballot) || self.promises.len() == PROMISES_KEPT)
    }

    /// Gives the promises that began the line of `later`, if the copy has yet to be compared with that.
    pub fn suspicion_before(&self, io: &Io, later: &View) -> Option<(Promisers, Suspicion)> {
        let (promisers, arc) = (self.entry_in(later)?.promisers, self.view.arc_of(io.me.peer.id)?);
        let is_settled = [self.outlived, self.accounted_for].contains(&Some(promisers));
        let may_have_voted = self.is_complete(io.me) && self.halted_by.is_none();
        if is_settled || !may_have_voted || !promisers.includes(arc) {
            return None;
        }
        let suspicion = if promisers.round == 0 || self.remembers(&promisers) {
            // The members of the very next view may all be waiting here, and the copy goes on in it.
            let is_next = later.ancestry.has_parent(self.view.id());
            (!is_next || !later.mentions(io.me.peer.id)).then_some(Suspicion::Behind)?
        } else if io.disk.has_token_of(self.view.members[arc].incarnation) {
            Suspicion::OldMemory
        } else {
            Suspicion::OldDisk
        };
        Some((promisers, suspicion))
    }

    /// Whether a comparison has left it with writes that the line of `later` may lack.
    pub(super) fn has_outlived_view_for(&self, later: &View) -> bool {
        self.entry_in(later).is_some_and(|entry| self.outlived == Some(entry.promisers))
    }

    /// The record is saved with the first version of each bucket, so a restart still knows where the newest are listed.
    pub(super) fn note_version(&mut self, io: &mut Io, key: &Key, at: Timestamp) {
        let before = self.newest_at;
        if at > before {
            let had_stored = self.has_stored_in_view;
            (self.newest_at, self.newest_key, self.has_stored_in_view) = (at, Some(key.clone()), true);
            if at > end_of_bucket(before) || !had_stored {
                self.save(io);
            }
        }
    }

    /// For a version that it did not have before. A decision still takes effect in a view that has ended.
    pub(super) fn void_comparison(&mut self) {
        self.versions_stored += 1;
        self.accounted_for = None;
    }

    /// Whether it may have a version that it has not got from a full copy.
    pub fn has_taken_writes(&self) -> bool {
        self.newest_at > Timestamp::ZERO
    }

    /// The last few that it has stored, the newest first. There are none if a split has taken all those of the last second.
    /// Pending if that second has so many that it has only moved `search` on.
    pub fn newest_versions(&self, io: &Io, search: &mut NewestSearch) -> Poll<Vec<VersionId>> {
        if !self.has_taken_writes() {
            return Poll::Ready(Vec::new());
        }
        let (at, found) = (self.newest_at, &mut search.found);
        let (after, until) = (whole_buckets(at.previous()), end_of_bucket(at));
        found.extend(
            self.newest_key.clone().map(|key| VersionId { at, key }).filter(|_| search.cursor.is_empty()),
        );
        let bucket = Timeline { table: Table::ChangeIndex, range: &self.range, after, until };
        let mut allowance = 0..VERSIONS_SEARCHED_AT_ONCE;
        let stopped_at = bucket.scan(io.disk.store(), &search.cursor, |entry| {
            if allowance.next().is_none() {
                return ControlFlow::Break(());
            }
            found.insert(VersionId { at: entry.at, key: entry.key() });
            if found.len() > VERSIONS_COMPARED {
                found.pop_first();
            }
            ControlFlow::Continue(())
        });
        let Some(cursor) = stopped_at else { return Poll::Ready(found.iter().rev().cloned().collect()) };
        search.cursor = cursor;
        Poll::Pending
    }

    /// The newest version of each of so many keys. An older one is never denied by a line that admits this one.
    pub fn current_versions(
        &self,
        io: &Io,
        dropped: &RangeTombstones,
        from: Key,
        limit: usize,
    ) -> Vec<VersionId> {
        let (rest, mut found) = (KeyRange { start: from, end: self.range.end.clone() }, Vec::new());
        versions::scan_current(
            &Heads(&dropped.mask(io.disk.store(), Timestamp::MAX)),
            &rest,
            Direction::Ascending,
            |key, record| {
                found.push(VersionId { at: parse(record).0.at, key: Key::copy_from_slice(key) });
                if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            },
        );
        found
    }

    /// Looks for a version that somebody else holds.
    pub fn find(&self, io: &Io, dropped: &RangeTombstones, VersionId { at, key }: &VersionId) -> Finding {
        if self.contents != Contents::Whole || self.has_hole_in(&crate::types::KeyRange::single(key)) {
            return Finding::Unresolved;
        }
        if versions::exact(&Heads(io.disk.store()), key.clone(), *at).is_some()
            || dropped.hiding(key, at.previous(), *at).is_some()
        {
            return Finding::Present;
        }
        let may_be_garbage = *at <= self.watermarks.history_gc_ts.max(self.watermarks.tombstone_gc_ts)
            && versions::newest(io, key).is_none_or(|newest| newest.at > *at);
        // That an operator has given up writes excuses no gap, since this one may have been made after that word.
        if *at > self.watermarks.resolved_ts {
            Finding::Unresolved
        } else if may_be_garbage {
            Finding::Collected
        } else {
            Finding::Absent
        }
    }
}

impl Server {
    /// The timestamp of a commit that was accepted here, if the anchor's replica has met a view that it does not adopt. A client
    /// may have been told of it. That view's line would abort it for never having heard of it, so its word is not taken.
    pub fn disputed_commit(&self, id: TxnId) -> Option<Timestamp> {
        let VersionId { at, key } = self.manager.accepted_commit(id)?;
        self.replicas.get(&key)?.outranked_by.is_some().then_some(at)
    }

    /// Those that have locked writes in `range`, each with its timestamp.
    pub fn disputed_writers(&self, range: &KeyRange) -> impl Iterator<Item = (TxnId, Timestamp)> {
        // A busy range has thousands of writers, and a dispute is rare.
        let has_any = self.replicas.iter().any(|replica| replica.outranked_by.is_some());
        let writers = has_any.then(|| self.participant.intents.writers_in(range)).into_iter().flatten();
        writers.filter_map(|lock| Some((lock.id, self.disputed_commit(lock.id)?)))
    }
}

impl Replicas {
    /// The resolved timestamp of an idle segment stands still, unless something waits for it.
    pub fn resolve_past(&mut self, key: &Key, at: Timestamp) {
        if let Some(replica) = self.get_mut(key) {
            replica.last_activity_ts = replica.last_activity_ts.max(at);
        }
    }

    /// The copy has nothing that the line which began with these promises lacks.
    pub fn note_accounted_for(&mut self, key: &Key, promisers: Promisers) {
        if let Some(replica) = self.get_mut(key) {
            replica.accounted_for = Some(promisers);
        }
    }

    /// The copy is kept against that line, in later runs too.
    pub fn note_outlived(&mut self, io: &mut Io, key: &Key, promisers: Promisers) {
        if let Some(replica) = self.get_mut(key) {
            replica.outlived = Some(promisers);
            replica.save(io);
            io.disk.sync_by(io.now);
        }
    }
}
