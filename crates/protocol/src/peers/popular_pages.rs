//! Remembers which pages are worth reading through one of their replicas, which shares one read among many callers.

use std::time::Duration;

use crate::types::{Instant, Read};

/// How long a page counts as popular after it was last seen to be.
const POPULAR_FOR: Duration = Duration::from_secs(10);

const MAX_POPULAR: usize = 8;

/// The pages that this node has lately been told are popular.
#[derive(Debug, Default)]
pub(crate) struct PopularPages {
    pages: Vec<(Read, Instant)>,
    /// A high estimate of how long such a page takes.
    pub usual_wait: Option<Duration>,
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

    pub fn contains(&self, now: Instant, read: &Read) -> bool {
        self.pages.iter().any(|(known, noted)| known == read && now - *noted < POPULAR_FOR)
    }
}
