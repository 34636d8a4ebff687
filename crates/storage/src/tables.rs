//! The engine with its room, and the work that other threads do on it: checkpoints, compactions and parity.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{mem, thread};

use fs_err::{self as fs, File};
use parking_lot::{Mutex, MutexGuard, RwLock};
use torc_protocol::store::Table;
use torc_wal::{Action, GROWTH_BYTES, Lsn, files};

use crate::backlog::{Backlog, FullFile};
use crate::bad_sectors;
use crate::checkpoint::Checkpoint;
use crate::engine::Engine;
use crate::folder::{DROPPED_NOTE, Folder};
use crate::leftovers;
use crate::open_error::OpenError;
use crate::options::Sizes;
use crate::parity::{self, Finding};
use crate::reserve::{ENGINE_OVERHEAD, Holdings, Measurement, Reserve};
use crate::span::Span;
use crate::values::Emptying;

/// Of two threads that fail together only one may be told the cause, so each gives the other time to log it.
const EXIT_DELAY: Duration = Duration::from_millis(250);
const PROTECTED_AT_ONCE: u64 = 64 << 20;
const PARITY_TIME_OF_CHECKPOINT: Duration = Duration::from_secs(1);
const AWAIT_READERS: Duration = Duration::from_millis(1);
const AWAIT_ROOM: Duration = Duration::from_secs(2);
/// Deleted ranges are worth a compaction of all the tables if they take so many bytes, and this share of those.
const MANY_DROPPED_BYTES: u64 = 4 << 20;
const DROPPED_SHARE: u64 = 4;

pub struct Tables {
    engine: RwLock<Arc<Engine>>,
    /// Whether the start has left it to the first checkpoint's thread to open the engine for writing.
    is_opening: AtomicBool,
    _lock: File,
    pub sizes: Sizes,
    pub reserve: Reserve,
    pub backlog: Backlog,
    /// What the engine held after the last checkpoint or compaction.
    holdings: Mutex<Holdings>,
    /// The room when the WAL ended at this LSN.
    pub measured: Mutex<(Lsn, Measurement)>,
    /// Whether the tables may hold deleted rows that no compaction for room has seen.
    pub has_garbage: AtomicBool,
    /// What those of them took that went with whole ranges.
    dropped_bytes: AtomicU64,
    /// Whether the checkpoint in hand has to read more deleted rows, for their pointers, than a file of the WAL holds.
    pub is_purging: AtomicBool,
    /// Whether the files are large enough for a deleted range to be worth a checkpoint.
    pub has_much_to_free: AtomicBool,
    /// Whether a checkpoint would give room back by emptying files of values.
    pub has_wasteful_files: AtomicBool,
    protecting: Mutex<()>,
    /// How often parity has mended a file while the store was open.
    pub mended: AtomicU64,
    pub checkpointed: AtomicU64,
    /// Where the engine had no rows after the checkpoint that ended at this LSN.
    pub empty_ends: Mutex<(Lsn, Vec<(Table, Span)>)>,
    /// Dropped after `engine`, so that the folder stays locked until that has closed.
    pub folder: Folder,
}

/// Whether the change deletes what may have been long on the disk.
pub fn frees_room(table: Table, action: Action) -> bool {
    matches!(table, Table::Current | Table::History)
        && matches!(action, Action::Delete | Action::DeleteRange | Action::DeleteOnward)
}

impl Tables {
    pub fn new(
        (engine, lock): (Engine, File),
        is_opening: bool,
        reserve: Reserve,
        empty_ends: Vec<(Table, Span)>,
        sizes: Sizes,
        folder: Folder,
    ) -> Result<Self, OpenError> {
        let checkpointed = engine.checkpointed()?;
        let dropped_bytes = if folder.store().join(DROPPED_NOTE).exists() { engine.table_bytes() } else { 0 };
        let tables = Self {
            engine: Arc::new(engine).into(),
            is_opening: is_opening.into(),
            _lock: lock,
            sizes,
            reserve,
            backlog: Backlog::default(),
            holdings: Mutex::default(),
            measured: Mutex::default(),
            protecting: Mutex::default(),
            mended: 0.into(),
            has_garbage: true.into(),
            dropped_bytes: dropped_bytes.into(),
            is_purging: false.into(),
            has_much_to_free: false.into(),
            has_wasteful_files: true.into(),
            checkpointed: checkpointed.into(),
            empty_ends: (checkpointed, empty_ends).into(),
            folder,
        };
        tables.take_stock()?;
        Ok(tables)
    }

