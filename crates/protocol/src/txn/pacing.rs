//! Has the commits of a busy hot segment take their steps together, so that their messages share packets.
//!
//! Its replicas hear from every coordinator three times for each commit, and a packet costs them more than the message in it.
//! Threads do not rest between distant sites, since readers cannot spare the time. Writers can. So there a coordinator sends
//! all its prepares, votes and decisions for such segments in one turn, and then none for a while. This only delays messages.

use std::task::Poll;
use std::time::Duration;

use crate::quorum::Context;
use crate::types::Key;
use crate::wire::Heat;

/// A commit waits twice, for half of this on average. See journal/decisions/paced-commits.md.
const GAP: Duration = Duration::from_millis(20);
/// A segment's heat counts its writers of about two seconds, so it is busy once their packets are a third of a crowd.
const HEAT_PER_CROWDED_PACKET: f32 = 2.0 / 9.0;

/// Ready once a step may be taken that sends to the segments at `keys`. A coordinator that has been quiet waits for nothing.
pub(super) fn poll_pace<'a>(cx: &mut Context, mut keys: impl Iterator<Item = &'a Key>) -> Poll<()> {
    let busy = Heat((cx.io.tuning.crowded_packets as f32 * HEAT_PER_CROWDED_PACKET) as u32);
    if !keys.any(|key| cx.peers.views.heat_at(key) >= Some(busy)) || !cx.has_distant_site() {
        return Poll::Ready(());
    }
    let due = cx.io.outbox.paced_turn(cx.io.now, GAP);
    cx.io.sleep_until(due)
}
