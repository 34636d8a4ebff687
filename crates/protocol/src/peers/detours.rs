//! The peers that this node reaches only through a third node, since the link to them is broken.
//!
//! Each end says whether it misses the other's direct packets, and a detour lasts while either does. So it also mends a
//! link that is broken in one direction. Like every route it is only a hint.

use std::collections::BTreeMap;
use std::time::Duration;

use super::detector::Detector;
use crate::types::{Instant, NodeId, Peer};

/// This often a packet is sent directly as well, so that the link is seen to work again.
const TRY_EVERY: Duration = Duration::from_millis(500);
/// How long a peer's wish for a detour counts.
const WANTED_FOR: Duration = Duration::from_secs(1);
/// A detour ends once it has brought nothing for so long.
const IDLE_AFTER: Duration = Duration::from_secs(60);

#[derive(Debug)]
struct Detour {
    relay: Peer,
    chosen_at: Instant,
    /// Whether no packet has come directly since this node last found the peer silent.
    is_missed: bool,
    /// Until then the peer is taken to miss this node's direct packets.
    wanted_until: Instant,
    used_at: Instant,
    next_try: Instant,
}

impl Detour {
    fn new(now: Instant, relay: Peer, is_missed: bool) -> Self {
        Self { relay, chosen_at: now, is_missed, wanted_until: now, used_at: now, next_try: now }
    }
}

/// How one packet is to travel.
pub(crate) struct Way {
    pub relay: Peer,
    pub is_missed: bool,
    pub tries_link: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Detours(BTreeMap<NodeId, Detour>);

impl Detours {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn leads_to(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub fn ages_in_secs(&self, now: Instant) -> Vec<(NodeId, u64)> {
        self.0.iter().map(|(&node, detour)| (node, (now - detour.chosen_at).as_secs())).collect()
    }

    /// Whether a detour to the peer has been chosen within this `span`.
    pub fn is_new(&self, now: Instant, node: NodeId, span: Duration) -> bool {
        self.0.get(&node).is_some_and(|detour| now - detour.chosen_at < span)
    }

    pub fn begin(&mut self, now: Instant, node: NodeId, relay: Peer) {
        self.0.insert(node, Detour::new(now, relay, true));
    }

    pub fn note_direct_packet(&mut self, from: NodeId) {
        if let Some(detour) = self.0.get_mut(&from) {
            detour.is_missed = false;
        }
    }

    /// Takes in a packet that has come through `relay`, before the detector does. `is_wanted` is its sender's wish.
    pub fn note_packet(
        &mut self,
        now: Instant,
        detector: &Detector,
        [me, from]: [NodeId; 2],
        relay: Peer,
        is_wanted: bool,
    ) {
        if is_wanted {
            let is_missed = !detector.heard_within(now, from, WANTED_FOR);
            self.0.entry(from).or_insert_with(|| Detour::new(now, relay, is_missed)).wanted_until =
                now + WANTED_FOR;
        }
        let Some(detour) = self.0.get_mut(&from) else { return };
        detour.used_at = now;
        // If both ends have just chosen a relay, only one gives way. They would otherwise keep swapping.
        if from < me || now - detour.chosen_at > WANTED_FOR {
            detour.relay = relay;
        }
    }

    pub fn take_way(&mut self, now: Instant, to: NodeId) -> Option<Way> {
        let detour = self.0.get_mut(&to)?;
        let tries_link = now >= detour.next_try;
        if tries_link {
            detour.next_try = now + TRY_EVERY;
        }
        Some(Way { relay: detour.relay, is_missed: detour.is_missed, tries_link })
    }

    pub fn end_needless(&mut self, now: Instant) {
        self.0.retain(|_, it| (it.is_missed || now < it.wanted_until) && now - it.used_at < IDLE_AFTER);
    }
}
