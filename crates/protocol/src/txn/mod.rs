//! The coordinator's side of Paxos Commit (Gray and Lamport, 2006), with relayed votes.
//!
//! Every touched segment is a participant. It votes Prepared when a majority of its replicas has locked and logged
//! its part. The coordinator, who alone disposes of ballot 0, proposes all the votes together to the acceptors. Those
//! are the managers: the replicas of one touched segment, the anchor. The outcome and the timestamp follow from the
//! chosen value, so anyone can finish a transaction with a higher ballot.

mod announcement;
mod chain;
mod commit;
mod finisher;
mod locking;
mod recovery;
mod stamping;
mod watchdog;

pub(crate) use announcement::Announcement;
pub(crate) use commit::{Commit, Failure};
pub(crate) use finisher::Finisher;
pub(crate) use locking::{LockFailure, Locked, Locking};
pub(crate) use watchdog::Watchdog;
