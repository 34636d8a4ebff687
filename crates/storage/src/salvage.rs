//! Makes a store usable again whose damage is beyond its parity, and finds out which rows that has cost.
//!
//! It runs before the WAL is replayed. The note of the damage stays until the end, so after a crash it runs again.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use fs_err::{self as fs, File};
use rocksdb::{DBRawIterator, SstFileWriter, WriteBatch};
use strum::VariantArray;
use torc_protocol::store::{LostRows, Table};
use torc_wal::Lsn;

use crate::engine::{Engine, SalvageStep, TableFile, stored};
use crate::folder::Folder;
use crate::open_error::OpenError;
use crate::parity::{self, Check, Finding};
use crate::reserve::{ENGINE_OVERHEAD, Reserve};
use crate::span::successor;
use crate::values::Ledger;
use crate::{lost, options};

/// Holds a folder for each table whose sound rows have all been written out, until they have taken its place.
pub const SALVAGED: &str = "salvaged";
pub const SCRATCH: &str = "salvaging";
const FILE_BYTES: u64 = 64 << 20;
/// What the protocol has promised is in these, and no other node can tell it that again.
const IRREPLACEABLE: [Table; 3] = [Table::Meta, Table::Intents, Table::TxnRecords];

pub fn salvage(folder: &Folder, reserve: &Reserve, complaint: &str) -> Result<(), OpenError> {
    let store = folder.store();
    let _room = reserve.lend(ENGINE_OVERHEAD)?;
    if store.join(SALVAGED).try_exists()? {
        replace_tables(&store)?;
    }
    let engine = Engine::open_damaged(&store, SalvageStep::Read)?;
    let mut survey = Survey::begin(&engine, complaint)?;
    Table::VARIANTS.iter().try_for_each(|&table| survey.go_through(table))?;
    let Survey { lost, lost_values, ledger, damaged_tables, suspects, .. } = survey;

    folder.note_damage(complaint)?;
    if !lost.is_empty() {
        tracing::error!("{} ranges of rows are lost, and will be fetched from other replicas", lost.len());
        lost::add(&store, &lost)?;
    }
    let _room = reserve.lend(if damaged_tables.is_empty() { 0 } else { engine.table_bytes() })?;
    for table in damaged_tables {
        tracing::warn!("writing the sound rows of the table {table:?} anew");
        let written = write_sound_rows(&engine, table, &store);
        remove_folder(&store.join(SCRATCH))?;
        written?;
    }
    drop(engine);
    replace_tables(&store)?;
    let engine = Engine::open_damaged(&store, SalvageStep::Write)?;
    // Their table cannot be dropped like the others. If it is damaged, this makes the flush fail, as every later one would.
    engine.rewrite_own_records();
    for (file, size) in ledger.sizes().filter(|(file, _)| suspects.contains(file)) {
        engine.value_files.accept_as_it_is(file, size)?;
    }
    let mut deletions = WriteBatch::default();
    lost_values.iter().for_each(|(table, key)| deletions.delete_cf(engine.family(*table), key));
    engine.write(deletions, &ledger, engine.checkpointed()?)?;
    Ok(engine.flush()?)
}

struct Survey<'a> {
    engine: &'a Engine,
    /// The files of values in which each value has to be checked.
    suspects: BTreeSet<Lsn>,
    lost: Vec<LostRows>,
    /// The rows whose values are lost.
    lost_values: Vec<(Table, Vec<u8>)>,
    /// Counted anew, since a lost row cannot say where it pointed.
    ledger: Ledger,
    damaged_tables: BTreeSet<Table>,
}

