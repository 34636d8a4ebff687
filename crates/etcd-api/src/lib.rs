//! etcd's v3 KV service, over gRPC and over JSON, in front of anything that runs transactions.
//!
//! This is the only crate on the server's side that knows etcd's messages. Each call becomes exactly
//! one transaction of the [`Backend`], so it is as atomic and as ordered as that transaction. A call
//! that is malformed or over a limit never reaches the backend.

mod backend;
mod census;
mod deadline;
mod error;
#[cfg(test)]
mod fuzz;
pub mod grpc;
pub mod json;
mod memory;
pub mod pb;
mod rights;
mod service;
mod streaming;
mod timing;
mod translate;
mod watch;

pub use backend::{Backend, Executed, Identity, Member, Overview};
pub use error::OUTCOME_UNKNOWN;
pub use memory::{Account, Budget};
pub use rights::Rights;
pub use timing::ServerTiming;
pub use torc_protocol::keys::prefix_range;
