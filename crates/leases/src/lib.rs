//! Leases and named requests, made of ordinary transactions. `docs/design/watches-and-leases.md` explains them.
//!
//! Nothing here does I/O or reads a clock. All of that goes through a [`Host`], which is the real node or the
//! simulator.

mod backlog;
mod batch;
mod call;
mod countdown;
mod deleter;
mod due;
mod ending;
mod expiry;
mod host;
mod large;
mod lease;
mod named;
mod reach;
mod reattaching;
mod rows;
mod segments;
mod sparing;
mod strays;

pub use backlog::{Backlog, Renewer, Waiting};
pub use call::{Call, Error};
pub use expiry::expire_leases;
pub use host::{Host, Settings};
pub use lease::{LONGEST_TTL, Standing, random_id};
pub use named::{Fingerprint, Name};
pub use rows::Lease;
pub use segments::by_segment;
pub use sparing::Spared;
