//! Keeps a full disk from stopping the store.
//!
//! The store says that it is full while it still has a reserve. Another program can take free space at any time, so the
//! part that a store needs to open, to serve reads and to delete is held in a file, the ballast. That shrinks by just
//! what each write lacks, and grows back when there is room.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use nix::fcntl::posix_fallocate;
use nix::sys::statvfs::fstatvfs;
use nix::unistd::syncfs;
use parking_lot::Mutex;
use torc_protocol::room::{Room, Space};
use torc_wal::{Contents, DirectFile, GROWTH_BYTES, Lsn, Writer, files};

use crate::open_error::OpenError;
use crate::quota::Quota;
use crate::wal_reserve::WalReserve;

pub const BALLAST_FILE: &str = "RESERVE";

const MIB: u64 = 1 << 20;
/// RocksDB's manifests and options, and the smallest table of each kind.
pub const ENGINE_OVERHEAD: u64 = MIB / 2;
/// A thousand nearly empty nodes may share one disk.
const LEAST_BALLAST: u64 = 2 * MIB;
const MOST_BALLAST: u64 = 256 * MIB;
/// The ballast changes in such steps, and not at every sync.
const STEP: u64 = MIB / 4;
/// RocksDB divides its work into compactions that are no larger.
const LARGEST_COMPACTION: u64 = 2048 * MIB;
/// For the writes that are under way when the store becomes full.
const MOST_MARGIN: u64 = 256 * MIB;
/// A file of the WAL and its checkpoint take no more than a small share of what is left.
const WAL_FILE_DIVISOR: u64 = 16;
/// If some of these bytes stay free for so long, no other program is waiting to write.
const PROBE_BYTES: u64 = 16 << 10;
const PROBE_TIME: Duration = Duration::from_millis(100);
/// While checkpoints lack room, the WAL stays in memory too. Deletes stop when it has so many bytes.
const MOST_PENDING: u64 = 256 * MIB;
/// A checkpoint makes some files for each table, and their parity.
const INODES_FOR_WORK: u64 = 64;
/// A deleted row passes through the history, both indexes and a transaction record.
const PASSING_FACTOR: u64 = 4;

/// What the store holds, in bytes.
#[derive(Clone, Copy, Default)]
pub struct Holdings {
    pub tables: u64,
    /// The part of the tables that goes when the history expires.
    pub history: u64,
    pub values: u64,
    /// The entries of the WAL that have yet to be checkpointed.
    pub pending: u64,
}

impl Holdings {
    /// Enough to compact the tables of a small store, and to move some values out of half-empty files.
    fn ballast(self) -> u64 {
        (LEAST_BALLAST + self.tables + self.values / 8).min(MOST_BALLAST)
    }

    fn wal_reserve(self) -> u64 {
        (self.ballast() / 4).max(2 * ENGINE_OVERHEAD)
    }
}

/// The room at one moment.
#[derive(Clone, Copy, Default)]
pub struct Measurement {
    /// What is free or in the ballast, less what the next checkpoints will take.
    pub usable: u64,
    pub free: u64,
    pub total: u64,
    /// Whether a checkpoint is waiting for room, or would have to.
    pub is_stalled: bool,
    has_files_for_deletes: bool,
    /// About how much room the writes so far will give back by themselves.
    passing: u64,
    /// The store enters each stage of [`Space`] below these.
    low: u64,
    scarce: u64,
    exhausted: u64,
}

impl Measurement {
    fn new(free: u64, total: u64, holdings: Holdings) -> Self {
        let kept = holdings.ballast().max(holdings.tables.min(LARGEST_COMPACTION));
        let margin = (total / 10).min(MOST_MARGIN);
        Self {
            usable: free.saturating_sub(holdings.pending),
            free,
            total,
            is_stalled: false,
            has_files_for_deletes: false,
            passing: PASSING_FACTOR * (holdings.history + holdings.pending),
            low: kept + margin,
            scarce: kept + margin / 2,
            exhausted: (holdings.ballast() / 4).max(2 * ENGINE_OVERHEAD),
        }
    }

