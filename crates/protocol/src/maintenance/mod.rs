//! Looks after a node's segments: changes their views, catches up, repairs and balances.

mod balance;
mod heartbeats;
mod job;
mod leave;
mod offers;
mod placement;
mod position;
mod reconciler;
mod scheduling;
mod state;
mod tick;
mod transfer;
mod views;

pub(crate) use state::Maintenance;
pub(crate) use views::founding::{first_view, view_anew};
