//! The bots' day: large transactions rewrite the entries of a few categories, and the past of recent changes is purged.

use std::ops::Range;

use rand::prelude::*;

use super::{Listing, Record, Site, Stamp};

const UPDATE_ENTRIES: std::ops::RangeInclusive<usize> = 10..=100;

impl Site {
    /// There are none on a site without bots.
    pub fn busy_categories(&self) -> &[u32] {
        &self.busy_categories
    }

    /// Whether bots may write in this listing.
    pub fn is_busy(&self, listing: Listing) -> bool {
        matches!(listing, Listing::Category(category) if self.busy_categories.contains(&category))
    }

    /// What a bot writes: entries anywhere in one category. They follow from the update's number, so whoever reads one
    /// of them knows all the others.
    pub fn bot_update(&self, number: u64) -> Vec<Record> {
        let rng = &mut SmallRng::seed_from_u64(number);
        let category = *self.busy_categories.choose(rng).expect("a site with bots");
        let count = rng.random_range(UPDATE_ENTRIES);
        let record =
            |&article| Record { listing: Listing::Category(category), stamp: Stamp::by_bot(article, number) };
        self.members(category).sample(rng, count).map(record).collect()
    }

    /// The articles that are loaded with an entry in the past of recent changes.
    pub fn articles_with_a_past(&self) -> Range<u32> {
        if self.shape.bots || self.shape.past_bytes.is_some() { self.articles() } else { 0..0 }
    }
}
