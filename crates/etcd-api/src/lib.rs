//! etcd's v3 KV service, over gRPC and over JSON, in front of anything that runs transactions.
//!
//! This is the only crate on the server's side that knows etcd's messages. Each call becomes exactly
//! one transaction of the [`Backend`], so it is as atomic and as ordered as that transaction. A call
//! that is malformed or over a limit never reaches the backend.

mod advice;
mod alike;
mod answer;
mod backend;
mod census;
#[cfg(test)]
mod crowds;
mod deadline;
mod election;
mod errands;
mod error;
#[cfg(test)]
mod fuzz;
pub mod grpc;
mod host;
pub mod json;
mod keep_alive;
mod lease;
mod load;
mod lock;
mod memory;
mod named;
#[cfg(test)]
mod outages;
mod outflow;
pub mod pb;
mod queue;
#[cfg(test)]
mod renewal_backlogs;
mod rights;
mod service;
mod stale;
mod streaming;
mod timing;
mod translate;
mod unserved;
mod watch;

pub use backend::{Backend, Executed, Identity, Member, Overview};
pub use errands::has_errands;
pub use error::{COMPACTED, OUTCOME_UNKNOWN};
pub use host::{expire_leases, report_backlog};
pub use memory::{Account, Budget};
pub use named::REQUEST_ID;
pub use rights::Rights;
pub use service::ALL_MEMBERS;
pub use timing::ServerTiming;
pub use torc_leases::{Backlog, Spared};
pub use torc_protocol::atomic::{Atomic, parse_number};
pub use torc_protocol::keys::prefix_range;
pub use watch::{QuietRanges, Restores, note_restore};
