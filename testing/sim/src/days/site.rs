//! The benchmark's site in the simulator's short keys, and usually with all sizes divided by [`SHRINKAGE`].

use std::ops::Range;
use std::time::Duration;

use torc_protocol::keys::Direction;
use torc_protocol::time::Timestamp;
use torc_workload::{Day, Listing, Mix, Operation, Page, Record, Shape, Share, Stamp};

use super::day::Setup;
use super::keys::SiteKey;
use super::requests::{Query, Update};
use crate::dice::Dice;

/// Values and every setting that counts bytes are this many times smaller, so that all days fit in memory at once.
pub const SHRINKAGE: usize = 8;
/// For what bulk jobs and floods write.
pub const ARTICLE_BYTES: usize = 1500 / SHRINKAGE;
pub const RECENT_BYTES: usize = 128 / SHRINKAGE;
const ITEMS_PER_PIECE: usize = 1000;
const CATEGORIES_PER_PIECE: usize = 5;

pub struct Site {
    data: torc_workload::Site,
    mix: Mix,
    shrinkage: usize,
    /// The number of the next entry in recent changes.
    next_change: usize,
}

impl Site {
    /// Recent changes begins with `past_changes` entries, which the caller loads.
    pub fn new(day: Day, setup: &Setup, past_changes: usize, dice: &mut Dice) -> Self {
        let shape = Shape { bots: setup.habits(day).needs_bots(), ..Shape::plain(setup.articles() as u32) };
        let data = torc_workload::Site::new(String::new(), dice.seed(), shape);
        let mix = Mix::new(&data, setup.habits(day), Share::WHOLE, dice.rng());
        Self { data, mix, shrinkage: setup.shrinkage(), next_change: past_changes }
    }

    /// Every key that is there from the start, but for recent changes, with the length of its value.
    pub fn contents(&self) -> Vec<(SiteKey, usize)> {
        self.puts(self.data.first_records())
    }

    /// Divides all keys into ranges of a few thousand.
    pub fn pieces(&self) -> Vec<Range<SiteKey>> {
        let articles = (0..self.data.articles().len()).step_by(ITEMS_PER_PIECE);
        let categories = (0..self.data.categories().len()).step_by(CATEGORIES_PER_PIECE);
        let mut borders = vec![SiteKey::ALL.start, SiteKey::ALL.end];
        borders
            .extend(articles.flat_map(|article| [SiteKey::article(article), SiteKey::revision(article, 0)]));
        borders.extend(categories.map(|category| SiteKey::category_entry(category, 0)));
        borders.extend((0..=self.next_change).step_by(ITEMS_PER_PIECE).map(SiteKey::recent));
        borders.sort();
        borders.dedup();
        borders.windows(2).map(|pair| pair[0]..pair[1]).collect()
    }

    pub fn draw(&self, elapsed: Duration, dice: &mut Dice) -> Operation {
        self.mix.draw(&self.data, Some(elapsed), dice.rng())
    }

    pub fn news(&self, elapsed: Duration) -> Option<u32> {
        self.mix.news_to_edit(elapsed)
    }

    pub fn query(page: &Page) -> Query {
        let Range { start, end } = page.positions;
        let direction = if page.is_newest_first() { Direction::Descending } else { Direction::Ascending };
        Query::page(SiteKey::of(page.listing, start)..SiteKey::of(page.listing, end), direction, page.limit)
    }

    pub fn newest_changes() -> Query {
        Self::query(&Page::RECENT)
    }

    /// An edit of an article that has been written `writes` times, last at `modified`.
    pub fn edit(&mut self, article: u32, modified: Timestamp, writes: u64) -> Update {
        let version = self.data.article(article).loaded_version + writes as u32;
        let puts = self.puts(self.data.edit(Stamp { article, version, edit: self.next_change as u64 }));
        self.next_change += 1;
        Update {
            if_unchanged: Some((SiteKey::of(Listing::Articles, article.into()), modified)),
            ..Update::of(puts)
        }
    }

    pub fn bot_update(&self, dice: &mut Dice) -> Update {
        Update::of(self.puts(self.data.bot_update(dice.seed())))
    }

    fn puts(&self, records: impl IntoIterator<Item = Record>) -> Vec<(SiteKey, usize)> {
        let put = |record: Record| {
            (SiteKey::of(record.listing, record.position()), self.data.value_bytes(record) / self.shrinkage)
        };
        let mut puts: Vec<_> = records.into_iter().map(put).collect();
        puts.sort_unstable();
        puts
    }
}
