//! Versions of keys in one block of bytes, which can be read and checked without anything else.
//!
//! ```text
//! file   "torc rows 1\n"  rows  XXH3 of all that: u64
//! row    key length: u32  record length: u32  key  record
//! ```
//! Numbers are little-endian. A record is what a replica stores, so a source writes it without taking it apart, and a large
//! value is compressed already. In a *sorted* file the keys ascend, and each key's versions descend.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::row::{Row, Version};
use crate::types::Key;

const HEADER: &[u8] = b"torc rows 1\n";

/// No rows take no bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RowFile(Bytes);

#[derive(Default)]
pub(crate) struct RowWriter(Vec<u8>);

impl RowWriter {
    pub fn push(&mut self, key: &[u8], record: &[u8]) {
        if self.0.is_empty() {
            self.0.put_slice(HEADER);
        }
        self.0.put_u32_le(key.len() as u32);
        self.0.put_u32_le(record.len() as u32);
        self.0.put_slice(key);
        self.0.put_slice(record);
    }

    pub fn finish(mut self) -> RowFile {
        if !self.0.is_empty() {
            self.0.put_u64_le(xxh3_64(&self.0));
        }
        RowFile(self.0.into())
    }
}

impl RowFile {
    pub fn size(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives nothing if the file is damaged.
    pub fn rows(&self) -> Option<Vec<Row>> {
        let mut rows = Vec::new();
        let Some((checked, checksum)) = self.0.split_last_chunk() else {
            return self.is_empty().then_some(rows);
        };
        let mut rest =
            checked.strip_prefix(HEADER).filter(|_| xxh3_64(checked) == u64::from_le_bytes(*checksum))?;
        while !rest.is_empty() {
            let lengths = [rest.try_get_u32_le().ok()?, rest.try_get_u32_le().ok()?];
            let key = Key::copy_from_slice(rest.split_off(..lengths[0] as usize)?);
            let mut value = self.0.slice_ref(rest.split_off(..lengths[1] as usize)?);
            rows.push(Row { key, version: Version::decode(&mut value)?, value });
        }
        Some(rows)
    }

    /// Gives nothing either if it is not sorted.
    pub fn sorted_rows(&self) -> Option<Vec<Row>> {
        let is_before = |one: &Row, next: &Row| (&one.key, next.version.at) < (&next.key, one.version.at);
        self.rows().filter(|rows| rows.is_sorted_by(is_before))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Timestamp;

    fn file_of(rows: &[(&str, u64)]) -> RowFile {
        let mut writer = RowWriter::default();
        for &(key, at) in rows {
            writer.push(key.as_bytes(), &Version::tombstone(Timestamp(at)).record(key.repeat(3).as_bytes()));
        }
        writer.finish()
    }

    #[test]
    fn a_file_is_read_as_it_was_written_or_not_at_all() {
        let file = file_of(&[("", 1), ("a", 9), ("a", 8)]);
        let rows = Vec::from_iter(
            file.sorted_rows().unwrap().into_iter().map(|it| (it.key, it.version.at.0, it.value)),
        );
        assert_eq!(
            rows,
            [("", 1, ""), ("a", 9, "aaa"), ("a", 8, "aaa")].map(|(key, at, value)| (
                key.into(),
                at,
                value.into()
            ))
        );
        for bit in 0..8 * file.0.len() {
            let mut bytes = file.0.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(RowFile(bytes.into()).rows().is_none(), "bit {bit}");
        }
        assert!((1..file.0.len()).all(|length| RowFile(file.0.slice(..length)).rows().is_none()));
        for unsorted in [[("b", 1), ("a", 1)], [("a", 1), ("a", 2)], [("a", 1), ("a", 1)]] {
            assert!(file_of(&unsorted).sorted_rows().is_none());
        }
    }
}
