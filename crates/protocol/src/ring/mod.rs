//! Chord# routing and gossip. All of it is a hint: it decides whom to ask, and no answer rests on it.

mod chord;
mod contacts;
mod relays;
mod routing;

pub(crate) use chord::{Partner, QUIESCENT_TICKS, Ring};
pub(crate) use relays::Relays;
