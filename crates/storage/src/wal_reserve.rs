//! Room for the WAL that is never free, not even for a moment.
//!
//! A program that goes on writing to a full disk gets whatever the ballast gives up, and so does ext4 once root has used
//! the blocks that it keeps for root. So some small files are kept beside that, each of which can become a file of the WAL by
//! being renamed. That needs no inode either.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use nix::fcntl::posix_fallocate;
use torc_wal::{Contents, DirectFile, GROWTH_BYTES, Writer, files};

pub const PREFIX: &str = "RESERVE-";
pub const FILES: usize = 8;

pub struct WalReserve {
    store: PathBuf,
    lengths: [u64; FILES],
}

impl WalReserve {
    pub fn open(store: &Path) -> Self {
        let mut reserve = Self { store: store.to_owned(), lengths: [0; FILES] };
        (0..FILES).for_each(|number| reserve.note_length(number));
        reserve
    }

    pub fn files_left(&self) -> usize {
        self.lengths.iter().filter(|&&length| length > 0).count()
    }

    /// Grows towards `wanted` by at most `free`. Returns what is left of that.
    pub fn grow(&mut self, wanted: u64, mut free: u64) -> u64 {
        let each = share_of(wanted);
        for number in 0..FILES {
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
        for number in 0..FILES {
            if self.lengths[number] > 2 * share_of(wanted) {
                _ = File::options()
                    .write(true)
                    .open(self.path(number))
                    .map(|file| file.set_len(share_of(wanted)));
                self.note_length(number);
            }
        }
    }

    /// Frees so many bytes, as far as the files reach.
    pub fn delete_some(&mut self, mut bytes: u64) {
        for number in 0..FILES {
            if bytes > 0 && fs::remove_file(self.path(number)).is_ok() {
                bytes = bytes.saturating_sub(self.lengths[number]);
                self.lengths[number] = 0;
            }
        }
    }

    /// See [`files::pack`]. It uses no file up, since the WAL's takes the place of the one that it has taken.
    pub fn pack(&mut self, contents: &Contents, more: u64) -> io::Result<Option<Writer<DirectFile>>> {
        let longest = (0..FILES).filter(|&it| self.lengths[it] > 0).max_by_key(|&it| self.lengths[it]);
        let Some(number) = longest else { return Ok(None) };
        let packed = files::pack(&self.store, contents, &self.path(number), more);
        self.note_length(number);
        packed
    }

    /// Leaves one of at least this length for the next file of the WAL to take, if there is one.
    pub fn hand_over(&mut self, bytes: u64) -> io::Result<bool> {
        let Some(number) = self.lengths.iter().position(|&length| length >= bytes) else { return Ok(false) };
        files::keep_as_spare(&self.store, &self.path(number))?;
        self.lengths[number] = 0;
        Ok(true)
    }

    /// Renames one to `path`, if there is one, so that it can be written without a free block or inode.
    pub fn give_away(self, path: &Path) -> io::Result<bool> {
        let Some(number) = self.lengths.iter().position(|&length| length > 0) else { return Ok(false) };
        // It may have been the WAL's until an exchange, which a power cut must not undo.
        let store = File::open(&self.store)?;
        store.sync_all()?;
        fs::rename(self.path(number), path)?;
        // Nor may it come back here once it is the other file.
        store.sync_all().map(|()| true)
    }

    fn note_length(&mut self, number: usize) {
        self.lengths[number] = fs::metadata(self.path(number)).map_or(0, |file| file.len());
    }

    fn path(&self, number: usize) -> PathBuf {
        self.store.join(format!("{PREFIX}{number:06}"))
    }
}

fn share_of(wanted: u64) -> u64 {
    wanted / FILES as u64 / GROWTH_BYTES * GROWTH_BYTES
}
