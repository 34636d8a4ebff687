//! A checkpoint writes one file of the WAL into the engine, after which that file can go.
//!
//! A running node keeps the value of each put that has a [`ValueRef`] in memory until then. Only a restart has to look
//! those up: among the earlier entries of the same file, or else in the engine. The engine still has each such row as it
//! was when the file began, because their tables change in the same step that completes the checkpoint.

mod changes;
mod draft;

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use torc_protocol::store::Table;
use torc_wal::{Contents, Entry, Lsn, files};

use crate::engine::Engine;
use crate::folder::OpenError;
use crate::lost;
use crate::value_ref::{self, LoggedChange, ValueRef};
use crate::values::Emptying;
use changes::TableChanges;
use draft::Draft;

/// A put may take its value from a row of these tables.
pub const SOURCES: [Table; 2] = [Table::Intents, Table::Current];
const OTHERS: [Table; <Table as strum::VariantArray>::VARIANTS.len() - SOURCES.len()] =
    [Table::History, Table::Meta, Table::ChangeIndex, Table::Deletions, Table::Sample, Table::TxnRecords];

/// Reads the file that is known to hold these LSNs, into the memory of `contents`.
pub fn read_file(store: &Path, file: Range<Lsn>, mut contents: Contents) -> Result<Contents, OpenError> {
    contents.reserve((file.end - file.start) as usize);
    files::read(store, file.start, &mut contents)?;
    if contents.end() != file.end {
        return Err(OpenError::wal_ends_at(contents.end()));
    }
    if contents.corrected() > 0 {
        tracing::warn!("corrected a flipped bit in {} frames of the WAL", contents.corrected());
    }
    Ok(contents)
}

/// The file must be synced, and begin where the last checkpoint ended. `values` has the whole value of each put that
/// refers to another row. If a crash cuts this short, [`redo`] gives the same tables.
pub fn run(
    engine: &Engine,
    emptying: Emptying,
    contents: &Contents,
    values: &[Bytes],
) -> Result<(), OpenError> {
    write(engine, emptying, contents, values, |unused| {
        engine.flush()?;
        Ok(engine.value_files.remove(&unused)?)
    })
}

/// Gives the engine a file that an earlier run of the node has left. That file, and those of the values which it replaces,
/// are needed until the engine has been flushed.
pub fn redo(engine: &Engine, contents: &Contents) -> Result<(), OpenError> {
    write(engine, Emptying::None, contents, &resolve_refs(engine, contents)?, |_| Ok(()))
}

/// `after_batch` is told which files of values each batch has left unused.
fn write(
    engine: &Engine,
    emptying: Emptying,
    contents: &Contents,
    values: &[Bytes],
    after_batch: impl Fn(Vec<Lsn>) -> Result<(), OpenError>,
) -> Result<(), OpenError> {
    let start = engine.checkpointed()?;
    let changes = TableChanges::of(contents, values);

    // In a table that is ordered by time these lie far below the new rows, and one file for both would overlap all between.
    let mut expiry = Draft::new(engine, &changes, start)?;
    OTHERS.into_iter().try_for_each(|table| expiry.delete_spans(table))?;
    if !expiry.is_empty() {
        after_batch(expiry.write(start)?)?;
    }

    let mut rest = Draft::new(engine, &changes, start)?;
    SOURCES.into_iter().try_for_each(|table| rest.delete_spans(table))?;
    // History comes after the newest versions, so that it can inherit their pointers.
    SOURCES.into_iter().chain(OTHERS).try_for_each(|table| rest.write_rows(table))?;
    rest.empty_sparse_files(emptying)?;
    after_batch(rest.write(contents.end())?)
}

/// The whole value of each put that refers to another row.
fn resolve_refs(engine: &Engine, contents: &Contents) -> Result<Vec<Bytes>, OpenError> {
    // Each row that is referred to, as of the change at hand, once it has been put or read.
    let mut rows: HashMap<(Table, &[u8]), Option<Bytes>> = HashMap::new();
    for source in value_ref::changes(contents).filter_map(|change| change.source) {
        rows.insert((source.table, source.key), None);
    }

    let mut values = Vec::new();
    for LoggedChange { entry, source } in value_ref::changes(contents) {
        let resolved = match source {
            None => None,
            // The protocol deletes all the versions of a lost key before it reads any.
            Some(Entry { table, key, .. }) if lost::includes(&engine.lost, table, key) => Some(Bytes::new()),
            Some(Entry { table, key, operand, .. }) => {
                // One intent may be referred to thousands of times, so it is read once.
                let row = match rows.entry((table, key)).or_default() {
                    Some(row) => row,
                    unread => unread.insert(engine.get(table, key)?.unwrap_or_default()),
                };
                let Some(suffix) = ValueRef::from_bytes(operand).resolve(row) else {
                    return Err(OpenError::Unsalvageable("its WAL refers to a row that is not there".into()));
                };
                Some([entry.operand, suffix].concat().into())
            }
        };
        // A row is only referred to while it is there, so its deletions do not matter.
        if entry.action.is_put()
            && let Some(row) = rows.get_mut(&(entry.table, entry.key))
        {
            *row = Some(resolved.clone().unwrap_or_else(|| Bytes::copy_from_slice(entry.operand)));
        }
        if let Some(value) = resolved {
            values.push(value);
        }
    }
    Ok(values)
}
