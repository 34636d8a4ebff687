//! A checkpoint writes one file of the WAL into the engine, table by table, after which that file can go.
//!
//! A running node keeps the value of each put that has a [`ValueRef`] in memory until then. Only a restart has to look
//! those up: among the earlier entries of the same file, or else in the engine. The engine still has each such row as it
//! was when the file began, because a table refers only to those that come after it in [`ORDER`].

use std::collections::HashMap;
use std::mem;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use strum::VariantArray;
use torc_protocol::store::Table;
use torc_wal::{Action, Contents, Entry, Lsn, files};

use crate::engine::Engine;
use crate::folder::OpenError;
use crate::value_ref::{self, LoggedChange, ValueRef};

/// A value passes from an intent to the newest version, and from there into history. Checkpoints go the other way.
const ORDER: [Table; Table::VARIANTS.len()] = {
    use Table::*;
    [History, Current, Intents, Meta, ChangeIndex, Sample, TxnRecords]
};

/// Whether a put in `table` may take its value from a row of `source`.
pub fn may_refer(table: Table, source: Table) -> bool {
    rank(table) < rank(source)
}

fn rank(table: Table) -> usize {
    ORDER.iter().position(|&other| other == table).expect("every table is checkpointed")
}

/// Reads the file that is known to hold these LSNs, into the memory of `contents`.
pub fn read_file(store: &Path, file: Range<Lsn>, mut contents: Contents) -> Result<Contents, OpenError> {
    files::read(store, file.start, &mut contents)?;
    if contents.end() != file.end {
        return Err(OpenError::wal_ends_at(contents.end()));
    }
    Ok(contents)
}

/// The file must be synced, and begin where the last checkpoint ended. `values` has the whole value of each put that
/// refers to another row. If a crash cuts this short, [`redo`] gives the same tables.
pub fn run(engine: &Engine, contents: &Contents, values: &[Bytes]) -> Result<(), OpenError> {
    let mut by_table = vec![Vec::new(); Table::VARIANTS.len()];
    let mut has_refs = [false; Table::VARIANTS.len()];
    let mut values = values.iter();
    for (order, LoggedChange { mut entry, source }) in value_ref::changes(contents).enumerate() {
        if source.is_some() {
            entry.operand = values.next().expect("every reference has its value");
            has_refs[entry.table as usize] = true;
        }
        by_table[entry.table as usize].push((entry, order));
    }
    for &table in &ORDER[engine.tables_done(contents.end())?..] {
        engine.write_table(table, mem::take(&mut by_table[table as usize]))?;
        // This table could not be written again once the rows that it refers to have changed.
        if has_refs[table as usize] {
            engine.set_tables_done(contents.end(), rank(table) + 1)?;
        }
    }
    Ok(engine.set_checkpointed(contents.end())?)
}

/// Checkpoints a file that an earlier run of the node has left.
pub fn redo(engine: &Engine, contents: &Contents) -> Result<(), OpenError> {
    run(engine, contents, &resolve_refs(engine, contents)?)
}

/// The whole value of each put that refers to another row, or an empty one if its table is done already.
fn resolve_refs(engine: &Engine, contents: &Contents) -> Result<Vec<Bytes>, OpenError> {
    let tables_done = engine.tables_done(contents.end())?;
    // Each row that is referred to, as of the change at hand, once it has been put or read.
    let mut rows: HashMap<(Table, &[u8]), Option<Bytes>> = HashMap::new();
    for source in value_ref::changes(contents).filter_map(|change| change.source) {
        rows.insert((source.table, source.key), None);
    }

    let mut values = Vec::new();
    for LoggedChange { entry, source } in value_ref::changes(contents) {
        let resolved = match source {
            None => None,
            Some(_) if rank(entry.table) < tables_done => Some(Bytes::new()),
            Some(Entry { table, key, operand, .. }) => {
                // One intent may be referred to thousands of times, so it is read once.
                let row = match rows.entry((table, key)).or_default() {
                    Some(row) => row,
                    unread => unread.insert(engine.get(table, key)?.unwrap_or_default()),
                };
                let Some(suffix) = ValueRef::from_bytes(operand).resolve(row) else {
                    return Err(OpenError::Damaged("its WAL refers to a row that is not there".into()));
                };
                Some([entry.operand, suffix].concat().into())
            }
        };
        // A row is only referred to while it is there, so its deletions do not matter.
        if matches!(entry.action, Action::Put | Action::Create)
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