    pub fn engine(&self) -> Arc<Engine> {
        self.engine.read().clone()
    }

    /// Returns once nobody reads the former engine, which would miss the checkpoints that follow.
    pub fn finish_opening(&self) -> Result<(), OpenError> {
        if self.is_opening.swap(false, Ordering::Relaxed) {
            let _room = self.reserve.lend_unless_contested(ENGINE_OVERHEAD)?;
            let writable = match self.mending(|| Ok(self.engine().reopen(self.sizes)?)) {
                Err(error) if error.is_lack_of_room() => return Ok(()),
                opened => Arc::new(opened?),
            };
            let mut former = mem::replace(&mut *self.engine.write(), writable);
            while Arc::get_mut(&mut former).is_none() {
                thread::sleep(AWAIT_READERS);
            }
        }
        Ok(())
    }

    pub fn room(&self) -> Measurement {
        self.measured.lock().1
    }

    /// A copy, since the node's own thread must not wait for the lock while another waits for the disk.
    fn holdings(&self) -> Holdings {
        *self.holdings.lock()
    }

    pub fn measure(&self, wal_end: Lsn) -> io::Result<Measurement> {
        let pending = wal_end - self.checkpointed.load(Ordering::Acquire);
        let mut measurement = self.reserve.measure(Holdings { pending, ..self.holdings() })?;
        measurement.is_stalled |= self.backlog.is_stalled();
        *self.measured.lock() = (wal_end, measurement);
        Ok(measurement)
    }

    /// A probe that is likely to use the quota up waits until RocksDB writes nothing, since that cannot repeat a write.
    pub fn probe_quota(&self) -> io::Result<()> {
        let quota = self.reserve.quota();
        let would_disturb = quota.is_near() && (self.reserve.has_lent() || self.engine().is_compacting());
        if would_disturb { Ok(()) } else { quota.probe_if_due() }
    }

    /// Mends what the work finds damaged, and does it again.
    pub fn mending<T>(&self, mut work: impl FnMut() -> Result<T, OpenError>) -> Result<T, OpenError> {
        let mut result = work();
        // It may come by several files, and another thread may have been the one to mend them.
        let mut has_retried_in_vain = false;
        while let Err(error) = &result
            && (error.is_damage() || error.is_unreadable_file())
        {
            if parity::mend_for(&self.folder.store(), &error.to_string())?.contains(&Finding::Mended) {
                self.mended.fetch_add(1, Ordering::Relaxed);
            } else if mem::replace(&mut has_retried_in_vain, true) {
                break;
            }
            result = work();
        }
        result
    }

    /// Gives settled files their parity, and deletes that of the others. What fails is tried again the next time, as is
    /// what would take too long in a large store that has had none.
    pub fn protect_files(&self) {
        self.protect_files_until(self.protecting.lock(), || false);
    }

    /// A compaction's files may take many seconds to read, and syncs soon wait for a checkpoint. The scrubber does the rest.
    pub fn protect_files_briefly(&self) {
        let deadline = Instant::now() + PARITY_TIME_OF_CHECKPOINT;
        if let Some(alone) = self.protecting.try_lock_until(deadline) {
            self.protect_files_until(alone, || Instant::now() >= deadline);
        }
    }

    fn protect_files_until(&self, _alone: MutexGuard<()>, is_late: impl Fn() -> bool) {
        let (Ok(mut files), Ok(protected)) =
            (self.engine().settled_files(), parity::protected_files(&self.folder.store()))
        else {
            return;
        };
        protected.iter().filter(|file| !files.remove(*file)).for_each(|file| parity::remove_for(file));
        let sized = files.into_iter().filter_map(|file| Some((fs::metadata(&file).ok()?.len(), file)));
        let mut budget = PROTECTED_AT_ONCE;
        for (size, file) in BTreeSet::from_iter(sized) {
            if budget > 0 && !is_late() && parity::write_for(&file, &is_late).is_err() {
                let _ = fs::remove_file(self.folder.store().join(parity::DRAFT));
            }
            // Each file costs a sync, however small it is.
            budget = budget.saturating_sub(size.max(parity::STRIPE_BYTES));
        }
        if budget < PROTECTED_AT_ONCE {
            let _ = File::open(self.folder.store()).and_then(|store| store.sync_all());
        }
    }

