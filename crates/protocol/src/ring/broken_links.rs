//! Tells a peer that is dead from one behind a broken link, and finds a way round to the latter.
//!
//! A node's probes name the peers that it has asked in vain, and the replies say which of those have been heard since.
//! That takes no packet of its own, so deaths and overloads cause no more traffic than they would without it.

use std::time::Duration;

use super::chord::Ring;
use crate::quorum::Context;
use crate::types::{Event, NodeId, Peer};
use crate::wire::{Health, ProbeReply};

/// One probe names no more peers than this. If more are missed, the probes of a tick share them.
pub(super) const MISSED_IN_A_PROBE: usize = 128;
/// In probe intervals: how lately a peer must have been heard for that to be worth telling.
const HEARD_WITHIN: u32 = 2;

/// For those of `missed` that this node hears directly, how long ago it last did.
pub(super) fn sightings(cx: &Context, missed: Vec<NodeId>) -> Vec<(NodeId, Duration)> {
    let direct = missed.into_iter().filter(|&node| !cx.peers.detours.leads_to(node));
    let heard = direct.filter_map(|node| Some((node, cx.io.now - cx.peers.detector.heard_at(node)?)));
    heard.filter(|&(_, ago)| ago < cx.io.tuning.probe_interval * HEARD_WITHIN).collect()
}

/// The first reply that shows a missed peer to be alive is kept, since it comes from the nearest node that can.
pub(super) fn note_sightings(cx: &mut Context, reply: &ProbeReply) {
    let interval = cx.io.tuning.probe_interval;
    // A node that lags must not take its own queue for a broken link.
    if cx.io.now - reply.sent > interval {
        return;
    }
    for &(node, ago) in &reply.sightings {
        // The last packets of a peer that has died may still have been on their way.
        let margin = interval / 4 + cx.backlog_of(node);
        if let Some(doubt) = cx.peers.detector.doubt_about_mut(node)
            && doubt.asked_in_vain_at().is_some_and(|at| reply.sent > at + margin + ago)
        {
            doubt.heard_by.get_or_insert(reply.descriptor.peer);
        }
    }
}

impl Ring {
    /// Runs at every tick, before the groups are looked after. Begins a detour to each peer that is still silent although
    /// another node has heard it.
    pub fn tend_detours(&mut self, cx: &mut Context) {
        let now = cx.io.now;
        cx.peers.detours.end_needless(now);
        for (node, hearer) in cx.peers.detector.take_heard_by_others() {
            // That news is from before the detour.
            if cx.peers.detours.is_new(now, node, cx.io.tuning.probe_interval * 3 / 2) {
                continue;
            }
            let is_first = !cx.peers.detours.leads_to(node);
            let relay = is_first.then(|| self.neighbour_of(cx, hearer)).flatten().unwrap_or(hearer);
            cx.peers.detours.begin(now, node, relay);
            cx.io.count(Event::DetourBegun);
            cx.peers.detector.last_known(node).into_iter().for_each(|peer| self.ping(cx, peer));
        }
    }

    /// Any fit node at the same site. Links mostly break between sites, and the few nodes that were asked could not carry
    /// the traffic for a whole one.
    fn neighbour_of(&self, cx: &mut Context, hearer: Peer) -> Option<Peer> {
        let site = &self.contacts.get(hearer.id)?.location.site;
        let sequencer = cx.io.appointments.sequencer().map(|it| it.peer);
        let mut fit = self.contacts.live(cx);
        fit.retain(|it| {
            it.location.site == *site
                && !it.may_stop()
                && !it.is_weak()
                && Some(it.peer) != sequencer
                && cx.health_of(it.peer.id) == Health::default()
                && may_relay(cx, it.peer.id)
        });
        cx.io.rng.choice(fit).map(|it| it.peer)
    }
}

pub(super) fn may_relay(cx: &Context, node: NodeId) -> bool {
    !cx.peers.detector.is_doubtful(node) && !cx.peers.detours.leads_to(node)
}
