//! The ring, its replica groups and its transactions, without I/O.
//!
//! A [`Node`] is told what arrived and what time it is, and says what to send, sync and answer.
//! The real node and the simulator are two drivers of this same code. From the bottom up:
//!
//! - `runtime`: the clock, disk, outbox and quorum calls that every other part uses;
//! - `ring`: Chord# routing, gossip and the failure detector, all of it only hints;
//! - `segment`: views, and which of them this node belongs to;
//! - `replica`: versions, locks, read marks and fences;
//! - `commit`: Paxos Commit;
//! - `client`: a request, from its first read to its answer;
//! - `upkeep`: view changes, catching up, repair, balance and collection.

// These join the rules in clippy.toml, which keep a run a function of its seed.
#![warn(clippy::iter_over_hash_type, clippy::print_stdout, clippy::print_stderr)]

pub mod api;
pub mod config;
pub mod events;
pub mod formats;
pub mod identity;
#[cfg(feature = "invariants")]
pub mod invariants;
pub mod keys;
pub mod refusals;
pub mod report;
pub mod store;
pub mod time;

mod client;
mod commit;
mod local;
mod message;
mod node;
mod range_map;
mod replica;
mod ring;
mod runtime;
mod segment;
mod upkeep;

pub use message::Packet;
pub use node::Node;
pub use runtime::{Output, RequestId, Stop, SyncTicket};
