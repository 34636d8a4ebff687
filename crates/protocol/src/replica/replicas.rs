//! Every segment that this node holds or has held, and the one place where a request's epoch is checked.
//!
//! Only this layer can borrow a replica to change it, so nothing outside it can set the right to vote.
//!
//! Adopting a view seals the one before: from then on the old epoch gets no answer here.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use super::state::{Contents, PREFIX, PREFIX_END, Replica};
use super::stats::history_size;
use crate::io::Io;
use crate::types::{Bug, Change, Direction, Key, KeyRange, RangeMap, Store, Table, decode};
use crate::wire::{Ballot, Epoch, Load, Predecessor, Reply, View, ViewRef, Watermarks};
use crate::witness::Lineage;

#[derive(Debug, Default)]
pub(crate) struct Replicas(RangeMap<Replica>);

impl Replicas {
    pub fn load(io: &Io) -> Self {
        let mut replicas = Self::default();
        for mut replica in Self::stored_in(io.disk.store()) {
            if io.planted(Bug::TrustOldDisk)
                && let Some(arc) = replica.view.arc_of(io.me.peer.id)
            {
                Arc::make_mut(&mut replica.view).members[arc].incarnation = io.me.incarnation;
                replica.vote.caught_up_this_run = true;
            }
            replicas.0.insert(replica);
        }
        for batch in history_size::load(io) {
            if let Some(replica) = replicas.get_mut(&batch.key).filter(|it| it.contents != Contents::Nothing)
            {
                replica.stats.history.restore(batch);
            }
        }
        replicas
    }

    pub fn stored_in(store: &dyn Store) -> Vec<Replica> {
        let mut replicas = Vec::new();
        store.scan(Table::Meta, PREFIX, Some(PREFIX_END), Direction::Ascending, &mut |_, record| {
            // Before disk format 13 a record ends before `repair_round`, which is then zero.
            replicas.push(decode(&[record, &[0]].concat()));
            ControlFlow::Continue(())
        });
        replicas
    }

