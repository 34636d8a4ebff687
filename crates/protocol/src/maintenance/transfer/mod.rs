//! Brings a segment's data to this node. The source's side, and the writing of what arrives, are in `replica/transfer`.

pub(super) mod anti_entropy;
pub(super) mod catch_up;
pub(super) mod destination;
mod download;
pub(super) mod handoff;
pub(super) mod mending;
pub(super) mod pull;
pub(super) mod txn_state;
