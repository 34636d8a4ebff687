//! Committed versions on disk.

pub(super) mod history;
pub(super) mod layout;
#[cfg(test)]
mod power_cut_tests;
mod run_table;
pub(super) mod tombstone_runs;
pub(crate) mod versions;
