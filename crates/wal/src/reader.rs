//! Finds the frames of a file again.

use std::collections::BTreeMap;
use std::io::{self, Read};

use torc_protocol::store::Table;

use crate::block_file::BLOCK_BYTES;
use crate::frame::{self, Action, Entry, EntryBuffer, Lsn};

/// One file of the WAL, up to its first flaw that is more than a flipped bit.
#[derive(Default)]
pub struct Contents {
    start: Lsn,
    entries: Vec<u8>,
    corrected: u64,
}

/// The first and the last change of one row in a file, and the number of the last.
struct Life {
    first: Action,
    last: Action,
    end: usize,
}

impl Contents {
    /// Reads a file that begins at `start`, in place of the one that this held.
    pub fn read(&mut self, mut file: impl Read, start: Lsn) -> io::Result<()> {
        self.begin_at(start);
        // A correction may read beyond its frame, so the next one begins `at` some place in these.
        let (mut blocks, mut at) = (Vec::new(), 0);
        loop {
            if at >= blocks.len() {
                blocks.clear();
                at = 0;
            }
            let mut fill = |blocks: &mut Vec<u8>, size: fn(&[u8]) -> Option<usize>| {
                let end = at + size(&blocks[at..]).unwrap_or(0).next_multiple_of(BLOCK_BYTES);
                file.by_ref().take(end.saturating_sub(blocks.len()) as u64).read_to_end(blocks)
            };
            fill(&mut blocks, |_| Some(BLOCK_BYTES))?;
            fill(&mut blocks, frame::size_of_frame)?;
            let corrected;
            let frame = match frame::valid_frame(&blocks[at..], self.end()) {
                Some(frame) => frame,
                None => {
                    fill(&mut blocks, frame::largest_size)?;
                    let Some(frame) = frame::corrected_frame(&blocks[at..], self.end()) else {
                        return Ok(());
                    };
                    self.corrected += 1;
                    corrected = frame;
                    &corrected
                }
            };
            frame::unpack(frame, &mut self.entries);
            at += frame.len().next_multiple_of(BLOCK_BYTES);
        }
    }

    /// How many of its frames had a flipped bit.
    pub fn corrected(&self) -> u64 {
        self.corrected
    }

    /// The LSN after the last valid frame.
    pub fn end(&self) -> Lsn {
        self.start + self.entries.len() as u64
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        frame::entries(&self.entries)
    }

    /// Entries of the same size and effect, which compress far better if the node has mostly rewritten its own few rows, as it does
    /// for reads and starts. The values that those have had before are made zeros. Rows that have come and gone
    /// all get the key of the first such row that is as long.
    pub(crate) fn to_buffer(&self) -> EntryBuffer {
        let is_own_row = |entry: &Entry| {
            entry.table == Table::Meta && (entry.action.is_put() || entry.action == Action::Delete)
        };
        let mut lives = BTreeMap::new();
        for (index, entry) in self.entries().enumerate().filter(|(_, entry)| is_own_row(entry)) {
            let life =
                lives.entry(entry.key).or_insert(Life { first: entry.action, last: entry.action, end: 0 });
            (life.last, life.end) = (entry.action, index);
        }
        let mut buffer = EntryBuffer(Vec::with_capacity(self.entries.len()));
        let mut passing_keys = BTreeMap::new();
        for (index, mut entry) in self.entries().enumerate() {
            let life = lives.get(entry.key).filter(|_| is_own_row(&entry));
            if let Some(Life { first: Action::Create, last: Action::Delete, .. }) = life {
                entry.key = *passing_keys.entry(entry.key.len()).or_insert(entry.key);
            }
            buffer.add(entry);
            if life.is_some_and(|life| index < life.end) {
                let end = buffer.size();
                buffer.0[end - entry.operand.len()..].fill(0);
            }
        }
        buffer
    }

    pub fn start(&self) -> Lsn {
        self.start
    }

    /// Empties it for a file that begins at `start`, and keeps its memory.
    pub fn begin_at(&mut self, start: Lsn) {
        (self.start, self.corrected) = (start, 0);
        self.entries.clear();
    }

    /// For entries that have just been written to its file. It leaves the buffer empty.
    pub fn take_from(&mut self, entries: &mut EntryBuffer) {
        self.entries.extend_from_slice(entries.bytes());
        entries.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_one_bit_of_a_frame_may_flip() {
        let (mut file, mut lsn, mut sizes) = (Vec::new(), 7, Vec::new());
        for length in [10_u64, 4200, 300] {
            let operand =
                Vec::from_iter((0..length).map(|at| xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes()) as u8));
            let mut entries = EntryBuffer::default();
            entries.add(Entry { action: Action::Put, table: Table::Meta, key: b"key", operand: &operand });
            let frame = entries.frame(lsn).unwrap();
            sizes.push(file.len()..file.len() + frame.len());
            file.extend(frame);
            file.resize(file.len().next_multiple_of(BLOCK_BYTES), 0);
            lsn += entries.size() as u64;
        }
        let (mut sound, mut read) = (Contents::default(), Contents::default());
        sound.read(&file[..], 7).unwrap();
        assert_eq!((sound.end(), sound.corrected), (lsn, 0));
        for (at, bit) in sizes.into_iter().flatten().flat_map(|at| (0..8).map(move |bit| (at, bit))) {
            file[at] ^= 1 << bit;
            read.read(&file[..], 7).unwrap();
            assert!(read.entries == sound.entries && read.corrected == 1, "bit {bit} of byte {at}");
            file[at] ^= 1 << bit;
        }
    }
}
