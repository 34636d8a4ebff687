//! Brings a segment's data to this node.

pub(super) mod anti_entropy;
pub(super) mod catch_up;
pub(super) mod destination;
pub(super) mod handoff;
pub(super) mod pull;
pub(super) mod txn_state;
