//! Remembers which pages are worth sharing among many callers, and whether a gateway may do that itself.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::{Instant, NodeId, Read};

/// How long a page counts as popular after it was last seen to be.
const POPULAR_FOR: Duration = Duration::from_secs(10);

const MAX_POPULAR: usize = 8;

/// A replica lets so many gateways read for their own clients. More would need too many reads, or wait too long between them.
const MAX_SHARING_GATEWAYS: usize = 5;
/// After this long a gateway asks again, so that the replica can count them.
const PERMITTED_FOR: Duration = Duration::from_secs(5);

/// The pages that this node has lately been told are popular.
#[derive(Debug, Default)]
pub(crate) struct PopularPages {
    pages: Vec<(Read, Instant)>,
    /// A high estimate of how long such a page takes.
    pub usual_wait: Option<Duration>,
    /// At a replica: when each gateway last asked it for a shared page.
    gateways: BTreeMap<NodeId, Instant>,
    /// At a gateway: when a replica last let it share pages itself, and how many gateways that replica had.
    permit: Option<(Instant, u8)>,
}

impl PopularPages {
    pub fn note(&mut self, now: Instant, read: &Read) {
        self.pages.retain(|(known, _)| known != read);
        self.pages.insert(0, (read.clone(), now));
        self.pages.truncate(MAX_POPULAR);
    }

    pub fn note_wait(&mut self, wait: Duration) {
        self.usual_wait = Some(self.usual_wait.map_or(wait, |usual| wait.max((usual * 15 + wait) / 16)));
    }

    /// Counts a gateway that has asked this replica for a page. Returns their number if each may share pages itself.
    pub fn permit(&mut self, now: Instant, gateway: NodeId) -> Option<u8> {
        self.gateways.insert(gateway, now);
        self.gateways.retain(|_, asked_at| now - *asked_at < 2 * PERMITTED_FOR);
        (self.gateways.len() <= MAX_SHARING_GATEWAYS).then_some(self.gateways.len() as u8)
    }

    pub fn note_permit(&mut self, now: Instant, gateways: u8) {
        self.permit = Some((now, gateways));
    }

    pub fn has_permit(&self, now: Instant) -> bool {
        self.permit.is_some_and(|(given_at, _)| now - given_at < PERMITTED_FOR)
    }

    /// How many nodes collect callers in the place of one replica, if this is one of them.
    pub fn collectors(&self) -> u32 {
        self.permit.map_or(1, |(_, gateways)| gateways.into())
    }

    pub fn contains(&self, now: Instant, read: &Read) -> bool {
        self.pages.iter().any(|(known, noted)| known == read && now - *noted < POPULAR_FOR)
    }
}
