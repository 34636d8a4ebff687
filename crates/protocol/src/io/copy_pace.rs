//! Lets copies go only as fast as the clients' requests can bear.
//!
//! Copies and requests share links and processors, and the owner's limit says nothing of how much room is left on
//! those. So on a node that serves clients, copies begin gently, speed up while replies come promptly, and slow down
//! when replies queue. On a link that is full they give way further, and so do moves for balance.

use std::time::Duration;

/// In bytes a second. Late replies alone never hold copies below this.
const GENTLE: u64 = 8 << 20;
/// A reply that takes this much longer than the peer's fastest has queued somewhere.
const QUEUED: Duration = Duration::from_millis(12);
/// A node that times fewer replies than this in a tick has no clients to speak of.
const MIN_REPLIES: u32 = 32;
/// Replies are few in a stall too, so that has to hold for this many ticks in a row.
const QUIET_TICKS: u32 = 8;

#[derive(Debug)]
pub(crate) struct CopyPace {
    /// In bytes a second.
    limit: u64,
    /// What a full link leaves for copies of any kind.
    link_limit: u64,
    quiet_ticks: u32,
    // These count since the last tick.
    replies: u32,
    queued_replies: u32,
    bytes: u64,
    link_bytes: u64,
}

impl Default for CopyPace {
    fn default() -> Self {
        Self {
            limit: u64::MAX,
            link_limit: u64::MAX,
            quiet_ticks: QUIET_TICKS,
            replies: 0,
            queued_replies: 0,
            bytes: 0,
            link_bytes: 0,
        }
    }
}

impl CopyPace {
    /// The bytes a second at which to copy, if the owner allows `bandwidth`.
    pub fn rate(&self, bandwidth: u64) -> u64 {
        self.rate_for_balance(self.limit.min(bandwidth))
    }

    /// The same for what copies cost the processor, on which a full link has no bearing.
    pub fn rate_of_work(&self) -> u64 {
        self.limit
    }

    pub fn rate_for_balance(&self, bandwidth: u64) -> u64 {
        self.link_limit.min(bandwidth).max(1)
    }

    /// Whether this node has had clients' reads to coordinate in the last few ticks.
    pub fn has_clients(&self) -> bool {
        self.quiet_ticks < QUIET_TICKS
    }

    pub fn note_reply(&mut self, queueing: Duration) {
        self.replies += 1;
        self.queued_replies += u32::from(queueing > QUEUED);
    }

    pub fn note_copied(&mut self, bytes: u64) {
        self.bytes += bytes;
    }

    pub fn note_bytes_on_link(&mut self, bytes: u64) {
        self.link_bytes += bytes;
    }

    /// Runs before each tick. Copies keep `least` bytes a second, so that they end.
    pub fn heed_link(&mut self, interval: Duration, is_full: bool, least: u64) {
        let used = (self.link_bytes as f64 / interval.as_secs_f64()) as u64;
        self.link_limit = if is_full {
            (self.link_limit.min(used) / 2).max(least)
        } else {
            self.link_limit.saturating_add(self.link_limit / 4)
        };
    }

    pub fn tick(&mut self, interval: Duration) {
        let used = (self.bytes as f64 / interval.as_secs_f64()) as u64;
        let queued_percent = 100 * self.queued_replies / self.replies.max(1);
        self.quiet_ticks = if self.replies < MIN_REPLIES { self.quiet_ticks.saturating_add(1) } else { 0 };
        // The limit follows what is really used, so that it is low again before the next copy begins.
        let limit = match queued_percent {
            _ if !self.has_clients() => u64::MAX,
            0..=1 => self.limit.saturating_add(self.limit / 3).min(2 * used),
            2..=5 => self.limit.min(2 * used),
            _ => self.limit.min(used) / 2,
        };
        *self = Self {
            limit: limit.max(GENTLE),
            link_limit: self.link_limit,
            quiet_ticks: self.quiet_ticks,
            ..Self::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BANDWIDTH: u64 = 100 << 20;

    /// Returns the rate after some seconds in which each of `replies` has queued for `millis`.
    fn run(pace: &mut CopyPace, seconds: u32, is_copying: bool, replies: u32, millis: u64) -> u64 {
        for _ in 0..seconds {
            (0..replies).for_each(|_| pace.note_reply(Duration::from_millis(millis)));
            if is_copying {
                pace.note_copied(pace.rate(BANDWIDTH));
            }
            pace.tick(Duration::from_secs(1));
        }
        pace.rate(BANDWIDTH)
    }

    #[test]
    fn a_full_link_leaves_copies_a_small_share() {
        let mut pace = CopyPace::default();
        let mut run = |ticks, is_full| {
            for _ in 0..ticks {
                pace.note_bytes_on_link(pace.rate(BANDWIDTH));
                pace.heed_link(Duration::from_secs(1), is_full, 1 << 20);
                pace.tick(Duration::from_secs(1));
            }
            (pace.rate(BANDWIDTH), pace.rate_for_balance(BANDWIDTH))
        };
        assert_eq!(run(10, true), (1 << 20, 1 << 20));
        assert_eq!(run(30, false), (BANDWIDTH, BANDWIDTH));
    }

    #[test]
    fn copies_begin_gently_and_give_way_but_only_to_clients() {
        let pace = &mut CopyPace::default();
        assert_eq!(run(pace, 1, false, 100, 1), GENTLE);
        assert_eq!(run(pace, 10, true, 100, 1), BANDWIDTH);
        assert_eq!(run(pace, 5, true, 100, 20), GENTLE);
        assert_eq!(run(pace, 2, true, 5, 20), GENTLE);
        assert_eq!(run(pace, QUIET_TICKS, true, 5, 20), BANDWIDTH);
    }
}
