//! Pretends that some rows are not in memory, so that requests have to wait for loads and overtake each other.
//!
//! It holds no rows. That loaded rows are never out of date is for the real store's tests to show.

use std::cell::Cell;
use std::collections::VecDeque;

use torc_protocol::store::Miss;

/// So few that a large request's first rows are gone again before its last have come.
const REMEMBERED_LOADS: usize = 16;

#[derive(Default)]
pub(super) struct Cache {
    loaded: VecDeque<Miss>,
    /// Each read adds the cold share to this, and misses if that takes it past one.
    chill: Cell<f64>,
}

impl Cache {
    pub fn check(&self, cold_share: f64, describe: impl FnOnce() -> Miss) -> Result<(), Miss> {
        let chill = self.chill.get() + cold_share;
        self.chill.set(chill.fract());
        if chill < 1.0 {
            return Ok(());
        }
        let miss = describe();
        if self.loaded.contains(&miss) { Ok(()) } else { Err(miss) }
    }

    pub fn learn(&mut self, miss: Miss) {
        self.loaded.truncate(REMEMBERED_LOADS - 1);
        self.loaded.push_front(miss);
    }
}
