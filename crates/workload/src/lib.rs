//! The Tallgrass site: its data and its traffic, which are a pure function of a seed and a shape, and its days.
//!
//! The benchmark and the simulator both draw from it, so it does no I/O and knows no API.

mod bots;
mod day;
mod floor;
mod hex;
mod layout;
mod lots;
mod mix;
mod news;
mod noise;
mod page;
mod record;
mod share;
mod text;

use std::ops::Range;

use clap::value_parser;
use rand::prelude::*;
use rand_distr::{LogNormal, Zipf};

pub use day::{
    Churn, Day, FLEET_NODES, NODES_PER_GATEWAY, Sickness, Target, Victim, broken_pairs, weak_link_mbit,
};
pub use floor::ideal_group;
pub use layout::Layout;
pub use lots::Lot;
pub use mix::{CounterWrite, Habits, Kind, Mix, Operation, PAGE_ENTRIES, Weights, parse_weights};
pub use noise::{Interruptions, Noise};
pub use page::Page;
pub use record::{Listing, Record, Stamp};
pub use share::Share;
use text::Corpus;

/// Bots work in this many of the largest categories.
const BUSY_CATEGORIES: usize = 5;
const ARTICLE_BYTES_SIGMA: f64 = 1.2;
const SHORTEST_ARTICLE_BYTES: u32 = 64;
/// The longest article is this many times the median, unless that is more than a value may be.
const LONGEST_ARTICLE: u32 = 200;
const MAX_VALUE_BYTES: u32 = 4 << 20;
const PLAIN_EDIT_KEYS: u32 = 5;
/// With sizes that follow Zipf's law, this leaves about a page of entries in the smallest category.
const ARTICLES_PER_CATEGORY: u32 = 200;
const ARTICLES_PER_LONG_HISTORY: u32 = 200;
const LONG_HISTORY: std::ops::RangeInclusive<u32> = 200..=600;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Shape {
    /// Articles to load, at about 6 keys each (at least 200000 for a figure worth reporting)
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u32).range(1..))]
    pub articles: u32,
    /// The median size of an article; the largest are 200 times that, up to 4 MiB
    #[arg(long, default_value_t = 1_500, value_parser = value_parser!(u32).range(64..=1 << 20))]
    pub article_bytes: u32,
    /// Revisions that an ordinary article is loaded with; 62 give the real site's 37 KB an article
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..200))]
    pub revisions: u32,
    /// Keys that an edit writes; those beyond five are small, and lie far apart
    #[arg(long, default_value_t = PLAIN_EDIT_KEYS, value_parser = value_parser!(u32).range(5..=1_000))]
    pub edit_keys: u32,
    /// How the keys are arranged
    #[arg(long, value_enum, default_value_t = Layout::ByKind)]
    pub layout: Layout,
    // Lets a run include the bots' traffic. It is off because that is no part of an ordinary day, and there
    // is more to load. Turn it on to measure the bots' day. The gain was not measured. See
    // journal/decisions/three-sites.md.
    /// Give recent changes a past of one entry for each article, and allow the bots' operations in --mix
    #[arg(long)]
    pub bots: bool,
    /// Give recent changes such a past, with entries of this size, whether or not there are bots
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(32..=1 << 20))]
    pub past_bytes: Option<u32>,
}

/// What no edit changes about an article.
pub struct Article {
    bytes: u32,
    pub categories: [u32; 2],
    /// How many revisions it is loaded with.
    pub loaded_version: u32,
}

pub struct Site {
    pub prefix: String,
    shape: Shape,
    corpus: Corpus,
    articles: Vec<Article>,
    /// The articles of each category, in key order.
    members: Vec<Vec<u32>>,
    busy_categories: Vec<u32>,
}

impl Site {
    /// A site whose keys all start with `prefix`.
    pub fn new(prefix: String, seed: u64, shape: Shape) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let categories = (shape.articles / ARTICLES_PER_CATEGORY).max(2);
        let category_by_size = Popularity::new((0..categories).collect(), 1.0, rng);
        let longest = MAX_VALUE_BYTES.min(LONGEST_ARTICLE * shape.article_bytes);
        let bytes =
            LogNormal::new(f64::from(shape.article_bytes).ln(), ARTICLE_BYTES_SIGMA).expect("a finite sigma");

