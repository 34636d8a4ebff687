//! The entry points for a driver, the dispatch of messages, and the table of running tasks.

mod dispatch;
mod identity;
#[cfg(feature = "invariants")]
mod inspection;
mod membership;
mod reporting;
mod restarts;
mod runs;
mod state_machine;
mod tasks;

#[cfg(test)]
pub(crate) use identity::Identity;
pub use state_machine::Node;
