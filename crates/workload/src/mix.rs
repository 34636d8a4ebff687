//! The site's traffic: which operations arrive, in what shares, and by when each is due.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use serde::{Deserialize, Serialize};

use super::news::News;
use super::{Day, Listing, Page, Popularity, Share, Site};

const PEAK: &str = "read=72000,page=6000,recent=2000,edit=5000";
/// A fifth of the reads have become pages.
const PEAK_WITH_BOTS: &str = "read=57600,busy=14400,page=6000,recent=2000,edit=5000,bot=500,purge=10";
const READ_SKEW: f64 = 0.9;
const EDIT_SKEW: f64 = 0.4;
pub const PAGE_ENTRIES: RangeInclusive<usize> = 50..=200;
const LATER_PAGE_SHARE: f64 = 0.3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Habits {
    /// The operations' proportions; `append` is a bare put at the end of recent changes, `busy`, `bot` and `purge`
    /// need --bots, and `put`, `add` and `next` write one of the --counters
    #[arg(long, value_name = "KIND=WEIGHT,...", default_value = PEAK, value_parser = parse_weights)]
    pub mix: Weights,
    // This and the next flag show how the ring bears one hot article. They are off because an ordinary day
    // has none. Set them after a change to hot keys. The gain was not measured. See journal/decisions/sequencer.md and
    // journal/decisions/three-sites.md, which have such runs.
    /// The share of reads that go to one article
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = parse_share)]
    pub hot_reads: f64,
    /// The share of edits that fight over that article
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = parse_share)]
    pub hot_edits: f64,
    /// Breaking news: the most read articles are the most edited, and another one every 20 s has up to a quarter of all
    /// reads and is edited without a pause
    #[arg(long, conflicts_with_all = ["hot_reads", "hot_edits"])]
    pub news: bool,
}

impl Day {
    /// The fleet's operations a second, as `--mix` takes them.
    pub fn mix(self) -> &'static str {
        if self == Self::Bots { PEAK_WITH_BOTS } else { PEAK }
    }

    pub fn habits(self) -> Habits {
        let mix = parse_weights(self.mix()).expect("it is well formed");
        Habits { mix, hot_reads: 0.0, hot_edits: 0.0, news: self == Self::BreakingNews }
    }

    /// The fleet's operations a second, of all kinds.
    pub fn peak(self) -> f64 {
        self.habits().mix.into_iter().map(f64::from).sum()
    }
}

impl Habits {
    pub fn needs_bots(&self) -> bool {
        [Kind::Busy, Kind::Bot, Kind::Purge].iter().any(|&kind| self.mix[kind as usize] > 0)
    }
}

pub type Weights = [u32; Kind::ALL.len()];

pub fn parse_weights(text: &str) -> Result<Weights> {
    let mut weights = Weights::default();
    for part in text.split(',') {
        let (kind, weight) = part.split_once('=').context("each part must be KIND=WEIGHT")?;
        let kind: Kind = kind
            .parse()
            .ok()
            .context("the kinds are read, page, recent, edit, append, busy, bot, purge, put, add and next")?;
        weights[kind as usize] = weight.parse()?;
    }
    ensure!(weights != Weights::default(), "some weight must be more than zero");
    Ok(weights)
}

fn parse_share(text: &str) -> Result<f64> {
    Some(text.parse()?).filter(|share| (0.0..=1.0).contains(share)).context("it must be from 0 to 1")
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Kind {
    Read,
    Page,
    Recent,
    Edit,
    Append,
    /// A page of a category that bots keep changing.
    Busy,
    Bot,
    Purge,
    Put,
    Add,
    Next,
}

/// The ways to write a key that all clients share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum CounterWrite {
    /// A plain put, which the key's version counts
    Put,
    /// An atomic add
    Add,
    /// A put of the next numbered key, which a poller must find
    Next,
}

impl CounterWrite {
    pub fn kind(self) -> Kind {
        match self {
            Self::Put => Kind::Put,
            Self::Add => Kind::Add,
            Self::Next => Kind::Next,
        }
    }
}