    pub fn take_stock(&self) -> Result<(), OpenError> {
        let values: u64 = self.engine().ledger()?.sizes().map(|(_, size)| size).sum();
        let history = self.engine().bytes_of(Table::History);
        let tables = self.engine().table_bytes();
        self.has_much_to_free.store(tables + values >= MANY_DROPPED_BYTES, Ordering::Relaxed);
        *self.holdings.lock() = Holdings { tables, history, values, pending: 0 };
        Ok(())
    }

    pub fn has_dropped_much(&self) -> bool {
        let least = MANY_DROPPED_BYTES.max(self.holdings().tables / DROPPED_SHARE);
        self.dropped_bytes.load(Ordering::Relaxed) >= least
    }

    /// The tables of old versions come first, since they shrink the most and so make room for the others.
    pub fn compact(&self) -> Result<(), OpenError> {
        self.dropped_bytes.store(0, Ordering::Relaxed);
        for table in [
            Table::History,
            Table::ChangeIndex,
            Table::Deletions,
            Table::TxnRecords,
            Table::Intents,
            Table::Current,
        ] {
            let needed = self.engine().table_bytes().min(self.room().usable / 4 * 3);
            if let Some(_loan) = self.reserve.lend_unless_contested(needed)? {
                self.engine().compact(table);
            } else {
                self.has_garbage.store(true, Ordering::Relaxed);
            }
        }
        if !self.has_dropped_much() && !self.backlog.is_closing() {
            let _ = fs::remove_file(self.folder.store().join(DROPPED_NOTE));
        }
        // No checkpoint may follow for a long time.
        self.protect_files();
        self.take_stock()
    }

    /// Returns false if the store is closed first.
    pub fn checkpoint_when_there_is_room(&self, file: &FullFile) -> Result<bool, OpenError> {
        let checkpoint = Checkpoint::of(&file.logged);
        let needed = checkpoint.bytes() + ENGINE_OVERHEAD;
        let dropped_bytes = checkpoint.dropped_bytes(&self.engine());
        // Compression may make it fit in less, which is worth one try.
        let mut least = if self.engine().is_writable() { 0 } else { needed };
        loop {
            self.probe_quota()?;
            let (emptying, moved) = self.emptying(needed);
            let available = self.reserve.available()?;
            if available >= least
                && let Some(_loan) = self.reserve.lend_unless_contested(needed + moved)?
            {
                // RocksDB takes writes again only once it has been opened anew.
                if !self.engine().is_writable() {
                    return Err(io::Error::from(io::ErrorKind::StorageFull).into());
                }
                self.is_purging.store(dropped_bytes > self.sizes.wal_file as u64, Ordering::Relaxed);
                // What has made RocksDB refuse writes is left to the next start, which needs to hear of the first error.
                let run = || match checkpoint.run(&self.engine(), emptying, file.rests) {
                    Err(error) if self.engine().is_writable() => Err(error),
                    last => Ok(last),
                };
                let outcome = self.mending(run).flatten();
                self.is_purging.store(false, Ordering::Relaxed);
                match outcome {
                    // The next try gets the room back that this one's files have taken.
                    Err(error) if self.reserve.is_lacking_for(&error) => {
                        least = (needed + self.reserve.available()?).saturating_sub(available).min(needed)
                    }
                    done => break done.map(|()| self.protect_files_briefly())?,
                }
            }
            if !self.backlog.stall(AWAIT_ROOM) {
                return Ok(false);
            }
        }
        self.dropped_bytes.fetch_add(dropped_bytes, Ordering::Relaxed);
        self.end_checkpoint(file)?;
        if self.has_dropped_much() {
            let _ = File::create(self.folder.store().join(DROPPED_NOTE));
        }
        // The ballast takes back what was not needed.
        self.reserve.measure(self.holdings())?;
        Ok(true)
    }

    /// What a checkpoint of so many bytes may empty, and how much room to make for that.
    fn emptying(&self, needed: u64) -> (Emptying, u64) {
        let spare = self.reserve.available().unwrap_or(0).saturating_sub(needed);
        let movable = (spare / 2).min(self.sizes.wal_file as u64);
        match (self.room().is_short(), self.has_wasteful_files.load(Ordering::Relaxed)) {
            (true, true) => (Emptying::Eager(movable), movable),
            (true, false) => (Emptying::None, 0),
            (false, _) => (Emptying::Thrifty(self.sizes.emptied_at_once().min(movable / 2)), 0),
        }
    }

