//! Keeps segments in proportion, and spreads bytes and work over the nodes.

pub(super) mod balancer;
pub(super) mod choice;
pub(super) mod profile;
pub(super) mod scale;
pub(super) mod shape;
