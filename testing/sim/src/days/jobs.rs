//! Bulk jobs. Each keeps a fixed number of requests in flight, and repeats those that fail.

use torc_protocol::keys::Direction;
use torc_workload::Day;

use super::client::Reply;
use super::day::{OLD_SEGMENT_BYTES, Setup};
use super::keys::SiteKey;
use super::requests::{Query, Update};
use super::site::{ARTICLE_BYTES, RECENT_BYTES, SHRINKAGE, Site};
use crate::dice::Dice;

/// As in `torc import`.
const BATCH_KEYS: usize = 256;
const BATCH_BYTES: usize = (256 << 10) / SHRINKAGE;
/// About the megabyte that `torc backup` asks for.
const SCAN_KEYS: usize = 1024;
const WRITERS: usize = 16;
const CRAWLERS: usize = 8;
const EARLIER_PAGES: usize = 40;
const AUDITORS: usize = 32;
const PURGE_KEYS: usize = 100;
/// An old ring's past is made of few, large entries, since only the number of its segments matters.
const OLD_CHANGE_BYTES: usize = 4 << 10;
/// Segments that split in half at their limit end up about two thirds full.
const OLD_CHANGES_PER_SEGMENT: usize = OLD_SEGMENT_BYTES / OLD_CHANGE_BYTES * 2 / 3;

/// A flood is aimed between two runs of so many items, which keep the site's own keys out of its segment.
pub const FLOOD_MARGIN: usize = 4000;
const FLOOD_END: usize = 1 << 30;

#[derive(Clone)]
pub enum Step {
    Read(Query),
    Write(Update),
}

pub struct Job {
    /// The steps that do not follow from an earlier one's answer.
    steps: Box<dyn Iterator<Item = Step>>,
    width: usize,
    in_flight: usize,
    /// Whether a scan's later pages keep the first one's snapshot.
    keeps_snapshot: bool,
    /// Whether a read goes on to its later pages at all.
    turns_pages: bool,
    pub keys_done: usize,
}

/// How many entries recent changes has before the traffic begins.
pub fn past_changes(day: Day, setup: &Setup) -> usize {
    match day {
        Day::OldRing => usize::from(setup.old_segments) * OLD_CHANGES_PER_SEGMENT,
        Day::Bots => setup.articles() * 2,
        _ => 0,
    }
}

impl Job {
    fn new(width: usize, steps: impl Iterator<Item = Step> + 'static) -> Self {
        Self {
            steps: Box::new(steps),
            width,
            in_flight: 0,
            keeps_snapshot: false,
            turns_pages: true,
            keys_done: 0,
        }
    }

    pub fn none() -> Self {
        Self::new(0, std::iter::empty())
    }

    /// Writes the site's data in runs of neighbouring keys, which it takes in random order.
    pub fn load(site: &Site, day: Day, setup: &Setup, dice: &mut Dice) -> Self {
        let change_bytes = if day == Day::OldRing { OLD_CHANGE_BYTES } else { RECENT_BYTES };
        let past = (0..past_changes(day, setup)).map(|number| (SiteKey::recent(number), change_bytes));
        let margins =
            (0..FLOOD_MARGIN).chain(FLOOD_END..FLOOD_END + FLOOD_MARGIN).filter(|_| day.has_flood());
        let margins = margins.map(|number| (SiteKey::imported(number), ARTICLE_BYTES));
        let batches = batches(site.contents().into_iter().chain(margins).chain(past)).collect();
        Self::new(WRITERS, dice.shuffled(batches).into_iter())
    }

    /// An old ring has had readers all along, and so has a cover over recent changes when the day begins.
    pub fn earlier_readers() -> Self {
        let pages = std::iter::repeat_n(Step::Read(Site::newest_changes()), EARLIER_PAGES);
        Self { turns_pages: false, ..Self::new(EARLIER_PAGES, pages) }
    }

    /// Reads everything once, which shows any write that was lost and settles those whose outcome was unknown.
    ///
    /// It goes piece by piece. Each page of one long scan would ask all the segments that are still to come.
    pub fn audit(site: &Site) -> Self {
        let piece = |range| Step::Read(Query::page(range, Direction::Ascending, SCAN_KEYS));
        Self::new(AUDITORS, site.pieces().into_iter().map(piece))
    }

    /// What runs beside the site's own traffic.
    pub fn of(day: Day, setup: &Setup) -> Self {
        match day {
            Day::Import => {
                Self::new(WRITERS, batches((0..).map(|number| (SiteKey::imported(number), ARTICLE_BYTES))))
            }
            Day::Backup => Self { keeps_snapshot: true, ..Self::new(1, std::iter::repeat(scan())) },
            Day::Crawl => Self::new(CRAWLERS, std::iter::repeat(scan())),
            Day::Bots => Self::new(1, (0..past_changes(day, setup) / PURGE_KEYS).map(purge)),
            _ => Self::none(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.in_flight == 0
    }

    /// Another step, if there is room for one.
    pub fn next_step(&mut self) -> Option<Step> {
        if self.in_flight == self.width {
            return None;
        }
        let step = self.steps.next()?;
        self.in_flight += 1;
        Some(step)
    }

    /// Takes the answer to `step`, and returns the step that takes its place.
    pub fn step_after(&mut self, step: &Step, reply: &Reply) -> Option<Step> {
        if let Step::Write(update) = step {
            self.keys_done += update.puts.len() + update.delete.iter().flat_map(SiteKey::each_in).count();
        }
        if let Reply::Page { page, .. } = reply {
            self.keys_done += page.entries.len();
        }
        if self.turns_pages
            && let Some(mut query) = reply.next_page()
        {
            if !self.keeps_snapshot {
                query.at = None;
            }
            return Some(Step::Read(query));
        }
        self.in_flight -= 1;
        self.next_step()
    }
}

fn scan() -> Step {
    Step::Read(Query::page(SiteKey::ALL, Direction::Ascending, SCAN_KEYS))
}

/// The marker lets a reader see when a deletion took effect whose own answer was lost.
fn purge(number: usize) -> Step {
    let range = SiteKey::recent(number * PURGE_KEYS)..SiteKey::recent((number + 1) * PURGE_KEYS);
    let marker = (SiteKey::purge_marker(number), RECENT_BYTES);
    Step::Write(Update { delete: Some(range), ..Update::of(vec![marker]) })
}

fn batches(mut puts: impl Iterator<Item = (SiteKey, usize)>) -> impl Iterator<Item = Step> {
    std::iter::from_fn(move || {
        let mut batch = vec![puts.next()?];
        let mut bytes = batch[0].1;
        while batch.len() < BATCH_KEYS
            && bytes < BATCH_BYTES
            && let Some((key, length)) = puts.next()
        {
            batch.push((key, length));
            bytes += length;
        }
        Some(Step::Write(Update::of(batch)))
    })
}
