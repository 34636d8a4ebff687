//! Values. Every value opens with a stamp that determines all its other bytes and its key,
//! so that any entry can be verified by itself.

use rand::prelude::*;

use super::Site;
use super::hex::{read_hex, write_hex};

/// Widths in hexadecimal digits.
const NUMBER_DIGITS: usize = 8;
const EDIT_DIGITS: usize = 16;
const STAMP_BYTES: usize = 2 * NUMBER_DIGITS + EDIT_DIGITS;

/// Which write made a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Stamp {
    pub article: u32,
    /// The article's revisions so far, this one included; 0 for a bare append, and the highest number for a bot's update.
    pub version: u32,
    /// Edits are numbered by the clock as they are sent; 0 is the load.
    pub edit: u64,
}

impl Stamp {
    /// The past of recent changes is numbered by article, and lies below this. Every edit lies above.
    pub const PAST_END: u64 = 1 << 32;

    pub fn loaded(article: u32, version: u32) -> Self {
        Self { article, version, edit: 0 }
    }

    pub fn appended(article: u32, edit: u64) -> Self {
        Self { article, version: 0, edit }
    }

    pub fn past(article: u32) -> Self {
        Self::appended(article, article.into())
    }

    pub fn by_bot(article: u32, update: u64) -> Self {
        Self { article, version: u32::MAX, edit: update }
    }

    pub fn is_past(self) -> bool {
        self == Self::past(self.article)
    }

    pub fn is_by_bot(self) -> bool {
        self.version == u32::MAX
    }

    pub fn is_appended(self) -> bool {
        self.version == 0
    }

    fn encode(self) -> [u8; STAMP_BYTES] {
        let mut bytes = [0; STAMP_BYTES];
        write_hex(&mut bytes[..NUMBER_DIGITS], self.article.into());
        write_hex(&mut bytes[NUMBER_DIGITS..2 * NUMBER_DIGITS], self.version.into());
        write_hex(&mut bytes[2 * NUMBER_DIGITS..], self.edit);
        bytes
    }

    fn decode(bytes: &[u8; STAMP_BYTES]) -> Option<Self> {
        Some(Self {
            article: read_hex(&bytes[..NUMBER_DIGITS])? as u32,
            version: read_hex(&bytes[NUMBER_DIGITS..2 * NUMBER_DIGITS])? as u32,
            edit: read_hex(&bytes[2 * NUMBER_DIGITS..])?,
        })
    }
}

/// A run of neighbouring keys that differ only in a final number, their position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Listing {
    /// Bodies, by article.
    Articles,
    /// One category's entries, by article.
    Category(u32),
    /// One article's revisions, by version.
    History(u32),
    /// One of the further keys that a wide edit writes, by article. The load writes none.
    Links(u32),
    /// Recent changes, by edit.
    Recent,
}

impl Listing {
    /// One more than the highest position.
    pub const END: u64 = u64::MAX;

    /// Whether an edit overwrites its entry here, rather than adding one.
    pub fn is_rewritten(self) -> bool {
        matches!(self, Self::Articles | Self::Category(_) | Self::Links(_))
    }
}

/// A key and its value, in a few bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    pub listing: Listing,
    pub stamp: Stamp,
}

impl Record {
    pub fn position(self) -> u64 {
        match self.listing {
            Listing::Articles | Listing::Category(_) | Listing::Links(_) => self.stamp.article.into(),
            Listing::History(_) => self.stamp.version.into(),
            Listing::Recent => self.stamp.edit,
        }
    }
}

impl Site {
    pub fn value(&self, record: Record) -> Vec<u8> {
        [&record.stamp.encode(), self.text(record)].concat()
    }

    pub fn value_bytes(&self, record: Record) -> usize {
        STAMP_BYTES + self.text(record).len()
    }

    /// Splits `records` into runs of at most `entries` records and `bytes` of values.
    pub fn batches<'a>(&self, mut records: &'a [Record], entries: usize, bytes: usize) -> Vec<&'a [Record]> {
        let next = || {
            let mut filled = 0;
            let fitting = records.iter().take(entries).take_while(|&&record| {
                filled += self.value_bytes(record);
                filled <= bytes
            });
            records.split_off(..fitting.count().max(1))
        };
        std::iter::from_fn(next).collect()
    }

    /// The stamp that a value opens with, if it names one of the site's articles.
    pub fn stamp_of(&self, value: &[u8]) -> Option<Stamp> {
        Stamp::decode(value.first_chunk()?).filter(|stamp| self.articles().contains(&stamp.article))
    }

    /// The record of `listing` that has exactly this key and value, if there is one.
    pub fn recognize(&self, listing: Listing, key: &[u8], value: &[u8]) -> Option<Record> {
        let stamp = self.stamp_of(value)?;
        let belongs = match listing {
            _ if stamp.is_by_bot() && !self.is_busy(listing) => false,
            Listing::Recent => true,
            _ if stamp.is_appended() => false,
            Listing::Articles => true,
            Listing::Category(category) => self.article(stamp.article).categories.contains(&category),
            Listing::History(article) => article == stamp.article,
            Listing::Links(slot) => self.link_slots().contains(&slot),
        };
        let record = Record { listing, stamp };
        (belongs && key == self.key(record) && value[STAMP_BYTES..] == *self.text(record)).then_some(record)
    }

    /// The listing in which this value would lie under this key.
    pub fn listing_of(&self, key: &[u8], value: &[u8]) -> Option<Listing> {
        let stamp = self.stamp_of(value)?;
        self.edit(stamp).into_iter().find(|&record| self.key(record) == key).map(|record| record.listing)
    }

    fn text(&self, Record { listing, stamp }: Record) -> &[u8] {
        let write = u64::from(stamp.article) << 32 | u64::from(stamp.version);
        let rng = &mut SmallRng::seed_from_u64(write ^ stamp.edit.reverse_bits());
        let bytes = match listing {
            Listing::Articles => self.article(stamp.article).bytes as usize,
            Listing::Category(_) | Listing::Links(_) => 64,
            Listing::History(_) => rng.random_range(400..=600),
            Listing::Recent => self.shape.past_bytes.filter(|_| stamp.is_past()).unwrap_or(128) as usize,
        };
        self.corpus.passage(rng.random(), bytes - STAMP_BYTES)
    }
}
