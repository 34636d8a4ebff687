//! Spaces out the jobs that keep timing out although their groups are heard, since they may be overloading each other.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::io::Io;
use crate::types::Key;

/// However many such jobs a node has, it comes to try only about so many again in a probe interval.
const RETRIES_PER_TICK: usize = 4;
/// So that all are at work again soon after the cause has gone.
const WOKEN_BY_A_SUCCESS: usize = 2;

/// The segments whose jobs are resting.
#[derive(Debug, Default)]
pub(super) struct Retries(BTreeSet<Key>);

impl Retries {
    /// How long the segment's job rests after so many failures in a row.
    pub fn rest(&mut self, io: &mut Io, key: &Key, failures: u32) -> Duration {
        self.0.insert(key.clone());
        let ticks = (4u32.saturating_pow(failures - 1) - 1).min((self.0.len() / RETRIES_PER_TICK) as u32);
        if ticks == 0 { Duration::ZERO } else { io.jitter(2 * io.tuning.probe_interval * ticks) }
    }

    /// Returns the segments that need rest no longer.
    pub fn note_success(&mut self, key: &Key) -> Vec<Key> {
        self.0.remove(key);
        std::iter::from_fn(|| self.0.pop_first()).take(WOKEN_BY_A_SUCCESS).collect()
    }

    pub fn retain(&mut self, is_failing: impl FnMut(&Key) -> bool) {
        self.0.retain(is_failing);
    }
}
