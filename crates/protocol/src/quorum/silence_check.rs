//! Tells a peer that has vanished from one that is only slow over a job.

use std::task::{Poll, ready};
use std::time::Duration;

use super::context::Context;
use crate::types::{Instant, NodeId};

/// What a job and a probe may each take beyond their usual time.
const MARGIN: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub(crate) struct SilenceCheck {
    interval: Duration,
    due: Instant,
    is_probing: bool,
}

impl SilenceCheck {
    /// Has the peer probed once the job's `usual` time is over, and then ever more rarely.
    pub fn after(cx: &Context, usual: Duration) -> Self {
        Self { interval: usual + MARGIN, due: cx.io.now + usual + MARGIN, is_probing: false }
    }

    /// Ready once the peer has left a probe unanswered.
    pub fn poll(&mut self, cx: &mut Context, node: NodeId) -> Poll<()> {
        while node != cx.io.me.peer.id {
            ready!(cx.io.sleep_until(self.due));
            let is_loaded = cx.health().is_overloaded() || cx.health_of(node).is_overloaded();
            let (now, detector) = (cx.io.now, &mut cx.peers.detector);
            if !self.is_probing {
                detector.note_waiting(now, node, Instant(now.0.saturating_sub(MARGIN.as_micros() as u64)));
                self.due = now
                    + if is_loaded { detector.timeout(now, node) } else { detector.distance(node) }
                    + MARGIN;
            } else if detector.is_doubtful(node) {
                return Poll::Ready(());
            } else {
                self.due = now + self.interval;
                self.interval *= 2;
            }
            self.is_probing = !self.is_probing;
        }
        Poll::Pending
    }
}
