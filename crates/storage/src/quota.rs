//! Finds a quota of the file system that `statvfs` does not show, such as a user's on ext4 or a subvolume's on btrfs.
//!
//! No one call reports all kinds of quota, but each kind refuses an allocation. So a probe allocates more room than the
//! store will need soon, and frees it at once. `journal/bugs/hidden-quotas.md` has the measurements.

use std::fs;
use std::io::{self, ErrorKind::QuotaExceeded};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use nix::fcntl::{FallocateFlags, fallocate};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use parking_lot::Mutex;

/// A probe asks for this and twice what the store takes, which is well over its reserve.
const LEAST_PROBE: u64 = 256 << 20;
/// Twice the largest reserve.
const MOST_PROBE: u64 = 4608 << 20;
/// Other programs, and their own probes, keep the rest of the disk's free space.
const FREE_DIVISOR: u64 = 8;
/// A probe that met no quota is repeated once the store has grown by this fraction of it.
const GROWTH_DIVISOR: u64 = 8;
/// Btrfs grants all of an allocation or none, so a probe grows in steps of this fraction.
const STEP_DIVISOR: u64 = 16;
const LEAST_STEP: u64 = 256 << 10;
const LEAST_PAUSE: Duration = Duration::from_secs(2);

pub struct Quota {
    store: PathBuf,
    /// What the store's files may take in all, if a quota is near.
    limit: Mutex<Option<u64>>,
    /// Locked while a probe runs.
    next_probe: Mutex<NextProbe>,
}

struct NextProbe {
    /// While a quota is near.
    time: Instant,
    /// Otherwise, once the store takes so many bytes.
    size: u64,
}

impl Quota {
    /// The first probe is a small one, since a large one can take a tenth of a second.
    pub fn open(store: &Path) -> io::Result<Self> {
        let next_probe = NextProbe { time: Instant::now(), size: 0 }.into();
        let quota = Self { store: store.to_owned(), limit: None.into(), next_probe };
        quota.probe_up_to(LEAST_PROBE)?;
        Ok(quota)
    }

    pub fn is_near(&self) -> bool {
        self.limit.lock().is_some()
    }

    /// What is left of the quota and the whole of it, if it is near.
    pub fn free_and_total(&self) -> io::Result<Option<(u64, u64)>> {
        let Some(limit) = *self.limit.lock() else { return Ok(None) };
        Ok(Some((limit.saturating_sub(self.store_bytes()?), limit)))
    }

    /// The quota has refused a write, so nothing counts as free until the next probe. A running probe may be the cause.
    pub fn note_exceeded(&self) -> io::Result<()> {
        if self.next_probe.try_lock().is_some() {
            *self.limit.lock() = Some(self.store_bytes()?);
        }
        Ok(())
    }

    /// Near a quota, a probe takes all that is left for some milliseconds, in which other writes fail.
    pub fn probe_if_due(&self) -> io::Result<()> {
        self.probe_up_to(MOST_PROBE)
    }

    fn probe_up_to(&self, most: u64) -> io::Result<()> {
        let next = &mut *self.next_probe.lock();
        let (system, size) = (statfs(&self.store)?, self.store_bytes()?);
        let is_due = match self.is_near() {
            true => Instant::now() >= next.time,
            // On tmpfs a probe costs as much memory, so there it waits for a refusal.
            false => size >= next.size && system.filesystem_type() != TMPFS_MAGIC,
        };
        if is_due {
            let free = system.blocks_available().saturating_mul(system.block_size() as u64);
            let wanted = (LEAST_PROBE + 2 * size).min(most).min(free / FREE_DIVISOR);
            let left = self.left_of(wanted);
            // Files may have come or gone meanwhile, and the lower sum is the safe one.
            let size = size.min(self.store_bytes()?);
            *self.limit.lock() = left.map(|left| size + left);
            *next = NextProbe { time: Instant::now() + LEAST_PAUSE, size: size + wanted / GROWTH_DIVISOR };
        }
        Ok(())
    }

    /// How many bytes a quota leaves, if those are fewer than `wanted`. Any other failure says nothing about a quota.
    fn left_of(&self, wanted: u64) -> Option<u64> {
        let mut taken = 0;
        let outcome = tempfile::tempfile_in(&self.store).and_then(|file| {
            while taken < wanted {
                let step = (taken / STEP_DIVISOR).max(1).next_multiple_of(LEAST_STEP);
                fallocate(&file, FallocateFlags::empty(), taken as i64, step as i64)?;
                taken += step;
            }
            Ok(())
        });
        outcome.is_err_and(|error| error.kind() == QuotaExceeded).then_some(taken)
    }

    /// A file that goes meanwhile counts as nothing.
    fn store_bytes(&self) -> io::Result<u64> {
        let files = fs::read_dir(&self.store)?.filter_map(|entry| entry.ok()?.metadata().ok());
        Ok(files.map(|file| file.blocks() * 512).sum())
    }
}
