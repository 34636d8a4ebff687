//! All that a node has learned about other nodes and their segments.

use super::detector::Detector;
use super::popular_pages::PopularPages;
use super::view_cache::ViewCache;

#[derive(Default)]
pub(crate) struct Peers {
    pub detector: Detector,
    pub views: ViewCache,
    pub popular_pages: PopularPages,
}
