//! Sorted keys with their values in one compressed block of bytes, which a bulk load writes at one instant.
//!
//! ```text
//! file     "torc bulk 1\n"  header  index  values  XXH3 of all that: u64, little-endian
//! index    a zstd frame, with an entry for each key
//! values   a zstd frame, with the values one after another
//! ```
//! The header and the entries are encoded with postcard. Keys and values are as replicas store them, so the sender has
//! escaped the former and packed the latter. The index lies apart so that the node's own thread never unpacks the values.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::keys::{Key, KeyRange, MAX_KEY_BYTES, MAX_VALUE_BYTES, Value, successor};
use super::packing::{Packing, most_packed_bytes, unpack_value};
use super::reserved::{escape, unescape};

const MAGIC: &[u8] = b"torc bulk 1\n";
const ZSTD_LEVEL: i32 = 1;
/// A replica that cannot ingest the file stores it row by row, so it has fewer keys than the largest transaction.
const MAX_KEYS: usize = 32 << 10;
/// What an entry of the index takes besides its key, at most.
const ENTRY_OVERHEAD: usize = 16;
/// For the index and the packed values together. The largest key and value fit by themselves.
const MAX_STORED_BYTES: usize = MAX_VALUE_BYTES + MAX_KEY_BYTES + ENTRY_OVERHEAD;
const MAX_PLAIN_BYTES: usize = 16 << 20;
/// Bytes that do not compress grow a little.
pub const MAX_FILE_BYTES: usize = MAX_STORED_BYTES + MAX_STORED_BYTES / 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFile {
    #[error("the bulk file is damaged, or is of another format")]
    Damaged,
    #[error("the bulk file is longer than {MAX_FILE_BYTES} bytes")]
    TooLong,
    #[error("the keys are not in strictly ascending order")]
    Unsorted,
    #[error("a key is empty, or longer than {MAX_KEY_BYTES} bytes")]
    BadKey,
    #[error("a value is longer than {MAX_VALUE_BYTES} bytes")]
    ValueTooLong,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Summary {
    first: Key,
    last: Key,
    keys: usize,
    /// Of the keys and the values, unpacked.
    plain_bytes: usize,
    /// Of what the two frames hold.
    index_bytes: usize,
    value_bytes: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct IndexEntry<'a> {
    pub key: &'a [u8],
    length: u32,
    pub plain_length: u32,
    pub is_packed: bool,
}

impl Summary {
    fn add(&mut self, entry: IndexEntry, entry_bytes: usize) -> Result<(), BadFile> {
        if self.keys == 0 {
            self.first = Key::copy_from_slice(entry.key);
        } else if *entry.key <= self.last[..] {
            return Err(BadFile::Unsorted);
        }
        self.last = Key::copy_from_slice(entry.key);
        self.keys += 1;
        self.plain_bytes += entry.key.len() + entry.plain_length as usize;
        self.index_bytes += entry_bytes;
        self.value_bytes += entry.length as usize;
        Ok(())
    }

    fn is_within_limits(&self) -> bool {
        (1..=MAX_KEYS).contains(&self.keys)
            && self.plain_bytes <= MAX_PLAIN_BYTES
            && self.index_bytes.saturating_add(self.value_bytes) <= MAX_STORED_BYTES
    }
}

/// It has at least one key, and its checksum is right.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "Encoded", into = "Bytes")]
pub struct BulkFile(Arc<Parsed>);

struct Parsed {
    whole: Bytes,
    summary: Summary,
    index: Bytes,
    values: Bytes,
}

impl TryFrom<Bytes> for BulkFile {
    type Error = BadFile;

    fn try_from(whole: Bytes) -> Result<Self, BadFile> {
        let parse = || {
            let (checked, checksum) = whole.split_last_chunk()?;
            let rest = checked.strip_prefix(MAGIC).filter(|_| xxh3_64(checked).to_le_bytes() == *checksum)?;
            let ((summary, index_frame), frames) =
                postcard::take_from_bytes::<(Summary, usize)>(rest).ok()?;
            let (index, values) =
                frames.split_at_checked(index_frame).filter(|_| summary.is_within_limits())?;
            let (index, values) = (whole.slice_ref(index), whole.slice_ref(values));
            Some(Self(Arc::new(Parsed { whole: whole.clone(), summary, index, values })))
        };
        parse().ok_or(BadFile::Damaged)
    }
}

#[derive(Deserialize)]
#[serde(rename = "BulkFile")]
struct Encoded(Bytes);

impl TryFrom<Encoded> for BulkFile {
    type Error = BadFile;

    fn try_from(Encoded(whole): Encoded) -> Result<Self, BadFile> {
        whole.try_into()
    }
}

impl From<BulkFile> for Bytes {
    fn from(file: BulkFile) -> Self {
        file.bytes().clone()
    }
}

impl PartialEq for BulkFile {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.bytes() == other.bytes()
    }
}

