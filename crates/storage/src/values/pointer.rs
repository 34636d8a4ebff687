//! What RocksDB holds for a row whose value may lie elsewhere.
//!
//! ```text
//! inline    0  the value
//! pointer   1  file: u64  offset: u32  size: u32  length: u32  checksum: u64  head: 32 bytes
//! ```

use bytes::{Buf, BufMut, Bytes};
use torc_protocol::store::HEAD_BYTES;
use torc_wal::Lsn;
use xxhash_rust::xxh3::xxh3_64;

const INLINE: u8 = 0;
const POINTER: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pointer {
    pub file: Lsn,
    /// Where the value's record lies in the file, and how long it is.
    pub offset: u32,
    pub size: u32,
    pub digest: Digest,
}

/// What is known of a large value without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digest {
    /// The length and the checksum of the value before it was compressed.
    pub length: u32,
    pub checksum: u64,
    pub head: [u8; HEAD_BYTES],
}

impl Digest {
    pub fn of(value: &[u8]) -> Self {
        let head = *value.first_chunk().expect("a large value is longer than its head");
        Self { length: value.len() as u32, checksum: xxh3_64(value), head }
    }

    pub fn is_of(&self, value: &[u8]) -> bool {
        value.len() == self.length as usize && xxh3_64(value) == self.checksum
    }
}

#[derive(Clone, Copy)]
pub enum Stored<'a> {
    Inline(&'a [u8]),
    Pointer(Pointer),
}

impl<'a> Stored<'a> {
    /// RocksDB's checksums have passed, so a row that does not parse is a bug.
    pub fn decode(mut row: &'a [u8]) -> Self {
        match row.get_u8() {
            INLINE => Self::Inline(row),
            POINTER => Self::Pointer(Pointer {
                file: row.get_u64_le(),
                offset: row.get_u32_le(),
                size: row.get_u32_le(),
                digest: Digest {
                    length: row.get_u32_le(),
                    checksum: row.get_u64_le(),
                    head: row.try_into().expect("a pointer ends with a head"),
                },
            }),
            other => panic!("no row begins with {other}"),
        }
    }

    pub fn encode(self, row: &mut Vec<u8>) {
        match self {
            Self::Inline(value) => {
                row.put_u8(INLINE);
                row.put_slice(value);
            }
            Self::Pointer(Pointer { file, offset, size, digest: Digest { length, checksum, head } }) => {
                row.put_u8(POINTER);
                row.put_u64_le(file);
                row.put_u32_le(offset);
                row.put_u32_le(size);
                row.put_u32_le(length);
                row.put_u64_le(checksum);
                row.put_slice(&head);
            }
        }
    }

    pub fn to_bytes(self) -> Bytes {
        let mut row = Vec::new();
        self.encode(&mut row);
        row.into()
    }

    pub fn pointer(self) -> Option<Pointer> {
        match self {
            Self::Inline(_) => None,
            Self::Pointer(pointer) => Some(pointer),
        }
    }
}
