//! Chooses a timestamp that divides the writes to some ranges as one instant would.

pub(super) mod choice;
pub(super) mod cut;
pub(super) mod fence_request;
pub(super) mod fencing;
