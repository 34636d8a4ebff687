//! Syncs the WAL on another thread than the node's, and hands its full files over to be checkpointed.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use bytes::Bytes;
use parking_lot::Mutex;
use torc_protocol::room::Room;
use torc_protocol::store::Table;
use torc_wal::{
    BLOCK_BYTES, DirectFile, EntryBuffer, GROWTH_BYTES, Lsn, SyncPoint, SyncPointFile, Writer, files,
};

use crate::backlog::{Backlog, FullFile};
use crate::cache::Cache;
use crate::engine::Engine;
use crate::folder::Folder;
use crate::logged::Logged;
use crate::open_error::OpenError;
use crate::options::Sizes;
use crate::overlay::Layer;
use crate::reclaim::Reclaimer;
use crate::recovery::Recovered;
use crate::reserve::Measurement;
use crate::rest::Rests;
use crate::span::Span;
use crate::tables::Tables;
use crate::values::may_point;
use crate::{lost, recovery};

const AWAIT_ROOM: Duration = Duration::from_millis(500);
/// With more files to replay than this, earlier runs have ended before their checkpoints. The start then waits for those, so
/// that the files cannot pile up.
const MOST_UNFINISHED_FILES: usize = 3;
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
/// A checkpoint may rest for this fraction of the time that its file took to fill, so that the next does not catch up with it.
const RESTS_DIVISOR: u32 = 16;
/// A checkpoint reads the rows of deleted ranges for their pointers, and syncs wait for it once the next file is full. So a file
/// ends early when those rows take this fraction of its usual size.
const DELETED_DIVISOR: usize = 2;
/// A node that stops waits for it.
const MOST_RESTS: Duration = Duration::from_secs(3);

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
        if self.0.tables.reserve.quota().is_near() {
            self.0.or_stop("measure", self.0.tables.probe_quota());
        }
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
    /// What the engine has in the ranges that the active file deletes.
    deleted_bytes: AtomicU64,
    pub wal_bytes: AtomicU64,
    pub scrubbed_bytes: AtomicU64,
}

/// What the node has written since the last sync began.
#[derive(Default)]
pub struct Unwritten {
    pub entries: EntryBuffer,
    /// The whole value of each put that refers to another row.
    pub values: Vec<Bytes>,
    /// Those of each bulk file.
    pub layers: Vec<[Arc<Layer>; 2]>,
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
    taken: Unwritten,
    logged: Logged,
    weight: usize,
    began_at: Instant,
    old_at: Instant,
    reclaimer: Reclaimer,
}

impl Disk {
    /// Also gives the caches, with all that the engine lacks, and the end of the WAL.
    pub fn open(folder: Folder, sizes: Sizes) -> Result<(Self, Vec<Cache>, Lsn), OpenError> {
        let Recovered { engine, is_opening, lock, reserve, caches, mut replayed, wal, empty_ends } =
            recovery::open(&folder, sizes)?;
        let (sync_point, written) = (SyncPointFile::open(&folder.store())?, wal.end());
        let tables = Arc::new(Tables::new((engine, lock), is_opening, reserve, empty_ends, sizes, folder)?);
        tables.measure(written)?;
        // On a full disk the last file goes on, in a packed copy.
        let logged = replayed.pop_if(|last| last.contents.start() == wal.start()).unwrap_or_else(|| {
            let mut empty = Logged::default();
            empty.contents.begin_at(written);
            empty
        });
        let is_piling_up = replayed.len() > MOST_UNFINISHED_FILES;
        Backlog::add(
            &tables,
            replayed.into_iter().map(|logged| FullFile { logged, is_busy: false, rests: Rests::default() }),
        )?;
        if is_piling_up {
            tables.backlog.wait();
        }
        let active = ActiveFile {
            weight: (written - wal.start()) as usize,
            wal,
            sync_point,
            taken: Unwritten::default(),
            logged,
            began_at: Instant::now(),
            old_at: draw_old_age(),
            reclaimer: Reclaimer::default(),
        };
        let disk = Self {
            unwritten: Mutex::default(),
            active: active.into(),
            tables,
            deleted_bytes: 0.into(),
            wal_bytes: 0.into(),
            scrubbed_bytes: 0.into(),
        };
        Ok((disk, caches, written))
    }

