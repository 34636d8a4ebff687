//! The pause between two attempts to commit.

use std::time::Duration;

use crate::quorum::Context;

const MAX_BACKOFF: Duration = Duration::from_millis(250);

pub(super) fn backoff(cx: &mut Context, failures: u32) -> Duration {
    let unit = cx.peers.detector.slow_round_trip() + Duration::from_millis(1);
    cx.io.jitter((unit * (1 << failures.min(8))).min(MAX_BACKOFF))
}
