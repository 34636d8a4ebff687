//! Counts the first pages that have used a cover or would like one, and tells those who decide on it.

use std::collections::BTreeMap;

use super::view_cache::ViewCache;
use crate::io::Io;
use crate::types::{Direction, Instant, Key, KeyRange};
use crate::wire::{Cover, Message, PageCounts};

const MAX_LISTINGS: usize = 64;
/// A cover's use is reported this often within the time for which it is remembered.
const REPORTS_PER_MEMORY: u32 = 16;

#[derive(Debug)]
struct Tally {
    pages: PageCounts,
    /// The members of this key's segment are told.
    addressee: Key,
    due: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct WidePages(BTreeMap<KeyRange, Tally>);

impl WidePages {
    /// The cover need not be open yet.
    pub fn note_covered(&mut self, io: &Io, cover: &Cover, direction: Direction) {
        let due = io.now + io.tuning.cover_memory / REPORTS_PER_MEMORY;
        self.note(&cover.range, &cover.root, due, direction);
    }

    pub fn note_uncovered(&mut self, io: &Io, listing: &KeyRange, direction: Direction) {
        self.note(listing, &listing.start, io.now, direction);
    }

    fn note(&mut self, listing: &KeyRange, addressee: &Key, due: Instant, direction: Direction) {
        if self.0.len() >= MAX_LISTINGS && !self.0.contains_key(listing) {
            return;
        }
        let first = || Tally { pages: PageCounts::default(), addressee: addressee.clone(), due };
        let pages = &mut self.0.entry(listing.clone()).or_insert_with(first).pages;
        match direction {
            Direction::Ascending => pages.ascending += 1,
            Direction::Descending => pages.descending += 1,
        }
    }

    /// Runs at every tick.
    pub fn report(&mut self, io: &mut Io, views: &mut ViewCache) {
        let now = io.now;
        for (listing, Tally { pages, addressee, .. }) in self.0.extract_if(.., |_, tally| tally.due <= now) {
            let view = views.view_at(&addressee).cloned();
            for member in view.iter().flat_map(|view| view.peers()) {
                io.send_unhurried(member, Message::CoverUsage { listing: listing.clone(), pages });
            }
            // The pages themselves may never go to that segment, and so never find that its view has changed.
            if view.is_none() || io.rng.u8(..8) == 0 {
                views.look_up(now, &addressee);
            }
        }
    }
}
