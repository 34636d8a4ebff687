//! The site's traffic: which operations arrive, in what shares, and by when each is due.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::prelude::*;
use serde::Serialize;

use super::{Listing, Page, Popularity, Site};

const READ_SKEW: f64 = 0.9;
const EDIT_SKEW: f64 = 0.4;
pub const PAGE_ENTRIES: RangeInclusive<usize> = 50..=200;
const LATER_PAGE_SHARE: f64 = 0.3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Read,
    Page,
    Recent,
    Edit,
}

impl Kind {
    pub const ALL: [Self; 4] = [Self::Read, Self::Page, Self::Recent, Self::Edit];

    fn rate_at_peak(self) -> u32 {
        match self {
            Self::Read => 72_000,
            Self::Page => 6_000,
            Self::Recent => 2_000,
            Self::Edit => 5_000,
        }
    }

    pub fn on_time_within(self) -> Duration {
        Duration::from_millis(match self {
            Self::Read => 90,
            Self::Page | Self::Recent => 200,
            Self::Edit => 350,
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
}

impl Operation {
    pub fn kind(&self) -> Kind {
        match self {
            Self::Read { .. } => Kind::Read,
            Self::FirstPage(_) | Self::LaterPage { .. } => Kind::Page,
            Self::Recent => Kind::Recent,
            Self::Edit { .. } => Kind::Edit,
        }
    }
}

pub struct Mix {
    reads: Popularity,
    edits: Popularity,
    histories: Popularity,
}

impl Mix {
    pub fn new(site: &Site, rng: &mut impl Rng) -> Self {
        let fills_a_page =
            |&article: &u32| site.article(article).loaded_version as usize >= *PAGE_ENTRIES.end();
        Self {
            reads: Popularity::new(site.articles().collect(), READ_SKEW, rng),
            edits: Popularity::new(site.articles().collect(), EDIT_SKEW, rng),
            histories: Popularity::new(site.articles().filter(fills_a_page).collect(), READ_SKEW, rng),
        }
    }

    pub fn draw(&self, site: &Site, rng: &mut impl Rng) -> Operation {
        match Kind::ALL.choose_weighted(rng, |kind| kind.rate_at_peak()).expect("positive rates") {
            Kind::Read => Operation::Read { article: self.reads.draw(rng) },
            Kind::Page if rng.random_bool(LATER_PAGE_SHARE) => {
                Operation::LaterPage { otherwise: self.first_page(site, rng) }
            }
            Kind::Page => Operation::FirstPage(self.first_page(site, rng)),
            Kind::Recent => Operation::Recent,
            Kind::Edit => Operation::Edit { article: self.edits.draw(rng) },
        }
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
        // A reader opens one of an article's categories at that article, or early enough to fill the page.
        let article = self.reads.draw(rng);
        let category = site.article(article).categories[rng.random_range(0..2)];
        let members = site.members(category);
        let start = article.min(members[members.len().saturating_sub(limit)]);
        Page { listing: Listing::Category(category), positions: start.into()..Listing::END, limit }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operations_come_in_the_shares_of_peak() {
        let site = Site::new("t/".into(), 1, 1_000);
        let rng = &mut SmallRng::seed_from_u64(1);
        let mix = Mix::new(&site, rng);
        let mut drawn = [0u32; 4];
        (0..85_000).for_each(|_| drawn[mix.draw(&site, rng).kind() as usize] += 1);
        for (drawn, expected) in drawn.into_iter().zip([72_000, 6_000, 2_000, 5_000]) {
            assert!(drawn.abs_diff(expected) < 400, "{drawn} for {expected}");
        }
    }
}
