//! Gets the rows of some reads into memory before those reads are made.
//!
//! This only saves time. The real reads come afterwards, and wait for the disk if something is still missing, so no
//! answer depends on it.

use super::disk::Disk;
use super::dry_run::DryRun;
use crate::types::Store;
use crate::types::store::LoadTicket;

/// One row may lead to another, as a version does to the one before it. But rows may also be evicted between two
/// loads, so there has to be an end.
const MAX_LOADS: u32 = 6;
const MAX_ROWS: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct Prefetch {
    awaited: Option<LoadTicket>,
    loads: u32,
}

impl Prefetch {
    /// Returns the load to wait for, or nothing if the reads should now be made. `reads` is run to no effect, and
    /// `rows` says how far a scan among them is likely to go.
    pub fn poll(
        &mut self,
        disk: &mut Disk,
        rows: usize,
        reads: impl FnOnce(&dyn Store),
    ) -> Option<LoadTicket> {
        if self.awaited.is_some_and(|ticket| disk.is_loading(ticket)) {
            return self.awaited;
        }
        let misses = if self.loads < MAX_LOADS { DryRun::misses_of(disk.store(), reads) } else { Vec::new() };
        if misses.is_empty() {
            *self = Self::default();
        } else {
            self.awaited = Some(disk.load_soon(misses, rows.clamp(1, MAX_ROWS) << self.loads));
            self.loads += 1;
        }
        self.awaited
    }

    /// Whether the reads will be made after this load, even if their rows are still missing.
    pub fn is_at_last_load(&self) -> bool {
        self.loads >= MAX_LOADS
    }
}
