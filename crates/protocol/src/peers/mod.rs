//! What a node has learned about others: who seems alive and near, and which view holds which keys.

mod backlog;
mod contended;
mod deliveries;
mod detector;
mod detours;
mod knowledge;
mod popular_pages;
mod silences;
mod strikes;
mod unresponsive;
mod view_cache;
mod wide_pages;

pub(crate) use detector::Detector;
pub(crate) use knowledge::Peers;
pub(crate) use strikes::Strikes;
pub(crate) use view_cache::{Tile, ViewCache};
