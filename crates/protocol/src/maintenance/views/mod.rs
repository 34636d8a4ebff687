//! The proposer's side of a change of view. The acceptor's side is in `replica/view_acceptor.rs`.

pub(super) mod change;
pub(super) mod cover_steps;
mod forks;
#[cfg(test)]
mod forks_tests;
pub(super) mod founding;
mod losses;
pub(super) mod newcomer;
mod next_view;
pub(super) mod proposal;
mod quorum;
pub(super) mod summary;
#[cfg(test)]
mod tests;
pub(super) mod vouching;
