//! What is wrong with a history, and the operations that show it.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use crate::history::Operation;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Anomaly {
    /// Two puts wrote the same value. The recorder is at fault, not the store.
    ReusedValue,
    /// A response does not have the form of its request.
    MalformedResponse,
    /// A page's order, bounds, length, `count` or `more` is wrong.
    WrongPage,
    /// A read showed a value that no request wrote to that key.
    InventedValue,
    /// A read showed a write that was refused, or that lies in a branch which did not run.
    AbortedRead,
    /// A write has two revisions, two writes of a key share one, or a read showed a write above its own.
    WrongRevision,
    /// A read lacks a write at or below its revision.
    MissedWrite,
    /// A key vanished and came back, with no write to explain it.
    Resurrection,
    /// A `version` or `create_revision` does not fit the writes of its key.
    WrongCounter,
    /// The compares called for the other branch.
    WrongBranch,
    /// No serial order agrees with both the answers and real time.
    Cycle,
    /// A watcher got a change twice or out of order, or a transaction in two responses.
    EventOutOfOrder,
    /// A watcher was told that it had everything up to some revision, but lacks a change.
    SkippedEvent,
    /// A watch from now has a write that had ended before it, or lacks one that began after it.
    WrongWatchStart,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub anomaly: Anomaly,
    /// Refers to operations as `#index`.
    pub explanation: String,
    /// The operations involved, by their index in the history.
    pub evidence: BTreeMap<usize, Operation>,
}

impl Display for Violation {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.anomaly, self.explanation)?;
        self.evidence.iter().try_for_each(|(index, operation)| write!(f, "\n  #{index} {operation}"))
    }
}

impl std::error::Error for Violation {}
