//! The protocol's tables as RocksDB column families, behind one shared log.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use rocksdb::DBRecoveryMode::{self, PointInTime, TolerateCorruptedTailRecords};
use rocksdb::{ColumnFamily, DB, ErrorKind, ReadOptions, WriteBatch, WriteOptions};
use torc_protocol::keys::{Direction, successor};
use torc_protocol::store::{Change, Store, Table, Visitor};

use crate::folder::{Folder, OpenError};
use crate::mark::SyncMark;
use crate::options;

/// Of a write and a sync that fail together only one is told the cause, so each lets the other speak.
const LAST_WORDS: Duration = Duration::from_millis(250);

/// Forgives a log that is cut short, but not one whose last blocks hold zeros or rubbish.
const STRICT: DBRecoveryMode = TolerateCorruptedTailRecords;
/// Silently drops every record after a bad one, synced or not.
const UP_TO_FIRST_FLAW: DBRecoveryMode = PointInTime;

pub struct DiskStore {
    engine: Arc<Engine>,
    unsynced: WriteOptions,
}

/// Makes a [`DiskStore`]'s writes durable, without holding up further ones.
#[derive(Clone)]
pub struct Syncer(Arc<Engine>);

struct Engine {
    db: DB,
    mark: SyncMark,
    /// Dropped after `db`, so that the folder stays locked until the engine has closed.
    folder: Folder,
}

impl DiskStore {
    /// A damaged store is set aside, and an empty one takes its place.
    pub fn open(folder: Folder) -> Result<Self, OpenError> {
        let db = match known_damage(&folder) {
            Some(damage) => start_over(&folder, &damage)?,
            None => match open_db(&folder, STRICT) {
                Err(error) if is_damage(&error) && only_tail_is_torn(&folder)? => {
                    tracing::warn!("dropping the torn, unsynced end of the log ({error})");
                    open_db(&folder, UP_TO_FIRST_FLAW)?
                }
                Err(error) if is_damage(&error) => start_over(&folder, error.as_ref())?,
                opened => opened?,
            },
        };
        let mark = folder.sync_mark()?;
        mark.reset()?;
        folder.sync()?;
        Ok(Self { engine: Arc::new(Engine { db, mark, folder }), unsynced: WriteOptions::default() })
    }

    pub fn syncer(&self) -> Syncer {
        Syncer(self.engine.clone())
    }

    /// Whether no node has written its identity here yet.
    pub fn is_blank(&self) -> bool {
        self.last_key(Table::Meta, &[]).is_none()
    }

    /// Whether this store stands in for one that was found damaged.
    pub fn replaces_damaged(&self) -> bool {
        self.engine.folder.has_damaged_store()
    }

    fn last_key(&self, table: Table, start: &[u8]) -> Option<Vec<u8>> {
        let mut last = None;
        self.scan(table, start, None, Direction::Descending, &mut |key, _| {
            last = Some(key.to_vec());
            ControlFlow::Break(())
        });
        last
    }

    /// RocksDB deletes only closed ranges, so an open one ends just above all that it could hit.
    fn above_every_key(&self, table: Table, start: &[u8], batch: &[Change]) -> Vec<u8> {
        let stored = self.last_key(table, start);
        let pending = batch.iter().filter_map(|change| match change {
            Change::Put { table: into, key, .. } if *into == table => Some(key),
            _ => None,
        });
        pending.chain(&stored).max().map_or_else(Vec::new, |key| successor(key).into())
    }
}

