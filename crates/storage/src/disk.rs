//! All that waits for the disk, on other threads than the node's: syncing the WAL, and checkpointing it.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io, mem};

use bytes::Bytes;
use parking_lot::Mutex;
use torc_protocol::room::Room;
use torc_protocol::store::Table;
use torc_wal::{
    Action, Contents, DirectFile, EntryBuffer, GROWTH_BYTES, Lsn, SyncPoint, SyncPointFile, Writer, files,
};

use crate::engine::Engine;
use crate::folder::{Folder, OpenError};
use crate::options::Sizes;
use crate::parity::{self, Finding};
use crate::reclaim::Reclaimer;
use crate::recovery::Recovered;
use crate::reserve::{ENGINE_OVERHEAD, Holdings, Measurement, Reserve};
use crate::span::Span;
use crate::values::Emptying;
use crate::{checkpoint, lost, recovery};

/// Of two threads that fail together only one may be told the cause, so each gives the other time to log it.
const EXIT_DELAY: Duration = Duration::from_millis(250);
const PROTECTED_AT_ONCE: u64 = 64 << 20;
const AWAIT_ROOM: Duration = Duration::from_millis(500);
/// A writer who is this far ahead of the disk waits for it.
const MAX_UNWRITTEN_WEIGHT: usize = 64 << 20;
/// One commit may change so many rows that it fills several files. Rather than hold the node up for a checkpoint after
/// each, a file takes up to this many times the usual weight, as long as its entries are no longer than usual.
const HEAVIEST_FILE_FACTOR: usize = 4;
/// After this long, a file is checkpointed even if it is only a little full, which frees the memory of its changes.
/// Each file draws its own age, or nodes that share a machine and were loaded together would all checkpoint at once.
const OLD_FILE_SECONDS: Range<u64> = 60..240;
/// An old file is full at this fraction of the usual size.
const OLD_FILE_DIVISOR: usize = 16;

/// Makes a [`DiskStore`](crate::DiskStore)'s writes durable, without holding up further ones.
#[derive(Clone)]
pub struct Syncer(pub(crate) Arc<Disk>);

impl Syncer {
    /// Returns once every write that came before the call is on the disk.
    pub fn sync(&self) {
        self.0.sync(Caller::Syncer);
    }

    /// Each sync does this too. It lets an idle store notice that another program has taken its room.
    pub fn measure_room(&self) {
        if let Some(active) = self.0.active.try_lock() {
            self.0.or_stop("measure", self.0.tables.measure(active.wal.end()));
        }
    }
}

#[derive(PartialEq)]
enum Caller {
    Syncer,
    /// The node's own thread, which serves nobody while it waits.
    Writer,
}

pub struct Disk {
    unwritten: Mutex<Unwritten>,
    active: Mutex<ActiveFile>,
    tables: Arc<Tables>,
    pub wal_bytes: AtomicU64,
    pub scrubbed_bytes: AtomicU64,
    /// How often parity has mended a file while the store was open.
    pub mended: AtomicU64,
}

/// What the node has written since the last sync began.
#[derive(Default)]
pub struct Unwritten {
    pub entries: EntryBuffer,
    /// The whole value of each put that refers to another row.
    pub values: Vec<Bytes>,
    /// What the changes take in memory until they are checkpointed, as entries and as rows.
    weight: usize,
    wants_checkpoint: bool,
    /// Whether the entries so far take note of the lost rows.
    pub has_noted_lost_rows: bool,
}

/// The newest file of the WAL. Whoever syncs holds this for as long as that takes.
struct ActiveFile {
    wal: Writer<DirectFile>,
    sync_point: SyncPointFile,
    /// Changes places with the unwritten entries, so that the node can go on while those are written.
    entries: EntryBuffer,
    values: Vec<Bytes>,
    weight: usize,
    old_at: Instant,
    /// The checkpoint of the file before. It gives back what it has read, whose memory the next one can use.
    checkpoint: Option<JoinHandle<Contents>>,
    reclaimer: Reclaimer,
}