impl Kind {
    pub const ALL: [Self; 11] = [
        Self::Read,
        Self::Page,
        Self::Recent,
        Self::Edit,
        Self::Append,
        Self::Busy,
        Self::Bot,
        Self::Purge,
        Self::Put,
        Self::Add,
        Self::Next,
    ];

    pub fn on_time_within(self) -> Duration {
        Duration::from_millis(match self {
            Self::Read => 90,
            Self::Page | Self::Recent | Self::Busy => 200,
            Self::Edit | Self::Append | Self::Bot | Self::Purge | Self::Put | Self::Add | Self::Next => 350,
        })
    }
}

pub enum Operation {
    Read {
        article: u32,
    },
    FirstPage(Page),
    /// Carry on where an earlier page ended, if one is waiting.
    LaterPage {
        otherwise: Page,
    },
    Recent,
    Edit {
        article: u32,
    },
    Append {
        article: u32,
    },
    BusyPage(Page),
    BotUpdate,
    Purge,
    Count(CounterWrite),
}

impl Operation {
    pub fn kind(&self) -> Kind {
        match self {
            Self::Read { .. } => Kind::Read,
            Self::FirstPage(_) | Self::LaterPage { .. } => Kind::Page,
            Self::Recent => Kind::Recent,
            Self::Edit { .. } => Kind::Edit,
            Self::Append { .. } => Kind::Append,
            Self::BusyPage(_) => Kind::Busy,
            Self::BotUpdate => Kind::Bot,
            Self::Purge => Kind::Purge,
            Self::Count(write) => write.kind(),
        }
    }
}

pub struct Mix {
    habits: Habits,
    /// The articles that this process edits.
    own: Range<u32>,
    hot: u32,
    /// The same article, for the process that may edit it; the others each have one of their own.
    own_hot: u32,
    news: Option<News>,
    reads: Popularity,
    edits: Popularity,
    histories: Popularity,
}

impl Mix {
    pub fn new(site: &Site, habits: Habits, share: Share, rng: &mut impl Rng) -> Self {
        let fills_a_page =
            |&article: &u32| site.article(article).loaded_version as usize >= *PAGE_ENTRIES.end();
        let own = share.of(site.articles());
        let reads = Popularity::new(site.articles().collect(), READ_SKEW, rng);
        let least_read = |among: Range<u32>| {
            reads.least_first().find(|article| among.contains(article)).expect("an article")
        };
        let (hot, own_hot) = (least_read(site.articles()), least_read(own.clone()));
        let mut edits = Popularity::new(site.articles().collect(), EDIT_SKEW, rng);
        let histories = Popularity::new(site.articles().filter(fills_a_page).collect(), READ_SKEW, rng);
        let news = habits.news.then(|| News::new(site, rng));
        if habits.news {
            edits.ranked.clone_from(&reads.ranked);
        }
        Self { habits, own, hot, own_hot, news, reads, edits, histories }
    }

    /// The article in the news, if it is this process that must edit it without a pause.
    pub fn news_to_edit(&self, elapsed: Duration) -> Option<u32> {
        Some(self.news.as_ref()?.article(elapsed)).filter(|article| self.own.contains(article))
    }