    fn end_checkpoint(&self, FullFile { logged, is_busy, .. }: &FullFile) -> Result<(), OpenError> {
        let (store, contents) = (self.folder.store(), &logged.contents);
        self.take_stock()?;
        let movable = (self.room().usable / 2).min(self.sizes.wal_file as u64);
        let wasteful = self.engine().ledger()?.to_empty(Emptying::Eager(movable));
        self.has_wasteful_files.store(!wasteful.is_empty(), Ordering::Relaxed);
        self.has_garbage.fetch_or(
            contents.entries().any(|entry| frees_room(entry.table, entry.action)),
            Ordering::Relaxed,
        );
        let empty_ends = self.mending(|| Ok(self.engine().empty_ends()?))?;
        *self.empty_ends.lock() = (contents.end(), empty_ends);
        self.checkpointed.store(contents.end(), Ordering::Release);
        // No other program can take the room of a file that is kept.
        if *is_busy || self.room().is_short() {
            _ = files::keep_as_spare(&store, &files::path(&store, contents.start()));
        }
        leftovers::discard_wal(&store, contents.end());
        Ok(())
    }

    pub fn or_stop<T>(&self, action: &str, result: Result<T, impl Into<OpenError>>) -> T {
        result.unwrap_or_else(|error| self.stop(action, &error.into()))
    }

    /// A failed sync cannot be retried, since the kernel may already have dropped the pages.
    #[cold]
    fn stop(&self, action: &str, error: &OpenError) -> ! {
        tracing::error!("stopping: cannot {action} {}: {error}", self.folder.store().display());
        if error.is_damage() {
            let _room = self.reserve.release(GROWTH_BYTES);
            match self.folder.note_damage(&error.to_string()) {
                Ok(()) => tracing::error!("the next start will keep what is sound, and fetch the rest again"),
                Err(error) => tracing::error!("cannot mark the store as damaged: {error}"),
            }
        }
        // A sector that stays bad has been noted as damage.
        let is_mended = error.is_unreadable_file()
            && bad_sectors::overwrite(&self.folder, error).unwrap_or_else(|error| error.is_damage());
        thread::sleep(EXIT_DELAY);
        // RocksDB takes no writes after a failure, and a start makes room from the reserve or salvages the store.
        if let Some(restart) =
            self.folder.restart.filter(|_| error.is_lack_of_room() || error.is_damage() || is_mended)
        {
            restart();
        }
        // A log that nobody reads must not keep the process alive.
        let _ = thread::Builder::new().spawn(|| {
            thread::sleep(4 * EXIT_DELAY);
            signal_hook::low_level::exit(1)
        });
        // Other threads go on logging. An operator looks at the last line, so none may follow the advice.
        let mut log = io::stderr().lock();
        if !error.is_damage() {
            let _ = writeln!(
                log,
                "error: all that was synced is kept: make room or mend the disk, and start again"
            );
        }
        // An ordinary exit would wait for the engine's threads, which may be stuck on the same disk.
        signal_hook::low_level::exit(1)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use torc_protocol::store::{Change, Store};

    use super::*;
    use crate::recovery::{self, Recovered};
    use crate::rest::Rests;

    #[test]
    fn a_checkpoint_does_not_wait_for_the_parity_of_other_files() {
        let dir = tempfile::tempdir().unwrap();
        let mut store = crate::DiskStore::open(Folder::claim(dir.path()).unwrap()).unwrap();
        store.write(vec![Change::Put { table: Table::Meta, key: vec![1], value: "row".into() }]);
        drop(store);
        let (folder, sizes) = (Folder::claim(dir.path()).unwrap(), Sizes::default());
        let Recovered { engine, is_opening, lock, reserve, mut replayed, empty_ends, .. } =
            recovery::open(&folder, sizes).unwrap();
        let tables =
            Arc::new(Tables::new((engine, lock), is_opening, reserve, empty_ends, sizes, folder).unwrap());
        let file = FullFile { logged: replayed.remove(0), is_busy: false, rests: Rests::default() };
        let (sender, ended) = mpsc::channel();
        thread::scope(|scope| {
            let _scrubber = tables.protecting.lock();
            Backlog::add(&tables, [file]).unwrap();
            scope.spawn(|| {
                tables.backlog.close();
                sender.send(tables.checkpointed.load(Ordering::Acquire) > 0)
            });
            assert_eq!(ended.recv_timeout(Duration::from_secs(60)), Ok(true));
        });
    }
}