struct Tables {
    engine: Engine,
    _lock: File,
    sizes: Sizes,
    reserve: Reserve,
    /// What the engine held after the last checkpoint or compaction.
    holdings: Mutex<Holdings>,
    /// The room when the WAL ended at this LSN.
    measured: Mutex<(Lsn, Measurement)>,
    /// Whether the tables may hold deleted rows that no compaction for room has seen.
    has_garbage: AtomicBool,
    /// Whether a checkpoint would give room back by emptying files of values.
    has_wasteful_files: AtomicBool,
    protecting: Mutex<()>,
    checkpointed: AtomicU64,
    /// Where the engine had no rows after the checkpoint that ended at this LSN.
    empty_ends: Mutex<(Lsn, Vec<(Table, Span)>)>,
    /// Dropped after `engine`, so that the folder stays locked until that has closed.
    folder: Folder,
}

impl Disk {
    pub fn open(folder: Folder, sizes: Sizes) -> Result<Self, OpenError> {
        let Recovered { engine, lock, reserve, replayed, wal, empty_ends } = recovery::open(&folder)?;
        let checkpointed = AtomicU64::new(wal.start());
        let sync_point = SyncPointFile::open(&folder.store())?;
        let empty_ends = Mutex::new((wal.start(), empty_ends));
        let tables = Arc::new(Tables {
            engine,
            _lock: lock,
            sizes,
            reserve,
            holdings: Mutex::default(),
            measured: Mutex::default(),
            protecting: Mutex::default(),
            has_garbage: true.into(),
            has_wasteful_files: true.into(),
            checkpointed,
            empty_ends,
            folder,
        });
        let room_to_flush = tables.reserve.lend(replayed + ENGINE_OVERHEAD)?;
        tables.take_stock()?;
        tables.measure(wal.start())?;
        drop(room_to_flush);
        let checkpoint = Some(tables.spawn(move |tables| tables.finish_recovery(replayed))?);
        let active = ActiveFile {
            wal,
            sync_point,
            entries: EntryBuffer::default(),
            values: Vec::new(),
            weight: 0,
            old_at: draw_old_age(),
            checkpoint,
            reclaimer: Reclaimer::default(),
        };
        Ok(Self {
            unwritten: Mutex::default(),
            active: active.into(),
            tables,
            wal_bytes: 0.into(),
            scrubbed_bytes: 0.into(),
            mended: 0.into(),
        })
    }

    pub fn engine(&self) -> &Engine {
        &self.tables.engine
    }

    pub fn folder(&self) -> &Folder {
        &self.tables.folder
    }

    /// The engine has the WAL up to here.
    pub fn checkpointed(&self) -> Lsn {
        self.tables.checkpointed.load(Ordering::Acquire)
    }

    /// The room that is left once the WAL has been written up to `written`.
    pub fn room(&self, written: Lsn) -> Room {
        let (as_of, measurement) = *self.tables.measured.lock();
        measurement.room_after(written.saturating_sub(as_of))
    }

    pub fn has_wasteful_files(&self) -> bool {
        self.tables.has_wasteful_files.load(Ordering::Relaxed)
    }

    /// Spans in which the engine had no rows when it had the WAL up to `checkpointed`, if that is still known.
    pub fn empty_ends_at(&self, checkpointed: Lsn) -> Vec<(Table, Span)> {
        let (as_of, ends) = &*self.tables.empty_ends.lock();
        if *as_of == checkpointed { ends.clone() } else { Vec::new() }
    }

    /// Buffers the entries that `fill` adds, whose rows take `weight` in memory. Returns their size. No sync divides them.
    pub fn append(&self, weight: usize, fill: impl FnOnce(&mut Unwritten)) -> usize {
        let mut unwritten = self.unwritten.lock();
        let before = unwritten.entries.size();
        fill(&mut unwritten);
        let size = unwritten.entries.size() - before;
        unwritten.weight += size + weight;
        if unwritten.weight > MAX_UNWRITTEN_WEIGHT {
            drop(unwritten);
            self.sync(Caller::Writer);
        }
        size
    }

    /// Asks for a checkpoint however little the WAL holds. The memory that it takes is not kept for the next one.
    pub fn checkpoint_at_next_sync(&self) {
        self.unwritten.lock().wants_checkpoint = true;
    }

    pub fn or_stop<T>(&self, action: &str, result: Result<T, impl Into<OpenError>>) -> T {
        self.tables.or_stop(action, result)
    }

