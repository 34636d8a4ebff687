//! The proposer's side of a change of view. The acceptor's side is in `replica/view_acceptor.rs`.

pub(super) mod change;
pub(super) mod cover_steps;
mod descent;
#[cfg(test)]
mod descent_tests;
pub(super) mod founding;
pub(super) mod newcomer;
mod next_view;
pub(super) mod proposal;
mod quorum;
pub(super) mod summary;
#[cfg(test)]
mod tests;
pub(super) mod vouching;
