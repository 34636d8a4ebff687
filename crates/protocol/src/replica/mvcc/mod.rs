//! Committed versions on disk.

pub(super) mod history;
pub(super) mod layout;
pub(super) mod tombstone_runs;
pub(crate) mod versions;