impl<'a> Survey<'a> {
    fn begin(engine: &'a Engine, complaint: &str) -> Result<Self, OpenError> {
        let is_suspect =
            |file: &Path| parity::is_named_in(complaint, file) || Check::whole(file) > Finding::Mended;
        let mut ledger = engine.ledger()?;
        let files = ledger.sizes().map(|(file, _)| file);
        let suspects = files.filter(|&file| is_suspect(&engine.value_files.path(file))).collect();
        ledger.forget_pointers();
        let is_damaged = |TableFile { path, bytes, .. }: &TableFile| {
            parity::is_named_in(complaint, path)
                || Check::whole(path) == Finding::Damaged
                || fs::metadata(path).is_ok_and(|file| file.len() != *bytes)
        };
        let files = engine.table_files()?.into_iter().filter(is_damaged);
        let damaged_tables = files.filter_map(|file| file.table).collect();
        Ok(Self { engine, suspects, lost: Vec::new(), lost_values: Vec::new(), ledger, damaged_tables })
    }

    fn go_through(&mut self, table: Table) -> Result<(), OpenError> {
        let mut follows_a_lost_row = false;
        let gaps = walk(self.engine, table, |key, row| {
            let pointer = stored(table, row).pointer();
            let is_lost = match pointer
                .filter(|it| self.suspects.contains(&it.file))
                .map(|it| self.engine.value_files.read(it))
            {
                Some(Err(error)) if !error.is_damage() => return Err(error),
                read => matches!(read, Some(Err(_))),
            };
            // A load that passed such a row would fail, even after the protocol has deleted it in the cache.
            if is_lost {
                self.lost_values.push((table, key.to_vec()));
            } else if let Some(pointer) = pointer {
                self.ledger.hold(table, pointer);
            }
            let end = is_lost.then(|| successor(key).to_vec());
            match self.lost.last_mut() {
                // Neighbours in a timeline may be of keys that lie far apart.
                Some(last) if is_lost && follows_a_lost_row && table == Table::Current => last.end = end,
                _ if is_lost => self.lost.push(LostRows { table, start: key.to_vec(), end }),
                _ => {}
            }
            follows_a_lost_row = is_lost;
            Ok(())
        })?;
        if !gaps.is_empty() && IRREPLACEABLE.contains(&table) {
            return Err(OpenError::Unsalvageable(format!("it has lost rows of the table {table:?}")));
        }
        self.damaged_tables.extend(gaps.first().map(|gap| gap.table));
        self.lost.extend(gaps);
        Ok(())
    }
}

/// Visits the rows that can be read, in order, and returns the stretches between them that cannot.
///
/// An iterator fails wherever any file that may have a row there is damaged, so it never shows a row that a lost one has
/// replaced or deleted.
fn walk(
    engine: &Engine,
    table: Table,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), OpenError>,
) -> Result<Vec<LostRows>, OpenError> {
    let mut gaps = Vec::new();
    let (mut from, mut footholds) = (Vec::new(), None);
    loop {
        let mut rows = engine.rows_from(table, &from);
        rows.seek(&from);
        while let Some((key, row)) = rows.item() {
            visit(key, row)?;
            from = successor(key).to_vec();
            rows.next();
        }
        if !has_met_damage(&rows)? {
            return Ok(gaps);
        }
        let footholds = match &mut footholds {
            Some(footholds) => footholds,
            None => footholds.insert(footholds_in(engine, table)?),
        };
        let end = next_sound_row(engine, table, &from, footholds)?;
        gaps.push(LostRows { table, start: from, end: end.clone() });
        let Some(end) = end else { return Ok(gaps) };
        from = end;
    }
}

fn has_met_damage(rows: &DBRawIterator) -> Result<bool, OpenError> {
    match rows.status().map_err(OpenError::from) {
        Err(error) if !error.is_damage() => Err(error),
        status => Ok(status.is_err()),
    }
}

/// Keys that are spread over the table, at which to try again beyond some damage.
fn footholds_in(engine: &Engine, table: Table) -> Result<BTreeSet<Vec<u8>>, OpenError> {
    let files = engine.table_files()?.into_iter().filter(|file| file.table == Some(table));
    let mut keys = BTreeSet::from_iter(files.flat_map(|file| file.borders));
    if table == Table::Current {
        walk(engine, Table::Sample, |key, _| {
            keys.insert(key.to_vec());
            Ok(())
        })?;
    }
    Ok(keys)
}

