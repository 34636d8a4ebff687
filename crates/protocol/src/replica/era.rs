//! What a node's replicas tell a recovery, and what becomes of them when it installs the plan.

use std::sync::Arc;

use super::ceiling::{deletion_of_times, log_first_time};
use super::mvcc::versions;
use super::outliving::Suspicion;
use super::participant::Participant;
use super::pedigrees::deletion_of_pedigrees;
use super::replicas::Replicas;
use super::server::Server;
use super::state::{Contents, Hole, Replica};
use crate::io::Io;
use crate::types::reserved::list_of;
use crate::types::transitions::Transition;
use crate::types::{Bug, Coverage, Direction, Key, KeyRange, Timestamp};
use crate::wire::{
    Assignment, CommitNote, Decision, Epoch, Holding, Intent, IntentName, Outcomes, RangeWrite, TxnId, View,
    Write,
};

impl Replica {
    /// Whether a recovery has to reckon with it. Anything less is lost without harm.
    pub fn is_holding(&self, io: &Io) -> bool {
        self.has_stake(io.me) || self.contents == Contents::Whole
    }

    /// What it has outside its holes.
    pub fn coverage(&self, io: &Io) -> Coverage {
        match self.thin_cursor {
            _ if self.contents != Contents::Whole => Coverage::Nothing,
            None => Coverage::Full { resolved_ts: self.watermarks.resolved_ts },
            Some(cursor) => {
                // Only a seat records where a thin copy begins.
                let seat = self.view.member(io.me.peer.id).and_then(|seat| seat.thin.as_ref());
                Coverage::Thin { base: seat.map_or(cursor, |thin| thin.base), cursor }
            }
        }
    }
}

impl Participant {
    /// Applies a whole decision that has come with no announcement.
    pub fn apply_and_note(&mut self, io: &mut Io, replicas: &mut Replicas, id: TxnId, decision: &Decision) {
        CommitNote::of(id, decision).into_iter().for_each(|note| self.commit_notes.add(io, note));
        self.apply_decision(io, replicas, id, &KeyRange::ALL, decision);
    }

    /// Stores a commit's versions in `range` from its note, or from any intent that has their values. The intent keeps its own outcome.
    fn apply_from_aborted(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        note: &CommitNote,
        range: &KeyRange,
    ) {
        let Some(writes) = note.writes() else { return };
        for row in writes.rows.iter().filter(|row| range.contains(&row.key)) {
            self.apply_row(io, replicas, row, None);
        }
        let earlier = self.intents.iter().take_while(|it| it.id < note.id);
        let near = Vec::from_iter(writes.ranges().filter(|it| it.overlaps(range)));
        let is_near = |it: &&Intent| near.iter().any(|written| written.overlaps(&it.part.scope));
        let (mut rows, mut ranges) = (Vec::new(), Vec::new());
        for attempt in Vec::from_iter(earlier.filter(is_near)).chunk_by(|one, next| one.id == next.id) {
            let parts = Vec::from_iter(attempt.iter().map(|it| &it.part));
            rows.extend(writes.rows_of(&parts, range, note.at));
            let loads = parts.iter().flat_map(|it| it.ranges_over(range));
            ranges
                .extend(loads.filter(|it| it.file.as_ref().is_some_and(|it| writes.has_loaded(it))).cloned());
        }
        let drop_of = |range: &KeyRange| RangeWrite { range: range.clone(), since: note.at, file: None };
        ranges.extend(writes.drops().iter().map(drop_of));
        rows.iter().for_each(|row| self.apply_row(io, replicas, row, None));
        let decision = Decision::Commit { at: note.at, key_metas: Vec::new() };
        for write in ranges.iter().filter_map(|it| it.within(range)) {
            self.apply_range(io, replicas, &write, None, &decision);
        }
    }

    /// Names the keys whose writes are lost with an intent from before a recovery. Any that some signer had applied are here by now.
    pub(super) fn log_if_orphan(&self, io: &mut Io, replicas: &Replicas, intent: &Intent) {
        let Intent { id, part, .. } = intent;
        if !intent.expired
            || replicas.get(&part.scope.start).is_none_or(|it| id.at > it.view.ancestry.given_up_at)
        {
            return;
        }
        let since_start = |key: &[u8]| self.newest(io, key).filter(|version| version.at > id.at);
        let is_kept = |Write { key, value, .. }: &Write| match (since_start(key), value) {
            (Some(version), Some(value)) if version.is_live() => {
                versions::exact(io.disk.store(), key.clone(), version.at)
                    .is_some_and(|row| row.value == *value)
            }
            (version, value) => value.is_none() && version.is_some_and(|it| !it.is_live()),
        };
        let keys = part.keys_of_writes().filter(|key| !part.writes_of(key).last().is_some_and(is_kept));
        let ranges = part.ranges.iter().map(|it| &it.range.start).filter(|key| since_start(key).is_none());
        let keys = Vec::from_iter(keys.chain(ranges).cloned());
        if !keys.is_empty() {
            io.log(Transition::OrphanDropped { txn: id.name(&intent.anchor), keys });
        }
    }
}