    /// Mends what the read finds damaged, and makes it again.
    pub fn read<T>(&self, mut read: impl FnMut() -> Result<T, OpenError>) -> T {
        let mut result = read();
        // One load may come by several files, and another thread may have been the one to mend them.
        let mut has_retried_in_vain = false;
        while let Err(error) = &result
            && (error.is_damage() || error.is_unreadable_file())
        {
            let findings = self.or_stop("read", parity::mend_for(&self.folder().store(), &error.to_string()));
            if findings.contains(&Finding::Mended) {
                self.mended.fetch_add(1, Ordering::Relaxed);
            } else if mem::replace(&mut has_retried_in_vain, true) {
                break;
            }
            result = read();
        }
        self.or_stop("read", result)
    }

    pub fn protect_files(&self) {
        self.tables.protect_files();
    }

    pub fn measurement(&self) -> Measurement {
        self.tables.room()
    }

    fn sync(&self, caller: Caller) {
        let active = &mut *self.active.lock();
        let wants_checkpoint = mem::take(&mut self.unwritten.lock().wants_checkpoint);
        let has_noted_lost_rows = mem::take(&mut self.unwritten.lock().has_noted_lost_rows);
        self.take_unwritten(active);
        self.insist(active.entries.size() as u64, || self.write_out(active));
        self.or_stop("sync", active.wal.sync());
        let room = self.or_stop("measure", self.tables.measure(active.wal.end()));
        if room.is_short() {
            self.or_stop("write", self.reclaim(active));
        }
        let synced =
            SyncPoint { file_start: active.wal.start(), end: active.wal.end(), offset: active.wal.offset() };
        // A sync point that stays behind is still true, and a failing disk will fail the WAL too.
        let _ = active.sync_point.set(synced);
        if has_noted_lost_rows {
            self.or_stop("write", lost::forget(&self.folder().store()));
        }

        let is_busy = !wants_checkpoint && Instant::now() < active.old_at;
        // A node that has gone quiet has no use for the last checkpoint's memory.
        if !is_busy && active.checkpoint.as_ref().is_some_and(JoinHandle::is_finished) {
            drop(active.await_checkpoint());
        }
        // Each sync takes at least a block, so a file of many small ones is far longer than their weight.
        let is_full = active.weight.max(synced.offset as usize) >= self.full_size(is_busy);
        if caller == Caller::Writer
            && !wants_checkpoint
            && !room.is_short()
            && active.may_grow(self.tables.sizes)
        {
            return;
        }
        // The file after an empty one would have the same name, and be removed by its checkpoint.
        if (is_full || wants_checkpoint) && synced.end > synced.file_start {
            self.or_stop("write", self.begin_next_file(active, is_busy));
        }
        if wants_checkpoint {
            active.entries = EntryBuffer::default();
            let mut unwritten = self.unwritten.lock();
            unwritten.entries.shrink_to_fit();
            unwritten.values.shrink_to_fit();
        }
    }

    fn full_size(&self, is_busy: bool) -> usize {
        let usual = self.tables.sizes.wal_file;
        let usual = if is_busy { usual } else { usual / OLD_FILE_DIVISOR };
        usual.min(self.tables.room().longest_wal_file())
    }

    /// Repeats a write of about so many bytes until there is room for it. Meanwhile the disk looks hung to the node, which
    /// goes on by itself once somebody has made room.
    fn insist<T>(&self, bytes: u64, mut write: impl FnMut() -> io::Result<T>) -> T {
        let mut has_warned = false;
        loop {
            match write().map_err(OpenError::from) {
                Err(error) if error.is_lack_of_room() => {}
                result => return self.or_stop("write", result),
            }
            if !self.or_stop("write", self.tables.reserve.release(bytes + GROWTH_BYTES)) {
                files::remove_spare(&self.folder().store(), 0);
                if !mem::replace(&mut has_warned, true) {
                    tracing::error!("the disk is full and the reserve is used up; waiting for room");
                }
                self.tables.measured.lock().1.usable = 0;
                thread::sleep(AWAIT_ROOM);
            }
        }
    }