/// Finds some sound row above the damage at `from`, and goes back from there for as long as it can.
fn next_sound_row(
    engine: &Engine,
    table: Table,
    from: &[u8],
    footholds: &BTreeSet<Vec<u8>>,
) -> Result<Option<Vec<u8>>, OpenError> {
    let is_sound = |key: &[u8]| {
        let mut rows = engine.rows_from(table, key);
        rows.seek(key);
        rows.valid()
    };
    for foothold in footholds.iter().filter(|key| key[..] > *from) {
        let mut rows = engine.rows_from(table, &successor(from));
        rows.seek(foothold);
        let mut keys = Vec::new();
        while let Some(key) = rows.key() {
            keys.push(key.to_vec());
            // Only the lowest few can be the answer.
            if keys.len() == 2048 {
                keys.drain(..1024);
            }
            rows.prev();
        }
        has_met_damage(&rows)?;
        if let Some(lowest) = keys.into_iter().rev().find(|key| is_sound(key)) {
            return Ok(Some(lowest));
        }
    }
    Ok(None)
}

fn write_sound_rows(engine: &Engine, table: Table, store: &Path) -> Result<(), OpenError> {
    let scratch = fresh_scratch(store)?;
    let options = options::for_table_file(table);
    let (mut writer, mut files) = (None::<SstFileWriter>, 0);
    let gaps = walk(engine, table, |key, row| {
        if let Some(mut full) = writer.take_if(|writer| writer.file_size() >= FILE_BYTES) {
            full.finish()?;
        }
        if writer.is_none() {
            files += 1;
            writer.insert(SstFileWriter::create(&options)).open(scratch.join(format!("{files}.rows")))?;
        }
        Ok(writer.as_mut().expect("it has just been made").put(key, row)?)
    })?;
    writer.as_mut().map(SstFileWriter::finish).transpose()?;
    // A failing disk may read differently the second time.
    let known = lost::read(store)?;
    if gaps.iter().any(|gap| !known.contains(gap)) {
        return Err(OpenError::Unsalvageable(format!("the table {table:?} reads differently each time")));
    }
    File::open(&scratch)?.sync_all()?;
    fs::create_dir_all(store.join(SALVAGED))?;
    fs::rename(scratch, store.join(SALVAGED).join(<&str>::from(table)))?;
    File::open(store.join(SALVAGED))?.sync_all()?;
    Ok(File::open(store)?.sync_all()?)
}

fn replace_tables(store: &Path) -> Result<(), OpenError> {
    let mut engine = Engine::open_damaged(store, SalvageStep::ReplaceTables)?;
    for &table in Table::VARIANTS {
        let salvaged = store.join(SALVAGED).join(<&str>::from(table));
        if !salvaged.try_exists()? {
            continue;
        }
        // RocksDB takes the files away one by one, and a crash must find them all.
        let scratch = fresh_scratch(store)?;
        let mut files = Vec::new();
        for entry in fs::read_dir(&salvaged)? {
            let (from, to) = entry.map(|entry| (entry.path(), scratch.join(entry.file_name())))?;
            fs::hard_link(&from, &to).or_else(|_| fs::copy(&from, &to).map(drop))?;
            files.push(to);
        }
        engine.replace_table(table, files)?;
        fs::rename(salvaged, fresh_scratch(store)?)?;
        File::open(store.join(SALVAGED))?.sync_all()?;
    }
    remove_folder(&store.join(SCRATCH))?;
    Ok(remove_folder(&store.join(SALVAGED))?)
}

fn fresh_scratch(store: &Path) -> Result<PathBuf, OpenError> {
    let scratch = store.join(SCRATCH);
    remove_folder(&scratch)?;
    fs::create_dir(&scratch)?;
    Ok(scratch)
}

pub fn remove_folder(folder: &Path) -> std::io::Result<()> {
    if folder.try_exists()? {
        fs::remove_dir_all(folder)?;
    }
    Ok(())
}
