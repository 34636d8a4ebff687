//! Committed versions on disk.

pub(super) mod history;
pub(super) mod layout;
mod run_table;
pub(super) mod tombstone_runs;
pub(crate) mod versions;