    pub fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.0.iter()
    }

    /// The replicas whose views name this node, each with its arc.
    pub fn seats(&self, io: &Io) -> impl Iterator<Item = (&Replica, usize)> + use<'_> {
        let me = io.me.peer.id;
        self.iter().filter_map(move |replica| Some((replica, replica.view.arc_of(me)?)))
    }

    pub fn seat_at(&self, io: &Io, key: &Key) -> Option<(&Replica, usize)> {
        self.get(key).and_then(|replica| Some((replica, replica.view.arc_of(io.me.peer.id)?)))
    }

    pub fn load_of_seats(&self, io: &Io) -> Load {
        self.seats(io).map(|(seat, _)| seat.load()).sum()
    }

    pub fn overlapping<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a Replica> {
        self.0.overlapping(range)
    }

    pub fn get(&self, key: &Key) -> Option<&Replica> {
        self.0.get(key)
    }

    /// The replica whose range ends at `key`.
    pub fn below(&self, key: &Key) -> Option<&Replica> {
        self.0.below(key)
    }

    /// Takes what lies in `range` out of memory.
    pub(super) fn carve(&mut self, range: &KeyRange) -> Vec<Replica> {
        self.0.carve(range)
    }

    pub(super) fn get_mut(&mut self, key: &Key) -> Option<&mut Replica> {
        self.0.get_mut(key)
    }

    /// Takes in the work of the tick that has just ended, if this node serves the segment.
    pub fn measure_traffic(&mut self, io: &Io, key: &Key, elapsed: Duration) {
        if let Some(replica) = self.get_mut(key).filter(|replica| replica.is_serving(io.me)) {
            replica.stats.traffic.tick(elapsed);
        }
    }

    /// Runs at every tick, so that old versions stop counting once they have expired.
    pub fn review_history_sizes(&mut self, io: &mut Io) {
        let sizes = self.0.iter_mut().map(|replica| {
            replica.stats.history.expire(replica.watermarks.history_gc_ts);
            &mut replica.stats.history
        });
        history_size::save(io, &mut Vec::from_iter(sizes));
    }

    /// Notes that this run is about to propose itself for a seat.
    pub fn note_candidacy(&mut self, io: &mut Io, lineage: &Lineage, key: &Key) {
        let is_listed = |run| lineage.witnesses_since(run).is_some();
        if let Some(replica) = self.get_mut(key).filter(|it| !it.candidate_in.is_some_and(is_listed)) {
            replica.candidate_in = Some(io.me.incarnation);
            replica.save(io);
        }
    }

    /// Starts a segment's statistics from another replica's.
    pub fn expect_traffic(&mut self, key: &Key, work: u64) {
        if let Some(replica) = self.get_mut(key) {
            replica.stats.traffic.expect(work);
        }
    }

    pub fn epoch_at(&self, key: &Key) -> Epoch {
        self.get(key).map(|replica| replica.view.epoch).unwrap_or_default()
    }

    /// The replica that may serve a request for `segment`, or the reply that turns the request away.
    pub(super) fn admit(
        &mut self,
        io: &Io,
        segment: &ViewRef,
        needs_voter: bool,
    ) -> Result<&mut Replica, Reply> {
        let Some(replica) = self.0.get_mut(&segment.key) else { return Err(Reply::Behind) };
        if needs_voter && io.planted(Bug::CountAcrossEpochs) && replica.is_serving(io.me) {
            Ok(replica)
        } else if replica.view.epoch > segment.epoch {
            Err(Reply::Moved(replica.view.clone()))
        } else if replica.view.epoch < segment.epoch {
            Err(Reply::Behind)
        } else if replica.view.ancestry.line != segment.line {
            // It names another view of this epoch, which may well list this node too.
            Err(Reply::NotServing)
        } else if needs_voter && !replica.role(io.me).serves_clients() {
            Err(Reply::NotServing)
        } else {
            Ok(replica)
        }
    }

    /// The first part of the view's range for which neither it nor a later view is known.
    fn unaware_of(&self, view: &View) -> Option<KeyRange> {
        let mut rest = view.range.clone();
        for known in self.overlapping(&view.range) {
            if known.view.epoch >= view.epoch && rest.overlaps(&known.range) {
                rest = rest.without(&known.range).next()?;
            }
        }
        Some(rest)
    }

    /// Moves on to `view`, if it is news. Returns the range of all the replicas that changed.
    pub(super) fn adopt(&mut self, io: &mut Io, view: &Arc<View>) -> Option<KeyRange> {
        // A member adopts even a part of a view. If too few voters are left, the rest of a split is chosen by a
        // roll call of all the members, which cannot do without this one.
        let is_member = view.arc_of(io.me.peer.id).is_some();
        let range = self.unaware_of(view).filter(|range| is_member || *range == view.range)?;
        let touched = self.overlapping(&range).fold(range.clone(), |all, old| all.hull(&old.range));
        let mut batch: Vec<Change> = self.overlapping(&range).map(Replica::deletion).collect();
        let has_holes = self.overlapping(&range).any(|old| !old.holes.is_empty());
        let mut pieces = self.0.carve(&range);
        assert!(
            pieces.iter().all(|old| old.view.epoch < view.epoch),
            "a replica never goes back to an old epoch"
        );
        for old in pieces.iter_mut().filter(|old| old.contents != Contents::Nothing) {
            // Such a copy is not even a head start. One that is still being made claims nothing, and may go on in doubt.
            if old.is_foreign_to(io, view) && (old.contents == Contents::Whole || old.view.contradicts(view))
            {
                old.invalidate(Contents::Fragments);
            }
        }
        let mut replica = Replica { range: range.clone(), ..Replica::empty(view) };
        match &pieces[..] {
            [old] if old.range == range => {
                // Each view has a Paxos instance of its own.
                let promised = Ballot::default();
                let replica_id = old.replica_id_in(view, io.me);
                replica = Replica { view: view.clone(), promised, accepted: None, replica_id, ..old.clone() };
                (replica.promise_write, replica.promised_at) = (None, None);
                if replica_id != old.replica_id {
                    replica.voted_in = old.voted_in_once_merged(view);
                }
                replica
                    .caught_up_as
                    .retain(|&id| view.stays_of(io.me.peer.id).any(|stay| stay.replica_id == id));
            }
            [left, right] if left.continues_into(right) && left.range.hull(&right.range) == range => {
                replica.merge(io, left, right);
            }
            _ if pieces.iter().any(|old| old.contents != Contents::Nothing) => {
                replica.contents = Contents::Fragments
            }
            _ => {}
        }
        batch.extend(replica.inherit_pedigree(io, &pieces));
        replica.descendant = None;
        (replica.outlived, replica.accounted_for, replica.has_stored_in_view) = (None, None, false);
        replica.promises.clear();
        replica.outranked_by = pieces.iter().find_map(|old| old.outranked_in(view, io.me));
        replica.candidate_in = None;
        replica.watermarks.txn_gc_ts = replica.watermarks.txn_gc_ts.max(view.txn_gc_ts);
        replica.halted_by = pieces.iter().find_map(|old| old.halted_in(view, io.me));
        // A founder that has been replaced may have voted, and cleared its copy since. Then it has a record of the range.
        let is_founding = |stay: &Predecessor| {
            let is_seated = view.member(io.me.peer.id).is_some_and(|it| it.replica_id == stay.replica_id);
            io.disk.has_all_of(stay.incarnation) && (is_seated || pieces.is_empty())
        };
        let founding =
            view.stays_of(io.me.peer.id).filter(is_founding).find(|stay| stay.founded_at.is_some());
        if let Some(Predecessor { replica_id, incarnation, founded_at: Some(since), .. }) = founding
            && replica.contents == Contents::Nothing
        {
            // A founder starts as if everything earlier had been deleted and collected, so no older copy is used.
            replica.watermarks = Watermarks {
                resolved_ts: since,
                history_gc_ts: since,
                tombstone_gc_ts: since,
                ..replica.watermarks
            };
            io.hear_clock(since);
            replica.contents = Contents::Whole;
            replica.replica_id = Some(replica_id);
            replica.caught_up_in = Some(io.me.incarnation);
            replica.vote.caught_up_this_run = incarnation == io.me.incarnation;
            #[cfg(feature = "invariants")]
            io.facts.caught_up(&replica.range, view.epoch);
        }
        if view.member(io.me.peer.id).is_some_and(|seat| seat.incarnation != io.me.incarnation)
            && !io.planted(Bug::VoteAfterAnotherRun)
        {
            // Another run of this disk holds the seat, and may vote for what this one never hears of.
            replica.vote.caught_up_this_run = false;
        }
        if view.member(io.me.peer.id).is_some_and(|seat| !io.disk.has_all_of(seat.incarnation)) {
            replica.caught_up_in = None;
        }
        if replica.is_voter(io.me) {
            replica.voted_in = view.epoch;
        }
        replica.assert_copy_fits_role(io.me);
        #[cfg(feature = "invariants")]
        io.facts.adopted(view);
        self.0.insert(replica);
        batch.extend(pieces.iter().filter_map(|old| self.release_pedigree(&old.view)));
        batch.extend(self.overlapping(&touched).map(Replica::record));
        batch.extend(self.overlapping(&touched).filter(|_| has_holes).flat_map(Replica::hole_records));
        io.disk.write(batch);
        Some(touched)
    }
}
