//! Gathers a checkpoint's changes in one batch for RocksDB, and keeps count of the pointers that come and go.

use std::collections::HashMap;

use rocksdb::WriteBatch;
use torc_protocol::store::Table;
use torc_wal::{Action, Lsn};

use super::changes::{RowChange, TableChanges};
use super::ingest::TableFiles;
use crate::engine::Engine;
use crate::large_reads::LargeReads;
use crate::open_error::OpenError;
use crate::parity;
use crate::rest::Rests;
use crate::span::Span;
use crate::values::{Emptying, LARGE_BYTES, Ledger, Pointer, Stored, ValueWriter, may_point, records};

pub struct Draft<'a> {
    engine: &'a Engine,
    changes: &'a [TableChanges<'a>],
    /// Where the checkpoint begins, which also names its file of values.
    start: Lsn,
    batch: WriteBatch,
    /// These take some rows of `Current` in the place of the batch, which must not touch their spans.
    files: TableFiles<'a>,
    ledger: Ledger,
    new_values: ValueWriter,
    /// The pointers that the batch takes from their rows, by table and key. Those that go only with a range are left
    /// out, since there may be more of them than memory holds.
    released: Vec<HashMap<Vec<u8>, Pointer>>,
    row: Vec<u8>,
}

impl<'a> Draft<'a> {
    pub fn new(
        engine: &'a Engine,
        changes: &'a [TableChanges],
        files: TableFiles<'a>,
        start: Lsn,
        rests: Rests,
    ) -> Result<Self, OpenError> {
        Ok(Self {
            engine,
            changes,
            start,
            batch: WriteBatch::default(),
            files,
            ledger: engine.ledger()?,
            new_values: engine.value_files.writer(start, rests),
            released: vec![HashMap::new(); changes.len()],
            row: Vec::new(),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.batch.is_empty()
    }

    pub fn delete_spans(&mut self, table: Table) -> Result<(), OpenError> {
        let engine = self.engine;
        let changes = &self.changes[table as usize];
        let left_of =
            |span: &Span| if table == Table::Current { self.files.left_of(span) } else { vec![span.clone()] };
        for span in &Vec::from_iter(changes.deleted_spans.iter().flat_map(left_of)) {
            if may_point(table) {
                engine.scan_pointers(table, span, |key, pointer| match changes.first_change_of(key) {
                    Some(_) => self.release(table, key, pointer),
                    None => self.ledger.release(table, pointer),
                })?;
            }
            engine.delete_span(&mut self.batch, table, span)?;
        }
        Ok(())
    }

    pub fn write_rows(&mut self, table: Table) -> Result<(), OpenError> {
        if may_point(table) {
            self.release_replaced(table)?;
        }
        self.write_some_rows(table, &mut self.changes[table as usize].by_row(), usize::MAX)
    }

    /// Stops once the batch has so many bytes. Leaves out the rows that were both created and deleted.
    pub fn write_some_rows(
        &mut self,
        table: Table,
        rows: &mut impl Iterator<Item = (&'a RowChange<'a>, &'a RowChange<'a>)>,
        bytes: usize,
    ) -> Result<(), OpenError> {
        let family = self.engine.family(table);
        while self.batch.size_in_bytes() < bytes
            && let Some((first, last)) = rows.next()
        {
            if last.action == Action::Retire {
                // The batch has not been written, so the engine still has the newest version as it was.
                let pointer = self.engine.pointer(Table::Current, last.value)?;
                if pointer.is_none() && crate::lost::includes(&self.engine.lost, Table::Current, last.value) {
                    self.batch.delete_cf(family, last.key);
                    continue;
                }
                self.put(
                    table,
                    last.key,
                    Stored::Pointer(pointer.ok_or_else(OpenError::wal_refers_to_nothing)?),
                )?;
            } else if last.action.is_put() && may_point(table) {
                let stored = self.place_value(table, last)?;
                self.put(table, last.key, stored)?;
            } else if last.action.is_put() {
                self.batch.put_cf(family, last.key, last.value);
            } else if last.action == Action::Delete
                && first.action != Action::Create
                && !(table == Table::Current && self.files.takes(last.key))
            {
                self.batch.delete_cf(family, last.key);
            }
        }
        Ok(())
    }

    /// Moves the newest versions out of files that hold little else. It must follow the changes to their table.
    pub fn empty_sparse_files(&mut self, emptying: Emptying) -> Result<(), OpenError> {
        const TABLE: Table = Table::Current;
        let changes = &self.changes[TABLE as usize];
        let mut files = self.ledger.to_empty(emptying);
        files.retain(|&file| file != self.start);
        for file in files {
            let path = self.engine.value_files.path(file);
            // A failure here is met again by the reads that follow, which can mend it.
            if let Ok(mut reads) = LargeReads::of(&path) {
                while self.new_values.rests.after(|| reads.read_piece()).unwrap_or(false) {}
            }
            let bytes = self.engine.value_files.read_whole(file)?;
            // A copy of a damaged record would be out of the parity's reach, and a damaged length would hide the rest.
            if parity::contradicts(&path, &bytes) {
                return Err(OpenError::changed(&path));
            }
            for (offset, key, record) in records(&bytes) {
                let is_changed = changes.first_change_of(key).is_some() || changes.is_in_deleted_span(key);
                if !is_changed
                    && let Some(former) = self.engine.pointer(TABLE, key)?
                    && (former.file, former.offset) == (file, offset)
                {
                    let moved = self.new_values.add_copy(record, former)?;
                    self.release(TABLE, key, former);
                    self.put(TABLE, key, Stored::Pointer(moved))?;
                }
            }
            self.ledger.note_emptied(file);
        }
        Ok(())
    }

    /// The values are durable before any row points to them, and a file goes only once no durable row points into it.
    /// After an error the engine is either unchanged, or takes no more writes.
    pub fn commit(mut self, checkpointed: Lsn) -> Result<(), OpenError> {
        self.new_values.finish()?;
        self.ledger.forget_unused();
        self.files.ingest_with(|| {
            self.engine.write(self.batch, &self.ledger, checkpointed)?;
            self.engine.flush()
        })?;
        self.engine.value_files.discard_unlisted(&self.ledger);
        Ok(())
    }

    /// Looks up the rows that are overwritten or deleted, unless it is known that they have no pointers.
    fn release_replaced(&mut self, table: Table) -> Result<(), OpenError> {
        for (first, _) in self.changes[table as usize].by_row() {
            if matches!(first.action, Action::Put | Action::Retire | Action::Delete)
                && let Some(pointer) = self.engine.pointer(table, first.key)?
            {
                self.release(table, first.key, pointer);
            }
        }
        Ok(())
    }

    fn place_value(&mut self, table: Table, put: &RowChange<'a>) -> Result<Stored<'a>, OpenError> {
        if put.value.len() < LARGE_BYTES {
            return Ok(Stored::Inline(put.value));
        }
        Ok(Stored::Pointer(match self.inherited_by(put).filter(|_| table == Table::History) {
            Some(pointer) => pointer,
            None => self.new_values.add(put.key, put.value)?,
        }))
    }

    /// The pointer that the source of a put has lost, if the put took all its value from there before that changed.
    fn inherited_by(&self, put: &RowChange) -> Option<Pointer> {
        let source = put.source?;
        let first_change = self.changes[Table::Current as usize].first_change_of(source);
        let pointer = *self.released[Table::Current as usize].get(source)?;
        (first_change.is_none_or(|change| change.order > put.order) && pointer.digest.is_of(put.value))
            .then_some(pointer)
    }

    fn put(&mut self, table: Table, key: &[u8], stored: Stored) -> Result<(), OpenError> {
        if let Stored::Pointer(pointer) = stored {
            self.ledger.hold(table, pointer);
        }
        self.row.clear();
        stored.encode(&mut self.row);
        if table != Table::Current || !self.files.offer(key, &self.row)? {
            self.batch.put_cf(self.engine.family(table), key, &self.row);
        }
        Ok(())
    }

    fn release(&mut self, table: Table, key: &[u8], pointer: Pointer) {
        if self.released[table as usize].insert(key.to_vec(), pointer).is_none() {
            self.ledger.release(table, pointer);
        }
    }
}
