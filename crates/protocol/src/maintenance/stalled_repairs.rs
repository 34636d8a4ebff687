//! How long each of this node's groups has been short of a full voter without getting anywhere. It is only reported.
//!
//! One fault leaves many groups short, and they are mended one after another. So a group that is waiting gets somewhere
//! whenever one that is ahead of it in that queue becomes whole. Later shortages do not count, or a ring that is always
//! mending something would hide a group that is stuck.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::{Instant, Key};

/// Shortages that begin within this time of each other may be mended in any order.
const SAME_FAULT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
struct Shortage {
    began: Instant,
    advanced: Instant,
}

#[derive(Debug, Default)]
pub(super) struct StalledRepairs(BTreeMap<Key, Shortage>);

impl StalledRepairs {
    /// `short` are the segments whose groups are short now.
    pub fn update(&mut self, now: Instant, short: impl Iterator<Item = Key>) {
        let mut ended = std::mem::take(&mut self.0);
        for key in short {
            let shortage = ended.remove(&key).unwrap_or(Shortage { began: now, advanced: now });
            self.0.insert(key, shortage);
        }
        if let Some(earliest) = ended.values().map(|shortage| shortage.began).min() {
            for waiting in self.0.values_mut().filter(|waiting| earliest <= waiting.began + SAME_FAULT) {
                waiting.advanced = now;
            }
        }
    }

    pub fn split(&mut self, lower: &Key, upper: &Key) {
        if let Some(&shortage) = self.0.get(lower) {
            self.0.insert(upper.clone(), shortage);
        }
    }

    /// Zero if the group is whole.
    pub fn stalled_for(&self, now: Instant, key: &Key) -> Duration {
        self.0.get(key).map_or(Duration::ZERO, |shortage| now - shortage.advanced)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_end_of_a_shortage_that_is_as_old_counts_as_progress() {
        let at = |seconds| Instant(0) + Duration::from_secs(seconds);
        let mut stalled_repairs = StalledRepairs::default();
        for (seconds, short) in [(0, &["a", "b"][..]), (100, &["a"]), (200, &["a", "c"]), (300, &["a"])] {
            stalled_repairs.update(at(seconds), short.iter().map(|&key| Key::from(key)));
        }
        let stalls = ["a", "b"].map(|key| stalled_repairs.stalled_for(at(400), &Key::from(key)).as_secs());
        assert_eq!(stalls, [300, 0]);
    }
}
