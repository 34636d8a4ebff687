//! A replica as part of a participant: it locks and logs its share, and applies the decision.

use std::ops::ControlFlow;
use std::sync::Arc;

use super::participant::Participant;
use super::replicas::Replicas;
use super::state::Replica;
use crate::io::Io;
use crate::replica::locks::waiters::Postponed;
use crate::replica::mvcc::layout::parse;
use crate::replica::mvcc::tombstone_runs::TombstoneRuns;
use crate::replica::mvcc::versions::newest;
use crate::types::{Bug, Direction, Event, Key, KeyRange, RefusalReason, Source, Timestamp};
use crate::wire::{
    Caller, Decision, Intent, Observation, Prepare, Prepared, Reply, Row, TxnId, Votes, Write,
};

impl Participant {
    pub fn on_prepare(&mut self, io: &mut Io, replica: &mut Replica, caller: Caller, prepare: Arc<Prepare>) {
        if self.intents.of(prepare.id).all(|held| !held.part.scope.overlaps(&prepare.part.scope))
            && self.fences.defer(io, caller, replica, &prepare)
        {
            return io.count(Event::PrepareDeferred);
        }
        self.lock(io, replica, caller, prepare);
    }

    /// The answer leaves once the intent is on disk.
    pub fn lock(&mut self, io: &mut Io, replica: &mut Replica, caller: Caller, prepare: Arc<Prepare>) {
        let stamps_here = prepare.stamps_in(&replica.view);
        let Prepare { id, part, is_blind, .. } = &*prepare;
        if replica.lacks_room && part.writes.iter().any(|write| write.value.is_some()) {
            return io.reply(caller, Reply::NoRoom);
        }
        let obstacle = self.intents.most_senior_in_the_way(*id, part);
        obstacle.inspect(|&(_, holder)| self.intents.note_blocking(holder));
        if obstacle.is_some_and(|holder| holder < prepare.seniority() || self.fences.covers(part))
            || self.waiters.has_senior_rival(&prepare)
            || !(*is_blind
                || part.reads.iter().all(|read| still_holds(io, replica, &mut self.tombstone_runs, read)))
        {
            return io.reply(caller, Reply::Conflict);
        }
        if let Some((_, junior)) = obstacle {
            let postponed = Postponed { caller, segment: replica.segment(), prepare };
            if self.waiters.add(io.now, postponed, junior) {
                return io.count(Event::PrepareWaited);
            }
            io.count_refusal(RefusalReason::ReplicaLockWaiters);
            return io.reply(caller, Reply::Conflict);
        }
        let Prepare { id, first_tried, anchor, part, is_blind, stamper, had_choice } =
            Arc::unwrap_or_clone(prepare);
        let found = part.blind_keys().filter(|_| is_blind).map(|key| newest(io, key)).collect();
        io.clock.hear(io.now, id.at);
        let at = io.timestamp();
        part.writes.iter().for_each(|write| replica.stats.traffic.note_write(&write.key));
        part.writes
            .first()
            .filter(|_| stamps_here)
            .inspect(|write| replica.stats.traffic.note_stamp(&write.key));
        replica.last_activity_ts = replica.last_activity_ts.max(at);
        let intent = Intent {
            id,
            anchor,
            coordinator: Some(caller.peer),
            epoch: replica.view.epoch,
            part,
            stamper,
            earliest: if stamps_here && !io.planted(Bug::StampBeforeLocks) { Timestamp::MAX } else { at },
            first_tried,
            arrived: io.now,
            has_blocked: false,
            expired: false,
        };
        self.intents.insert(io, intent);
        let (tombstone_gc_ts, heat) = (
            replica.watermarks.tombstone_gc_ts,
            replica.stats.contention.note_writer(io.now, stamps_here, had_choice),
        );
        io.reply_synced(caller, Reply::Prepared(Prepared { at, found, tombstone_gc_ts, heat }));
    }