    fn reclaim(&self, active: &mut ActiveFile) -> io::Result<()> {
        files::remove_spare(&self.folder().store(), 2 * self.tables.room().longest_wal_file() as u64);
        if !active.reclaimer.is_ready() || !self.tables.has_garbage.swap(false, Ordering::Relaxed) {
            return Ok(());
        }
        let tables = self.tables.clone();
        active.reclaimer.begin(move || tables.or_stop("compact", tables.compact()))
    }

    fn take_unwritten(&self, active: &mut ActiveFile) {
        let mut unwritten = self.unwritten.lock();
        mem::swap(&mut unwritten.entries, &mut active.entries);
        active.values.append(&mut unwritten.values);
        active.weight += mem::take(&mut unwritten.weight);
    }

    fn write_out(&self, active: &mut ActiveFile) -> io::Result<()> {
        let before = active.wal.offset();
        active.wal.append(&mut active.entries)?;
        self.wal_bytes.fetch_add(active.wal.offset() - before, Ordering::Relaxed);
        Ok(())
    }

    /// Waits for the last checkpoint. That holds syncs back, and so the writers, when the engine cannot keep up.
    fn begin_next_file(&self, active: &mut ActiveFile, is_busy: bool) -> io::Result<()> {
        let buffer = active.await_checkpoint();
        let full_file = active.wal.start()..active.wal.end();
        let values = mem::take(&mut active.values);
        active.wal = self.insist(0, || files::create(&self.folder().store(), full_file.end));
        // Replicas take the same writes, and should not all checkpoint at the same moment.
        active.weight = fastrand::usize(..=self.full_size(is_busy) / 4);
        active.old_at = draw_old_age();
        let work = move |tables: &Tables| tables.checkpoint(buffer, full_file, &values, is_busy);
        active.checkpoint = Some(self.tables.spawn(work)?);
        Ok(())
    }
}

/// Whether the change deletes what may have been long on the disk.
pub fn frees_room(table: Table, action: Action) -> bool {
    matches!(table, Table::Current | Table::History)
        && matches!(action, Action::Delete | Action::DeleteRange | Action::DeleteOnward)
}

fn draw_old_age() -> Instant {
    Instant::now() + Duration::from_secs(fastrand::u64(OLD_FILE_SECONDS))
}

impl Drop for Disk {
    fn drop(&mut self) {
        let active = &mut *self.active.lock();
        self.take_unwritten(active);
        if self.write_out(active).is_ok() {
            let length = active.wal.offset();
            let _ = active.wal.file_mut().truncate(length);
        }
        active.await_checkpoint();
        if active.reclaimer.is_running() {
            self.tables.engine.cancel_compactions();
        }
        active.reclaimer.wait();
        self.protect_files();
    }
}

impl ActiveFile {
    /// Whether it may take more although it is full, since it could not end without waiting.
    fn may_grow(&self, sizes: Sizes) -> bool {
        self.checkpoint.as_ref().is_some_and(|thread| !thread.is_finished())
            && self.weight < HEAVIEST_FILE_FACTOR * sizes.wal_file
            && self.wal.end() - self.wal.start() < sizes.wal_file as u64
    }

    fn await_checkpoint(&mut self) -> Contents {
        match self.checkpoint.take() {
            Some(thread) => thread.join().expect("a checkpoint does not panic"),
            None => Contents::default(),
        }
    }
}

impl Tables {
    fn spawn(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<Contents, OpenError> + Send + 'static,
    ) -> io::Result<JoinHandle<Contents>> {
        let tables = self.clone();
        thread::Builder::new().name("checkpoint".into()).spawn(move || tables.or_stop("write", work(&tables)))
    }

    fn room(&self) -> Measurement {
        self.measured.lock().1
    }

    fn measure(&self, wal_end: Lsn) -> io::Result<Measurement> {
        let pending = wal_end - self.checkpointed.load(Ordering::Acquire);
        let measurement = self.reserve.measure(Holdings { pending, ..*self.holdings.lock() })?;
        *self.measured.lock() = (wal_end, measurement);
        Ok(measurement)
    }

