//! Segments: key intervals, each replicated once on every arc by the members of one view.
//!
//! The ring only suggests who should hold a segment. Who does is decided by the segment's own
//! members, one view after another, as in the consistent quorums of CATS (Arad, Shafaat and
//! Haridi, 2013).

mod contention;
mod holding;
mod holdings;
mod listing;
mod traffic;
mod view;

pub(crate) use contention::Heat;
pub(crate) use holding::{Contents, Holding, Progress, Standing};
pub(crate) use holdings::Holdings;
pub(crate) use traffic::Spot;
pub(crate) use view::{Epoch, Joining, Member, Origin, SegmentRef, Tile, View};
