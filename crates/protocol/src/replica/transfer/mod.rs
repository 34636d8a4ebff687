//! A replica's side of state transfer, as a source and as a learner.

pub(super) mod chunks;
pub(super) mod failed;
pub(super) mod ingest;
pub(super) mod inheritance;
#[cfg(test)]
mod model;
pub(super) mod sources;
#[cfg(test)]
mod sources_tests;
pub(super) mod txn_state;
pub(super) mod vote;
