//! Bounds the work that one node causes with snapshots which have to ask a great many segments.
//!
//! A listing that suddenly gets many readers has no cover yet. Without this bound, they could keep the ring too busy to
//! open one.

use std::task::Poll;
use std::time::Duration;

use crate::io::Io;
use crate::types::Instant;

/// A snapshot of no more segments than this is never held back.
pub(crate) const UNLIMITED_SEGMENTS: usize = 64;
/// How many segments the wider ones may ask in a second. Each takes about six messages.
const SEGMENTS_A_SECOND: u32 = 4000;
/// While a cover is being opened they count this many times, since they slow the opening down, and it will serve them far
/// better.
const PRICE_WHILE_OPENING: u32 = 8;
/// The budget of so much time can be used at once.
const BURST: Duration = Duration::from_millis(500);
/// Those who wait look this often whether a cover has been opened.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(crate) struct WideLimiter {
    /// When all that has been spent will have been earned.
    paid_at: Instant,
}

impl WideLimiter {
    pub fn poll_room(&self, io: &mut Io) -> Poll<()> {
        if self.paid_at <= io.now + BURST {
            return Poll::Ready(());
        }
        let retry = RETRY_INTERVAL / 2 + io.jitter(RETRY_INTERVAL);
        io.wake_at(io.now + retry);
        Poll::Pending
    }

    pub fn spend(&mut self, now: Instant, segments: usize, is_cover_opening: bool) {
        if segments > UNLIMITED_SEGMENTS {
            let price = if is_cover_opening { PRICE_WHILE_OPENING } else { 1 };
            self.paid_at =
                self.paid_at.max(now) + Duration::from_secs(segments as u64) * price / SEGMENTS_A_SECOND;
        }
    }
}
