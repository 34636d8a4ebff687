//! Notices transactions that have stayed undecided for too long, and sets out to finish them.
//!
//! If anybody is waiting behind an intent, a coordinator that has gone silent is probed early, and
//! relieved if it stays so. One that is still talking may only be busy, and gets far longer, unless it says
//! that it is done with the transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::finisher::Finisher;
use crate::io::Io;
use crate::quorum::Context;
use crate::replica::Server;
use crate::ring::Ring;
use crate::types::transitions::RecoveryCause;
use crate::types::{Instant, Key, Peer, Timestamp};
use crate::wire::{Intent, Message, TxnId};

/// In multiples of the commit patience.
const LEEWAY_WHILE_HEARD: u32 = 8;
const LEEWAY_WHILE_UNNOTICED: u32 = 3;
const SECONDING_INTERVAL: Duration = Duration::from_millis(10);
const MAX_STARTED_AT_ONCE: usize = 128;

#[derive(Debug)]
pub(crate) struct Watchdog {
    pub next_round: Instant,
    /// Coordinators who have not been heard from since they were probed, and when that was.
    silent: BTreeMap<Peer, Instant>,
    /// Transactions whose coordinators have said that they are done, and when.
    orphans: BTreeMap<TxnId, Instant>,
    next_reminder: Instant,
    next_seconding: Instant,
}

impl Default for Watchdog {
    fn default() -> Self {
        Self {
            next_round: Instant::NEVER,
            silent: BTreeMap::new(),
            orphans: BTreeMap::new(),
            next_reminder: Instant(0),
            next_seconding: Instant(0),
        }
    }
}

impl Watchdog {
    /// Gives a finisher for each overdue transaction that is not among those that this node is `finishing`.
    pub fn watch_commits(
        &mut self,
        cx: &mut Context,
        server: &mut Server,
        ring: &Ring,
        replica_count: u32,
        finishing: &BTreeSet<TxnId>,
    ) -> Vec<Finisher> {
        let (now, me, timeout) = (cx.io.now, cx.io.me, cx.io.tuning.commit_timeout);
        let silence =
            (timeout / 8 + 2 * (cx.peers.detector.slow_round_trip() + cx.io.disk.last_wait)).min(timeout);
        if server.participant.intents.len() == 0 && server.manager.open_txn_records().len() == 0 {
            *self = Watchdog::default();
            return Vec::new();
        }
        self.next_round = self.next_round.min(now + silence);
        if self.next_round > now {
            return Vec::new();
        }
        self.next_round = now + silence / 4 + cx.io.jitter(silence / 2);
        server.participant.waiters.refuse_stale(&mut cx.io, silence);

        let waiting = || {
            server
                .participant
                .intents
                .iter()
                .filter(|intent| !intent.expired && now - intent.arrived >= silence)
        };
        self.silent.retain(|peer, probed| !cx.peers.detector.heard_within(now, peer.id, now - *probed));
        // Where commits are merely slow, a probe from each replica of each would be more packets than all the rest.
        let is_urgent = |intent: &Intent| {
            now - intent.arrived >= timeout * LEEWAY_WHILE_UNNOTICED
                || server.participant.is_in_the_way(intent)
        };
        for intent in waiting() {
            // The last test goes through all parked readers, of whom a hot replica has hundreds.
            if let Some(coordinator) = intent.coordinator.filter(|&peer| peer != me.peer)
                && !cx.peers.detector.heard_within(now, coordinator.id, silence)
                && !self.silent.contains_key(&coordinator)
                && is_urgent(intent)
            {
                self.silent.insert(coordinator, now);
                ring.ping(cx, coordinator);
            }
        }
        self.silent.retain(|&peer, _| waiting().any(|intent| intent.coordinator == Some(peer)));

        self.orphans.retain(|&id, _| server.participant.intents.of(id).next().is_some());
        // Under strain everything is late, and reminders would add to it.
        if self.next_reminder <= now && !cx.knows_of_strain() {
            self.next_reminder = now + timeout / 2;
            let overdue = waiting().filter(|intent| now - intent.arrived >= timeout && is_urgent(intent));
            for coordinator in overdue.filter_map(|intent| intent.coordinator).collect::<BTreeSet<_>>() {
                cx.io.send(coordinator, Message::Overdue);
            }
        }

        // Managers go first, one after another: rivals only slow each other.

        let turn_at = |anchor: &Key| {
            let serving = server.replicas.get(anchor).filter(|replica| replica.is_serving(me));
            serving.and_then(|replica| replica.view.arc_of(me.peer.id)).map(|arc| arc as u32)
        };
        let intents = waiting().filter(|intent| {
            let due = match intent.coordinator.map(|peer| self.silent.get(&peer)) {
                Some(Some(&probed)) => probed + silence,
                Some(None) => intent.arrived + timeout * LEEWAY_WHILE_HEARD,
                None => intent.arrived + timeout,
            };
            let due = self.orphans.get(&intent.id).map_or(due, |&told| told.min(due));
            now >= due + silence / 2 * turn_at(&intent.anchor).unwrap_or(replica_count)
        });
        // A docket alone keeps nobody waiting.
        let txn_records = server.manager.open_txn_records().filter(|(_, txn_record)| {
            let due = txn_record.opened + timeout * LEEWAY_WHILE_HEARD;
            now >= due && turn_at(&txn_record.anchor).is_some_and(|turn| now >= due + timeout / 2 * turn)
        });
        let overdue = intents
            .map(|intent| (intent.id, &intent.anchor))
            .chain(txn_records.map(|(id, txn_record)| (id, &txn_record.anchor)));
        let unattended = overdue.filter(|(id, _)| !finishing.contains(id)).take(MAX_STARTED_AT_ONCE);
        let by_id: BTreeMap<_, _> = unattended.map(|(id, anchor)| (id, anchor.clone())).collect();
        by_id
            .into_iter()
            .map(|(id, anchor)| Finisher::of_undecided(id, anchor, self.cause(server, id)))
            .collect()
    }

