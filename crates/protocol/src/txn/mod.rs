//! The coordinator's side of Paxos Commit (Gray and Lamport, 2006).
//!
//! A majority of every segment that a transaction touches locks and logs its part, and their votes go to the acceptors.
//! Those are called managers, and are the replicas of one of the segments, the anchor. The votes travel straight from
//! the replicas (`direct`), or by way of the coordinator (`commit`) and perhaps of the sequencer (`sequencing`). The
//! outcome and the timestamp follow from the chosen value, so any node can finish a transaction with a higher ballot.
//!
//! A commit begins with `locking` and ends with a `finisher`. The `watchdog` starts a `recovery` if it stalls.

mod announcement;
mod commit;
mod direct;
mod finisher;
mod locking;
mod pacing;
mod proposing;
mod read_locks;
mod recovery;
mod residue;
mod rewrite;
mod roots;
mod sequencing;
mod stragglers;
mod succession;
mod tiles;
mod upload;
mod watchdog;

pub(crate) use announcement::Announcement;
pub(crate) use commit::{Commit, Failure};
pub(crate) use direct::{DirectCommit, DirectEnd};
pub(crate) use finisher::Finisher;
pub(crate) use locking::{Attempt, LockFailure, Locked, Locking};
pub(crate) use residue::ResidueRow;
pub(crate) use rewrite::Rewrite;
pub(crate) use sequencing::{Sequencing, StampQueue};
pub(crate) use succession::Succession;
pub(crate) use upload::Uploads;
pub(crate) use watchdog::Watchdog;
