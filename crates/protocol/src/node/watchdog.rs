//! Notices transactions that have stayed undecided for too long, and sets out to finish them.

use super::Node;
use crate::commit::Finisher;
use crate::identity::NodeId;
use crate::keys::Key;
use crate::time::Instant;

/// A coordinator that is still talking gets this many times the patience: it may only be busy.
const LEEWAY_WHILE_HEARD: u32 = 8;
const MAX_STARTED_AT_ONCE: usize = 128;

impl Node {
    pub(super) fn watch_commits(&mut self) {
        let Self { cx, local, .. } = self;
        let patience = cx.tuning.commit_patience;
        let is_idle = local.replica.intents.len() == 0 && local.manager.open_dockets().len() == 0;
        if is_idle || self.next_watch == Instant::NEVER {
            self.next_watch = if is_idle { Instant::NEVER } else { cx.now + patience };
        }
        if self.next_watch > cx.now {
            return;
        }
        self.next_watch = cx.now + patience / 8 + cx.jitter(patience / 4);
        // Managers who hold locks go first, one after another: rivals only slow each other. A docket
        // alone keeps nobody waiting.
        let replicas = self.identity.charter.map_or(0, |charter| charter.replicas.into());
        let turn_at = |home: &Key| {
            let serving = local.holdings.get(home).filter(|holding| holding.is_serving(cx.me));
            serving.and_then(|holding| holding.view.arc_of(cx.me.peer.id))
        };
        let is_overdue = |since: Instant, coordinator: Option<NodeId>, turn: usize| {
            let is_heard = |node| node == cx.me.peer.id || cx.detector.heard_within(cx.now, node, patience);
            let leeway = if coordinator.is_some_and(is_heard) { LEEWAY_WHILE_HEARD } else { 1 };
            cx.now - since > patience * leeway + patience / 4 * turn as u32
        };
        let dockets = local.manager.open_dockets().filter(|(_, docket)| {
            cx.now - docket.opened > patience
                && turn_at(&docket.home)
                    .is_some_and(|turn| is_overdue(docket.opened, docket.proposer, replicas + turn))
        });
        let intents = local.replica.intents.iter().filter(|intent| {
            cx.now - intent.arrived > patience
                && !intent.expired
                && is_overdue(intent.arrived, intent.coordinator, turn_at(&intent.home).unwrap_or(replicas))
        });
        let overdue = dockets
            .map(|(id, docket)| (id, &docket.home))
            .chain(intents.map(|intent| (intent.id, &intent.home)));
        let unattended = overdue.filter(|(id, _)| !self.finishing.contains(id)).take(MAX_STARTED_AT_ONCE);
        for finisher in
            unattended.map(|(id, home)| Finisher::of_undecided(id, home.clone())).collect::<Vec<_>>()
        {
            if !self.finishing.contains(&finisher.id) {
                self.spawn_finisher(finisher);
            }
        }
    }
}
