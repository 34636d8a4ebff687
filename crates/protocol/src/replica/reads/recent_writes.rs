//! Who has written what lately, as far as a reader needs to know: when, and under whose stamp.
//!
//! Only writes that held their locks here are noted. That is enough, since every write held them at
//! some replica of any majority that a reader asks.

use xxhash_rust::xxh3::xxh3_64;

use super::last_writes::LastWrites;
use crate::types::{Instant, Key, KeyRange, Sender, Timestamp};
use crate::wire::Stamper;

const MAX_STAMPERS: usize = 4;
const HASH_SLOTS: usize = 1 << 15;

#[derive(Debug, Default)]
pub(crate) struct RecentWrites {
    unstamped: LastWrites,
    stamped: Vec<(Sender, LastWrites)>,
    /// The time of the last write, by the hash of its key, which is quicker to ask about one key. Empty until the
    /// first write.
    by_hash: Vec<Timestamp>,
    /// When a whole range was last assumed to have been written.
    unknown: Timestamp,
    last_range_write: Timestamp,
}

impl RecentWrites {
    pub fn note_write(&mut self, now: Instant, key: &Key, stamper: &Stamper, clock: Timestamp) {
        self.by_hash.resize(HASH_SLOTS, Timestamp::ZERO);
        self.by_hash[slot_of(key)] = clock;
        self.of(stamper).raise_key(now, key, clock);
    }

    pub fn note_range_write(&mut self, now: Instant, range: &KeyRange, stamper: &Stamper, clock: Timestamp) {
        self.last_range_write = clock;
        self.of(stamper).raise(now, range, clock);
    }

    fn of(&mut self, stamper: &Stamper) -> &mut LastWrites {
        let Some(stamper) = stamper else { return &mut self.unstamped };
        let index = self.stamped.iter().position(|(known, _)| known == stamper).unwrap_or_else(|| {
            if self.stamped.len() == MAX_STAMPERS {
                self.stamped.sort_by_key(|(_, written)| std::cmp::Reverse(written.latest()));
                // The stamper that has been idle longest makes room, and its writes count as unstamped.
                if let Some((_, written)) = self.stamped.pop() {
                    self.unstamped.raise_floor(written.latest());
                }
            }
            self.stamped.push((*stamper, LastWrites::default()));
            self.stamped.len() - 1
        });
        &mut self.stamped[index].1
    }

    pub fn note_unknown_writes(&mut self, now: Instant, range: &KeyRange, clock: Timestamp) {
        self.unstamped.raise(now, range, clock);
        self.unknown = clock;
    }

    pub fn has_unknown_writes_after(&self, since: Timestamp) -> bool {
        self.unknown > since
    }

    pub fn may_have_written(&self, key: &Key, since: Timestamp) -> bool {
        self.unknown > since
            || self.by_hash.get(slot_of(key)).is_some_and(|&written| written > since)
            || self.last_range_write > since
                && self.stampers_after(&KeyRange::single(key), since).next().is_some()
    }

    /// Roughly how many transactions have written in `range` after `since`.
    pub fn count_writers(&self, range: &KeyRange, since: Timestamp) -> usize {
        let all = self.stamped.iter().map(|(_, written)| written).chain([&self.unstamped]);
        // The writes of one transaction are noted with one reading of the clock.
        let times = all.flat_map(|written| written.times_in(range)).filter(|&at| at > since);
        times.collect::<std::collections::BTreeSet<_>>().len()
    }

    /// The stampers of all that may have been written in `range` after `since`.
    pub fn stampers_after<'a>(
        &'a self,
        range: &'a KeyRange,
        since: Timestamp,
    ) -> impl Iterator<Item = Option<&'a Sender>> {
        let all = [(None, &self.unstamped)]
            .into_iter()
            .chain(self.stamped.iter().map(|(stamper, written)| (Some(stamper), written)));
        all.filter(move |(_, written)| written.is_after(range, since)).map(|(stamper, _)| stamper)
    }
}

fn slot_of(key: &Key) -> usize {
    xxh3_64(key) as usize % HASH_SLOTS
}
