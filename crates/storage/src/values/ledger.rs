//! How much of each file of values is still pointed to, and which files are worth emptying.
//!
//! The ledger is one row in RocksDB, which changes in the same batch as the pointers that it counts.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use torc_protocol::store::Table;
use torc_wal::Lsn;

use super::pointer::Pointer;

/// A file is emptied of its newest versions once they are less than this fraction of it, since that costs little.
const SPARSE_DIVISOR: u64 = 8;
/// Fuller ones are emptied while the waste is more than this fraction of all that is pointed to.
const WASTE_DIVISOR: u64 = 2;
/// A file counts as at least this fraction of what a checkpoint may read, so that tiny ones are merged.
const SMALLEST_DIVISOR: u64 = 128;

/// A store that is short of room empties every file of which this fraction is waste.
const EAGER_DIVISOR: u64 = 16;

/// Which files a checkpoint empties.
#[derive(Clone, Copy)]
pub enum Emptying {
    None,
    /// Those that are worth it, up to about so many bytes of them.
    Thrifty(u64),
    /// All that would then go, as far as their values fit into so many bytes.
    Eager(u64),
}

#[derive(Default)]
pub struct Ledger(BTreeMap<Lsn, Usage>);

#[derive(Default)]
struct Usage {
    size: u64,
    /// The records that rows point to, once for each row. The file goes when this is zero.
    held: u64,
    /// The part of those that belongs to newest versions. Only they are ever moved, since history expires by itself.
    current: u64,
}

impl Ledger {
    pub fn decode(mut row: &[u8]) -> Self {
        let mut ledger = Self::default();
        while row.has_remaining() {
            let [file, size, held, current] = [(); _].map(|()| row.get_u64_le());
            ledger.0.insert(file, Usage { size, held, current });
        }
        ledger
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut row = Vec::new();
        for (&file, &Usage { size, held, current }) in &self.0 {
            [file, size, held, current].into_iter().for_each(|number| row.put_u64_le(number));
        }
        row
    }

    pub fn lists(&self, file: Lsn) -> bool {
        self.0.contains_key(&file)
    }

    pub fn sizes(&self) -> impl Iterator<Item = (Lsn, u64)> {
        self.0.iter().map(|(&file, usage)| (file, usage.size))
    }

    /// Keeps only the sizes, for the pointers to be counted again.
    pub fn forget_pointers(&mut self) {
        self.0.values_mut().for_each(|usage| (usage.held, usage.current) = (0, 0));
    }

    /// Notes that a row of `table` now has this pointer.
    pub fn hold(&mut self, table: Table, pointer: Pointer) {
        let usage = self.0.entry(pointer.file).or_default();
        let size = u64::from(pointer.size);
        usage.size = usage.size.max(u64::from(pointer.offset) + size);
        usage.held += size;
        if table == Table::Current {
            usage.current += size;
        }
    }

    pub fn release(&mut self, table: Table, pointer: Pointer) {
        let usage = self.0.get_mut(&pointer.file).expect("a file is listed while a row points into it");
        let size = u64::from(pointer.size);
        usage.held = usage.held.checked_sub(size).expect("a pointer is released only once");
        if table == Table::Current {
            usage.current = usage.current.saturating_sub(size);
        }
    }

    /// The files whose newest versions should move now.
    pub fn to_empty(&self, emptying: Emptying) -> Vec<Lsn> {
        match emptying {
            Emptying::None => Vec::new(),
            Emptying::Thrifty(most_bytes) => self.worth_emptying(most_bytes),
            Emptying::Eager(room) => self.wasteful(room),
        }
    }

    fn wasteful(&self, mut room: u64) -> Vec<Lsn> {
        let would_go = |usage: &Usage| usage.current > 0 && usage.current == usage.held;
        let is_wasteful = |usage: &Usage| usage.held < usage.size - usage.size / EAGER_DIVISOR;
        let mut files =
            Vec::from_iter(self.0.iter().filter(|(_, usage)| would_go(usage) && is_wasteful(usage)));
        files.sort_by_key(|(_, usage)| usage.held * EAGER_DIVISOR / usage.size);
        files.retain(|(_, usage)| room.checked_sub(usage.current).map(|left| room = left).is_some());
        files.into_iter().map(|(&file, _)| file).collect()
    }

    /// The sparsest come first. They take about `most_bytes` to read.
    fn worth_emptying(&self, most_bytes: u64) -> Vec<Lsn> {
        let room = |usage: &Usage| usage.size.max(most_bytes / SMALLEST_DIVISOR);
        let waste_in = |usage: &Usage| room(usage).saturating_sub(usage.held);
        let held: u64 = self.0.values().map(|usage| usage.held).sum();
        let mut files: Vec<_> = self.0.iter().filter(|(_, usage)| usage.current > 0).collect();
        let fullness = |usage: &Usage| usage.current as f64 / room(usage) as f64;
        files.sort_by(|(_, one), (_, other)| fullness(one).total_cmp(&fullness(other)));

        let mut waste: u64 = files.iter().map(|(_, usage)| waste_in(usage)).sum();
        let mut read = 0;
        let mut chosen = Vec::new();
        for (&file, usage) in files {
            let is_too_wasteful = waste > held / WASTE_DIVISOR + most_bytes;
            if read < most_bytes && (is_too_wasteful || usage.current < usage.size / SPARSE_DIVISOR) {
                waste -= waste_in(usage);
                read += room(usage);
                chosen.push(file);
            }
        }
        chosen
    }

    /// If damage has hidden a record, the file stays for its sake, but is not read again.
    pub fn note_emptied(&mut self, file: Lsn) {
        self.0.entry(file).and_modify(|usage| usage.current = 0);
    }

    pub fn forget_unused(&mut self) {
        self.0.retain(|_, usage| usage.held > 0);
    }
}
