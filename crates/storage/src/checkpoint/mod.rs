//! A checkpoint writes one file of the WAL into the engine, after which that file can go.
//!
//! It works from memory. If a crash cuts it short, the next run repeats it with the same result: the rows that the file
//! refers to are still as they were when it began, because their tables change in the step that completes the checkpoint.

mod changes;
mod draft;
pub mod ingest;

use std::io;

use torc_protocol::store::Table;
use torc_wal::Lsn;

use crate::engine::Engine;
use crate::logged::Logged;
use crate::open_error::OpenError;
use crate::options;
use crate::rest::Rests;
use crate::values::Emptying;
use changes::TableChanges;
use draft::Draft;
use ingest::TableFiles;

/// A put may take its value from a row of these tables.
pub const SOURCES: [Table; 2] = [Table::Intents, Table::Current];
const OTHERS: [Table; <Table as strum::VariantArray>::VARIANTS.len() - SOURCES.len()] =
    [Table::History, Table::Meta, Table::ChangeIndex, Table::Deletions, Table::Sample, Table::TxnRecords];

/// What a row takes in the engine besides its key and value, or a pointer.
const ROW_OVERHEAD: usize = 32;
/// RocksDB holds a batch in memory several times over, and the rows that bulk files have in the change index can be hundreds
/// of times as long as the files. Beyond this they go ahead, in batches of this size.
const CHANGES_AT_ONCE: usize = 32 << 20;

pub struct Checkpoint<'a> {
    changes: Vec<TableChanges<'a>>,
    has_long_change_index: bool,
    start: Lsn,
    end: Lsn,
}

impl<'a> Checkpoint<'a> {
    /// The file must be synced, and begin where the last checkpoint ended.
    pub fn of(logged: &'a Logged) -> Self {
        let loaded = logged.layers.iter().flat_map(|[_, changes]| changes.rows_in(&changes.span));
        let has_long_change_index = loaded.map(|(key, _)| key.len()).sum::<usize>() > CHANGES_AT_ONCE;
        let (start, end) = (logged.contents.start(), logged.contents.end());
        Self { changes: TableChanges::of(logged), has_long_change_index, start, end }
    }

    /// The room that the newest versions in its deleted ranges take.
    pub fn dropped_bytes(&self, engine: &Engine) -> u64 {
        let spans = &self.changes[Table::Current as usize].deleted_spans;
        spans.iter().map(|span| engine.bytes_in(Table::Current, span)).sum()
    }

    /// The room that its rows take with their parity, if they do not compress.
    pub fn bytes(&self) -> u64 {
        let rows = self.changes.iter().flat_map(TableChanges::by_row);
        let bytes: usize = rows.map(|(_, last)| last.key.len() + last.value.len() + ROW_OVERHEAD).sum();
        (bytes + bytes / 16) as u64
    }

    /// It may be run again after an error, as long as the engine takes writes.
    pub fn run(&self, engine: &Engine, emptying: Emptying, rests: Rests) -> Result<(), OpenError> {
        // It has had no room to open. Or a flush has failed, and it has that batch in memory.
        if !engine.is_writable() {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        let start = self.start;
        assert_eq!(engine.checkpointed()?, start, "each file of the WAL is checkpointed once, and in order");
        let options = options::for_table_file(Table::Current);
        let files_in = |spans| TableFiles::new(engine, &options, spans);
        // In a table that is ordered by time these lie far below the new rows, and one file for both would overlap all between.
        let mut expiry = Draft::new(engine, &self.changes, files_in(&[])?, start, rests)?;
        OTHERS.into_iter().try_for_each(|table| expiry.delete_spans(table))?;
        if !expiry.is_empty() {
            expiry.commit(start)?;
        }

        // Nothing refers to these rows, and until the checkpoint is complete the caches and the overlay answer for them.
        let ahead = self.has_long_change_index.then_some(Table::ChangeIndex);
        if let Some(table) = ahead {
            let mut rest = self.changes[table as usize].by_row().peekable();
            while rest.peek().is_some() {
                let mut part = Draft::new(engine, &self.changes, files_in(&[])?, start, rests)?;
                part.write_some_rows(table, &mut rest, CHANGES_AT_ONCE)?;
                part.commit(start)?;
            }
        }

        let files = files_in(&self.changes[Table::Current as usize].bulk_spans)?;
        let mut rows = Draft::new(engine, &self.changes, files, start, rests)?;
        SOURCES.into_iter().try_for_each(|table| rows.delete_spans(table))?;
        // History comes after the newest versions, so that it can inherit their pointers.
        let mut tables = SOURCES.into_iter().chain(OTHERS).filter(|&table| Some(table) != ahead);
        tables.try_for_each(|table| rows.write_rows(table))?;
        rows.empty_sparse_files(emptying)?;
        rows.commit(self.end)?;
        engine.overlay.remove_up_to(self.end);
        Ok(())
    }
}