    /// After so many more bytes of entries, which go both to the WAL and to the engine.
    pub fn room_after(self, written: u64) -> Room {
        let usable = self.usable.saturating_sub(2 * written);
        // Deletes wait for the room that earlier ones take. If another program has it instead, they would wait for ever.
        let is_worth_waiting = !self.is_stalled && self.passing + PASSING_FACTOR * written >= usable;
        let is_nearly_out = self.is_stalled || usable < self.exhausted;
        let space = match usable {
            _ if is_nearly_out && (is_worth_waiting || !self.has_files_for_deletes) => Space::Exhausted,
            _ if is_nearly_out || usable < self.scarce => Space::Scarce,
            _ if usable < self.low => Space::Low,
            _ => Space::Enough,
        };
        Room { spare: usable.saturating_sub(self.low), space }
    }

    pub fn exhaust(&mut self) {
        (self.usable, self.has_files_for_deletes) = (0, false);
    }

    pub fn is_short(self) -> bool {
        self.usable < self.low
    }

    pub fn longest_wal_file(self) -> usize {
        (self.usable / WAL_FILE_DIVISOR).max(STEP) as usize
    }
}

pub struct Reserve(Mutex<Ballast>, Arc<Quota>);

struct Ballast {
    store: File,
    path: PathBuf,
    quota: Arc<Quota>,
    length: u64,
    /// The free space that work in progress is counting on.
    lent: u64,
    for_wal: WalReserve,
    /// When the first and the last of the probes were made that have failed in a row.
    failed_probes: Option<(Instant, Instant)>,
    /// As of the last measurement.
    has_lacked_inodes: bool,
}

/// Keeps the ballast from growing back into room that was made for some work.
pub struct Loan<'a>(&'a Reserve, u64);

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        self.0.0.lock().lent -= self.1;
    }
}

impl Reserve {
    pub fn open(store: &Path) -> io::Result<Self> {
        let (path, quota) = (store.join(BALLAST_FILE), Arc::new(Quota::open(store)?));
        let ballast = Ballast {
            store: File::open(store)?,
            length: length_of(&path),
            path,
            quota: quota.clone(),
            lent: 0,
            for_wal: WalReserve::open(store),
            failed_probes: None,
            has_lacked_inodes: false,
        };
        Ok(Self(ballast.into(), quota))
    }

    pub fn quota(&self) -> &Quota {
        &self.1
    }

    /// Whether some work is counting on free space.
    pub fn has_lent(&self) -> bool {
        self.0.lock().lent > 0
    }

    /// Whether a write has failed for want of room. A quota that has refused it counts as used up from now on.
    pub fn is_lacking_for(&self, error: &OpenError) -> bool {
        if error.is_over_quota() {
            _ = self.1.note_exceeded();
        }
        error.is_lack_of_room()
    }

    /// The most that can be lent.
    pub fn available(&self) -> io::Result<u64> {
        let ballast = self.0.lock();
        Ok((ballast.free_and_total()?.0 + ballast.length).saturating_sub(ballast.lent))
    }

    /// Whether another program takes all that becomes free. It may take a moment to find out.
    pub fn is_contested(&self) -> io::Result<bool> {
        let mut ballast = self.0.lock();
        let lacking = PROBE_BYTES.saturating_sub(ballast.free_and_total()?.0);
        // Each probe that fails costs its bytes, so they grow rarer.
        if lacking > 0
            && ballast
                .failed_probes
                .is_some_and(|(first, last)| last.elapsed() < PROBE_TIME + (last - first) / 2)
        {
            return Ok(true);
        }
        ballast.free_up(lacking)?;
        drop(ballast);
        thread::sleep(PROBE_TIME);
        let (ballast, now) = (&mut *self.0.lock(), Instant::now());
        let is_taken = ballast.free_and_total()?.0 < PROBE_BYTES / 2;
        ballast.failed_probes =
            is_taken.then(|| (ballast.failed_probes.map_or(now, |(first, _)| first), now));
        Ok(is_taken)
    }

    /// Whether the last probe has said so.
    pub fn was_contested(&self) -> bool {
        self.0.lock().failed_probes.is_some()
    }

