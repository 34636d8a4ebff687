//! Breaking news: one article at a time has a crowd of readers.

use std::cmp::Reverse;
use std::time::Duration;

use rand::prelude::*;

use super::Site;

const STORIES: usize = 8;
const STORY_LASTS: Duration = Duration::from_secs(20);
const MOST_READ_SHARE: f64 = 0.25;
/// At peak a node answers 180 reads a second, and this many bytes for each are half of a donor's link.
const BYTES_PER_READ: f64 = 35_000.0;

/// The largest articles, which fill links, take turns with articles of any size, which have more readers.
pub(super) struct News(Vec<u32>);

impl News {
    pub fn new(site: &Site, rng: &mut impl Rng) -> Self {
        let mut by_size: Vec<u32> = site.articles().collect();
        by_size.sort_by_key(|&article| Reverse(site.article(article).bytes));
        let largest = by_size.into_iter().take(STORIES / 2);
        Self(largest.flat_map(|large| [large, rng.random_range(site.articles())]).collect())
    }

    pub fn article(&self, elapsed: Duration) -> u32 {
        self.0[(elapsed.as_secs() / STORY_LASTS.as_secs()) as usize % self.0.len()]
    }

    pub fn share_of_reads(site: &Site, article: u32) -> f64 {
        MOST_READ_SHARE.min(BYTES_PER_READ / f64::from(site.article(article).bytes))
    }
}
