//! Committed versions on disk.

pub(super) mod history;
pub(super) mod layout;
mod masked;
#[cfg(test)]
mod power_cut_tests;
pub(super) mod range_tombstones;
mod run_table;
pub(super) mod tombstone_runs;
pub(crate) mod versions;
