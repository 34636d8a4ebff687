//! Chord# routing and gossip. All of it is hints.

mod chord;
mod contacts;
mod relays;
mod routing;

pub(crate) use chord::{Partner, QUIESCENT_TICKS, Ring};
pub(crate) use relays::Relays;
