//! Transactions of torc as functions. `docs/use/functions.md` in torc's repository is the manual.
//!
//! A function reads and writes through a [`Transaction`]. [`Database::transact`] runs it until it meets no conflict, and
//! commits the writes of that run exactly once.

mod attempt;
mod connection;
mod database;
mod endpoint;
mod error;
mod numbered;
mod snapshot;
mod span;
mod transaction;

#[allow(dead_code, clippy::enum_variant_names, reason = "it is all of torc's API, as generated")]
mod pb {
    include!(concat!(env!("OUT_DIR"), "/etcdserverpb.rs"));
}

pub use database::{Database, Options, Scan};
pub use endpoint::Certificates;
pub use error::Error;
pub use numbered::Numbered;
pub use span::prefix;
pub use transaction::Transaction;

/// A key and its value.
pub type Row = (Vec<u8>, Vec<u8>);
