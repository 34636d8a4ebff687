//! The site's keys as numbers, which sort as the keys do and are cheap to keep by the million.

use std::fmt;
use std::ops::Range;

use torc_protocol::keys::{Key, KeyRange};
use torc_workload::Listing;

const FIELD_BITS: u32 = 20;
const DIGITS: usize = 10;

/// A letter and ten hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SiteKey(u64);

impl SiteKey {
    pub const ALL: Range<Self> = Self::new(b'a', 0, 0)..Self::new(b'z', 0, 0);
    pub const RECENT: Range<Self> = Self::recent(0)..Self::new(b's', 0, 0);
    /// Nothing is ever written here.
    pub const PROBE: Self = Self::new(b'b', 0, 0);

    const fn new(letter: u8, listing: usize, position: usize) -> Self {
        Self(((letter as u64) << (2 * FIELD_BITS)) + ((listing as u64) << FIELD_BITS) + position as u64)
    }

    pub fn of(listing: Listing, position: u64) -> Self {
        let within = if position == Listing::END { 1 << FIELD_BITS } else { position as usize };
        match listing {
            Listing::Articles => Self::article(within),
            Listing::Category(category) => Self::category_entry(category as usize, within),
            Listing::History(article) => Self::revision(article as usize, within),
            Listing::Links(slot) => Self::new(b'l', slot as usize, within),
            Listing::Recent if position == Listing::END => Self::RECENT.end,
            Listing::Recent => Self::recent(within),
        }
    }

    pub fn article(article: usize) -> Self {
        Self::new(b'a', 0, article)
    }

    pub fn category_entry(category: usize, article: usize) -> Self {
        Self::new(b'c', category, article)
    }

    pub fn revision(article: usize, version: usize) -> Self {
        Self::new(b'h', article, version)
    }

    pub fn imported(number: usize) -> Self {
        Self::new(b'i', 0, number)
    }

    pub fn purge_marker(number: usize) -> Self {
        Self::new(b'p', 0, number)
    }

    pub const fn recent(number: usize) -> Self {
        Self::new(b'r', 0, number)
    }

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn alone(self) -> Range<Self> {
        self..self.next()
    }

    pub fn each_in(range: &Range<Self>) -> impl Iterator<Item = Self> {
        (range.start.0..range.end.0).map(Self)
    }

    pub fn encode(self) -> Key {
        Key::from(self.to_string())
    }

    pub fn decode(key: &[u8]) -> Option<Self> {
        let (&letter, digits) = key.split_first().filter(|(_, digits)| digits.len() == DIGITS)?;
        let number = usize::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?;
        Some(Self::new(letter, 0, number))
    }

    pub fn encode_range(range: &Range<Self>) -> KeyRange {
        if *range == range.start.alone() {
            KeyRange::single(&range.start.encode())
        } else {
            KeyRange::new(range.start.encode(), range.end.encode())
        }
    }
}

impl fmt::Display for SiteKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let letter = char::from((self.0 >> (2 * FIELD_BITS)) as u8);
        write!(f, "{letter}{:0DIGITS$x}", self.0 % (1 << (2 * FIELD_BITS)))
    }
}

impl fmt::Debug for SiteKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
