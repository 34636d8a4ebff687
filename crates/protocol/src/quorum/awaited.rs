//! Infers why a peer's reply is late, for the trace of the request that waits for it. Nothing else depends on this.

use std::time::Duration;

use super::context::Context;
use crate::types::trace::{Delay, Resend, Wait};
use crate::types::{Instant, Peer};

/// A wait that is shorter than this part of the time after which requests are traced explains nothing.
const NEGLIGIBLE: u32 = 16;
/// For an overloaded peer. Its timeout alone would not do, since the replies that a pause has held up raise that.
const MAX_USUAL_WAIT: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReplyState {
    Arrived,
    Declined,
    Missing,
}

pub(crate) struct AwaitedReply {
    pub peer: Peer,
    pub asked_at: Instant,
    pub state: ReplyState,
    /// What was last done about missing replies, and when.
    pub resend: Option<(Resend, Instant)>,
    /// What the peer waits for if it has the request and holds the reply back.
    pub if_held: Delay,
}

impl AwaitedReply {
    /// Offers the wait so far to the running request's trace.
    pub fn report(&self, cx: &mut Context) {
        let duration = cx.io.now - self.asked_at;
        let is_longest = cx.longest_wait.is_none_or(|longest| duration > longest.duration);
        if is_longest && duration * NEGLIGIBLE >= cx.io.tuning.trace_after {
            cx.longest_wait = Some(Wait {
                peer: self.peer,
                duration,
                was_answered: self.state == ReplyState::Arrived,
                resend: self.resend.map(|(resend, _)| resend),
                delay: self.delay(cx),
            });
        }
    }

    fn delay(&self, cx: &Context) -> Delay {
        let now = cx.io.now;
        let node = self.peer.id;
        let detector = &cx.peers.detector;
        let is_local = node == cx.io.me.peer.id;
        let health = cx.health_of(node);
        // An overloaded peer can be paused or cut off like any other, and that is then the longer delay.
        let is_overdue = now - self.asked_at > detector.timeout(now, node).min(MAX_USUAL_WAIT);
        if health.is_overloaded()
            && (is_local || !is_overdue || !detector.was_silent(now, node, self.asked_at))
        {
            return Delay::PeerOverloaded;
        }
        let is_prompt = |asked_at| !is_local && now - asked_at <= detector.timeout(now, node);
        let is_silent = match self.state {
            ReplyState::Declined => return Delay::Declined,
            ReplyState::Arrived if is_prompt(self.asked_at) && !health.is_overloaded() => {
                return Delay::RoundTrip;
            }
            ReplyState::Arrived => detector.was_silent(now, node, self.asked_at),
            // What it sent before the request had reached it shows nothing.
            ReplyState::Missing => {
                let since_it_arrived = (now - self.asked_at).saturating_sub(detector.distance(node));
                !detector.heard_within(now, node, since_it_arrived / 2)
            }
        };
        if is_silent && !is_local {
            let is_alone = detector.were_all_silent(now, self.asked_at);
            return if is_alone { Delay::NobodyHeard } else { Delay::PeerSilent };
        }
        match self.resend {
            _ if health.has_slow_disk && self.if_held != Delay::PeerWorking => Delay::Disk,
            Some((Resend::Repeated, at)) if self.state == ReplyState::Arrived && is_prompt(at) => {
                Delay::PacketLost
            }
            _ => self.if_held,
        }
    }
}
