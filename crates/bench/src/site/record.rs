//! Keys and values. Every value opens with a stamp that determines all its other bytes and its key,
//! so that any entry can be verified by itself.

use std::ops::Range;

use rand::prelude::*;

use super::Site;

/// Widths in hexadecimal digits. Fixed widths make key order the order of the numbers.
const NUMBER_DIGITS: usize = 8;
const EDIT_DIGITS: usize = 12;
const STAMP_BYTES: usize = 2 * NUMBER_DIGITS + EDIT_DIGITS;

/// Which write made a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub article: u32,
    /// The article's revisions so far, this one included.
    pub version: u32,
    /// Edits are numbered from 1 as they are sent; 0 is the load.
    pub edit: u64,
}

impl Stamp {
    pub fn loaded(article: u32, version: u32) -> Self {
        Self { article, version, edit: 0 }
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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listing {
    /// Bodies, by article.
    Articles,
    /// One category's entries, by article.
    Category(u32),
    /// One article's revisions, by version.
    History(u32),
    /// Recent changes, by edit.
    Recent,
}

impl Listing {
    /// One more than the highest position.
    pub const END: u64 = (1 << (4 * EDIT_DIGITS)) - 1;

    /// Whether an edit overwrites its entry here, rather than adding one.
    pub fn is_rewritten(self) -> bool {
        matches!(self, Self::Articles | Self::Category(_))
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
            Listing::Articles | Listing::Category(_) => self.stamp.article.into(),
            Listing::History(_) => self.stamp.version.into(),
            Listing::Recent => self.stamp.edit,
        }
    }
}

impl Site {
    /// A range that holds all of the site's keys and no others.
    pub fn key_range(&self) -> Range<Vec<u8>> {
        self.prefix.clone().into_bytes()..[self.prefix.as_bytes(), &[u8::MAX]].concat()
    }

    pub fn key_at(&self, listing: Listing, position: u64) -> Vec<u8> {
        let (name, owner) = match listing {
            Listing::Articles => ("article/", None),
            Listing::Category(category) => ("category/", Some(category)),
            Listing::History(article) => ("history/", Some(article)),
            Listing::Recent => ("recent/", None),
        };
        let mut key = Vec::with_capacity(64);
        key.extend(self.prefix.as_bytes());
        key.extend(name.as_bytes());
        if let Some(owner) = owner {
            push_hex(&mut key, owner.into(), NUMBER_DIGITS);
            key.push(b'/');
        }
        push_hex(&mut key, position, EDIT_DIGITS);
        key
    }

    pub fn key(&self, record: Record) -> Vec<u8> {
        self.key_at(record.listing, record.position())
    }

    pub fn value(&self, record: Record) -> Vec<u8> {
        [&record.stamp.encode(), self.text(record)].concat()
    }

    pub fn value_bytes(&self, record: Record) -> usize {
        STAMP_BYTES + self.text(record).len()
    }

    /// The record of `listing` that has exactly this key and value, if there is one.
    pub fn recognize(&self, listing: Listing, key: &[u8], value: &[u8]) -> Option<Record> {
        let (stamp, text) = value.split_first_chunk()?;
        let stamp = Stamp::decode(stamp).filter(|stamp| self.articles().contains(&stamp.article))?;
        let record = Record { listing, stamp };
        let belongs = self.edit(stamp).contains(&record);
        (belongs && key == self.key(record) && text == self.text(record)).then_some(record)
    }

    fn text(&self, Record { listing, stamp }: Record) -> &[u8] {
        let write = u64::from(stamp.article) << 32 | u64::from(stamp.version);
        let rng = &mut SmallRng::seed_from_u64(write ^ stamp.edit.reverse_bits());
        let bytes = match listing {
            Listing::Articles => self.article(stamp.article).bytes as usize,
            Listing::Category(_) => 64,
            Listing::History(_) => rng.random_range(400..=600),
            Listing::Recent => 128,
        };
        self.corpus.passage(rng.random(), bytes - STAMP_BYTES)
    }
}

fn write_hex(digits: &mut [u8], mut number: u64) {
    for digit in digits.iter_mut().rev() {
        *digit = b"0123456789abcdef"[number as usize % 16];
        number /= 16;
    }
}

fn push_hex(key: &mut Vec<u8>, number: u64, digits: usize) {
    let start = key.len();
    key.resize(start + digits, 0);
    write_hex(&mut key[start..], number);
}

fn read_hex(digits: &[u8]) -> Option<u64> {
    digits.iter().try_fold(0, |number, &digit| {
        let digit = match digit {
            b'0'..=b'9' => digit - b'0',
            b'a'..=b'f' => digit - b'a' + 10,
            _ => return None,
        };
        Some(number * 16 + u64::from(digit))
    })
}
