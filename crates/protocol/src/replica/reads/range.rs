//! A replica's side of a read: mark the timestamp, wait for the writers already at the door, answer.

use std::sync::Arc;
use std::time::Duration;

use super::concurrent_writers::ConcurrentWriters;
use super::parked::{Owed, Parked};
use crate::io::Io;
use crate::replica::locks::table::ids;
use crate::replica::participant::Participant;
use crate::replica::replicas::Replicas;
use crate::replica::state::Replica;
use crate::types::{Instant, RefusalReason, Timestamp};
use crate::wire::{Caller, Intent, PackedPage, Query, ReadMode, Readout, Reply, SliceAnswer, TxnId};

const MAX_PARKED: usize = 4096;
/// By then the reader has asked again or given up.
const MAX_PARKED_FOR: Duration = Duration::from_secs(5);

impl Participant {
    pub fn on_read(
        &mut self,
        io: &mut Io,
        replica: &mut Replica,
        caller: Caller,
        query: Arc<Query>,
        since: Timestamp,
        with_values: bool,
    ) {
        self.mark(io, query.at);
        let (owed, awaited) = match self.concurrent_writers(&query, since) {
            ConcurrentWriters::Nobody if query.mode == ReadMode::Latest => {
                let writers = ids(self.writers_in(&query));
                (Owed::Read { query, with_values }, writers)
            }
            ConcurrentWriters::Nobody => (Owed::Read { query, with_values }, Vec::new()),
            ConcurrentWriters::StampedBy(stamper) => {
                note_meeting(io, replica, &query, stamper.key != replica.range.start);
                if stamper == replica.view.name() {
                    self.note_cut(io, query.at);
                }
                return io.reply(caller, Reply::Stamping { stamper, frontier: self.frontier });
            }
            ConcurrentWriters::Mixed => {
                note_meeting(io, replica, &query, false);
                let writers = self.in_the_way_of_a_retry(&query);
                (Owed::Disturbed { query }, writers)
            }
        };
        self.answer_when_decided(io, replica, caller, owed, awaited);
    }

    pub(super) fn answer_when_decided(
        &mut self,
        io: &mut Io,
        replica: &mut Replica,
        caller: Caller,
        owed: Owed,
        awaited: Vec<TxnId>,
    ) {
        if awaited.is_empty() {
            self.answer(io, replica, caller, owed);
        } else if self.parked.len() >= MAX_PARKED {
            io.count_refusal(RefusalReason::ReplicaParkedReads);
        } else if self.parked.iter().all(|parked| parked.caller != caller) {
            let segment = replica.segment();
            self.parked.push(Parked { caller, segment, owed, awaited, since: io.now, landed: 0 });
        }
    }

    pub fn stop_waiting_for(&mut self, io: &mut Io, replicas: &mut Replicas, id: TxnId) {
        self.waiters.note_release(id);
        let is_decided =
            |id: &mut TxnId| self.intents.of(*id).next().is_none() && !self.fences.is_deferring(*id);
        let mut some_are_due = false;
        // The youngest is mostly the last to be decided, so the others need no look until then.
        for Parked { awaited, .. } in
            self.parked.iter_mut().filter(|parked| parked.awaited.last() == Some(&id))
        {
            while awaited.pop_if(is_decided).is_some() {}
            some_are_due |= awaited.is_empty();
        }
        if some_are_due {
            self.answer_parked(io, replicas, |parked, _| parked.awaited.is_empty());
        }
    }

    /// A transaction has committed at `at`, and its `intents` are applied.
    pub(in crate::replica) fn note_commit(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        at: Timestamp,
        intents: &[Intent],
    ) {
        let due = self.parked.extract_if(.., |parked| parked.is_worth_another_look(at, intents)).collect();
        self.answer_each(io, replicas, due);
    }

    pub(in crate::replica) fn answer_parked(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        due: impl Fn(&Parked, &Replicas) -> bool,
    ) {
        let due = self.parked.extract_if(.., |parked| due(parked, replicas)).collect();
        self.answer_each(io, replicas, due);
    }

    fn answer_each(&mut self, io: &mut Io, replicas: &mut Replicas, due: Vec<Parked>) {
        for parked in due {
            match replicas.admit(io, &parked.segment, true) {
                Ok(replica) => self.answer(io, replica, parked.caller, parked.owed),
                Err(reply) => io.reply(parked.caller, reply),
            }
        }
    }

    pub fn is_in_the_way(&self, intent: &Intent) -> bool {
        intent.has_blocked
            || self.parked.iter().any(|parked| parked.awaited.binary_search(&intent.id).is_ok())
    }

    /// For each parked reader, the intent that it is waiting for now.
    pub fn awaited(&self) -> impl Iterator<Item = &Intent> {
        self.parked.iter().filter_map(|parked| self.intents.of(*parked.awaited.last()?).next())
    }

    pub fn forget_stale_readers(&mut self, now: Instant) {
        self.parked.retain(|parked| now - parked.since < MAX_PARKED_FOR);
    }

    fn answer(&mut self, io: &mut Io, replica: &mut Replica, caller: Caller, owed: Owed) {
        match owed {
            Owed::Fetch { key, at, with_value } => {
                let reply = self.fetch(io, replica, &key, with_value);
                self.reply_marked(io, caller, at, reply);
            }
            Owed::Settled => {
                let clock = io.timestamp();
                io.reply(caller, Reply::Settled { clock });
            }
            Owed::Disturbed { query } => {
                let busy = self.writers_in(&query).any(|writer| writer.stamper.is_none());
                io.reply(caller, Reply::Disturbed { busy });
            }
            Owed::Read { query, .. }
                if query.mode != ReadMode::Latest && query.at < replica.watermarks.history_gc_ts =>
            {
                io.reply(caller, Reply::Collected);
            }
            Owed::Read { query, with_values } => {
                let readout = self.read_out(io, replica, &query, with_values);
                match self.in_doubt(&query, &readout) {
                    awaited if awaited.is_empty() => {
                        self.reply_marked(io, caller, query.at, Reply::Readout(readout))
                    }
                    awaited => self.answer_when_decided(
                        io,
                        replica,
                        caller,
                        Owed::Read { query, with_values },
                        awaited,
                    ),
                }
            }
        }
    }

    /// The writers who may yet commit at or below the query's timestamp, among the keys that the pages
    /// speak for. A straggler beyond a page's end holds nobody up.
    fn in_doubt(&self, query: &Query, readout: &Readout) -> Vec<TxnId> {
        let slices = query.slices.iter().filter(|slice| slice.limit > 0 && query.mode != ReadMode::Latest);
        let writers = slices.zip(&readout.pages).flat_map(|(slice, account)| match account {
            SliceAnswer::Page(PackedPage { last_key: Some(last_key), .. }) => {
                self.intents.writers_in(&slice.range.split_after(last_key, slice.direction).0)
            }
            _ => self.intents.writers_in(&slice.range),
        });
        ids(writers.filter(|writer| writer.earliest <= query.at))
    }
}

fn note_meeting(io: &Io, replica: &mut Replica, query: &Query, is_stamped_elsewhere: bool) {
    replica.stats.contention.note_meeting(io.now);
    for slice in query.slices.iter().filter(|slice| slice.limit > 0 && slice.range.only_key().is_none()) {
        replica.stats.traffic.listing.note_meeting(&slice.range, is_stamped_elsewhere);
    }
}