    pub fn has_free(&self, bytes: u64) -> io::Result<bool> {
        Ok(self.0.lock().lacking(bytes)? == 0)
    }

    /// Keeps the ballast for when the other program has given up. Gives nothing either while the work would lack inodes.
    pub fn lend_unless_contested(&self, bytes: u64) -> io::Result<Option<Loan<'_>>> {
        if !self.has_free(bytes)? && self.is_contested()? {
            return Ok(None);
        }
        let loan = self.lend(bytes)?;
        let lacks_inodes = self.0.lock().lacks_inodes()?;
        Ok(Some(loan).filter(|_| !lacks_inodes))
    }

    /// Sees to it that so many bytes are free, as far as the ballast reaches.
    pub fn lend(&self, bytes: u64) -> io::Result<Loan<'_>> {
        let ballast = &mut *self.0.lock();
        ballast.free_up(ballast.lacking(bytes)?)?;
        ballast.lent += bytes;
        Ok(Loan(self, bytes))
    }

    /// For a write of the WAL, or of a note, that has just failed for want of room.
    pub fn release(&self, bytes: u64) -> io::Result<()> {
        let ballast = &mut *self.0.lock();
        let lacking = bytes.saturating_sub(ballast.length);
        ballast.shrink_by(bytes)?;
        if ballast.can_only_delete() {
            ballast.for_wal.delete_some(lacking);
        }
        Ok(())
    }

    /// Where the files that are kept for the WAL cannot be used as they are, a start turns one into free room.
    pub fn prepare_start(&self) -> io::Result<()> {
        let ballast = &mut *self.0.lock();
        if ballast.can_only_delete() && ballast.length < STEP {
            let lacking = (STEP / 2).saturating_sub(ballast.free_and_total()?.0);
            ballast.for_wal.delete_some(lacking);
        }
        Ok(())
    }

    /// Returns whether the next file of the WAL will have room for so many bytes, whatever other programs do.
    pub fn hand_file_to_wal(&self, bytes: u64) -> io::Result<bool> {
        let ballast = &mut *self.0.lock();
        if ballast.for_wal.hand_over(bytes)? {
            return Ok(true);
        }
        // It is of more use to one large write than to checkpoints that cannot run.
        let takes_ballast = ballast.length >= bytes && bytes > GROWTH_BYTES;
        if takes_ballast {
            files::keep_as_spare(ballast.path.parent().expect("it lies in the store"), &ballast.path)?;
            ballast.length = 0;
        }
        Ok(takes_ballast)
    }

    pub fn pack_wal_file(&self, contents: &Contents, more: u64) -> io::Result<Option<Writer<DirectFile>>> {
        self.0.lock().for_wal.pack(contents, more)
    }

    /// Takes one of the files that are kept for the WAL if no new one can be made.
    pub fn create_wal_file(&self, store: &Path, start: Lsn) -> Result<Writer<DirectFile>, OpenError> {
        match files::create(store, start).map_err(OpenError::from) {
            Err(error) if error.is_lack_of_room() && self.hand_file_to_wal(1)? => {
                Ok(files::create(store, start)?)
            }
            created => created,
        }
    }

    /// Also brings the ballast to the size that these holdings call for, as far as there is room.
    pub fn measure(&self, holdings: Holdings) -> io::Result<Measurement> {
        let ballast = &mut *self.0.lock();
        let (free, total) = ballast.free_and_total()?;
        let has_files_for_deletes =
            ballast.for_wal.has_files_for_deletes() && holdings.pending < MOST_PENDING;
        let lacks_inodes = ballast.lacks_inodes()?;
        if lacks_inodes && !ballast.has_lacked_inodes {
            tracing::error!("the disk has hardly any free inodes; only reads and deletes go on");
        }
        ballast.has_lacked_inodes = lacks_inodes;
        ballast.failed_probes.take_if(|_| free >= STEP);
        let measurement = Measurement {
            free,
            has_files_for_deletes,
            is_stalled: lacks_inodes,
            ..Measurement::new(free + ballast.length, total, holdings)
        };
        let wanted = (holdings.ballast() + holdings.pending).min(MOST_BALLAST);
        if !measurement.is_short() {
            ballast.for_wal.shrink(holdings.wal_reserve());
        }
        let unused = ballast.for_wal.grow(holdings.wal_reserve(), free.saturating_sub(ballast.lent + STEP));
        let growth = wanted.saturating_sub(ballast.length).min(unused);
        let step = if measurement.is_short() { PROBE_BYTES } else { STEP };
        if growth >= step {
            ballast.grow_by(growth - growth % step)?;
        } else if ballast.length > 2 * wanted {
            ballast.shrink_by(ballast.length - wanted)?;
        }
        Ok(measurement)
    }
}

