//! A value is written to the WAL once, however many rows it passes through. A later put of it only refers to the row
//! that has it.

use std::ops::Range;

use bytes::{Buf, BufMut};
use torc_wal::{Action, Contents, Entry};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Records begin with a timestamp, so this much tells one from another.
const FINGERPRINTED_BYTES: usize = 64;

/// Some bytes of a row, with a fingerprint that tells whether the row is still the same.
pub struct ValueRef {
    bytes: Range<usize>,
    fingerprint: u64,
}

impl ValueRef {
    /// Gives what comes before these bytes of `row` in `value`, and a reference to them, if `value` does end with them.
    pub fn split_suffix<'a>(value: &'a [u8], row: &[u8], bytes: Range<usize>) -> Option<(&'a [u8], Self)> {
        let suffix = row.get(bytes.clone())?;
        let prefix = if std::ptr::eq(value, suffix) { &[] } else { value.strip_suffix(suffix)? };
        Some((prefix, Self { bytes, fingerprint: fingerprint(row) }))
    }

    pub fn to_bytes(&self) -> [u8; 16] {
        let mut bytes = [0; _];
        let mut out = &mut bytes[..];
        out.put_u32_le(self.bytes.start as u32);
        out.put_u32_le(self.bytes.end as u32);
        out.put_u64_le(self.fingerprint);
        bytes
    }

    pub fn from_bytes(mut bytes: &[u8]) -> Self {
        let start = bytes.get_u32_le() as usize;
        let end = bytes.get_u32_le() as usize;
        Self { bytes: start..end, fingerprint: bytes.get_u64_le() }
    }

    /// The bytes that it refers to, unless `row` has changed.
    pub fn resolve<'a>(&self, row: &'a [u8]) -> Option<&'a [u8]> {
        if fingerprint(row) != self.fingerprint {
            return None;
        }
        row.get(self.bytes.clone())
    }
}

fn fingerprint(row: &[u8]) -> u64 {
    xxh3_64_with_seed(&row[..row.len().min(FINGERPRINTED_BYTES)], row.len() as u64)
}

/// One change in the WAL.
pub struct LoggedChange<'a> {
    pub entry: Entry<'a>,
    /// Names the row from which the rest of the value comes, and has a [`ValueRef`] as its operand.
    pub source: Option<Entry<'a>>,
}

pub fn changes(contents: &Contents) -> impl Iterator<Item = LoggedChange<'_>> {
    let mut entries = contents.entries();
    std::iter::from_fn(move || {
        let first = entries.next()?;
        if first.action == Action::ValueRef {
            Some(LoggedChange { entry: entries.next()?, source: Some(first) })
        } else {
            Some(LoggedChange { entry: first, source: None })
        }
    })
}
