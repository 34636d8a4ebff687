//! The tables as RocksDB column families. They hold the log up to some position, and change only when
//! one more of its files is folded in: in key order, and without the rows that did not outlive it.

use std::ops::ControlFlow;
use std::path::Path;

use bytes::Bytes;
use rocksdb::{Cache, ColumnFamily, DB, Error, ReadOptions, WriteBatch, WriteOptions};
use strum::VariantArray;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Table, Visitor};

use crate::cache::{Span, successor};
use crate::log::{Action, Entry, Position, Volume};
use crate::options::{self, BLOCK_CACHE};
use crate::quotes;

const FOLDED_KEY: &[u8] = b"folded";
/// The end of the file that was last being folded, and how many tables it is known to have finished.
const PROGRESS_KEY: &[u8] = b"progress";
const BATCH_BYTES: usize = 256 << 10;

/// A value passes from an intent to the newest version, and from there into history. Folds go the other way.
pub const FOLD_ORDER: [Table; Table::VARIANTS.len()] = {
    use Table::*;
    [History, Current, Intents, Meta, Journal, Sample, Dockets]
};

pub fn fold_rank(table: Table) -> usize {
    FOLD_ORDER.iter().position(|&other| other == table).expect("every table is folded")
}

pub struct Engine {
    db: DB,
    blocks: Cache,
}

impl Engine {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let blocks = Cache::new_lru_cache(BLOCK_CACHE);
        let db = DB::open_cf_descriptors(&options::database()?, path, options::column_families(&blocks))?;
        Ok(Self { db, blocks })
    }

    /// Changes nothing in the folder, whereas opening it deletes the files that its manifest does not name.
    pub fn peek(path: &Path) -> Result<Self, Error> {
        let blocks = Cache::new_lru_cache(BLOCK_CACHE);
        let (options, families) = (options::database()?, options::column_families(&blocks));
        Ok(Self { db: DB::open_cf_descriptors_read_only(&options, path, families, false)?, blocks })
    }

    pub fn forget_blocks(&self) {
        let mut blocks = self.blocks.clone();
        blocks.set_capacity(0);
        blocks.set_capacity(BLOCK_CACHE);
    }

    pub fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Error> {
        Ok(self.db.get_pinned_cf(self.family(table), key)?.map(|value| Bytes::copy_from_slice(&value)))
    }

    pub fn scan(&self, table: Table, span: &Span, direction: Direction, visit: Visitor) -> Result<(), Error> {
        let mut bounds = ReadOptions::default();
        bounds.set_iterate_lower_bound(&span.start[..]);
        span.end.iter().for_each(|end| bounds.set_iterate_upper_bound(&end[..]));
        let mut rows = self.db.raw_iterator_cf_opt(self.family(table), bounds);
        match direction {
            Direction::Ascending => rows.seek(&span.start),
            Direction::Descending => rows.seek_to_last(),
        }
        while rows.item().is_some_and(|(key, value)| visit(key, value).is_continue()) {
            match direction {
                Direction::Ascending => rows.next(),
                Direction::Descending => rows.prev(),
            }
        }
        rows.status()
    }

    /// The log is needed from here on.
    pub fn folded(&self) -> Result<Position, Error> {
        let stored = self.db.get(FOLDED_KEY)?.and_then(|bytes| bytes.try_into().ok());
        Ok(stored.map_or(0, Position::from_le_bytes))
    }

    /// How many tables have all of `volume` already.
    pub fn tables_finished(&self, volume: &Volume) -> Result<usize, Error> {
        let progress = self.db.get(PROGRESS_KEY)?.unwrap_or_default();
        Ok(progress.strip_prefix(&volume.end.to_le_bytes()).map_or(0, |count| count[0].into()))
    }

    /// The volume must be synced, and begin where the last fold ended. If a crash cuts this short,
    /// doing it again gives the same tables.
    pub fn fold(&self, volume: &Volume, values: &[Bytes]) -> Result<(), Error> {
        let mut by_table = vec![Vec::new(); Table::VARIANTS.len()];
        let mut has_quoted = [false; Table::VARIANTS.len()];
        for (order, (entry, quotes)) in quotes::spelled_out(volume, values).enumerate() {
            by_table[entry.table as usize].push((entry, order));
            has_quoted[entry.table as usize] |= quotes;
        }
        let end = volume.end.to_le_bytes();
        for (table, finished) in FOLD_ORDER.into_iter().zip(1..).skip(self.tables_finished(volume)?) {
            self.fold_table(table, std::mem::take(&mut by_table[table as usize]))?;
            // It could not be folded again once the rows that it quotes have changed.
            if has_quoted[table as usize] {
                self.note(PROGRESS_KEY, &[&end[..], &[finished]].concat())?;
            }
        }
        self.note(FOLDED_KEY, &end)
    }

    fn note(&self, key: &[u8], value: &[u8]) -> Result<(), Error> {
        self.db.put_opt(key, value, &unlogged())?;
        self.db.flush()
    }

    fn fold_table(&self, table: Table, mut entries: Vec<(Entry, usize)>) -> Result<(), Error> {
        let (family, mut batch) = (self.family(table), WriteBatch::default());
        let is_range =
            |(entry, _): &mut (Entry, _)| matches!(entry.action, Action::DeleteRange | Action::DeleteOnward);
        let ranges: Vec<_> = entries.extract_if(.., is_range).collect();
        entries.sort_by_key(|(entry, _)| entry.key);

        for (range, deleted_at) in ranges {
            let span = Span::new(range.key, (range.action == Action::DeleteRange).then_some(range.operand));
            let first = entries.partition_point(|(entry, _)| entry.key < range.key);
            for (entry, order) in entries[first..].iter_mut().take_while(|(entry, _)| span.reaches(entry.key))
            {
                if *order < deleted_at {
                    entry.action = Action::DeleteRange;
                }
            }
            // RocksDB deletes only closed ranges, so an open one ends just above its last row.
            let mut end = span.end.clone();
            if end.is_none() {
                self.scan(table, &span, Direction::Descending, &mut |key, _| {
                    end = Some(successor(key));
                    ControlFlow::Break(())
                })?;
            }
            end.into_iter().for_each(|end| batch.delete_range_cf(family, &span.start, &end));
        }
        // In a timeline these lie far below the new rows, and one file for both would overlap all between.
        if !batch.is_empty() {
            self.db.write_opt(std::mem::take(&mut batch), &unlogged())?;
            self.db.flush_cf(family)?;
        }
        for changes in entries.chunk_by(|(a, _), (b, _)| a.key == b.key) {
            let ((first, _), (last, _)) = (changes[0], changes[changes.len() - 1]);
            match last.action {
                Action::Put | Action::Create => batch.put_cf(family, last.key, last.operand),
                Action::Delete if first.action != Action::Create => batch.delete_cf(family, last.key),
                _ => {}
            }
            if batch.size_in_bytes() >= BATCH_BYTES {
                self.db.write_opt(std::mem::take(&mut batch), &unlogged())?;
            }
        }
        self.db.write_opt(batch, &unlogged())?;
        self.db.flush_cf(family)
    }

    fn family(&self, table: Table) -> &ColumnFamily {
        self.db.cf_handle(table.into()).expect("every table is opened with the store")
    }
}

/// The engine needs no log of its own.
fn unlogged() -> WriteOptions {
    let mut options = WriteOptions::default();
    options.disable_wal(true);
    options
}
