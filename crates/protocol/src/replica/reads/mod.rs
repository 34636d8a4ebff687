//! A replica's side of every kind of read.

mod accepted;
pub(super) mod changes;
pub(super) mod concurrent_writers;
pub(super) mod count;
pub(super) mod fenced;
pub(super) mod last_writes;
pub(super) mod own_acceptances;
pub(super) mod parked;
pub(super) mod passing;
pub(super) mod point;
pub(super) mod range;
pub(super) mod readout;
pub(super) mod recent_writes;
pub(super) mod sleepers;
pub(super) mod stamp_queries;