impl Server {
    pub fn holdings(&self, io: &Io, detailed: &[KeyRange]) -> Vec<Holding> {
        let holding = |replica: &Replica| Holding {
            range: replica.range.clone(),
            view: replica.view.clone(),
            has_stake: replica.has_stake(io.me),
            coverage: replica.coverage(io),
            has_been_away: replica.cursor() < self.absence.returned_at,
            lacks_history: replica.holes.iter().any(Hole::is_in_history),
            replica_id: replica.replica_id,
            caught_up_in: replica.caught_up_in,
            tombstone_gc_ts: replica.watermarks.tombstone_gc_ts,
            halted_by: replica.halted_by.clone(),
            outranked_by: replica.outranked_by.clone(),
            is_outlived: replica.outlived.is_some()
                || replica.outranked_by.as_ref().is_some_and(|later| {
                    matches!(replica.suspicion_before(io, later), Some((_, Suspicion::OldMemory)))
                }),
            has_accepted_newcomer: replica
                .accepted_views()
                .any(|next| next.replaces_a_member_of(&replica.view)),
            pedigree: detailed.iter().any(|it| it.overlaps(&replica.range)).then(|| replica.pedigree(io)),
            has_whole_pedigree: replica.has_whole_pedigree,
        };
        // Only the keys in a hole are given up, since the rest may be their last copy.
        let stretches = |replica: &Replica| {
            let whole = holding(replica);
            let (mut stretches, mut rest) = (Vec::new(), replica.range.clone());
            for hole in replica.lost_keys() {
                let (before, after) = rest.around(hole, Direction::Ascending);
                stretches.push(Holding { range: before, ..whole.clone() });
                stretches.push(Holding { range: hole.clone(), coverage: Coverage::Nothing, ..whole.clone() });
                rest = after;
            }
            stretches.push(Holding { range: rest, ..whole });
            stretches.into_iter().filter(|it| !it.range.is_empty())
        };
        self.replicas.iter().filter(|it| it.is_holding(io)).flat_map(stretches).collect()
    }

    pub fn records(&self, io: &Io) -> Vec<(KeyRange, Epoch)> {
        self.replicas.iter().filter(|it| !it.is_holding(io)).map(Replica::keys_and_epoch).collect()
    }

    pub fn intent_names(&self) -> Vec<IntentName> {
        let writers = self.participant.intents.iter().filter(|it| it.part.changed_key().is_some());
        writers
            .map(|it| IntentName { id: it.id, anchor: it.anchor.clone(), scope: it.part.scope.clone() })
            .collect()
    }

    pub fn lists_in_intents(&self) -> Vec<(TxnId, Key)> {
        let writes =
            self.participant.intents.iter().flat_map(|it| it.part.writes.iter().map(|write| (it.id, write)));
        let puts = writes.filter(|(_, write)| write.value.is_some());
        let mut lists = Vec::from_iter(puts.filter_map(|(id, write)| Some((id, list_of(&write.key)?))));
        lists.dedup();
        lists
    }

    pub fn outcomes(&self) -> Outcomes {
        let retained = self.manager.retained().filter_map(|it| CommitNote::of(it.id, &it.decision));
        Outcomes {
            committed: self.participant.commit_notes.iter().cloned().chain(retained).collect(),
            accepted: self.manager.proposals().collect(),
        }
    }

    /// At or above every timestamp that this disk has served, and the start of every transaction that it knows.
    pub fn latest_timestamp(&self, io: &mut Io) -> Timestamp {
        let intents = self.participant.intents.iter().map(|intent| intent.id.at);
        intents.fold(io.timestamp().max(self.participant.ceiling_at_start), Ord::max)
    }

    /// For a gateway that goes over to a ring with another time. It must restart afterwards.
    pub fn forget_time(&self, io: &mut Io) {
        io.disk.write(deletion_of_times());
        io.forget_history();
    }

