//! Judges answers against what the clients have sent and seen. Nothing here does I/O.
//!
//! An answer is called wrong only if no strictly serializable store could have given it. Revisions are
//! compared only between a write and a read or write that touches the same key.
//!
//! Where several processes share a data set, each knows every write of its own articles. Of the others'
//! writes it knows what it has read, and holds every later answer to that.

mod answers;
mod appends;
mod audit;
mod bots;
mod counters;
mod oracle;
#[cfg(test)]
mod tests;
mod versions;

use std::time::Instant;

pub use counters::{Counter, Counters, OpenWrite};
pub use oracle::Oracle;
pub use versions::Commit;

/// What is known of the one instant that a read shows.
#[derive(Clone, Copy, Debug)]
pub struct Snapshot {
    pub sent: Instant,
    pub answered: Instant,
    pub revision: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("has bytes that were never written there")]
    Corrupt,
    #[error("is missing")]
    Missing,
    #[error("is repeated, out of order or out of range")]
    Misplaced,
    #[error("starts a page whose `more` is wrong")]
    WrongMore,
    #[error("is older than what was acknowledged or read before the request")]
    Stale,
    #[error("is not as of the revision that it was read at")]
    OutsideSnapshot,
    #[error("shows an edit that lost, or was never sent")]
    Phantom,
    #[error("took two edits of the same version")]
    Fork,
    #[error("refused an edit although nothing had changed")]
    LostToNobody,
    #[error("has a revision or a version that contradicts its writes")]
    WrongMetadata,
    #[error("is not the sum of its adds")]
    WrongSum,
    #[error("does not follow the last key that was polled")]
    AfterGap,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key} {flaw}")]
pub struct Anomaly {
    pub key: String,
    pub flaw: Flaw,
}

impl Flaw {
    pub fn at(self, key: &[u8]) -> Anomaly {
        Anomaly { key: key.escape_ascii().to_string(), flaw: self }
    }
}
