//! Has work that can wait leave the disk to clients between its steps.

use std::thread;
use std::time::{Duration, Instant};

/// A step takes longer on a slow or a crowded disk, and so the rest does too.
const REST_FACTOR: u32 = 7;
/// A step that is over so soon has not been to the disk.
const FROM_MEMORY: Duration = Duration::from_micros(50);

/// How long the work may still rest in all.
#[derive(Clone, Copy, Default)]
pub struct Rests(pub Duration);

impl Rests {
    pub fn after<T>(&mut self, step: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let outcome = step();
        let rest = (REST_FACTOR * began.elapsed().saturating_sub(FROM_MEMORY)).min(self.0);
        self.0 -= rest;
        thread::sleep(rest);
        outcome
    }
}
