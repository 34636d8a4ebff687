//! A run of rows, packed for the way from a replica to a reader.
//!
//! Packing takes no allocation for each row, and replicas that agree have equal bytes.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use super::row::{Row, Version};
use crate::types::{Key, Timestamp, Value};

/// Room is made for this many rows at most before they have been seen.
const EXPECTED_ROWS: usize = 256;
const HARMLESS_SLACK: usize = 4 << 10;

/// One replica's rows of one slice, in the slice's direction.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PackedPage {
    /// For each row the lengths of its key and its value, its version and its key.
    heads: Bytes,
    /// The values, one after another.
    values: Bytes,
    /// How much longer they are once they are unpacked.
    pub growth: usize,
    /// Only the versions from this timestamp on come with their values. Another replica sends the rest.
    pub values_from: Timestamp,
    /// The page says nothing of keys beyond this one. With none, it reaches the end of the slice.
    pub last_key: Option<Key>,
    /// An upper bound on the timestamps of the tombstones that were left out. Another replica may still hold the
    /// versions that they delete.
    pub omitted: Timestamp,
}

impl PackedPage {
    /// Whether both show the same versions of the same keys, and end at the same key.
    pub fn agrees_with(&self, other: &PackedPage) -> bool {
        self.heads == other.heads && self.last_key == other.last_key
    }

    pub fn has_value_of(&self, version: Version) -> bool {
        version.at >= self.values_from
    }

    /// The rows share the page's memory. Returns `None` if the page is malformed.
    pub fn unpack(&self) -> Option<Vec<Row>> {
        let mut heads = &self.heads[..];
        let mut values = &self.values[..];
        let mut rows = Vec::with_capacity(heads.len() / (2 * Version::BYTES));
        while !heads.is_empty() {
            let key_bytes = heads.try_get_u32_le().ok()?;
            let value_bytes = heads.try_get_u32_le().ok()?;
            let version = Version::decode(&mut heads)?;
            let key = self.heads.slice_ref(heads.split_off(..key_bytes as usize)?).into();
            let value = if self.has_value_of(version) {
                self.values.slice_ref(values.split_off(..value_bytes as usize)?)
            } else {
                Value::new()
            };
            rows.push(Row { key, version, value });
        }
        Some(rows)
    }
}

/// Builds a [`PackedPage`] row by row.
pub(crate) struct Packer {
    heads: Vec<u8>,
    values: Vec<u8>,
    growth: usize,
    expected_rows: usize,
    values_from: Timestamp,
}

impl Packer {
    pub fn new(limit: usize, values_from: Timestamp) -> Self {
        Self {
            heads: Vec::new(),
            values: Vec::new(),
            growth: 0,
            expected_rows: limit.min(EXPECTED_ROWS),
            values_from,
        }
    }

    /// `room` is how many bytes the page may still grow by.
    pub fn push(&mut self, key: &[u8], version: Version, value: &[u8], room: usize) {
        if self.heads.is_empty() {
            let like_the_first = |bytes: usize| room.min(self.expected_rows * (bytes + bytes / 4));
            self.heads.reserve(like_the_first(key.len() + Version::BYTES));
            self.values.reserve(if self.values_from == Timestamp::ZERO {
                like_the_first(value.len())
            } else {
                0
            });
        }
        self.heads.put_u32_le(key.len() as u32);
        self.heads.put_u32_le(value.len() as u32);
        version.encode(&mut self.heads);
        self.heads.extend_from_slice(key);
        if version.at >= self.values_from {
            self.values.extend_from_slice(value);
            self.growth += version.length_of(value).saturating_sub(value.len());
        }
    }

    pub fn bytes(&self) -> usize {
        self.heads.len() + self.values.len()
    }

    pub fn finish(self, last_key: Option<Key>, omitted: Timestamp) -> PackedPage {
        PackedPage {
            heads: without_slack(self.heads),
            values: without_slack(self.values),
            growth: self.growth,
            values_from: self.values_from,
            last_key,
            omitted,
        }
    }
}

/// A reader on the replica's own node keeps the page as it is, and counts only its length.
fn without_slack(bytes: Vec<u8>) -> Bytes {
    let is_wasteful = bytes.capacity() - bytes.len() > HARMLESS_SLACK.max(bytes.len() / 2);
    if is_wasteful { Bytes::copy_from_slice(&bytes) } else { bytes.into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_keeps_little_more_room_than_it_uses() {
        const ROOM: usize = 256 << 10;
        for rows in [1, 27] {
            let mut packer = Packer::new(usize::MAX, Timestamp::ZERO);
            (0..rows)
                .for_each(|row| packer.push(&[row], Version::tombstone(Timestamp(1)), &[7; 10_000], ROOM));
            let values = packer.finish(None, Timestamp::ZERO).values.try_into_mut().unwrap();
            assert!(
                values.capacity() <= values.len() * 3 / 2,
                "{rows} rows keep {} bytes",
                values.capacity()
            );
        }
    }
}
