//! Room for the WAL that is never free, not even for a moment.
//!
//! A program that goes on writing to a full disk gets whatever the ballast gives up, and so does ext4 once root has used
//! the blocks that it keeps for root. So some small files are kept beside that, each of which can become a file of the WAL by
//! being renamed. That needs no inode either.
//!
//! At its quota btrfs neither renames nor overwrites a file. There one of them is deleted whenever the WAL lacks room.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use nix::fcntl::posix_fallocate;
use nix::sys::statfs::{BTRFS_SUPER_MAGIC, statfs};
use torc_wal::{Contents, DirectFile, GROWTH_BYTES, Writer, files};

pub const PREFIX: &str = "RESERVE-";
const FILES: usize = 8;
/// A start may use one up, so btrfs gets more.
const FILES_ON_BTRFS: usize = 16;
/// Btrfs wants room for its own records before it takes any write.
const LEAST_ON_BTRFS: u64 = 256 << 10;
/// A member that starts must store the intents of open commits. The last file takes those of any request that etcd would.
const LEAST_OF_LAST: u64 = 2 << 20;
/// While checkpoints lack room, this fraction of the files is for the marks of reads.
const READS_DIVISOR: usize = 4;

pub struct WalReserve {
    store: PathBuf,
    pub is_on_btrfs: bool,
    lengths: Vec<u64>,
}

impl WalReserve {
    pub fn open(store: &Path) -> Self {
        let is_on_btrfs = statfs(store).is_ok_and(|system| system.filesystem_type() == BTRFS_SUPER_MAGIC);
        let files = if is_on_btrfs { FILES_ON_BTRFS } else { FILES };
        let mut reserve = Self { store: store.to_owned(), is_on_btrfs, lengths: vec![0; files] };
        (0..files).for_each(|number| reserve.note_length(number));
        reserve
    }

    pub fn has_files_for_deletes(&self) -> bool {
        self.lengths.iter().filter(|&&length| length > 0).count() > self.lengths.len() / READS_DIVISOR
    }

    /// Grows towards `wanted` by at most `free`. Returns what is left of that.
    pub fn grow(&mut self, wanted: u64, mut free: u64) -> u64 {
        for number in 0..self.lengths.len() {
            let each = self.share_of(number, wanted);
            let lacking = each.saturating_sub(self.lengths[number]);
            if (1..=free).contains(&lacking) {
                free -= lacking;
                // Another program may have been quicker.
                let file = File::options().write(true).create(true).truncate(false).open(self.path(number));
                _ = file.map(|file| posix_fallocate(&file, 0, each as i64));
                self.note_length(number);
            }
        }
        free
    }

    /// Gives back what is far more than `wanted`.
    pub fn shrink(&mut self, wanted: u64) {
        for number in 0..self.lengths.len() {
            let share = self.share_of(number, wanted);
            if self.lengths[number] > 2 * share {
                _ = File::options().write(true).open(self.path(number)).map(|file| file.set_len(share));
                self.note_length(number);
            }
        }
    }

    /// Frees so many bytes, as far as the files reach.
    pub fn delete_some(&mut self, mut bytes: u64) {
        for number in 0..self.lengths.len() {
            if bytes > 0 && fs::remove_file(self.path(number)).is_ok() {
                bytes = bytes.saturating_sub(self.lengths[number]);
                self.lengths[number] = 0;
            }
        }
    }

    /// See [`files::pack`]. It uses no file up, since the WAL's takes the place of the one that it has taken.
    pub fn pack(&mut self, contents: &Contents, more: u64) -> io::Result<Option<Writer<DirectFile>>> {
        let kept = (0..self.lengths.len()).filter(|&it| self.lengths[it] > 0);
        let Some(number) = kept.max_by_key(|&it| self.lengths[it]) else { return Ok(None) };
        let packed = files::pack(&self.store, contents, &self.path(number), more);
        self.note_length(number);
        packed
    }

    /// Leaves one of at least this length for the next file of the WAL to take, if there is one.
    pub fn hand_over(&mut self, bytes: u64) -> io::Result<bool> {
        let Some(number) = self.shortest_with(bytes) else { return Ok(false) };
        files::keep_as_spare(&self.store, &self.path(number))?;
        self.lengths[number] = 0;
        Ok(true)
    }

    /// Renames one to `path`, if there is one, so that it can be written without a free block or inode.
    pub fn give_away(self, path: &Path) -> io::Result<bool> {
        let Some(number) = self.shortest_with(1) else { return Ok(false) };
        // It may have been the WAL's until an exchange, which a power cut must not undo.
        let store = File::open(&self.store)?;
        store.sync_all()?;
        fs::rename(self.path(number), path)?;
        // Nor may it come back here once it is the other file.
        store.sync_all().map(|()| true)
    }

    fn shortest_with(&self, bytes: u64) -> Option<usize> {
        (0..self.lengths.len()).filter(|&it| self.lengths[it] >= bytes).min_by_key(|&it| self.lengths[it])
    }

    fn share_of(&self, number: usize, wanted: u64) -> u64 {
        let least = match self.is_on_btrfs {
            _ if number + 1 == self.lengths.len() => LEAST_OF_LAST,
            true => LEAST_ON_BTRFS,
            false => 0,
        };
        least.max(wanted / self.lengths.len() as u64 / GROWTH_BYTES * GROWTH_BYTES)
    }

    fn note_length(&mut self, number: usize) {
        self.lengths[number] = fs::metadata(self.path(number)).map_or(0, |file| file.len());
    }

    fn path(&self, number: usize) -> PathBuf {
        self.store.join(format!("{PREFIX}{number:06}"))
    }
}
