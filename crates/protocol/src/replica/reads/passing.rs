//! Lets readers pass a writer that holds its locks but has not taken effect.
//!
//! A stamped transaction takes effect when its sequencer stamps it. So a replica at which readers are waiting asks
//! the sequencer, once for them all. If there is no stamp yet, the readers that came before the question go ahead.
//! Otherwise the sequencer sends the outcome as soon as it has one, which is sooner than the coordinator can.
//!
//! A question or an answer may be lost. The readers then wait for the coordinator's decision.

use std::collections::BTreeMap;

use super::parked::{ParkedRead, PendingReply};
use crate::io::Io;
use crate::replica::participant::Participant;
use crate::replica::replicas::Replicas;
use crate::types::{Bug, Event, Sender, Timestamp};
use crate::wire::{
    Decision, Intent, Message, ReadMode, RecentStamps, StampQuery, StampReport, StampState, TxnId,
};

impl PendingReply {
    /// The other readers are about to write, or need an instant at which nobody holds a lock.
    fn may_pass(&self) -> bool {
        match self {
            Self::Fetch { .. } => true,
            Self::Read { query, .. } => query.mode != ReadMode::Latest,
            Self::Disturbed { .. } | Self::Settled => false,
        }
    }
}

impl ParkedRead {
    /// Whether it can do without a transaction that was in this state when a query of `asked_at` was answered.
    fn passes(&self, io: &Io, asked_at: Timestamp, state: &StampState) -> bool {
        match (&self.pending, state) {
            (PendingReply::Fetch { .. }, StampState::Unstamped) => {
                asked_at > self.arrived_at || io.planted(Bug::PassOnEarlierAnswer)
            }
            // A stamp that is above the reader's timestamp may still have been given before the read began.
            (PendingReply::Fetch { at, .. }, StampState::Stamped(stamp)) => {
                stamp > at && io.planted(Bug::PassByTimestamp)
            }
            (PendingReply::Read { query, .. }, StampState::Unstamped) => asked_at > query.at,
            (PendingReply::Read { query, .. }, StampState::Stamped(stamp)) => *stamp > query.at,
            _ => false,
        }
    }
}

impl Participant {
    pub(super) fn plan_query(&mut self, pending: &PendingReply, awaited: &[TxnId]) {
        // A former sequencer knows its writers' outcomes sooner than their coordinators, who do not tell a new member at all.
        if pending.may_pass() || matches!(pending, PendingReply::Disturbed { .. }) {
            let is_stamped = |id: &&TxnId| self.intents.stamper_of(**id).is_some();
            self.stamp_queries.plan(awaited.iter().filter(is_stamped));
        }
    }

    pub fn query_sequencers(&mut self, io: &mut Io) {
        let mut queries: BTreeMap<Sender, Vec<TxnId>> = BTreeMap::new();
        for id in self.stamp_queries.take_due(io.now) {
            if let Some(stamper) = self.intents.stamper_of(id) {
                queries.entry(stamper).or_default().push(id);
            }
        }
        for (stamper, ids) in queries {
            let query = StampQuery { sequencer: stamper.incarnation, asked_at: io.timestamp(), ids };
            io.send(stamper.peer, Message::StampQuery(query));
        }
    }

    pub fn on_stamp_report(&mut self, io: &mut Io, replicas: &mut Replicas, report: StampReport) {
        let StampReport { asker, asked_at, mut states } = report;
        if asker != io.me.incarnation {
            return;
        }
        for (id, state) in &states {
            match state {
                StampState::Unstamped => self.intents.raise_earliest(*id, asked_at),
                StampState::Stamped(stamp) => self.intents.raise_earliest(*id, *stamp),
                StampState::Committed(decision) => self.apply_early(io, replicas, *id, decision),
            }
        }
        states.retain(|(_, state)| !matches!(state, StampState::Committed(_)));
        if !states.is_empty() {
            self.let_readers_pass(io, replicas, asked_at, &states.into_iter().collect());
        }
    }

    /// A stamp is above every proposal that has counted. So if this replica's is above `after` and the writer is not listed, it
    /// commits above `until`, or has done without this replica, and then another of each reader's majority has the lock.
    pub fn on_recent_stamps(&mut self, io: &Io, sequencer: Sender, stamps: &RecentStamps) {
        let is_later = |intent: &Intent| {
            intent.stamper == Some(sequencer)
                && (intent.earliest.get().max(intent.id.at) > stamps.after
                    || io.planted(Bug::PassBelowRecentStamps))
                && intent.earliest.get() <= stamps.until
                && stamps.stamped.binary_search(&intent.id.into()).is_err()
        };
        // Of a transaction's intents in several segments, one may have counted and another not.
        self.intents.raise_earliest_of_all(is_later, stamps.until.next());
    }

    fn let_readers_pass(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        asked_at: Timestamp,
        states: &BTreeMap<TxnId, StampState>,
    ) {
        for parked in self.parked.iter_mut().filter(|parked| parked.pending.may_pass()) {
            let mut awaited = std::mem::take(&mut parked.awaited);
            awaited.retain(|id| {
                let is_passed = states.get(id).is_some_and(|state| parked.passes(io, asked_at, state));
                !is_passed && self.intents.of(*id).next().is_some()
            });
            if awaited.is_empty() {
                io.count(Event::WriterPassed);
            }
            parked.awaited = awaited;
        }
        self.answer_unblocked(io, replicas);
    }

    fn apply_early(&mut self, io: &mut Io, replicas: &mut Replicas, id: TxnId, decision: &Decision) {
        let scopes: Vec<_> = self.intents.of(id).map(|intent| intent.part.scope.clone()).collect();
        // A large commit has to come through the commit queue.
        let rows: usize = self.intents.of(id).map(|intent| intent.part.writes.len()).sum();
        if !scopes.is_empty() && rows <= io.tuning.page_rows {
            self.apply_and_note(io, replicas, id, decision);
            self.stamp_queries.note_applied(id, scopes);
        }
    }
}