impl Ballast {
    fn free_and_total(&self) -> io::Result<(u64, u64)> {
        let system = fstatvfs(&self.store)?;
        let of_disk = match system.blocks() {
            // Some file systems do not say how large they are.
            0 => (u64::MAX / 2, u64::MAX),
            blocks => (system.blocks_available() * system.fragment_size(), blocks * system.fragment_size()),
        };
        Ok(self.quota.free_and_total()?.map_or(of_disk, |of_quota| of_quota.min(of_disk)))
    }

    /// Some file systems count none, and some make them from free blocks, which the ballast can supply.
    fn lacks_inodes(&self) -> io::Result<bool> {
        let system = fstatvfs(&self.store)?;
        let has_blocks = system.blocks_available() * system.fragment_size() >= STEP;
        Ok(system.files() > 0 && system.files_available() < INODES_FOR_WORK && has_blocks)
    }

    fn lacking(&self, bytes: u64) -> io::Result<u64> {
        Ok((self.lent + bytes).saturating_sub(self.free_and_total()?.0))
    }

    /// Btrfs frees an extent only as a whole, so there each step is an extent of its own.
    fn grow_by(&mut self, bytes: u64) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.path);
        let grown = file.and_then(|file| {
            let (mut start, end) = (self.length, self.length + bytes);
            while start < end {
                let next =
                    if self.for_wal.is_on_btrfs { end.min((start + 1).next_multiple_of(STEP)) } else { end };
                posix_fallocate(&file, start as i64, (next - start) as i64)?;
                start = next;
            }
            Ok(())
        });
        // Another program may have been quicker, and then the file has grown by less.
        self.length = length_of(&self.path);
        match grown {
            Err(error) if error.kind() == io::ErrorKind::QuotaExceeded => self.quota.note_exceeded(),
            _ => Ok(()),
        }
    }

    /// Btrfs counts the room as free only once it has committed, which it may not do for half a minute.
    fn free_up(&mut self, bytes: u64) -> io::Result<()> {
        let former = self.length;
        self.shrink_by(bytes)?;
        if self.length < former && self.for_wal.is_on_btrfs && !self.quota.is_near() {
            _ = syncfs(&self.store);
        }
        Ok(())
    }

    fn shrink_by(&mut self, bytes: u64) -> io::Result<()> {
        if bytes > 0 && self.can_only_delete() {
            return self.replace_with_smaller(bytes);
        }
        if bytes == 0 || self.length == 0 {
            return Ok(());
        }
        let unit = if self.for_wal.is_on_btrfs { STEP } else { torc_wal::BLOCK_BYTES as u64 };
        let length = self.length.saturating_sub(bytes) / unit * unit;
        let shrunk = File::options().write(true).open(&self.path).and_then(|file| file.set_len(length));
        self.length = length_of(&self.path);
        match shrunk {
            Err(error) if error.kind() == io::ErrorKind::QuotaExceeded => {
                self.quota.note_exceeded()?;
                self.replace_with_smaller(bytes)
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            shrunk => shrunk,
        }
    }

    /// At its quota btrfs neither shortens nor renames a file, but still deletes one.
    fn can_only_delete(&self) -> bool {
        self.for_wal.is_on_btrfs && self.quota.is_near()
    }

    /// Btrfs also needs some room for its own records.
    fn replace_with_smaller(&mut self, bytes: u64) -> io::Result<()> {
        let kept = self.length.saturating_sub(bytes + STEP);
        _ = fs::remove_file(&self.path);
        self.length = length_of(&self.path);
        if kept < STEP { Ok(()) } else { self.grow_by(kept - kept % STEP) }
    }
}

