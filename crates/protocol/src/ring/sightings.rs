//! Tells a peer that is dead from one behind a broken link.
//!
//! A node's probes name the peers that it has asked in vain, and the replies say which of those have been heard since.
//! That takes no packet of its own, so deaths and overloads cause no more traffic than they would without it.

use std::time::Duration;

use crate::quorum::Context;
use crate::types::NodeId;
use crate::wire::ProbeReply;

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

pub(super) fn may_relay(cx: &Context, node: NodeId) -> bool {
    !cx.peers.detector.is_doubtful(node) && !cx.peers.detours.leads_to(node)
}
