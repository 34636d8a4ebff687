//! The allocator, for RocksDB too. It holds on to memory while a node is busy, and gives it back when asked.

use std::ffi::c_long;

use mimalloc::sys::{mi_option_allow_thp, mi_option_purge_delay};
use mimalloc::{MiMalloc, option_get, option_set};

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// A busy node frees and needs the same large buffers every few seconds, and fresh pages are dear.
const KEEP_FREED_MEMORY_MS: c_long = 6000;
/// Otherwise it returns only whole huge pages, and one small object keeps each.
const MAY_SPLIT_HUGE_PAGES: c_long = 1;

pub fn tune() {
    option_set(mi_option_purge_delay, KEEP_FREED_MEMORY_MS);
}

pub fn release_memory() {
    let usual = option_get(mi_option_allow_thp);
    option_set(mi_option_allow_thp, usual.min(MAY_SPLIT_HUGE_PAGES));
    mimalloc::collect(true);
    option_set(mi_option_allow_thp, usual);
}
