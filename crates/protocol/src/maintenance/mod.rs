//! Looks after a node's segments: changes their views, catches up, repairs, balances and collects garbage.
//!
//! Nothing here is on the path of a client's request. All of it is one task with a reconciler for each segment,
//! which compares what the view says with what the node has, and starts whichever job closes the gap.
//! `scheduling.rs` chooses those jobs, and `tick.rs` has what is done periodically.

mod absences;
mod balance;
mod callers;
mod comparing;
mod comparison;
mod covers;
mod descent;
mod disputes;
mod evictions;
mod heartbeats;
mod invitations;
mod job;
mod leave;
mod offer_pace;
mod offers;
mod placement;
mod position;
mod precedence;
mod reconciler;
mod rivals;
mod scheduling;
mod setbacks;
mod settling;
mod shortages;
mod state;
mod status;
mod thin_offers;
mod tick;
mod transfer;
mod views;

pub(crate) use placement::spread::Shortfall;
pub(crate) use state::Maintenance;
pub(crate) use views::founding::first_view;
pub(crate) use views::summary::{seat_changes, view_name};
