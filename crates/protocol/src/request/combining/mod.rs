//! Writers that collide are sent to one node, their combiner, which commits many of them as one ordinary transaction.
//!
//! `routing` says which writes go where, and `forwarding` is the sender's side. At the combiner, a `queue` holds them,
//! `batch` works out what they do in a row, and `combiner` locks and commits that. Two combiners for one key only conflict.

mod batch;
mod combiner;
mod forwarding;
mod queue;
mod routing;
mod rows;

pub(crate) use combiner::Combiner;
pub(super) use forwarding::{Forwarded, Forwarding};
pub(crate) use queue::SeenTickets;
pub(super) use routing::Route;
