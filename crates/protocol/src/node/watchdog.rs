//! Notices transactions that have stayed undecided for too long, and sets out to finish them.
//!
//! If anybody is waiting behind an intent, a coordinator that has gone silent is probed early, and
//! relieved if it stays so. One that is still talking may only be busy, and gets far longer, unless it says
//! that it is done with the transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Node;
use crate::client::Operation;
use crate::commit::Finisher;
use crate::identity::Peer;
use crate::keys::Key;
use crate::message::Message;
use crate::replica::{Intent, TxnId};
use crate::time::{Instant, Timestamp};

/// In multiples of the commit patience.
const LEEWAY_WHILE_HEARD: u32 = 8;
const LEEWAY_WHILE_UNNOTICED: u32 = 3;
const SECONDING_INTERVAL: Duration = Duration::from_millis(10);
const MAX_STARTED_AT_ONCE: usize = 128;

#[derive(Debug)]
pub(super) struct Watchdog {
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

impl Node {
    pub(super) fn watch_commits(&mut self) {
        let Self { cx, local, watchdog, ring, .. } = self;
        let (now, me, patience) = (cx.now, cx.me, cx.tuning.commit_patience);
        let silence = (patience / 8 + 2 * (cx.detector.slow_round_trip() + cx.disk.last_wait)).min(patience);
        if local.replica.intents.len() == 0 && local.manager.open_dockets().len() == 0 {
            return *watchdog = Watchdog::default();
        }
        watchdog.next_round = watchdog.next_round.min(now + silence);
        if watchdog.next_round > now {
            return;
        }
        watchdog.next_round = now + silence / 4 + cx.jitter(silence / 2);
        local.replica.waiters.refuse_stale(cx, silence);

        let waiting = || {
            local.replica.intents.iter().filter(|intent| !intent.expired && now - intent.arrived >= silence)
        };
        watchdog.silent.retain(|peer, probed| !cx.detector.heard_within(now, peer.id, now - *probed));
        // Where commits are merely slow, a probe from each replica of each would be more packets than all the rest.
        let is_urgent = |intent: &Intent| {
            now - intent.arrived >= patience * LEEWAY_WHILE_UNNOTICED || local.replica.is_in_the_way(intent)
        };
        for intent in waiting() {
            // The last test goes through all parked readers, of whom a hot replica has hundreds.
            if let Some(coordinator) = intent.coordinator.filter(|&peer| peer != me.peer)
                && !cx.detector.heard_within(now, coordinator.id, silence)
                && !watchdog.silent.contains_key(&coordinator)
                && is_urgent(intent)
            {
                watchdog.silent.insert(coordinator, now);
                ring.ping(cx, coordinator);
            }
        }
        watchdog.silent.retain(|&peer, _| waiting().any(|intent| intent.coordinator == Some(peer)));

        watchdog.orphans.retain(|&id, _| local.replica.intents.of(id).next().is_some());
        // Under strain everything is late, and reminders would add to it.
        if watchdog.next_reminder <= now && !cx.knows_of_strain() {
            watchdog.next_reminder = now + patience / 2;
            let overdue = waiting().filter(|intent| now - intent.arrived >= patience && is_urgent(intent));
            for coordinator in overdue.filter_map(|intent| intent.coordinator).collect::<BTreeSet<_>>() {
                cx.send(coordinator, Message::Overdue);
            }
        }

        // Managers go first, one after another: rivals only slow each other.
        let replicas = self.identity.charter.map_or(0, |charter| charter.replicas.into());
        let turn_at = |home: &Key| {
            let serving = local.holdings.get(home).filter(|holding| holding.is_serving(me));
            serving.and_then(|holding| holding.view.arc_of(me.peer.id)).map(|arc| arc as u32)
        };
        let intents = waiting().filter(|intent| {
            let due = match intent.coordinator.map(|peer| watchdog.silent.get(&peer)) {
                Some(Some(&probed)) => probed + silence,
                Some(None) => intent.arrived + patience * LEEWAY_WHILE_HEARD,
                None => intent.arrived + patience,
            };
            let due = watchdog.orphans.get(&intent.id).map_or(due, |&told| told.min(due));
            now >= due + silence / 2 * turn_at(&intent.home).unwrap_or(replicas)
        });
        // A docket alone keeps nobody waiting.
        let dockets = local.manager.open_dockets().filter(|(_, docket)| {
            let due = docket.opened + patience * LEEWAY_WHILE_HEARD;
            now >= due && turn_at(&docket.home).is_some_and(|turn| now >= due + patience / 2 * turn)
        });
        let overdue = intents
            .map(|intent| (intent.id, &intent.home))
            .chain(dockets.map(|(id, docket)| (id, &docket.home)));
        let unattended = overdue.filter(|(id, _)| !self.finishing.contains(id)).take(MAX_STARTED_AT_ONCE);
        for (id, home) in unattended.map(|(id, home)| (id, home.clone())).collect::<BTreeMap<_, _>>() {
            self.spawn_finisher(Finisher::of_undecided(id, home));
        }
    }

    /// Every reader of a hot range waits for every writer there, so among hundreds of coordinators some hiccup
    /// would always be in the way. Once one has proposed, though, the managers can do without it.
    pub(super) fn second_silent_coordinators(&mut self) {
        let Self { cx, local, watchdog, .. } = self;
        if cx.now < watchdog.next_seconding || cx.knows_of_strain() {
            return;
        }
        watchdog.next_seconding = cx.now + SECONDING_INTERVAL;
        let usual = cx.detector.slow_round_trip() * 3 / 2 + 2 * cx.disk.last_wait + SECONDING_INTERVAL;
        let is_silent = |peer: Peer| peer != cx.me.peer && !cx.detector.heard_within(cx.now, peer.id, usual);
        let deserted = local.replica.awaited().filter(|intent| {
            intent.coordinator.is_some_and(is_silent) && !self.finishing.contains(&intent.id)
        });
        let proposed = deserted.filter_map(|intent| {
            Some((
                intent.id,
                (intent.home.clone(), local.manager.unopposed(intent.id, cx.now, usual)?.clone()),
            ))
        });
        for (id, (home, proposal)) in proposed.collect::<BTreeMap<_, _>>() {
            self.spawn_finisher(Finisher::of_proposed(id, home, proposal));
        }
    }

    pub(super) fn on_overdue(&mut self, replica: Peer) {
        let oldest = self.tasks.operations().filter_map(Operation::attempt).map(|id| id.at).min();
        let below = oldest.unwrap_or_else(|| self.cx.timestamp());
        self.cx.send(replica, Message::DoneBelow(below));
    }

    pub(super) fn on_done_below(&mut self, coordinator: Peer, at: Timestamp) {
        let (now, patience) = (self.cx.now, self.cx.tuning.commit_patience);
        for intent in self.local.replica.intents.iter().take_while(|intent| intent.id.at < at) {
            if intent.coordinator == Some(coordinator) && now - intent.arrived >= patience {
                self.watchdog.orphans.entry(intent.id).or_insert(now);
            }
        }
    }
}