    /// Why an overdue transaction is being recovered, for the log.
    fn cause(&self, server: &Server, id: TxnId) -> RecoveryCause {
        let Some(intent) = server.participant.intents.of(id).next() else { return RecoveryCause::OpenRecord };
        match intent.coordinator {
            None => RecoveryCause::Inherited,
            Some(_) if self.orphans.contains_key(&id) => RecoveryCause::OutcomeLost,
            Some(coordinator) if self.silent.contains_key(&coordinator) => RecoveryCause::SilentCoordinator,
            Some(_) => RecoveryCause::Overdue,
        }
    }

    /// Every reader of a hot range waits for every writer there, so among hundreds of coordinators some hiccup
    /// would always be in the way. Once one has proposed, though, the managers can do without it.
    pub fn second_silent_coordinators(
        &mut self,
        cx: &mut Context,
        server: &Server,
        finishing: &BTreeSet<TxnId>,
    ) -> Vec<Finisher> {
        if cx.io.now < self.next_seconding || cx.knows_of_strain() {
            return Vec::new();
        }
        self.next_seconding = cx.io.now + SECONDING_INTERVAL;
        let usual =
            cx.peers.detector.slow_round_trip() * 3 / 2 + 2 * cx.io.disk.last_wait + SECONDING_INTERVAL;
        let is_silent =
            |peer: Peer| peer != cx.io.me.peer && !cx.peers.detector.heard_within(cx.io.now, peer.id, usual);
        let deserted = server
            .participant
            .awaited()
            .filter(|intent| intent.coordinator.is_some_and(is_silent) && !finishing.contains(&intent.id));
        let proposed = deserted.filter_map(|intent| {
            Some((
                intent.id,
                (intent.anchor.clone(), server.manager.unopposed(intent.id, cx.io.now, usual)?.clone()),
            ))
        });
        let by_id: BTreeMap<_, _> = proposed.collect();
        by_id
            .into_iter()
            .map(|(id, (anchor, proposal))| Finisher::of_proposed(id, anchor, proposal))
            .collect()
    }

    pub fn on_done_below(&mut self, io: &Io, server: &Server, coordinator: Peer, at: Timestamp) {
        let (now, timeout) = (io.now, io.tuning.commit_timeout);
        for intent in server.participant.intents.iter().take_while(|intent| intent.id.at < at) {
            if intent.coordinator == Some(coordinator) && now - intent.arrived >= timeout {
                self.orphans.entry(intent.id).or_insert(now);
            }
        }
    }
}