    /// Only a replica that holds the intents at `keys` may stamp them, since its readers must then wait for them.
    pub fn stamp<'a>(
        &mut self,
        io: &mut Io,
        id: TxnId,
        keys: impl IntoIterator<Item = &'a Key>,
    ) -> Option<Timestamp> {
        let stamp = io.timestamp();
        keys.into_iter().all(|key| self.intents.note_stamp(id, key, stamp)).then_some(stamp)
    }

    pub fn on_stamp(&mut self, io: &mut Io, id: TxnId, keys: &[Key], accepted: Option<Arc<Votes>>) -> Reply {
        // Votes that are accepted here need no stamp, and their intent may be applied already.
        let stamp = self.stamp(io, id, keys).or(accepted.as_ref().map(|_| Timestamp::ZERO));
        stamp.map_or(Reply::NotServing, |stamp| Reply::Stamped { stamp, accepted })
    }

    /// Carries out a decision within `scope`, in any epoch and whether or not this node votes.
    /// Returns whether it had all of that scope's writes to hand.
    pub fn resolve(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        id: TxnId,
        scope: &KeyRange,
        decision: &Decision,
    ) -> bool {
        #[cfg(feature = "invariants")]
        io.facts.decided(id, decision);
        if let Decision::Commit { at, .. } = *decision {
            // Whoever overwrites what it read must come later, even after a restart.
            self.mark(io, at);
        }
        let deferred: Vec<_> =
            self.fences.withdraw(id, scope).chain(self.waiters.withdraw(id, scope)).collect();
        let (intents, deletions) = self.intents.take(id, scope);
        let unlocked: Vec<_> = deferred.iter().map(|waiting| waiting.prepare.part.within(scope)).collect();
        for (write, source) in intents.iter().flat_map(Intent::logged_writes) {
            self.apply_write(io, replicas, write, source, decision);
        }
        unlocked.iter().for_each(|part| self.apply_writes(io, replicas, &part.writes, decision));
        for Intent { part, stamper, .. } in intents.iter().filter(|_| *decision != Decision::Abort) {
            let clock = io.timestamp();
            part.writes
                .iter()
                .for_each(|write| self.recent_writes.note_write(io.now, &write.key, stamper, clock));
        }
        io.disk.write(deletions);
        if !intents.is_empty() || !deferred.is_empty() {
            self.stop_waiting_for(io, replicas, id);
        }
        if let Decision::Commit { at, .. } = *decision {
            self.note_commit(io, replicas, at, &intents);
        }
        intents.iter().map(|intent| &intent.part).chain(&unlocked).any(|part| part.scope.covers(scope))
    }

    pub fn apply_writes(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        writes: &[Write],
        decision: &Decision,
    ) {
        writes.iter().for_each(|write| self.apply_write(io, replicas, write, None, decision));
    }

    fn apply_write(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        write: &Write,
        source: Option<Source>,
        decision: &Decision,
    ) {
        if let Some((row, replica)) = decision.row(write).zip(replicas.get_mut(&write.key)) {
            #[cfg(feature = "invariants")]
            io.facts.committed(&row);
            self.apply(io, replica, &row, source);
        }
    }
}

/// Whether this replica knows of nothing that would have changed what was read. It may well know less.
fn still_holds(io: &Io, replica: &Replica, tombstone_runs: &mut TombstoneRuns, read: &Observation) -> bool {
    let seen = |key: &[u8]| match io.planted(Bug::ValidateByHighestTimestamp) {
        false => {
            read.rows.binary_search_by(|row| row.key[..].cmp(key)).ok().map(|index| read.rows[index].version)
        }
        true => read.rows.iter().map(|row| row.version).max_by_key(|version| version.at),
    };
    let (mut is_all_seen, mut still_alive) = (true, 0);
    tombstone_runs.scan(io.disk.store(), &read.range, Direction::Ascending, Timestamp::MAX, |key, record| {
        let here = parse(record).0;
        match here.is_live().then(|| seen(key).filter(|seen| seen.at >= here.at)) {
            Some(Some(seen)) => still_alive += usize::from(seen.is_live()),
            Some(None) => is_all_seen = false,
            None => {}
        }
        if is_all_seen { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    let mut seen_alive = read.rows.iter().filter(|row| row.version.is_live());
    // A key that was read alive and is simply not here may have been deleted and swept since.
    let is_not_deleted = |row: &Row| match newest(io, &row.key) {
        Some(here) => here.at <= row.version.at,
        None => row.version.at > replica.watermarks.tombstone_gc_ts,
    };
    is_all_seen && (still_alive == seen_alive.clone().count() || seen_alive.all(is_not_deleted))
}
