//! The ring, its replica groups and its transactions, without I/O.

pub mod api;
pub mod config;
pub mod events;
pub mod identity;
pub mod keys;
mod message;
mod node;
pub mod report;
pub mod store;
pub mod time;

pub use message::Packet;
pub use node::{Node, Output, RequestId, Stop, SyncTicket};