fn length_of(file: &Path) -> u64 {
    fs::metadata(file).map_or(0, |file| file.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filling_disk_passes_each_stage_with_room_to_open_left() {
        for (total, tables, values) in [(64, 1, 40), (300, 100, 0), (40_000, 8000, 11_000), (4_000_000, 0, 0)]
        {
            let holdings = Holdings { tables: tables * MIB, values: values * MIB, ..Holdings::default() };
            let at = |free| Measurement::new(free, total * MIB, holdings).room_after(0).space;
            let mut stages = Vec::from_iter((0..3000 * 4).rev().map(|quarters| at(quarters * MIB / 4)));
            stages.dedup();
            assert_eq!(stages, [Space::Enough, Space::Low, Space::Scarce, Space::Exhausted]);
            assert_eq!(at(holdings.ballast()), Space::Scarce, "the ballast alone must allow deletes");
            assert_eq!(at(ENGINE_OVERHEAD), Space::Exhausted);
        }
    }

    /// How long the WAL's next file is, once it has been given room for so many bytes in a store with such tables.
    fn kept_room_for(bytes: u64, tables: u64) -> u64 {
        let store = tempfile::tempdir().unwrap();
        let reserve = Reserve::open(store.path()).unwrap();
        reserve.measure(Holdings { tables, ..Holdings::default() }).unwrap();
        assert!(reserve.hand_file_to_wal(bytes).unwrap(), "no kept file is long enough");
        reserve.create_wal_file(store.path(), 0).unwrap();
        length_of(&files::path(store.path(), 0))
    }

    #[test]
    fn a_write_takes_the_shortest_kept_file_that_will_do_and_then_the_ballast() {
        assert!(kept_room_for(MIB / 16, 0) < MIB);
        assert_eq!([kept_room_for(MIB, 0), kept_room_for(8 * MIB, 14 * MIB)], [2 * MIB, 16 * MIB]);
    }

    /// Shows an open bug: a member that starts must store an open commit's intent, and waits for room if nothing kept takes it.
    #[test]
    #[should_panic(expected = "no kept file is long enough")]
    fn a_small_store_keeps_room_for_the_largest_request() {
        kept_room_for(torc_protocol::api::MAX_REQUEST_BYTES as u64, 0);
    }

    #[test]
    fn as_root_the_ballast_frees_its_room_at_once_on_btrfs() {
        nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNS).expect("this test needs root");
        let dir = tempfile::tempdir().unwrap();
        let run = |script| {
            std::process::Command::new("sh").args(["-c", script]).current_dir(&dir).output().unwrap().status
        };
        let mount = "mount --make-rprivate / && mkdir disk && truncate -s 200M image && mkfs.btrfs --quiet image && \
                     mount -o loop image disk";
        assert!(run(mount).success());
        let reserve = Reserve::open(&dir.path().join("disk")).unwrap();
        reserve.measure(Holdings::default()).unwrap();
        run("for _ in 1 2; do dd if=/dev/zero bs=64k >> disk/films; sync -f disk; done");
        let was_full = !reserve.has_free(PROBE_BYTES).unwrap();
        let is_lent = reserve.lend_unless_contested(MIB).unwrap().is_some();
        let is_written = run("dd if=/dev/zero of=disk/table bs=64k count=12 conv=fsync").success();
        run("umount --lazy disk");
        assert_eq!([was_full, is_lent, is_written], [true; 3]);
    }

    #[test]
    fn the_reserve_shrinks_with_the_store() {
        let store = tempfile::tempdir().unwrap();
        let reserve = Reserve::open(store.path()).unwrap();
        let mib_after = |tables| {
            reserve.measure(Holdings { tables, ..Holdings::default() }).unwrap();
            let files = store.path().read_dir().unwrap();
            files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() / MIB
        };
        assert_eq!([0, 14 * MIB, 0].map(mib_after), [4, 21, 4]);
    }
}
