//! Chord# routing and gossip. All of it is a hint: it decides whom to ask, and no answer rests on it.

mod alerts;
mod broken_links;
mod chord;
mod contacts;
mod follow_up;
mod inquiries;
mod reach;
mod relays;
mod routing;
mod sightings;
mod sites;

pub(crate) use chord::{Partner, QUIESCENT_TICKS, Ring};
pub(crate) use reach::Reach;
pub(crate) use relays::Relays;
