//! How a segment's next view is chosen, and how rival views are told apart.
//!
//! This is the proposer's side. The acceptor's side is in `replica/view_acceptor.rs`.

mod change;
mod comparison;
mod cover_steps;
mod descent;
#[cfg(test)]
mod descent_tests;
mod founding;
mod newcomer;
mod next_view;
mod proposal;
mod quorum;
mod rivals;
mod spread;
mod summary;
#[cfg(test)]
mod tests;
mod vouching;

pub(crate) use change::{ViewChange, ViewChangeEnd};
pub(crate) use comparison::Comparison;
pub(crate) use cover_steps::{CoverStep, MAX_LISTED};
pub(crate) use founding::first_view;
pub(crate) use newcomer::newcomer;
pub(crate) use proposal::ViewProposal;
pub(crate) use rivals::Rivals;
pub(crate) use spread::{Shortfall, fits, fits_into};
pub(crate) use summary::{seat_changes, view_name};