    /// Gives settled files their parity, and deletes that of the others. What fails is tried again the next time, as is
    /// what would take too long in a large store that has had none.
    fn protect_files(&self) {
        let _alone = self.protecting.lock();
        let (Ok(mut files), Ok(protected)) =
            (self.engine.settled_files(), parity::protected_files(&self.folder.store()))
        else {
            return;
        };
        protected.iter().filter(|file| !files.remove(*file)).for_each(|file| parity::remove_for(file));
        let sized = files.into_iter().filter_map(|file| Some((fs::metadata(&file).ok()?.len(), file)));
        let mut budget = PROTECTED_AT_ONCE;
        for (size, file) in BTreeSet::from_iter(sized) {
            if budget > 0 && parity::write_for(&file).is_err() {
                parity::remove_for(&file);
            }
            budget = budget.saturating_sub(size);
        }
    }

    fn take_stock(&self) -> Result<(), OpenError> {
        let values = self.engine.ledger()?.sizes().map(|(_, size)| size).sum();
        *self.holdings.lock() = Holdings { tables: self.engine.table_bytes(), values, pending: 0 };
        Ok(())
    }

    /// The tables of old versions come first, since they shrink the most and so make room for the others.
    fn compact(&self) -> Result<(), OpenError> {
        for table in [
            Table::History,
            Table::ChangeIndex,
            Table::Deletions,
            Table::TxnRecords,
            Table::Intents,
            Table::Current,
        ] {
            let _room = self.reserve.lend(self.engine.table_bytes().min(self.room().usable / 4 * 3))?;
            self.engine.compact(table);
        }
        self.take_stock()
    }

    fn finish_recovery(&self, replayed: u64) -> Result<Contents, OpenError> {
        let _room = self.reserve.lend(replayed + ENGINE_OVERHEAD)?;
        recovery::finish(&self.engine, &self.folder.store(), self.checkpointed.load(Ordering::Acquire))?;
        self.take_stock()?;
        self.protect_files();
        Ok(Contents::default())
    }

    /// A busy node keeps both the file and the memory for the next time.
    fn checkpoint(
        &self,
        buffer: Contents,
        file: Range<Lsn>,
        values: &[Bytes],
        is_busy: bool,
    ) -> Result<Contents, OpenError> {
        let store = self.folder.store();
        let contents = checkpoint::read_file(&store, file.clone(), buffer)?;
        let room = self.room();
        let movable = (room.usable / 2).min(self.sizes.wal_file as u64);
        let (emptying, moved) = match (room.is_short(), self.has_wasteful_files.load(Ordering::Relaxed)) {
            (true, true) => (Emptying::Eager(movable), movable),
            (true, false) => (Emptying::None, 0),
            (false, _) => (Emptying::Thrifty(self.sizes.emptied_at_once().min(movable / 2)), 0),
        };
        let referred: u64 = values.iter().map(|value| value.len() as u64).sum();
        let loan = self.reserve.lend(file.end - file.start + referred + moved + ENGINE_OVERHEAD)?;
        checkpoint::run(&self.engine, emptying, &contents, values)?;
        self.protect_files();
        drop(loan);
        self.take_stock()?;
        let wasteful = self.engine.ledger()?.to_empty(Emptying::Eager(movable));
        self.has_wasteful_files.store(!wasteful.is_empty(), Ordering::Relaxed);
        self.has_garbage.fetch_or(
            contents.entries().any(|entry| frees_room(entry.table, entry.action)),
            Ordering::Relaxed,
        );
        let empty_ends = self.engine.empty_ends()?;
        *self.empty_ends.lock() = (file.end, empty_ends);
        self.checkpointed.store(file.end, Ordering::Release);
        // No other program can take the room of a file that is kept.
        if is_busy || room.is_short() {
            files::recycle(&store, file.start)?;
            Ok(contents)
        } else {
            fs::remove_file(files::path(&store, file.start))?;
            Ok(Contents::default())
        }
    }

    fn or_stop<T>(&self, action: &str, result: Result<T, impl Into<OpenError>>) -> T {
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
        let is_mended = parity::mend_bad_sector(&self.folder.store(), error);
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
    use std::env;
    use std::path::Path;
    use std::process::Command;
    use std::sync::mpsc;

    use torc_wal::Entry;

    use super::*;

    const WORK_IN: &str = "TORC_TEST_WORK_IN";

    /// Runs the present test again in a process of its own, which finds `folder` in its environment.
    fn child_in(folder: &Path) -> Command {
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["--nocapture", "--exact", thread::current().name().unwrap()]).env(WORK_IN, folder);
        child
    }

