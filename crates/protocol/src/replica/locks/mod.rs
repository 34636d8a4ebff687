//! Intents, their locks, and the prepares that wait for a lock or a fence.

pub(super) mod fences;
pub(super) mod intents;
pub(super) mod shields;
pub(super) mod table;
pub(super) mod validations;
pub(super) mod waiters;
