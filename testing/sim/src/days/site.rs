//! Tallgrass's data and its readers' habits, as in the benchmark, but with all sizes divided by [`SHRINKAGE`].

use std::ops::Range;

use rand_distr::{LogNormal, Zipf};
use torc_protocol::keys::Direction;
use torc_protocol::time::Timestamp;

use super::keys::SiteKey;
use super::requests::{Query, Update};
use crate::dice::Dice;

/// Values and every setting that counts bytes are this many times smaller, so that all days fit in memory at once.
pub const SHRINKAGE: usize = 8;
pub const ARTICLE_BYTES: usize = 1500 / SHRINKAGE;
pub const RECENT_BYTES: usize = 128 / SHRINKAGE;
const ENTRY_BYTES: usize = 64 / SHRINKAGE;
const REVISION_BYTES: usize = 500 / SHRINKAGE;
/// There is one category, and one article with a long history, for this many articles.
const ARTICLES_PER_LISTING: usize = 200;
const BUSY_CATEGORIES: usize = 5;
const ITEMS_PER_PIECE: usize = 1000;
const CATEGORIES_PER_PIECE: usize = 5;

struct Article {
    bytes: usize,
    categories: [usize; 2],
    loaded_revisions: usize,
}

/// Items in order of rank, drawn by Zipf's law.
struct Ranking {
    items: Vec<usize>,
    ranks: Zipf<f64>,
}

impl Ranking {
    fn new(items: Vec<usize>, exponent: f64) -> Self {
        Self { ranks: Zipf::new(items.len() as f64, exponent).expect("there is an item"), items }
    }

    fn draw(&self, dice: &mut Dice) -> usize {
        self.items[(dice.sample(self.ranks) as usize).min(self.items.len()) - 1]
    }
}

pub struct Site {
    articles: Vec<Article>,
    /// The articles of each category, in key order.
    members: Vec<Vec<usize>>,
    /// The largest categories, which are those that bots work on.
    busy_categories: Vec<usize>,
    reads: Ranking,
    edits: Ranking,
    histories: Ranking,
    /// The number of the next entry in recent changes.
    next_change: usize,
}

impl Site {
    /// Recent changes begins with `past_changes` entries, which the caller loads.
    pub fn new(count: usize, past_changes: usize, dice: &mut Dice) -> Self {
        let listings = (count / ARTICLES_PER_LISTING).max(2);
        let by_size = Ranking::new(dice.shuffled((0..listings).collect()), 1.0);
        let sizes = LogNormal::new((ARTICLE_BYTES as f64).ln(), 1.2).expect("the deviation is finite");
        let mut members = vec![Vec::new(); listings];
        let mut articles = Vec::new();
        for article in 0..count {
            let mut categories = [by_size.draw(dice); 2];
            while categories[0] == categories[1] {
                categories[1] = by_size.draw(dice);
            }
            for category in categories {
                members[category].push(article);
            }
            let bytes = (dice.sample(sizes) as usize).clamp(ENTRY_BYTES, 200 * ARTICLE_BYTES);
            let loaded_revisions =
                if article % ARTICLES_PER_LISTING == 0 { dice.among(200..=600) } else { 1 };
            articles.push(Article { bytes, categories, loaded_revisions });
        }
        Self {
            articles,
            members,
            busy_categories: by_size.items.into_iter().take(BUSY_CATEGORIES).collect(),
            reads: Ranking::new(dice.shuffled((0..count).collect()), 0.9),
            edits: Ranking::new(dice.shuffled((0..count).collect()), 0.4),
            histories: Ranking::new(dice.shuffled((0..count).step_by(ARTICLES_PER_LISTING).collect()), 0.9),
            next_change: past_changes,
        }
    }

    /// Makes the most read articles the most edited.
    pub fn rank_edits_as_reads(&mut self) {
        self.edits.items = self.reads.items.clone();
    }