    fn append_row(disk: &Disk, key: u8, weight: usize) {
        let entry = Entry { action: Action::Put, table: Table::Meta, key: &[key], operand: &[] };
        disk.append(weight, |wal| wal.entries.add(entry));
    }

    #[test]
    fn no_other_thread_has_the_last_word_when_the_disk_is_full() {
        if let Some(path) = env::var_os(WORK_IN) {
            tracing_subscriber::fmt().with_writer(io::stderr).init();
            let disk = Disk::open(Folder::claim(path.as_ref()).unwrap(), Sizes::default()).unwrap();
            thread::spawn(|| {
                loop {
                    tracing::info!("routine news");
                    thread::yield_now();
                }
            });
            disk.or_stop("write", Err::<(), _>(io::Error::from(io::ErrorKind::StorageFull)));
        }
        let dir = tempfile::tempdir().unwrap();
        let output = child_in(dir.path()).output().unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        let last_line = log.lines().last().unwrap_or_default();
        assert!(output.status.code() == Some(1) && last_line.contains("make room"), "{last_line}");
    }

    #[test]
    fn a_writer_of_many_rows_waits_for_a_checkpoint_only_once_the_next_file_is_far_too_heavy() {
        let dir = tempfile::tempdir().unwrap();
        let disk = &Disk::open(Folder::claim(dir.path()).unwrap(), Sizes::default()).unwrap();
        // While the start's own checkpoint runs, the first file grows instead of beginning the one that is held up below.
        drop(disk.active.lock().await_checkpoint());
        let (sender, written) = mpsc::channel();
        thread::scope(|scope| {
            // No checkpoint can end while this is held.
            let hold = disk.tables.empty_ends.lock();
            scope.spawn(move || {
                for key in 0..=HEAVIEST_FILE_FACTOR as u8 {
                    let entry = Entry { action: Action::Put, table: Table::Meta, key: &[key], operand: &[] };
                    disk.append(MAX_UNWRITTEN_WEIGHT, |wal| wal.entries.add(entry));
                    sender.send(()).unwrap();
                }
            });
            for _ in 0..HEAVIEST_FILE_FACTOR {
                written.recv_timeout(Duration::from_secs(60)).expect("the writer waits for the checkpoint");
            }
            assert!(written.recv_timeout(Duration::from_millis(200)).is_err(), "the file has no bound");
            drop(hold);
        });
    }

    /// In the child no flush ever ends, and so neither does the start's own checkpoint.
    #[test]
    fn the_first_file_has_the_same_bound_while_the_start_finishes_its_recovery() {
        let open = |path: &Path| Disk::open(Folder::claim(path).unwrap(), Sizes::default()).unwrap();
        if let Some(path) = env::var_os(WORK_IN) {
            let (disk, (sender, written)) = (Arc::new(open(path.as_ref())), mpsc::channel());
            let writers_disk = disk.clone();
            thread::spawn(move || {
                for key in 0..HEAVIEST_FILE_FACTOR as u8 {
                    append_row(&writers_disk, key, MAX_UNWRITTEN_WEIGHT);
                    sender.send(()).unwrap();
                }
            });
            let began =
                (1..HEAVIEST_FILE_FACTOR).all(|_| written.recv_timeout(Duration::from_secs(50)).is_ok());
            let has_bound = written.recv_timeout(Duration::from_millis(500)).is_err();
            eprintln!("the writer has begun: {began}; the file has a bound: {has_bound}");
            // To drop the disk would be to wait for the flush.
            signal_hook::low_level::exit(i32::from(!(began && has_bound)));
        }
        let [build, dir] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let library = build.path().join("stall.so");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/slow_start/stall.c");
        let compiled = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
        assert!(compiled.unwrap().success());
        for key in 0..2 {
            let disk = open(dir.path());
            append_row(&disk, key, 0);
            disk.sync(Caller::Syncer);
        }
        let output = child_in(dir.path()).env("LD_PRELOAD", &library).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}
