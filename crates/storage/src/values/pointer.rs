//! What RocksDB holds for a row whose value may lie elsewhere.
//!
//! ```text
//! inline    0  the value
//! pointer   1  file: u64  offset: u32  size: u32  length: u32  checksum: u64
//! ```

use bytes::{Buf, BufMut};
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
    /// The length and the checksum of the value before it was compressed.
    pub length: u32,
    pub checksum: u64,
}

impl Pointer {
    pub fn is_to(&self, value: &[u8]) -> bool {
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
                length: row.get_u32_le(),
                checksum: row.get_u64_le(),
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
            Self::Pointer(Pointer { file, offset, size, length, checksum }) => {
                row.put_u8(POINTER);
                row.put_u64_le(file);
                row.put_u32_le(offset);
                row.put_u32_le(size);
                row.put_u32_le(length);
                row.put_u64_le(checksum);
            }
        }
    }

    pub fn pointer(self) -> Option<Pointer> {
        match self {
            Self::Inline(_) => None,
            Self::Pointer(pointer) => Some(pointer),
        }
    }
}
