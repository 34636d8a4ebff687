//! The real write-ahead log, over a drive in memory that can garble the blocks which it is writing when the power fails.
//!
//! Nothing here knows where the WAL puts its frames. If it wrote over a synced one, that frame would be lost.

use std::{io, mem};

use torc_protocol::store::{Change, Ingestion, Table};
use torc_wal::{Action, BLOCK_BYTES, BlockFile, Contents, Entry, EntryBuffer, Writer};

use crate::dice::Dice;

/// Small, so that every run writes over recycled files.
const FILE_BYTES: u64 = 32 * BLOCK_BYTES as u64;

#[derive(Default)]
struct File {
    bytes: Vec<u8>,
    /// If set, the power fails during the next write, and these dice say what becomes of each block.
    power_cut: Option<Dice>,
}

impl BlockFile for File {
    fn write_blocks(&mut self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        let range = offset as usize..offset as usize + blocks.len();
        self.bytes.resize(self.bytes.len().max(range.end), 0);
        let Some(dice) = &mut self.power_cut else {
            self.bytes[range].copy_from_slice(blocks);
            return Ok(());
        };
        for (old, new) in self.bytes[range].chunks_mut(BLOCK_BYTES).zip(blocks.chunks(BLOCK_BYTES)) {
            match dice.among(1..=8) {
                1 => {}
                2 => old.copy_from_slice(new),
                3 => old.fill(0),
                _ => old.fill_with(|| dice.seed() as u8),
            }
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The newest file of a WAL.
pub struct Wal(Writer<File>);

impl Default for Wal {
    fn default() -> Self {
        Self(Writer::new(File::default(), 0))
    }
}

impl Wal {
    /// Writes the batches of one sync.
    pub fn append<'a>(&mut self, batches: impl Iterator<Item = &'a Vec<Change>>) {
        let mut entries = EntryBuffer::default();
        batches.flatten().for_each(|change| entries.add(entry_of(change, &mut Vec::new())));
        self.0.append(&mut entries).and_then(|()| self.0.sync()).expect("memory does not fail");
    }

    /// The same, but the power fails meanwhile. Returns the changes that a restart finds in the file.
    pub fn append_and_lose_power<'a>(
        mut self,
        batches: impl Iterator<Item = &'a Vec<Change>>,
        dice: Dice,
    ) -> Vec<Change> {
        self.0.file_mut().power_cut = Some(dice);
        self.append(batches);
        self.replay()
    }

    pub fn is_full(&self) -> bool {
        self.0.offset() >= FILE_BYTES
    }

    /// Returns the changes in the file, and begins the next one over its bytes.
    pub fn recycle(&mut self) -> Vec<Change> {
        let changes = self.replay();
        let file = mem::take(self.0.file_mut());
        self.0 = Writer::new(file, self.0.end());
        changes
    }

    fn replay(&mut self) -> Vec<Change> {
        let start = self.0.start();
        let mut contents = Contents::default();
        contents.read(&self.0.file_mut().bytes[..], start).expect("memory does not fail");
        contents.entries().map(change_of).collect()
    }
}

fn entry_of<'a>(change: &'a Change, key: &'a mut Vec<u8>) -> Entry<'a> {
    match change {
        Change::Ingest { ingestion, .. } => {
            *key = ingestion.encode_commit();
            Entry { action: Action::Ingest, table: Table::Current, key, operand: ingestion.file.bytes() }
        }
        Change::Put { table, key, value } | Change::Repeat { table, key, value, .. } => {
            Entry { action: Action::Put, table: *table, key, operand: value }
        }
        Change::Retire { key, from } => {
            Entry { action: Action::Retire, table: Table::History, key, operand: from }
        }
        Change::Delete { table, key } => Entry { action: Action::Delete, table: *table, key, operand: &[] },
        Change::DeleteRange { table, start, end: Some(end) } => {
            Entry { action: Action::DeleteRange, table: *table, key: start, operand: end }
        }
        Change::DeleteRange { table, start, end: None } => {
            Entry { action: Action::DeleteOnward, table: *table, key: start, operand: &[] }
        }
    }
}

fn change_of(Entry { action, table, key, operand }: Entry) -> Change {
    let key = key.to_vec();
    match action {
        Action::Put => Change::Put { table, key, value: operand.to_vec().into() },
        Action::Retire => Change::Retire { key, from: operand.to_vec() },
        Action::Delete => Change::Delete { table, key },
        Action::DeleteRange => Change::DeleteRange { table, start: key, end: Some(operand.to_vec()) },
        Action::DeleteOnward => Change::DeleteRange { table, start: key, end: None },
        Action::Ingest => {
            let ingestion = Ingestion::decode(&key, operand.to_vec().into()).expect("its frame is sound");
            Change::Ingest { ingestion: ingestion.into(), source: None }
        }
        Action::Create | Action::Update | Action::ValueRef => {
            unreachable!("the simulator logs no {action:?}")
        }
    }
}
