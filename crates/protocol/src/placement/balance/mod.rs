//! Splits and merges segments, and spreads bytes and work over the nodes.
//!
//! A node's *share* is the mean load of the nodes that it knows. A *hot spot* is a narrow range that has much of a
//! segment's work: either one key, or a *tail*, such as the end of a log that is being appended to.

pub(super) mod alignment;
pub(super) mod backlog;
pub(super) mod balancer;
mod choice;
pub(super) mod crowding;
mod dispersal;
mod expectations;
mod hosts;
mod intake;
mod move_pace;
mod profile;
pub(super) mod scale;
mod seat_map;
mod sequencer_relief;
mod shape;
