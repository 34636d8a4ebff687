//! Gets the rows of some reads into memory before those reads are made.
//!
//! This only saves time. The real reads come afterwards, and wait for the disk if something is still missing, so no
//! answer depends on it.

use std::task::Poll;
use std::time::Duration;

use super::disk::Disk;
use super::dry_run::DryRun;
use crate::types::store::{LoadTicket, Miss};
use crate::types::{Instant, Store};

/// One row may lead to another, as a version does to the one before it. But rows may also be evicted between two
/// loads, so there has to be an end.
const MAX_LOADS: u32 = 6;
const MAX_ROWS: usize = 4096;
const MAX_MISSED_ROWS: usize = 1024;
/// Whoever is in haste begins no further load after so long.
const HASTE: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(crate) struct Prefetch {
    awaited: Option<LoadTicket>,
    loads: u32,
    hasty_since: Option<Instant>,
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
        if self.is_loading(disk) {
            return self.awaited;
        }
        let may_load = self.loads < MAX_LOADS;
        let misses = may_load.then(|| DryRun::misses_of(disk.store(), MAX_MISSED_ROWS, reads));
        self.load(disk, rows, misses.unwrap_or_default())
    }

    /// The same for reads that a whole group is waiting for. On a busy disk each load may wait for a sync, so one takes all
    /// the rows, and a slow one is the last. Ready with whether they are in memory.
    pub fn poll_in_haste(
        &mut self,
        disk: &mut Disk,
        now: Instant,
        rows: usize,
        reads: impl FnOnce(&dyn Store),
    ) -> Poll<bool> {
        if self.is_loading(disk) {
            return Poll::Pending;
        }
        let may_load = self.loads < MAX_LOADS && now - *self.hasty_since.get_or_insert(now) < HASTE;
        let misses = DryRun::misses_of(disk.store(), usize::MAX, reads);
        let is_warm = misses.is_empty();
        match self.load(disk, rows, if may_load { misses } else { Vec::new() }) {
            Some(_) => Poll::Pending,
            None => Poll::Ready(is_warm),
        }
    }

    fn is_loading(&self, disk: &Disk) -> bool {
        self.awaited.is_some_and(|ticket| disk.is_loading(ticket))
    }

    fn load(&mut self, disk: &mut Disk, rows: usize, misses: Vec<Miss>) -> Option<LoadTicket> {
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
