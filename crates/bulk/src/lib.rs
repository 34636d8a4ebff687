//! The client's side of a bulk load.
//!
//! A [`Cutter`] turns a sorted stream of keys into [`Piece`]s. Each is one transaction of etcd's API, which any node or gateway
//! takes, and which writes all the piece's keys at one revision if no key exists between its first and its last. So a piece
//! may be sent again after any failure, and many machines can share a load. [`spread_and_load`] has the ring make room first,
//! and [`Lanes`] keep a slow group from holding up the others.

mod lanes;
mod piece;
mod silence;
mod sizes;
mod spread;

pub use lanes::Lanes;
pub use piece::{Cutter, DEADLINE, Piece};
pub use silence::{falls_silent, first_of};
pub use sizes::{Sizes, segment_bytes};
pub use spread::{presplit, spread_and_load};
pub use torc_protocol::bulk_file::BadFile;
pub use torc_protocol::keys::KeyRange;
pub use torc_protocol::presplit::{PlannedSegment, Presplit, Readiness};
