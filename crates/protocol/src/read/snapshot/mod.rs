//! Chooses a timestamp that divides the writes to some ranges as one instant would.

mod choice;
mod cutting;
mod fence_request;
mod fencing;
mod moves;
mod targets;

pub(super) use choice::TimestampChoice;
pub(crate) use fencing::{FEW_SEGMENTS, SharedSnapshots};
