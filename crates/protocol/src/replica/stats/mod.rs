//! What a replica has seen of its traffic. All of it is hints.

pub(super) mod contention;
pub(super) mod listing;
pub(super) mod traffic;
