//! What a node remembers about its own restarts, and about a second run of its disk. `runs.rs` acts on it.

use super::identity::Identity;
use crate::io::Disk;
use crate::types::{Change, Instant, Table};

pub(super) const STARTS_KEY: &[u8] = b"starts";

/// After so many short runs in a row, a node is more trouble to its groups than it is worth.
const SHORT_RUNS: u32 = 3;

#[derive(Debug)]
pub(super) struct Restarts {
    /// How often the node has started since it last ran for `Tuning::steady_after`.
    pub(super) starts: u32,
    pub(super) started_at: Instant,
}

impl Restarts {
    pub fn count_this_start(disk: &mut Disk, identity: &Identity, now: Instant) -> Self {
        let mut starts = 0;
        // A disk that belongs to no ring stays blank. A founder has its configuration one start before the others, and
        // must not be a restart ahead of them for that.
        if identity.ring_config.is_some_and(|ring_config| ring_config.ring.is_some()) {
            starts = disk.load(Table::Meta, STARTS_KEY).unwrap_or(0u32).saturating_add(1);
            disk.write(vec![Change::put(Table::Meta, STARTS_KEY, &starts)]);
        }
        Self { starts, started_at: now }
    }

    pub fn are_frequent(&self) -> bool {
        self.starts > SHORT_RUNS
    }
}

/// Keeps two runs of one disk from stopping each other, however late their packets are. A run stops only on the answer to a question
/// that it asked after it last answered one. For both to stop, each would have had to ask after the other did.
#[derive(Debug, Default)]
pub(super) struct DuplicateCheck {
    pub(super) answered_at: Instant,
    pub(super) has_yielded: bool,
}