    /// Every key that is there from the start, but for recent changes, with the length of its value.
    pub fn contents(&self) -> Vec<(SiteKey, usize)> {
        let mut contents = Vec::new();
        for (number, article) in self.articles.iter().enumerate() {
            contents.push((SiteKey::article(number), article.bytes));
            for category in article.categories {
                contents.push((SiteKey::category_entry(category, number), ENTRY_BYTES));
            }
            for version in 0..article.loaded_revisions {
                contents.push((SiteKey::revision(number, version), REVISION_BYTES));
            }
        }
        contents.sort_unstable();
        contents
    }

    /// Divides all keys into ranges of a few thousand.
    pub fn pieces(&self) -> Vec<Range<SiteKey>> {
        let articles = (0..self.articles.len()).step_by(ITEMS_PER_PIECE);
        let mut borders = vec![SiteKey::ALL.start, SiteKey::ALL.end];
        borders
            .extend(articles.flat_map(|article| [SiteKey::article(article), SiteKey::revision(article, 0)]));
        borders.extend(
            (0..self.members.len()).step_by(CATEGORIES_PER_PIECE).map(|it| SiteKey::category_entry(it, 0)),
        );
        borders.extend((0..=self.next_change).step_by(ITEMS_PER_PIECE).map(SiteKey::recent));
        borders.sort();
        borders.dedup();
        borders.windows(2).map(|pair| pair[0]..pair[1]).collect()
    }

    pub fn any_article(&self, dice: &mut Dice) -> usize {
        dice.among(0..=self.articles.len() - 1)
    }

    pub fn article_to_read(&self, dice: &mut Dice) -> usize {
        self.reads.draw(dice)
    }

    pub fn article_to_edit(&self, dice: &mut Dice) -> usize {
        self.edits.draw(dice)
    }

    pub fn first_page(&self, dice: &mut Dice) -> Query {
        if dice.chance(0.5) {
            let article = self.histories.draw(dice);
            let history = SiteKey::revision(article, 0)..SiteKey::revision(article + 1, 0);
            return Query::page(history, Direction::Descending, dice.among(50..=200));
        }
        let article = self.reads.draw(dice);
        self.category_page(dice.one_of(self.articles[article].categories), article, dice)
    }

    pub fn busy_page(&self, dice: &mut Dice) -> Query {
        let category = dice.pick(&self.busy_categories).expect("there are categories");
        self.category_page(category, self.any_article(dice), dice)
    }

    /// It begins at `article`, or early enough to be full.
    fn category_page(&self, category: usize, article: usize, dice: &mut Dice) -> Query {
        let limit = dice.among(50..=200);
        let members = &self.members[category];
        let start = article.min(members[members.len().saturating_sub(limit)]);
        let range = SiteKey::category_entry(category, start)..SiteKey::category_entry(category + 1, 0);
        Query::page(range, Direction::Ascending, limit)
    }

    pub fn newest_changes() -> Query {
        Query::page(SiteKey::RECENT, Direction::Descending, 50)
    }

    /// An edit of an article that has been written `writes` times, last at `modified`.
    pub fn edit(&mut self, number: usize, modified: Timestamp, writes: u64) -> Update {
        let article = &self.articles[number];
        let puts = vec![
            (SiteKey::article(number), article.bytes),
            (SiteKey::revision(number, article.loaded_revisions + writes as usize), REVISION_BYTES),
            (SiteKey::category_entry(article.categories[0], number), ENTRY_BYTES),
            (SiteKey::category_entry(article.categories[1], number), ENTRY_BYTES),
            (SiteKey::recent(self.next_change), RECENT_BYTES),
        ];
        self.next_change += 1;
        Update { if_unchanged: Some((SiteKey::article(number), modified)), ..Update::of(puts) }
    }

    /// Rewrites 10 to 100 entries of a busy category, anywhere in it.
    pub fn bot_update(&self, dice: &mut Dice) -> Update {
        let category = dice.pick(&self.busy_categories).expect("there are categories");
        let mut puts = Vec::new();
        for _ in 0..dice.among(10..=100) {
            let article = dice.pick(&self.members[category]).expect("a busy category has members");
            puts.push((SiteKey::category_entry(category, article), ENTRY_BYTES));
        }
        puts.sort_unstable();
        puts.dedup();
        Update::of(puts)
    }
}
