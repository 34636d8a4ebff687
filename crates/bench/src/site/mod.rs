//! The Tallgrass site: its data, its traffic and its requests, all a pure function of a seed and a size.

mod mix;
mod record;
mod request;
mod text;

use rand::prelude::*;
use rand_distr::{LogNormal, Zipf};

pub use mix::{Kind, Mix, Operation, PAGE_ENTRIES};
pub use record::{Listing, Record, Stamp};
pub use request::Page;
use text::Corpus;

const MEDIAN_ARTICLE_BYTES: f64 = 1_500.0;
const ARTICLE_BYTES_SIGMA: f64 = 1.2;
const ARTICLE_BYTES: std::ops::RangeInclusive<f64> = 64.0..=300_000.0;
/// With sizes that follow Zipf's law, this leaves about a page of entries in the smallest category.
const ARTICLES_PER_CATEGORY: u32 = 200;
const ARTICLES_PER_LONG_HISTORY: u32 = 200;
const LONG_HISTORY: std::ops::RangeInclusive<u32> = 200..=600;

/// What no edit changes about an article.
pub struct Article {
    bytes: u32,
    pub categories: [u32; 2],
    /// How many revisions it is loaded with.
    pub loaded_version: u32,
}

pub struct Site {
    prefix: String,
    corpus: Corpus,
    articles: Vec<Article>,
    /// The articles of each category, in key order.
    members: Vec<Vec<u32>>,
}

impl Site {
    /// A site whose keys all start with `prefix`.
    pub fn new(prefix: String, seed: u64, articles: u32) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let categories = (articles / ARTICLES_PER_CATEGORY).max(2);
        let category_by_size = Popularity::new((0..categories).collect(), 1.0, rng);
        let bytes = LogNormal::new(MEDIAN_ARTICLE_BYTES.ln(), ARTICLE_BYTES_SIGMA).expect("a finite sigma");

        let mut members = vec![Vec::new(); categories as usize];
        let articles = (0..articles)
            .map(|article| {
                let mut categories = [category_by_size.draw(rng); 2];
                while categories[1] == categories[0] {
                    categories[1] = category_by_size.draw(rng);
                }
                categories.iter().for_each(|&category| members[category as usize].push(article));
                let has_long_history = article % ARTICLES_PER_LONG_HISTORY == 0;
                Article {
                    bytes: bytes.sample(rng).clamp(*ARTICLE_BYTES.start(), *ARTICLE_BYTES.end()) as u32,
                    categories,
                    loaded_version: if has_long_history { rng.random_range(LONG_HISTORY) } else { 1 },
                }
            })
            .collect();
        Self { prefix, corpus: Corpus::new(rng), articles, members }
    }

    pub fn articles(&self) -> std::ops::Range<u32> {
        0..self.articles.len() as u32
    }

    pub fn article(&self, article: u32) -> &Article {
        &self.articles[article as usize]
    }

    pub fn categories(&self) -> std::ops::Range<u32> {
        0..self.members.len() as u32
    }

    pub fn members(&self, category: u32) -> &[u32] {
        &self.members[category as usize]
    }

    /// The five records that an edit writes.
    pub fn edit(&self, stamp: Stamp) -> [Record; 5] {
        let [first, second] = self.article(stamp.article).categories.map(Listing::Category);
        [Listing::Articles, Listing::History(stamp.article), first, second, Listing::Recent]
            .map(|listing| Record { listing, stamp })
    }
}

/// Items in a random order of rank, drawn by Zipf's law.
pub struct Popularity {
    ranked: Vec<u32>,
    ranks: Zipf<f64>,
}

impl Popularity {
    pub fn new(mut items: Vec<u32>, exponent: f64, rng: &mut impl Rng) -> Self {
        items.shuffle(rng);
        Self { ranks: Zipf::new(items.len() as f64, exponent).expect("at least one item"), ranked: items }
    }

    pub fn draw(&self, rng: &mut impl Rng) -> u32 {
        self.ranked[(self.ranks.sample(rng) as usize).min(self.ranked.len()) - 1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_have_the_promised_shape() {
        let site = Site::new("t/".into(), 1, 200_000);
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
            Site::new("t/".into(), seed, 10).value(Record { listing: Listing::Articles, stamp })
        };
        assert_eq!(value(1), value(1));
        assert_ne!(value(1), value(2));
    }
}