    pub fn engine(&self) -> Arc<Engine> {
        self.tables.engine()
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

    pub fn is_checkpointing(&self) -> bool {
        self.tables.backlog.is_running()
    }

    pub fn is_purging(&self) -> bool {
        self.tables.is_purging.load(Ordering::Relaxed)
    }

    /// It reads only the tables' indexes, which are in memory.
    pub fn note_deleted(&self, table: Table, span: &Span) {
        if may_point(table) {
            self.deleted_bytes.fetch_add(self.engine().bytes_in(table, span), Ordering::Relaxed);
        }
    }

    /// Deletions never wait for a checkpoint that lacks room.
    pub fn has_deleted_enough(&self) -> bool {
        self.deleted_bytes.load(Ordering::Relaxed) >= (self.tables.sizes.wal_file / DELETED_DIVISOR) as u64
            && !self.tables.backlog.is_stalled()
            && !self.tables.room().is_stalled
    }

    pub fn has_much_to_free(&self) -> bool {
        self.tables.has_much_to_free.load(Ordering::Relaxed)
    }

    pub fn has_dropped_much(&self) -> bool {
        self.tables.has_dropped_much()
    }

    pub fn has_wasteful_files(&self) -> bool {
        self.tables.has_wasteful_files.load(Ordering::Relaxed)
    }

    /// Spans in which the engine had no rows when it had the WAL up to `checkpointed`, if that is still known.
    pub fn empty_ends_at(&self, checkpointed: Lsn) -> Vec<(Table, Span)> {
        let (as_of, ends) = &*self.tables.empty_ends.lock();
        let mut ends = if *as_of == checkpointed { ends.clone() } else { Vec::new() };
        for (_, span) in ends.iter_mut().filter(|(table, _)| *table == Table::ChangeIndex) {
            span.start = self.engine().overlay.end_of_changes().max(span.start.clone());
        }
        ends
    }

    /// A third of the bound in `append` is then left, for the writes that the node has already taken.
    pub fn is_far_ahead(&self) -> bool {
        self.unwritten.lock().weight > (HEAVIEST_FILE_FACTOR - 2) * MAX_UNWRITTEN_WEIGHT
    }

    /// Buffers the entries that `fill` adds, whose rows take `weight` in memory. Returns their size. No sync divides them.
    pub fn append(&self, weight: usize, fill: impl FnOnce(&mut Unwritten)) -> usize {
        let mut unwritten = self.unwritten.lock();
        let before = unwritten.entries.size();
        fill(&mut unwritten);
        let size = unwritten.entries.size() - before;
        unwritten.weight += size + weight;
        // A node takes no more bulk files while a sync is late, and no writes once it is far ahead. Those that it had taken must not block it.
        let may_be_late = !unwritten.layers.is_empty() || self.active.is_locked();
        let factor = if may_be_late { HEAVIEST_FILE_FACTOR - 1 } else { 1 };
        if unwritten.weight > factor * MAX_UNWRITTEN_WEIGHT {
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

    pub fn read<T>(&self, read: impl FnMut() -> Result<T, OpenError>) -> T {
        self.or_stop("read", self.tables.mending(read))
    }

    pub fn mended(&self) -> &AtomicU64 {
        &self.tables.mended
    }

    pub fn protect_files(&self) {
        self.tables.protect_files();
    }

    pub fn measurement(&self) -> Measurement {
        self.tables.room()
    }

    fn sync(&self, caller: Caller) {
        let active = &mut *self.active.lock();
        mem::swap(&mut *self.unwritten.lock(), &mut active.taken);
        let wants_checkpoint = mem::take(&mut active.taken.wants_checkpoint);
        let has_noted_lost_rows = mem::take(&mut active.taken.has_noted_lost_rows);
        self.or_stop("write", self.write_out_on_a_full_disk_too(active));
        self.or_stop("sync", active.wal.sync());
        let room = self.or_stop("measure", self.tables.measure(active.wal.end()));
        if room.is_short() || wants_checkpoint && self.has_dropped_much() {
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
        if !is_busy {
            drop(self.tables.backlog.take_spare_memory());
        }
        // Each sync takes at least a block, so a file of many small ones is far longer than their weight.
        let is_full = active.weight.max(synced.offset as usize) >= self.full_size(is_busy);
        let may_grow =
            caller == Caller::Writer && !wants_checkpoint && !room.is_short() && self.may_grow(active);
        if may_grow || room.is_stalled {
            return;
        }
        let ends_for_deletions = self.has_deleted_enough() && !self.tables.backlog.is_running();
        // The file after an empty one would have the same name, and be removed by its checkpoint.
        if (is_full || wants_checkpoint || ends_for_deletions) && synced.end > synced.file_start {
            // This holds syncs back, and so the writers, when the engine cannot keep up.
            self.tables.backlog.wait();
            if self.tables.backlog.is_stalled() {
                return;
            }
            // An idle store would keep that file's whole length until it has been filled again.
            if wants_checkpoint && !room.is_short() {
                files::remove_spare(&self.folder().store(), 0);
            }
            // A sync that has to grow its file costs the disk several times as much.
            let is_well_used = synced.offset as usize >= 2 * self.full_size(false);
            self.or_stop("write", self.begin_next_file(active, is_busy || is_well_used && !wants_checkpoint));
        }
        if wants_checkpoint {
            active.taken = Unwritten::default();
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

    /// Whether the file may take more although it is full, since it could not end without waiting.
    fn may_grow(&self, active: &ActiveFile) -> bool {
        self.tables.backlog.is_running()
            && active.weight < HEAVIEST_FILE_FACTOR * self.tables.sizes.wal_file
            && active.wal.end() - active.wal.start() < self.tables.sizes.wal_file as u64
    }

    fn write_out_on_a_full_disk_too(&self, active: &mut ActiveFile) -> Result<(), OpenError> {
        let bytes = (active.taken.entries.size() + BLOCK_BYTES) as u64;
        let mut failures = 0;
        self.insist(bytes, || {
            let mut written = self.write_out(active);
            failures += 1;
            // The room that was made after the first failure has gone to another program, or there was none.
            if written.as_ref().is_err_and(OpenError::is_lack_of_room)
                && (failures > 1 || self.tables.reserve.was_contested())
                && self.go_on_in_a_kept_file(active, bytes)?
            {
                written = self.write_out(active);
            }
            written
        })
    }

    /// Returns whether the WAL now has room for so many bytes.
    fn go_on_in_a_kept_file(&self, active: &mut ActiveFile, bytes: u64) -> Result<bool, OpenError> {
        if let Some(packed) = self.tables.reserve.pack_wal_file(&active.logged.contents, bytes)? {
            active.wal = packed;
            return Ok(true);
        }
        let has_file = self.tables.reserve.hand_file_to_wal(bytes)?;
        if has_file {
            // The frame may be whole although its write has failed, and must not be in both files.
            active.cut_off_unused()?;
            active.wal.sync()?;
            self.begin_next_file(active, false)?;
        }
        Ok(has_file)
    }

    /// Repeats a write of about so many bytes until there is room for it. Meanwhile the disk looks hung to the node, which
    /// goes on by itself once somebody has made room.
    fn insist<T>(&self, bytes: u64, mut write: impl FnMut() -> Result<T, OpenError>) -> Result<T, OpenError> {
        let (reserve, mut failures) = (&self.tables.reserve, 0);
        loop {
            match write() {
                Err(error) if reserve.is_lacking_for(&error) => failures += 1,
                result => return result,
            }
            if failures > 2 {
                files::remove_spare(&self.folder().store(), 0);
                if failures == 3 {
                    tracing::error!("the disk is full and the reserve is used up; waiting for room");
                }
                self.tables.measured.lock().1.exhaust();
                thread::sleep(AWAIT_ROOM);
            }
            if failures == 1 || !reserve.is_contested()? {
                reserve.release(bytes + GROWTH_BYTES)?;
            }
        }
    }

    fn reclaim(&self, active: &mut ActiveFile) -> io::Result<()> {
        files::remove_spare(&self.folder().store(), 2 * self.tables.room().longest_wal_file() as u64);
        if self.tables.room().is_stalled
            || !self.engine().is_writable()
            || !active.reclaimer.is_ready()
            || !self.tables.has_garbage.swap(false, Ordering::Relaxed)
        {
            return Ok(());
        }
        let tables = self.tables.clone();
        active.reclaimer.begin(move || tables.or_stop("compact", tables.compact()))
    }

    fn write_out(&self, active: &mut ActiveFile) -> Result<(), OpenError> {
        let ActiveFile { wal, taken, logged, .. } = active;
        let before = wal.offset();
        wal.write(&taken.entries)?;
        self.wal_bytes.fetch_add(wal.offset() - before, Ordering::Relaxed);
        logged.contents.take_from(&mut taken.entries);
        logged.values.append(&mut taken.values);
        logged.layers.append(&mut taken.layers);
        active.weight += mem::take(&mut taken.weight);
        Ok(())
    }

    /// The file that ends must be synced.
    fn begin_next_file(&self, active: &mut ActiveFile, is_busy: bool) -> Result<(), OpenError> {
        let (start, end) = (active.wal.start(), active.wal.end());
        active.wal = self.insist(0, || self.tables.reserve.create_wal_file(&self.folder().store(), end))?;
        let mut next = Logged { contents: self.tables.backlog.take_spare_memory(), ..Logged::default() };
        next.contents.begin_at(end);
        let logged = mem::replace(&mut active.logged, next);
        // Replicas take the same writes, and should not all checkpoint at the same moment.
        active.weight = fastrand::usize(..=self.full_size(is_busy) / 4);
        active.old_at = draw_old_age();
        self.deleted_bytes.store(0, Ordering::Relaxed);
        let rests = Rests(
            (mem::replace(&mut active.began_at, Instant::now()).elapsed() / RESTS_DIVISOR).min(MOST_RESTS),
        );
        Ok(Backlog::add(&self.tables, (end > start).then_some(FullFile { logged, is_busy, rests }))?)
    }
}

fn draw_old_age() -> Instant {
    Instant::now() + Duration::from_secs(fastrand::u64(OLD_FILE_SECONDS))
}

impl Drop for Disk {
    fn drop(&mut self) {
        let active = &mut *self.active.lock();
        mem::swap(&mut *self.unwritten.lock(), &mut active.taken);
        // While checkpoints lack room, the next run might not get the unused blocks back.
        if self.write_out(active).is_ok() && !self.tables.room().is_stalled {
            let _ = active.cut_off_unused();
        }
        self.tables.backlog.close();
        if active.reclaimer.is_running() {
            self.engine().cancel_compactions();
        }
        active.reclaimer.wait();
        self.protect_files();
    }
}

impl ActiveFile {
    fn cut_off_unused(&mut self) -> io::Result<()> {
        let length = self.wal.offset();
        self.wal.file_mut().truncate(length)
    }
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::path::Path;
    use std::process::Command;
    use std::sync::mpsc;

    use torc_wal::{Action, Entry};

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
    fn an_idle_store_keeps_no_long_file_of_the_wal() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(Folder::claim(dir.path()).unwrap(), Sizes::default()).unwrap().0;
        disk.tables.backlog.wait();
        let (store, long) = (disk.folder().store(), 8 * GROWTH_BYTES);
        std::fs::write(store.join("used"), vec![0; long as usize]).unwrap();
        files::keep_as_spare(&store, &store.join("used")).unwrap();
        append_row(&disk, 0, 0);
        disk.checkpoint_at_next_sync();
        disk.sync(Caller::Syncer);
        disk.tables.backlog.wait();
        let length_of = |start| files::path(&store, start).metadata().unwrap().len();
        assert!(files::list(&store).unwrap().into_iter().map(length_of).sum::<u64>() < long);
    }

    #[test]
    fn deletions_do_not_wait_for_a_checkpoint_that_cannot_begin() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(Folder::claim(dir.path()).unwrap(), Sizes::default()).unwrap().0;
        disk.tables.backlog.wait();
        disk.deleted_bytes.store(u64::MAX, Ordering::Relaxed);
        assert!(disk.has_deleted_enough());
        // As for want of inodes.
        disk.tables.measured.lock().1.is_stalled = true;
        assert!(!disk.has_deleted_enough());
    }

    #[test]
    fn no_other_thread_has_the_last_word_when_the_disk_is_full() {
        if let Some(path) = env::var_os(WORK_IN) {
            tracing_subscriber::fmt().with_writer(io::stderr).init();
            let disk = Disk::open(Folder::claim(path.as_ref()).unwrap(), Sizes::default()).unwrap().0;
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
        let disk = &Disk::open(Folder::claim(dir.path()).unwrap(), Sizes::default()).unwrap().0;
        // While the start's own checkpoint runs, the first file grows instead of beginning the one that is held up below.
        disk.tables.backlog.wait();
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

    #[test]
    fn a_writer_is_told_that_it_is_far_ahead_of_a_sync_before_it_has_to_wait_for_it() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(Folder::claim(dir.path()).unwrap(), Sizes::default()).unwrap().0;
        // A sync that hangs holds this, and a writer that had to wait would never return.
        let hanging = disk.active.lock();
        let is_far_ahead_after_a_row = |key| {
            append_row(&disk, key, MAX_UNWRITTEN_WEIGHT * 3 / 4);
            disk.is_far_ahead()
        };
        assert_eq!([0, 1, 2].map(is_far_ahead_after_a_row), [false, false, true]);
        drop(hanging);
        disk.sync(Caller::Syncer);
        assert!(!disk.is_far_ahead());
    }

    /// In the child no flush ever ends, and so neither does the start's own checkpoint.
    #[test]
    fn the_first_file_has_the_same_bound_while_the_start_finishes_its_recovery() {
        let open = |path: &Path| Disk::open(Folder::claim(path).unwrap(), Sizes::default()).unwrap().0;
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
