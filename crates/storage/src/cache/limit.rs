//! Lets another thread shrink the cache of newest versions while the process is short of memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The cache keeps this fraction of its full size in any case.
const LEAST_DIVISOR: usize = 4;
/// Freed memory takes some seconds to leave the process, so each measurement moves the limit by only a fraction.
const STEP_DIVISOR: isize = 4;

#[derive(Clone)]
pub struct CacheLimit(Arc<Shared>);

struct Shared {
    most: usize,
    limit: AtomicUsize,
    used: AtomicUsize,
}

impl CacheLimit {
    pub(crate) fn new(most: usize) -> Self {
        Self(Shared { most, limit: most.into(), used: 0.into() }.into())
    }

    /// Whether the cache has anything to give up, or to get back.
    pub fn matters(&self) -> bool {
        self.0.used.load(Relaxed) > self.0.most / LEAST_DIVISOR || self.0.limit.load(Relaxed) < self.0.most
    }

    /// `bytes` is negative if the process has too much.
    pub fn note_spare_memory(&self, bytes: isize) {
        let Shared { most, limit, used } = &*self.0;
        let from = if bytes < 0 { limit.load(Relaxed).min(used.load(Relaxed)) } else { limit.load(Relaxed) };
        limit.store(
            from.saturating_add_signed(bytes / STEP_DIVISOR).clamp(most / LEAST_DIVISOR, *most),
            Relaxed,
        );
    }

    /// Takes the cache's size, and gives its limit.
    pub(crate) fn exchange(&self, used: usize) -> usize {
        self.0.used.store(used, Relaxed);
        self.0.limit.load(Relaxed)
    }
}
