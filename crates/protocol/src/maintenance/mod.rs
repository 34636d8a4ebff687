//! Looks after a node's segments. It runs the jobs of `membership`, `transfer` and `covers`, acts on what `placement`
//! decides, and collects garbage.
//!
//! Nothing here is on the path of a client's request. All of it is one task with a reconciler for each segment,
//! which compares what the view says with what the node has, and starts whichever job closes the gap.
//! `scheduling.rs` chooses those jobs, and `tick.rs` has what is done periodically.

mod bulk_writes;
mod callers;
mod comparing;
mod copy_priority;
mod descent;
mod disputes;
mod failed_handoffs;
mod heartbeats;
mod invitations;
mod leave;
mod offers;
mod position;
mod refusals;
mod retries;
mod scheduling;
mod sources;
mod stalled_repairs;
mod state;
mod status;
mod thin_offers;
mod tick;
mod tick_pace;

pub(crate) use state::Maintenance;