impl Eq for BulkFile {}

impl fmt::Debug for BulkFile {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} keys in {:?}", self.keys(), self.range())
    }
}

impl BulkFile {
    /// For bytes from a client. It reads every row, so that no replica and no reader can meet a malformed one.
    pub fn check(bytes: Bytes) -> Result<Self, BadFile> {
        if bytes.len() > MAX_FILE_BYTES {
            return Err(BadFile::TooLong);
        }
        let file = Self::try_from(bytes)?;
        let (index, values) = file.index().zip(file.values()).ok_or(BadFile::Damaged)?;
        let (mut index, mut values, mut found) = (&index[..], &values[..], Summary::default());
        while !index.is_empty() {
            let (entry, rest) = postcard::take_from_bytes::<IndexEntry>(index).or(Err(BadFile::Damaged))?;
            let value = values.split_off(..entry.length as usize).ok_or(BadFile::Damaged)?;
            let length =
                if entry.is_packed { unpack_value(value).map(|it| it.len()) } else { Some(value.len()) };
            let clients_key = unescape(Key::copy_from_slice(entry.key));
            if length != Some(entry.plain_length as usize) || escape(&clients_key)[..] != *entry.key {
                return Err(BadFile::Damaged);
            }
            check_lengths(clients_key.len(), entry.plain_length as usize)?;
            found.add(entry, index.len() - rest.len())?;
            // A few kilobytes could otherwise unpack to a hundred gigabytes, or take far more room than they count for.
            if !found.is_within_limits() || value.len() > most_packed_bytes(entry.plain_length as usize) {
                return Err(BadFile::Damaged);
            }
            index = rest;
        }
        if found == file.0.summary && values.is_empty() { Ok(file) } else { Err(BadFile::Damaged) }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0.whole
    }

    /// From its first key to its last, as the ring stores them.
    pub fn range(&self) -> KeyRange {
        KeyRange::new(self.0.summary.first.clone(), successor(&self.0.summary.last))
    }

    pub fn keys(&self) -> usize {
        self.0.summary.keys
    }

    /// The length of its keys and values, uncompressed.
    pub fn plain_bytes(&self) -> usize {
        self.0.summary.plain_bytes
    }

    /// The length of its keys, uncompressed, and a few bytes more for each.
    pub fn index_bytes(&self) -> usize {
        self.0.summary.index_bytes
    }

    /// The length of a usual file that gives a store as much to write. Its values unpack to twice their length,
    /// and each key is stored twice.
    pub(crate) fn weight(&self) -> usize {
        self.bytes().len().max(self.index_bytes() + self.0.summary.value_bytes / 2)
    }

    /// The keys and the values, as the client has given them.
    pub fn entries(&self) -> Vec<(Bytes, Value)> {
        let mut entries = Vec::with_capacity(self.keys());
        self.visit_rows(&KeyRange::ALL, |entry, value| {
            let value =
                if entry.is_packed { unpack_value(value) } else { Some(Value::copy_from_slice(value)) };
            entries.push((unescape(Key::copy_from_slice(entry.key)), value.expect(CHECKED)));
        });
        entries
    }

    pub(crate) fn visit_index(&self, range: &KeyRange, mut visit: impl FnMut(IndexEntry)) {
        let index = self.index().expect(CHECKED);
        let (mut rest, wants_all) = (&index[..], range.covers(&self.range()));
        while !rest.is_empty() {
            let entry: IndexEntry;
            (entry, rest) = postcard::take_from_bytes(rest).expect(CHECKED);
            if wants_all || range.contains(entry.key) {
                visit(entry);
            }
        }
    }

    pub(crate) fn visit_rows(&self, range: &KeyRange, mut visit: impl FnMut(IndexEntry, &[u8])) {
        let values = self.values().expect(CHECKED);
        let mut rest = &values[..];
        self.visit_index(&KeyRange::ALL, |entry| {
            let value = rest.split_off(..entry.length as usize).expect(CHECKED);
            if range.contains(entry.key) {
                visit(entry, value);
            }
        });
    }

