//! Large values lie in files of their own, and their rows in RocksDB only point to them.
//!
//! A value is so written once, however often its row is compacted, and stays where it is when it passes into history.
//! Each checkpoint writes one such file, which never changes. It goes when no row points into it any more.

mod file;
mod ledger;
mod pointer;

use torc_protocol::store::Table;

pub use file::{ValueFiles, ValueWriter, records};
pub use ledger::{Emptying, Ledger};
pub use pointer::{Digest, Pointer, Stored};

/// Smaller values stay in their rows, where one read from the disk brings several of them.
pub const LARGE_BYTES: usize = 1024;

/// Whether the table's rows are [`Stored`]. The others have few large values, and not for long.
pub fn may_point(table: Table) -> bool {
    matches!(table, Table::Current | Table::History)
}
