//! All that a node has learned about other nodes and their segments.

use std::sync::Arc;

use super::contended::Contended;
use super::deliveries::Deliveries;
use super::detector::Detector;
use super::detours::Detours;
use super::popular_pages::PopularPages;
use super::view_cache::ViewCache;
use super::wide_pages::WidePages;
use crate::types::Instant;
use crate::wire::View;

#[derive(Default)]
pub(crate) struct Peers {
    pub detector: Detector,
    pub detours: Detours,
    pub deliveries: Deliveries,
    pub views: ViewCache,
    pub popular_pages: PopularPages,
    pub contended: Contended,
    pub wide_pages: WidePages,
    pub recent_keys: RecentKeys,
}

/// The hashes of roughly the last few dozen keys that this node has fetched.
#[derive(Default)]
pub(crate) struct RecentKeys([u16; 32]);

impl RecentKeys {
    /// Returns whether it is new.
    pub fn insert(&mut self, hash: u16) -> bool {
        let slot = usize::from(hash) % self.0.len();
        std::mem::replace(&mut self.0[slot], hash) != hash
    }
}

impl Peers {
    /// Returns whether the view changed the cache. A member that the cached view lacks may still be a learner.
    pub fn learn(&mut self, now: Instant, view: &Arc<View>) -> bool {
        if let Some(cached) = self.views.view_at(&view.range.start)
            && cached.epoch < view.epoch
        {
            for member in &view.members {
                if cached.member(member.peer.id).is_none_or(|before| before.incarnation != member.incarnation)
                {
                    self.detector.put_on_probation(now, member.peer.id);
                }
            }
        }
        self.views.learn(view)
    }
}
