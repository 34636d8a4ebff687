//! Work for clients that goes on after their calls have ended, and that a node should finish before it stops.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

static UNDER_WAY: AtomicUsize = AtomicUsize::new(0);

pub fn has_errands() -> bool {
    UNDER_WAY.load(Relaxed) > 0
}

/// It lasts until this is dropped.
pub(crate) struct Errand(());

impl Errand {
    pub fn begin() -> Self {
        UNDER_WAY.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for Errand {
    fn drop(&mut self) {
        UNDER_WAY.fetch_sub(1, Relaxed);
    }
}
