//! The coordinator's side of Paxos Commit (Gray and Lamport, 2006).
//!
//! Every segment that a transaction touches is a participant. It votes Prepared when a majority of its replicas has
//! locked and logged its part. The coordinator, which owns ballot 0, proposes all the votes together to the
//! acceptors. Those are called managers, and are the replicas of one of the segments, the anchor. The outcome and
//! the timestamp follow from the chosen value, so any node can finish a transaction with a higher ballot.
//!
//! A commit passes through `locking`, `commit` and `finisher`. The `watchdog` starts a `recovery` if it stalls.

mod announcement;
mod commit;
mod finisher;
mod locking;
mod proposing;
mod recovery;
mod roots;
mod sequencing;
mod succession;
mod watchdog;

pub(crate) use announcement::Announcement;
pub(crate) use commit::{Commit, Failure};
pub(crate) use finisher::Finisher;
pub(crate) use locking::{LockFailure, Locked, Locking};
pub(crate) use sequencing::Sequencing;
pub(crate) use succession::Succession;
pub(crate) use watchdog::Watchdog;
