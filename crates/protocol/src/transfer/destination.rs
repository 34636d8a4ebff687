//! What every job that copies from other nodes works with.

use crate::replica::Server;
use crate::types::{Key, Timestamp};

/// Where a copy goes: into the replica at `key`.
pub(crate) struct Destination<'a> {
    pub server: &'a mut Server,
    pub key: &'a Key,
    /// Set when a chunk brings rows or leads on to another, and while a wipe makes room for them.
    pub has_advanced: bool,
    /// The time of the oldest version that has come meanwhile.
    pub oldest_brought: Timestamp,
    /// Whether the group has no majority until this replica votes.
    pub is_needed: bool,
}