impl Store for DiskStore {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        let engine = &self.engine;
        engine.or_stop("read", engine.db.get_pinned_cf(engine.family(table), key)).map(|value| value.to_vec())
    }

    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, direction: Direction, visit: Visitor) {
        let mut bounds = ReadOptions::default();
        bounds.set_iterate_lower_bound(start);
        match end {
            Some(end) if end <= start => return,
            Some(end) => bounds.set_iterate_upper_bound(end),
            None => {}
        }
        let mut rows = self.engine.db.raw_iterator_cf_opt(self.engine.family(table), bounds);
        match direction {
            Direction::Ascending => rows.seek(start),
            Direction::Descending => rows.seek_to_last(),
        }
        while rows.item().is_some_and(|(key, value)| visit(key, value).is_continue()) {
            match direction {
                Direction::Ascending => rows.next(),
                Direction::Descending => rows.prev(),
            }
        }
        self.engine.or_stop("read", rows.status());
    }

    fn write(&mut self, batch: Vec<Change>) {
        let engine = &self.engine;
        let mut encoded = WriteBatch::default();
        for change in &batch {
            match change {
                Change::Put { table, key, value } => encoded.put_cf(engine.family(*table), key, value),
                Change::Delete { table, key } => encoded.delete_cf(engine.family(*table), key),
                Change::DeleteRange { table, start, end } => {
                    let end = end.clone().unwrap_or_else(|| self.above_every_key(*table, start, &batch));
                    if *start < end {
                        encoded.delete_range_cf(engine.family(*table), start, &end);
                    }
                }
            }
        }
        engine.or_stop("write", engine.db.write_opt(encoded, &self.unsynced));
    }
}

impl Syncer {
    /// Returns once every write that came before the call is on the disk.
    pub fn sync(&self) {
        let engine = &self.0;
        let written = engine.db.latest_sequence_number();
        engine.or_stop("sync", engine.db.flush_wal(true));
        // A mark that stays behind is still true, and a failing disk will fail the log too.
        let _ = engine.mark.set(written);
    }
}

impl Engine {
    fn family(&self, table: Table) -> &ColumnFamily {
        self.db.cf_handle(table.into()).expect("every table is opened with the store")
    }

    fn or_stop<T>(&self, action: &str, result: Result<T, rocksdb::Error>) -> T {
        result.unwrap_or_else(|error| self.stop(action, &error))
    }

    /// A failed sync cannot be retried, since the kernel may already have dropped the pages.
    #[cold]
    fn stop(&self, action: &str, error: &rocksdb::Error) -> ! {
        tracing::error!("stopping: cannot {action} {}: {error}", self.folder.store().display());
        if is_damage(error) {
            match self.folder.note_damage(error.as_ref()) {
                Ok(()) => tracing::error!("the next start will set this store aside and begin empty"),
                Err(error) => tracing::error!("cannot mark the store as damaged: {error}"),
            }
        } else {
            tracing::error!("all that was synced is kept: make room or mend the disk, and start again");
        }
        thread::sleep(LAST_WORDS);
        // An ordinary exit would wait for the engine's threads, which may be stuck on the same disk.
        signal_hook::low_level::exit(1)
    }
}

fn open_db(folder: &Folder, recovery: DBRecoveryMode) -> Result<DB, rocksdb::Error> {
    DB::open_cf_descriptors(&options::database(recovery)?, folder.store(), options::column_families()?)
}

/// Whether all that is known to have been synced lies before the log's first flaw. Leaves the log as it is.
fn only_tail_is_torn(folder: &Folder) -> Result<bool, OpenError> {
    let (options, families) = (options::database(UP_TO_FIRST_FLAW)?, options::column_families()?);
    match DB::open_cf_descriptors_read_only(&options, folder.store(), families, false) {
        Err(error) if is_damage(&error) => Ok(false),
        opened => Ok(opened?.latest_sequence_number() >= folder.sync_mark()?.get()?),
    }
}

fn start_over(folder: &Folder, damage: &str) -> Result<DB, OpenError> {
    let place = folder.set_store_aside()?;
    tracing::error!("the store is damaged ({damage}); moved it to {} to begin empty", place.display());
    Ok(open_db(folder, STRICT)?)
}

/// Without its `CURRENT` file, RocksDB would take the store for a new one and clear it out.
fn known_damage(folder: &Folder) -> Option<String> {
    let headless =
        folder.store().exists() && matches!(folder.store().join("CURRENT").try_exists(), Ok(false));
    folder.noted_damage().or_else(|| headless.then(|| "its CURRENT file is missing".to_owned()))
}

/// A full or failing disk is not damage: the data may be whole once the cause is gone.
fn is_damage(error: &rocksdb::Error) -> bool {
    error.kind() == ErrorKind::Corruption || error.as_ref().contains("No such file or directory")
}