    fn index(&self) -> Option<Vec<u8>> {
        zstd::bulk::decompress(&self.0.index, self.0.summary.index_bytes).ok()
    }

    fn values(&self) -> Option<Vec<u8>> {
        zstd::bulk::decompress(&self.0.values, self.0.summary.value_bytes).ok()
    }
}

const CHECKED: &str = "a bulk file is checked before it enters the ring, and its checksum ever after";

fn check_lengths(key: usize, value: usize) -> Result<(), BadFile> {
    if !(1..=MAX_KEY_BYTES).contains(&key) {
        return Err(BadFile::BadKey);
    }
    if value > MAX_VALUE_BYTES { Err(BadFile::ValueTooLong) } else { Ok(()) }
}

/// Cuts a sorted stream into files. The same stream always gives the same files.
pub struct BulkWriter {
    packing: Packing,
    /// The last key of all the files so far.
    last: Key,
    summary: Summary,
    index: Vec<u8>,
    values: Vec<u8>,
}

impl BulkWriter {
    pub fn new(packing: Packing) -> Self {
        Self { packing, last: Key::new(), summary: Summary::default(), index: Vec::new(), values: Vec::new() }
    }

    /// Takes a client's key and value. Returns the file before them, if that had no room for them.
    pub fn push(&mut self, key: &[u8], plain: &[u8]) -> Result<Option<BulkFile>, BadFile> {
        check_lengths(key.len(), plain.len())?;
        let key = escape(key);
        if key <= self.last {
            return Err(BadFile::Unsorted);
        }
        let packed = self.packing.pack(plain).filter(|packed| packed.len() <= MAX_VALUE_BYTES);
        let value = packed.as_deref().unwrap_or(plain);
        let has_room = self.summary.keys < MAX_KEYS
            && self.summary.plain_bytes + key.len() + plain.len() <= MAX_PLAIN_BYTES
            && self.index.len() + self.values.len() + key.len() + value.len() + ENTRY_OVERHEAD
                <= MAX_STORED_BYTES;
        let full = if has_room { None } else { self.cut() };
        let (length, plain_length) = (value.len() as u32, plain.len() as u32);
        let entry = IndexEntry { key: &key, length, plain_length, is_packed: packed.is_some() };
        postcard::to_io(&entry, &mut self.index).expect("an entry is plain data");
        self.values.extend_from_slice(value);
        self.summary.add(entry, self.index.len() - self.summary.index_bytes)?;
        self.last = key;
        Ok(full)
    }