        let mut members = vec![Vec::new(); categories as usize];
        let articles = (0..shape.articles)
            .map(|article| {
                let mut categories = [category_by_size.draw(rng); 2];
                while categories[1] == categories[0] {
                    categories[1] = category_by_size.draw(rng);
                }
                categories.iter().for_each(|&category| members[category as usize].push(article));
                let has_long_history = article % ARTICLES_PER_LONG_HISTORY == 0;
                Article {
                    bytes: (bytes.sample(rng) as u32).clamp(SHORTEST_ARTICLE_BYTES, longest),
                    categories,
                    loaded_version: if has_long_history {
                        rng.random_range(LONG_HISTORY)
                    } else {
                        shape.revisions
                    },
                }
            })
            .collect();
        members.iter_mut().for_each(Vec::shrink_to_fit);
        let mut busy_categories = category_by_size.ranked;
        busy_categories.truncate(if shape.bots { BUSY_CATEGORIES } else { 0 });
        Self { prefix, shape, corpus: Corpus::new(rng), articles, members, busy_categories }
    }

    pub fn articles(&self) -> Range<u32> {
        0..self.articles.len() as u32
    }

    pub fn article(&self, article: u32) -> &Article {
        &self.articles[article as usize]
    }

    pub fn categories(&self) -> Range<u32> {
        0..self.members.len() as u32
    }

    pub fn members(&self, category: u32) -> &[u32] {
        &self.members[category as usize]
    }

    pub fn link_slots(&self) -> Range<u32> {
        0..self.shape.edit_keys - PLAIN_EDIT_KEYS
    }

    /// What the site begins with, but for the past of recent changes.
    pub fn first_records(&self) -> impl Iterator<Item = Record> {
        self.articles().flat_map(|article| {
            let Article { categories, loaded_version, .. } = *self.article(article);
            let stamp = Stamp::loaded(article, loaded_version);
            let latest =
                [Listing::Articles, Listing::Category(categories[0]), Listing::Category(categories[1])];
            let revision = move |version| Record {
                listing: Listing::History(article),
                stamp: Stamp::loaded(article, version),
            };
            latest
                .map(|listing| Record { listing, stamp })
                .into_iter()
                .chain((1..=loaded_version).map(revision))
        })
    }

    /// The records that an edit writes.
    pub fn edit(&self, stamp: Stamp) -> Vec<Record> {
        let [first, second] = self.article(stamp.article).categories.map(Listing::Category);
        [Listing::Articles, Listing::History(stamp.article), first, second, Listing::Recent]
            .into_iter()
            .chain(self.link_slots().map(Listing::Links))
            .map(|listing| Record { listing, stamp })
            .collect()
    }
}

/// Items in a random order of rank, drawn by Zipf's law.
struct Popularity {
    ranked: Vec<u32>,
    ranks: Zipf<f64>,
}

impl Popularity {
    fn new(mut items: Vec<u32>, exponent: f64, rng: &mut impl Rng) -> Self {
        items.shuffle(rng);
        Self { ranks: Zipf::new(items.len() as f64, exponent).expect("at least one item"), ranked: items }
    }

    fn draw(&self, rng: &mut impl Rng) -> u32 {
        self.ranked[(self.ranks.sample(rng) as usize).min(self.ranked.len()) - 1]
    }

    fn least_first(&self) -> impl Iterator<Item = u32> {
        self.ranked.iter().rev().copied()
    }
}

impl Shape {
    /// What the flags give by default.
    pub fn plain(articles: u32) -> Self {
        Self {
            articles,
            article_bytes: 1_500,
            revisions: 1,
            edit_keys: PLAIN_EDIT_KEYS,
            layout: Layout::ByKind,
            bots: false,
            past_bytes: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_have_the_promised_shape() {
        let site = Site::new("t/".into(), 1, Shape::plain(200_000));
        let mut bytes: Vec<u32> = site.articles.iter().map(|article| article.bytes).collect();
        bytes.sort_unstable();
        assert!((1_450..1_550).contains(&bytes[bytes.len() / 2]));
        assert!((150_000..=300_000).contains(bytes.last().unwrap()));

        let larger_than = |size| site.members.iter().filter(|members| members.len() > size).count();
        assert!((2..10).contains(&larger_than(10_000)));
        assert!(larger_than(50) > site.members.len() * 9 / 10);
    }

    #[test]
    fn the_seed_decides_the_data() {
        let value = |seed| {
            let stamp = Stamp::loaded(7, 1);
            Site::new("t/".into(), seed, Shape::plain(10)).value(Record { listing: Listing::Articles, stamp })
        };
        assert_eq!(value(1), value(1));
        assert_ne!(value(1), value(2));
    }
}