    /// These have committed whatever becomes of the plan, so they may outlast a crash that undoes its installation. They cannot be
    /// a part of that batch, since storing a version has to read those that were stored before it.
    pub fn apply_commits_of_plan(&mut self, io: &mut Io, assignments: &[Assignment]) {
        // The notes stay for a repeat, which may have to do without the signers that knew.
        for (view, note) in assignments.iter().flat_map(|it| it.commits.iter().map(|note| (&it.view, note))) {
            let decision = note.decision().expect("a plan has whole decisions");
            self.participant.commit_notes.add(io, note.clone());
            self.participant.apply_decision(io, &mut self.replicas, note.id, &view.range, &decision);
            self.participant.apply_from_aborted(io, &mut self.replicas, note, &view.range);
        }
    }

    /// Leaves nothing of the old era but the copies that the new views are to merge. The node must restart afterwards.
    pub fn begin_era(&mut self, io: &mut Io, assignments: &[Assignment]) {
        log_first_time(io);
        io.disk.write(Vec::from_iter(
            self.replicas.iter().map(Replica::deletion).chain([deletion_of_pedigrees()]),
        ));
        let mut replicas = Vec::from_iter(assignments.iter().map(|it| self.take_seat(io, it)));
        // What is left has no view in this era, and is only waiting to be wiped.
        for old in self.replicas.carve(&KeyRange::ALL) {
            self.forget_transactions(io, &old.range);
            if old.contents != Contents::Nothing {
                let view = Arc::new(View::placeholder(old.range.clone()));
                replicas.push(keep(io, &old, Replica::empty(&view), false));
            }
        }
        io.disk.write(
            replicas
                .iter()
                .map(Replica::record)
                .chain(replicas.iter().flat_map(Replica::hole_records))
                .collect(),
        );
    }

    fn take_seat(&mut self, io: &mut Io, Assignment { view, unconfirmed, .. }: &Assignment) -> Replica {
        let me = io.me.peer.id;
        let mut view = view.clone();
        if io.planted(Bug::DecideOrphans) {
            Arc::make_mut(&mut view).txn_gc_ts = Timestamp::ZERO;
        }
        let pieces = self.replicas.carve(&view.range);
        let is_source = view.merges_copy_of(me);
        let mut replica = Replica { has_whole_pedigree: true, ..Replica::empty(&view) };
        match &pieces[..] {
            [old] if old.range == view.range => replica = keep(io, old, replica, is_source),
            _ if pieces.iter().any(|old| old.contents != Contents::Nothing) => {
                replica.contents = Contents::Fragments
            }
            _ => {}
        }
        // Its new base may lie below its old one, and the other copies may have writes in between.
        if let Some(thin) = view.member(me).and_then(|seat| seat.thin.as_ref())
            && thin.base < view.ancestry.given_up_at
        {
            replica.thin_cursor = replica.thin_cursor.min(Some(thin.base));
        }
        if is_source && view.arc_of(me).is_none() {
            replica.replica_id = view.stays_of(me).next().map(|stay| stay.replica_id);
        }
        if !is_source {
            self.forget_transactions(io, &view.range);
        } else if view.old_quorum().is_some_and(|quorum| quorum.speakers.contains(&me)) {
            if !io.planted(Bug::ForgetClosedCommits) {
                self.manager.reopen(io, unconfirmed);
            }
        } else {
            // As in any catch-up, only the disks that speak for a seat pass on what they have accepted as managers.
            self.manager.forget_records(io, &view.range);
            replica.watermarks.txn_gc_ts = Timestamp::ZERO;
        }
        replica.watermarks.txn_gc_ts = replica.watermarks.txn_gc_ts.max(view.txn_gc_ts);
        self.manager.raise_floor(io, view.txn_gc_ts);
        replica
    }

    fn forget_transactions(&mut self, io: &mut Io, range: &KeyRange) {
        self.manager.forget_records(io, range);
        let held = self.participant.intents.iter().filter(|intent| intent.part.scope.overlaps(range));
        for id in Vec::from_iter(held.map(|intent| intent.id)) {
            io.disk.write(self.participant.intents.take(id, range).1);
        }
    }
}

/// Gives `new` the copy of `old` if that is to be merged, and otherwise only the duty to wipe it.
fn keep(io: &Io, old: &Replica, new: Replica, is_source: bool) -> Replica {
    if !is_source && !io.planted(Bug::KeepOtherCopies) && old.contents != Contents::Nothing {
        return Replica { contents: Contents::Fragments, ..new };
    }
    let mut kept = Replica {
        contents: old.contents,
        watermarks: old.watermarks,
        thin_cursor: old.thin_cursor,
        repair_round: old.repair_round,
        // Nobody merges this copy until it has filled them, or given their history up.
        holes: old.holes.clone(),
        newest_at: old.newest_at,
        newest_key: old.newest_key.clone(),
        ..new
    };
    if !is_source {
        kept.watermarks.txn_gc_ts = Timestamp::ZERO;
    }
    kept
}