    /// Ends the present file, unless it has no keys yet.
    pub fn cut(&mut self) -> Option<BulkFile> {
        let summary = Some(std::mem::take(&mut self.summary)).filter(|summary| summary.keys > 0)?;
        let [index, values] = [&mut self.index, &mut self.values].map(|plain| {
            let frame = zstd::bulk::compress(plain, ZSTD_LEVEL).expect("any bytes can be compressed");
            plain.clear();
            frame
        });
        let header = postcard::to_stdvec(&(summary, index.len())).expect("a header is plain data");
        let mut whole = [MAGIC, &header, &index, &values, &[0; size_of::<u64>()]].concat();
        let (checked, checksum) = whole.split_last_chunk_mut().expect("it ends with room for that");
        *checksum = xxh3_64(checked).to_le_bytes();
        Some(Bytes::from(whole).try_into().expect("it has been kept within the limits"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn writer_with(rows: &[(&[u8], &[u8])]) -> BulkWriter {
        let mut writer = BulkWriter::new(Packing::From(256));
        rows.iter().for_each(|(key, value)| assert_eq!(writer.push(key, value), Ok(None)));
        writer
    }

    #[test]
    fn a_bulk_file_is_read_as_it_was_written_or_not_at_all() {
        let rows: [(&[u8], &[u8]); 3] = [(b"\0\0lease/", b""), (b"a", &[7; 300]), (b"b", b"small")];
        let bytes = writer_with(&rows).cut().unwrap().bytes().clone();
        let expected = rows.map(|(key, value)| (Bytes::from(key), Bytes::from(value)));
        assert_eq!(BulkFile::check(bytes.clone()).unwrap().entries(), expected);
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(BulkFile::try_from(Bytes::from(damaged)), Err(BadFile::Damaged), "bit {bit}");
        }
        assert!((0..bytes.len()).all(|length| BulkFile::try_from(bytes.slice(..length)).is_err()));
    }

    #[test]
    fn a_right_checksum_does_not_let_bad_rows_through() {
        let with_row = |key: &[u8], value: &[u8], plain_length, is_packed| {
            let mut writer = writer_with(&[(b"\0", b"first")]);
            let entry = IndexEntry { key, length: value.len() as u32, plain_length, is_packed };
            postcard::to_io(&entry, &mut writer.index).unwrap();
            writer.values.extend(value);
            writer.summary.last = Key::new();
            writer.summary.add(entry, writer.index.len() - writer.summary.index_bytes).unwrap();
            BulkFile::check(writer.cut().unwrap().into()).map(drop)
        };
        assert_eq!(with_row(b"b", b"x", 1, false), Ok(()));
        assert_eq!(with_row(b"\0\x01", b"x", 1, false), Err(BadFile::Unsorted));
        assert_eq!(with_row(b"\0\x02", b"x", 1, false), Err(BadFile::Damaged));
        assert_eq!(with_row(&[b'b'; MAX_KEY_BYTES + 1], b"x", 1, false), Err(BadFile::BadKey));
        assert_eq!(with_row(b"b", b"x", 2, false), Err(BadFile::Damaged));
        assert_eq!(with_row(b"b", b"\x01\0\0\x01rubbish", 1, true), Err(BadFile::Damaged));
        // zstd passes over such a frame, but replicas would store it without counting it.
        let filler = [&[0x50, 0x2a, 0x4d, 0x18, 0, 16, 0, 0][..], &[0; 4096]].concat();
        let packed = Packing::Always.pack(b"x").unwrap();
        assert_eq!(with_row(b"b", &packed, 1, true), Ok(()));
        assert_eq!(with_row(b"b", &[&packed[..], &filler].concat(), 1, true), Err(BadFile::Damaged));
        let mut understated = writer_with(&[(b"a", b""), (b"z", b"")]);
        understated.summary.last = Key::from_static(b"b");
        assert_eq!(BulkFile::check(understated.cut().unwrap().into()), Err(BadFile::Damaged));
    }

    #[test]
    fn the_check_unpacks_no_more_than_a_file_may_hold() {
        let mut writer = writer_with(&[]);
        for key in 1..=8 {
            assert_eq!(writer.push(&[key], &vec![0; MAX_VALUE_BYTES]), Ok(None));
            writer.summary.plain_bytes = 0;
        }
        (writer.last, writer.summary.last) = Default::default();
        assert_eq!(writer.push(&[1], b"out of order, but never reached"), Ok(None));
        assert_eq!(BulkFile::check(writer.cut().unwrap().into()), Err(BadFile::Damaged));
    }

    #[test]
    fn a_file_is_refused_if_frames_that_zstd_passes_over_make_it_too_long() {
        let padded = |length: usize| {
            let mut bytes = writer_with(&[(b"a", b"")]).cut().unwrap().bytes().to_vec();
            bytes.truncate(bytes.len() - size_of::<u64>());
            bytes.extend([0x184d_2a50, length as u32].map(u32::to_le_bytes).concat());
            bytes.resize(bytes.len() + length, 0);
            bytes.extend(xxh3_64(&bytes).to_le_bytes());
            BulkFile::check(bytes.into()).map(drop)
        };
        assert_eq!([100, MAX_FILE_BYTES].map(padded), [Ok(()), Err(BadFile::TooLong)]);
    }

    #[test]
    fn a_stream_is_cut_at_each_limit() {
        let mut noise = vec![0; MAX_VALUE_BYTES];
        fastrand::Rng::with_seed(1).fill(&mut noise);
        let zeros = vec![0; MAX_VALUE_BYTES];
        for (padding, value, fitting) in
            [(0, &[][..], MAX_KEYS), (MAX_KEY_BYTES - 8, &noise, 1), (0, &zeros, 3)]
        {
            let mut writer = BulkWriter::new(Packing::From(256));
            let key = |number: usize| [&number.to_be_bytes()[..], &noise[..padding]].concat();
            let first = (0..).find_map(|number| writer.push(&key(number), value).unwrap()).unwrap();
            assert!(first.bytes().len() <= MAX_FILE_BYTES);
            assert_eq!(BulkFile::check(first.into()).unwrap().keys(), fitting);
            assert_eq!(writer.push(&key(0), b""), Err(BadFile::Unsorted));
        }
    }
}
