//! The bytes of one batch.
//!
//! ```text
//! frame   checksum: u64  length: u32  the entries of one batch
//! entry   action: u8  table: u8  key length: u32  operand length: u32  key  operand
//! ```
//! Numbers are little-endian. A checksum covers the rest of its frame and the frame's LSN, so a frame is valid
//! at only one place in the WAL.

use bytes::{Buf, BufMut};
use strum::{FromRepr, VariantArray};
use torc_protocol::store::Table;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const CHECKSUM_BYTES: usize = size_of::<u64>();
const HEADER_BYTES: usize = CHECKSUM_BYTES + size_of::<u32>();
/// An emptied buffer keeps at most this much memory.
const KEPT_CAPACITY: usize = 1 << 20;

/// A log sequence number: the bytes of all earlier frames. It does not count the padding between writes.
pub type Lsn = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, FromRepr)]
#[repr(u8)]
pub enum Action {
    Put,
    /// A put where there was no row. If the row is deleted before the next checkpoint, the engine need never hear of it.
    Create,
    Delete,
    /// Deletes from the key up to the operand.
    DeleteRange,
    /// Deletes from the key to the end of the table.
    DeleteOnward,
    /// The next entry is a put whose value goes on with some bytes of this row. The operand says which.
    ValueRef,
    /// A put over a row that was too small to have its value in a file of its own, so nobody need look for one.
    Update,
}

impl Action {
    pub fn is_put(self) -> bool {
        matches!(self, Self::Put | Self::Create | Self::Update)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Entry<'a> {
    pub action: Action,
    pub table: Table,
    pub key: &'a [u8],
    pub operand: &'a [u8],
}

/// Frames that have yet to be written, and still lack their checksums.
#[derive(Default)]
pub struct FrameBuffer {
    pub(crate) bytes: Vec<u8>,
    last_frame_at: usize,
}

impl FrameBuffer {
    pub fn begin_frame(&mut self) {
        self.last_frame_at = self.bytes.len();
        self.bytes.put_bytes(0, HEADER_BYTES);
    }

    pub fn add(&mut self, Entry { action, table, key, operand }: Entry) {
        self.bytes.put_slice(&[action as u8, table as u8]);
        self.bytes.put_u32_le(key.len() as u32);
        self.bytes.put_u32_le(operand.len() as u32);
        self.bytes.put_slice(key);
        self.bytes.put_slice(operand);
    }

    /// Returns the frame's size, by which it advances the LSN.
    pub fn end_frame(&mut self) -> usize {
        let frame = &mut self.bytes[self.last_frame_at..];
        let length = u32::try_from(frame.len() - HEADER_BYTES).expect("a batch is far smaller than 4 GiB");
        frame[CHECKSUM_BYTES..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        frame.len()
    }

    pub fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
    }

    pub(crate) fn fill_in_checksums(&mut self, mut lsn: Lsn) {
        let mut rest = &mut self.bytes[..];
        while let Some(size) = size_of_frame(rest) {
            let frame = rest.split_off_mut(..size).expect("frames are whole");
            let checksum = checksum(frame, lsn);
            frame[..CHECKSUM_BYTES].copy_from_slice(&checksum);
            lsn += size as u64;
        }
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_CAPACITY);
    }
}

/// The frame with which `bytes` begin, if it is whole and was written at `lsn`.
pub fn valid_frame(bytes: &[u8], lsn: Lsn) -> Option<&[u8]> {
    let frame = bytes.get(..size_of_frame(bytes)?)?;
    frame.starts_with(&checksum(frame, lsn)).then_some(frame)
}

/// The entries of a valid frame.
pub fn entries(frame: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    let mut rest = &frame[HEADER_BYTES..];
    std::iter::from_fn(move || {
        if rest.is_empty() {
            return None;
        }
        Some(take_entry(&mut rest).expect("the frame's checksum held"))
    })
}

fn size_of_frame(bytes: &[u8]) -> Option<usize> {
    Some(HEADER_BYTES + bytes.get(CHECKSUM_BYTES..HEADER_BYTES)?.get_u32_le() as usize)
}

fn checksum(frame: &[u8], lsn: Lsn) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(&frame[CHECKSUM_BYTES..], lsn).to_le_bytes()
}

fn take_entry<'a>(bytes: &mut &'a [u8]) -> Option<Entry<'a>> {
    let action = Action::from_repr(bytes.get_u8())?;
    let table = *Table::VARIANTS.get(usize::from(bytes.get_u8()))?;
    let key_length = bytes.get_u32_le() as usize;
    let operand_length = bytes.get_u32_le() as usize;
    let key = bytes.split_off(..key_length)?;
    let operand = bytes.split_off(..operand_length)?;
    Some(Entry { action, table, key, operand })
}
