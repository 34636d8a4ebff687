//! The spans of the ring's time that this node has not witnessed, because its clock jumped over them.
//!
//! Nodes that were cut off meanwhile may not have made those jumps, so their timestamps can be that much lower.

use serde::{Deserialize, Serialize};

use crate::types::Timestamp;

/// Beyond this many, the two oldest become one.
const MOST: usize = 16;

/// Where each began and ended, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Jumps(Vec<(Timestamp, Timestamp)>);

impl Jumps {
    pub fn add(&mut self, from: Timestamp, to: Timestamp) {
        self.0.push((from, to));
        if self.0.len() > MOST {
            let (oldest, _) = self.0.remove(0);
            self.0[0].0 = oldest;
        }
    }

    /// What the clock would show instead of `now`, if it had made no jump beyond `since`.
    pub fn without_those_after(&self, mut since: Timestamp, now: Timestamp) -> Timestamp {
        let mut skipped = 0;
        // A restart may have undone a jump, which is then made again, or not yet.
        for &(from, to) in &self.0 {
            skipped += to.min(now).0.saturating_sub(from.max(since).0);
            since = since.max(to);
        }
        Timestamp(now.0 - skipped)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn witnessed(spans: impl IntoIterator<Item = (u64, u64)>, since: u64, now: u64) -> u64 {
        let mut jumps = Jumps::default();
        spans.into_iter().for_each(|(from, to)| jumps.add(Timestamp(from), Timestamp(to)));
        jumps.without_those_after(Timestamp(since), Timestamp(now)).0
    }

    #[test]
    fn each_skipped_moment_is_left_out_once() {
        let spans = [(10, 20), (30, 60), (32, 70)];
        assert_eq!([0, 15, 40, 75].map(|since| witnessed(spans, since, 80)), [30, 35, 50, 80]);
        assert_eq!(witnessed([(30, 60)], 0, 35), 30);
    }

    #[test]
    fn a_crowd_of_jumps_leaves_out_too_much_and_never_too_little() {
        let spans = (0..=MOST as u64).map(|n| (10 * n, 10 * n + 9));
        assert_eq!(witnessed(spans, 0, 10 * MOST as u64 + 10), MOST as u64);
    }
}
