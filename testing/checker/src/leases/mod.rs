//! Judges leases, named requests and compactions.
//!
//! These calls have a history and keys of their own, because a lease deletes keys at a time that no client has recorded.

mod history;
mod judge;
mod keys;
mod lifetimes;
mod named;
mod workload;

pub use history::{Call, Entry, LeaseId, NamedRequest, Reply, Request, Violation};
pub use judge::{Allowance, check};
pub use workload::Workload;
