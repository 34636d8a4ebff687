//! Following the changes of a range, which is what a watch rests on.
//!
//! A `sweep` reads one batch of changes from majorities. A `feed` gets one batch after another for all who follow the
//! same topic at this node, either through its own `reader` or from another node's feed, its `upstream`. `present`
//! finds the timestamp at which a new follower begins.

mod beginnings;
mod dropped_keys;
mod feed;
mod gathering;
mod last_batches;
mod lone_sweep;
mod pace;
mod present;
mod previous;
mod reader;
mod recent;
mod shared;
mod sleep;
mod sweep;
mod upstream;

pub(crate) use feed::{Feed, Follower};
pub(crate) use lone_sweep::LoneSweep;
pub(crate) use present::Present;
pub(crate) use shared::SharedByFeeds;