    /// `heat` is the time since the traffic began, or `None` while no article is to be hot or in the news.
    pub fn draw(&self, site: &Site, heat: Option<Duration>, rng: &mut impl Rng) -> Operation {
        let is_hot = heat.is_some();
        let news = self.news.as_ref().zip(heat).map(|(news, elapsed)| news.article(elapsed));
        match Kind::ALL
            .choose_weighted(rng, |&kind| u64::from(self.habits.mix[kind as usize]))
            .expect("a positive weight")
        {
            Kind::Read
                if let Some(article) = news
                    && rng.random_bool(News::share_of_reads(site, article)) =>
            {
                Operation::Read { article }
            }
            Kind::Read if is_hot && rng.random_bool(self.habits.hot_reads) => {
                Operation::Read { article: self.hot }
            }
            Kind::Read => Operation::Read { article: self.reads.draw(rng) },
            Kind::Page if rng.random_bool(LATER_PAGE_SHARE) => {
                Operation::LaterPage { otherwise: self.first_page(site, rng) }
            }
            Kind::Page => Operation::FirstPage(self.first_page(site, rng)),
            Kind::Recent => Operation::Recent,
            Kind::Edit if is_hot && rng.random_bool(self.habits.hot_edits) => {
                Operation::Edit { article: self.own_hot }
            }
            Kind::Edit => Operation::Edit { article: self.own_article(rng) },
            Kind::Append => Operation::Append { article: self.own.start },
            Kind::Busy => {
                let category = *site.busy_categories().choose(rng).expect("a site with bots");
                let article = rng.random_range(site.articles());
                Operation::BusyPage(category_page(site, category, article, rng.random_range(PAGE_ENTRIES)))
            }
            Kind::Bot => Operation::BotUpdate,
            Kind::Purge => Operation::Purge,
            Kind::Put => Operation::Count(CounterWrite::Put),
            Kind::Add => Operation::Count(CounterWrite::Add),
            Kind::Next => Operation::Count(CounterWrite::Next),
        }
    }

    fn own_article(&self, rng: &mut impl Rng) -> u32 {
        std::iter::repeat_with(|| self.edits.draw(rng))
            .find(|article| self.own.contains(article))
            .expect("it never ends")
    }

    fn first_page(&self, site: &Site, rng: &mut impl Rng) -> Page {
        let limit = rng.random_range(PAGE_ENTRIES);
        if rng.random() {
            return Page {
                listing: Listing::History(self.histories.draw(rng)),
                positions: 0..Listing::END,
                limit,
            };
        }
        let article = self.reads.draw(rng);
        let category = site.article(article).categories[rng.random_range(0..2)];
        category_page(site, category, article, limit)
    }
}

/// A reader opens a category at some article, or early enough to fill the page.
fn category_page(site: &Site, category: u32, article: u32, limit: usize) -> Page {
    let members = site.members(category);
    let start = article.min(members[members.len().saturating_sub(limit)]);
    Page { listing: Listing::Category(category), positions: start.into()..Listing::END, limit }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Shape;

    #[test]
    fn operations_come_in_the_shares_of_peak() {
        let site = Site::new("t/".into(), 1, Shape::plain(1_000));
        let rng = &mut SmallRng::seed_from_u64(1);
        let mix = Mix::new(&site, Day::Ordinary.habits(), Share::WHOLE, rng);
        let mut drawn = [0u32; 4];
        (0..85_000).for_each(|_| drawn[mix.draw(&site, None, rng).kind() as usize] += 1);
        for (drawn, expected) in drawn.into_iter().zip([72_000, 6_000, 2_000, 5_000]) {
            assert!(drawn.abs_diff(expected) < 400, "{drawn} for {expected}");
        }
    }

    #[test]
    fn a_large_story_fills_half_a_link_and_a_small_one_has_a_quarter_of_the_reads() {
        let site = Site::new("t/".into(), 1, Shape::plain(200_000));
        let rng = &mut SmallRng::seed_from_u64(1);
        let mix = Mix::new(&site, Day::BreakingNews.habits(), Share::WHOLE, rng);
        // One node's operations in 100 s.
        let mut story = |second| {
            let elapsed = Duration::from_secs(second);
            let news = mix.news_to_edit(elapsed).unwrap();
            let drawn = (0..21_250).map(|_| mix.draw(&site, Some(elapsed), rng));
            let reads =
                drawn.filter(|it| matches!(it, Operation::Read { article } if *article == news)).count();
            (reads / 100, reads * site.article(news).bytes as usize * 8 / 100_000_000)
        };
        let ((_, large_mbit), (small_reads, _)) = (story(0), story(20));
        assert!((46..54).contains(&large_mbit), "{large_mbit}");
        assert!((42..48).contains(&small_reads), "{small_reads}");
        assert_eq!(mix.edits.ranked, mix.reads.ranked);
    }
}
