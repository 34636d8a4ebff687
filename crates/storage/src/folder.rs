//! A node's data folder. Only one process has it at a time, and nothing in it is ever deleted
//! because it looks wrong.
//!
//! ```text
//! FORMAT       the version of everything below
//! FORMAT-N     empty; its name repeats that version, which tells a flipped bit from a later release
//! store/       the engine's files, and the WAL's
//! store/DAMAGE left by a run that met corruption, for the next one to act on
//! store/DROPPED empty; a hint to the next run that deleted ranges are worth a compaction
//! store/LOST   the rows that damage has destroyed, until the protocol has taken note
//! store/RESERVE* room that no other program can take
//! store/ROLLED-BACK says that the WAL has lost its end, until the protocol has taken note
//! store/SYNCED how far the WAL is known to have been synced
//! store/WIPE   left by a node that has handed everything over, until its files are deleted
//! LEFT         some peers of the ring that the node has left
//! damaged-N/   a former store/, kept for a person to look at
//! ```

use std::fs::{DirBuilder, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use fs_err::{self as fs, File};
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use torc_protocol::formats::{DISK as FORMAT, OLDEST_DISK};

use crate::device_file::is_bad_sector;
use crate::lost::{LOST_DRAFT, LOST_FILE, ROLLBACK_NOTE};
use crate::open_error::OpenError;
use crate::reserve::BALLAST_FILE;
use crate::small_files::{mend_flipped_bit, write_durably};
use crate::wal_reserve::{self, WalReserve};
use crate::{bad_sectors, manifest, parity};

const FORMAT_FILE: &str = "FORMAT";
const FORMAT_DRAFT: &str = "FORMAT.new";
const FORMAT_PREFIX: &str = "torc data format ";
const DAMAGE_NOTE: &str = "DAMAGE";
pub(crate) const DROPPED_NOTE: &str = "DROPPED";
const OWNER_ONLY: u32 = 0o700;

#[derive(Debug)]
pub struct Folder {
    pub(crate) path: PathBuf,
    /// Holds the lock, which the kernel releases however the process ends.
    directory: File,
    pub(crate) restart: Option<fn()>,
}

impl Folder {
    /// Whether a node has ever run in `path`.
    pub fn exists(path: &Path) -> bool {
        path.join(FORMAT_FILE).exists()
    }

    /// Whether to [`claim`](Self::claim) it would raise its format.
    pub fn is_of_earlier_release(path: &Path) -> bool {
        fs::read(path.join(FORMAT_FILE)).is_ok_and(|text| check_format(&text).is_ok_and(|it| it < FORMAT))
    }

    /// Takes `path` for this process, creating it if need be. A refused folder is left as it was.
    pub fn claim(path: &Path) -> Result<Self, OpenError> {
        DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(path)?;
        let folder = Self { path: path.canonicalize()?, directory: File::open(path)?, restart: None };
        folder.directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::InUse,
            TryLockError::Error(error) => error.into(),
        })?;
        if let Some(format) = (OLDEST_DISK..=FORMAT).find(|&format| folder.echo_of(format).exists())
            && Self::exists(path)
        {
            match mend_flipped_bit(&path.join(FORMAT_FILE), &text_of(format)) {
                Ok(true) => tracing::warn!("corrected a flipped bit in {FORMAT_FILE}"),
                Ok(false) => {}
                Err(error) if is_bad_sector(&error) => folder.write_format()?,
                Err(error) => return Err(error.into()),
            }
        }
        match fs::read(path.join(FORMAT_FILE)) {
            // An earlier release must not open what this one has written to.
            Ok(text) if check_format(&text)? < FORMAT => folder.write_format()?,
            Ok(_) => {}
            Err(error) if error.kind() == io::ErrorKind::NotFound => folder.initialize()?,
            Err(error) => return Err(error.into()),
        }
        // A disk without room for it must not keep the node from starting.
        if File::create_new(folder.echo_of(FORMAT)).is_ok() {
            folder.sync()?;
        }
        folder.finish_wipe()?;
        Ok(folder)
    }

    /// A store that cannot go on, but that a new start would mend, calls this in place of ending the process.
    pub fn restarting_with(mut self, restart: fn()) -> Self {
        self.restart = Some(restart);
        self
    }

    fn initialize(&self) -> Result<(), OpenError> {
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name();
            if name != "lost+found" && name != FORMAT_DRAFT {
                return Err(OpenError::Foreign);
            }
        }
        self.write_format()
    }

    fn write_format(&self) -> Result<(), OpenError> {
        // An earlier release would otherwise take the new number for its own with a flipped bit.
        for echo in (OLDEST_DISK..FORMAT).map(|format| self.echo_of(format)).filter(|echo| echo.exists()) {
            fs::remove_file(echo)?;
            self.sync()?;
        }
        let draft = self.path.join(FORMAT_DRAFT);
        match write_durably(&draft, text_of(FORMAT)).map_err(OpenError::from) {
            Err(error) if error.is_lack_of_room() && WalReserve::open(&self.store()).give_away(&draft)? => {
                // Emptying it first would give its blocks to whoever fills the disk.
                let mut file = File::options().write(true).open(&draft)?;
                file.write_all(text_of(FORMAT).as_bytes())?;
                file.set_len(text_of(FORMAT).len() as u64)?;
                file.sync_all()?;
            }
            written => written?,
        }
        fs::rename(draft, self.path.join(FORMAT_FILE))?;
        self.sync()?;
        if let Some(parent) = self.path.parent() {
            File::open(parent)?.sync_all()?;
        }
        Ok(())
    }

    fn echo_of(&self, format: u32) -> PathBuf {
        self.path.join(format!("{FORMAT_FILE}-{format}"))
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    pub(crate) fn store(&self) -> PathBuf {
        self.path.join("store")
    }

    /// The data folder itself may be one that the operator has made, and keeps the mode that it was given.
    pub(crate) fn make_private_store(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(self.store())?;
        if fs::metadata(self.store())?.permissions().mode() & 0o777 & !OWNER_ONLY != 0
            && let Err(error) = fs::set_permissions(self.store(), Permissions::from_mode(OWNER_ONLY))
        {
            // Some file systems have no modes.
            tracing::warn!("other users may be able to read {}: {error}", self.store().display());
        }
        Ok(())
    }

    /// Takes RocksDB's own lock ahead of RocksDB, for file systems that do not honour `flock`. The lock belongs to the whole
    /// process, so to close this file would release it for RocksDB too.
    pub(crate) fn lock_store(&self) -> Result<File, OpenError> {
        let file = File::options().append(true).create(true).open(self.store().join("LOCK"))?;
        let (l_type, l_whence) = (libc::F_WRLCK as _, libc::SEEK_SET as _);
        let whole = libc::flock { l_type, l_whence, l_start: 0, l_len: 0, l_pid: 0 };
        match fcntl(&file, FcntlArg::F_SETLK(&whole)) {
            Ok(_) => Ok(file),
            Err(Errno::EAGAIN | Errno::EACCES) => Err(OpenError::InUse),
            Err(error) => Err(io::Error::from(error).into()),
        }
    }

    /// A first start that was cut short leaves a store with neither tables nor a WAL.
    pub(crate) fn has_used_store(&self) -> io::Result<bool> {
        if !self.store().try_exists()? {
            return Ok(false);
        }
        let files = fs::read_dir(self.store())?.collect::<Result<Vec<_>, _>>()?;
        let holds_rows =
            |name: &str| is_store_file(name) && (name.ends_with(".sst") || name.ends_with(".log"));
        Ok(files.iter().any(|file| file.file_name().to_str().is_some_and(holds_rows)))
    }

    pub(crate) fn note_damage(&self, what: &str) -> io::Result<()> {
        write_durably(&self.store().join(DAMAGE_NOTE), what)?;
        File::open(self.store())?.sync_all()
    }

    pub(crate) fn forget_damage(&self) -> io::Result<()> {
        if self.noted_damage().is_some() {
            fs::remove_file(self.store().join(DAMAGE_NOTE))?;
        }
        File::open(self.store())?.sync_all()
    }

    pub(crate) fn noted_damage(&self) -> Option<String> {
        fs::read_to_string(self.store().join(DAMAGE_NOTE)).ok()
    }

    /// Moves the store out of the way, and says where to.
    pub(crate) fn set_store_aside(&self) -> io::Result<PathBuf> {
        let mut places = (1..).map(|number| self.damaged_store(number));
        let place = places.find(|place| !place.exists()).expect("the numbers do not run out");
        let _ = fs::remove_file(self.store().join(BALLAST_FILE));
        fs::rename(self.store(), &place)?;
        self.sync()?;
        Ok(place)
    }

    pub(crate) fn has_damaged_store(&self) -> bool {
        self.damaged_store(1).exists()
    }

    fn damaged_store(&self, number: u32) -> PathBuf {
        self.path.join(format!("damaged-{number}"))
    }
}

impl Drop for Folder {
    /// Closing is not enough while a child that is being spawned still shares the descriptor.
    fn drop(&mut self) {
        let _ = self.directory.unlock();
    }
}

/// Whether the engine or the WAL makes files of this name.
pub(crate) fn is_store_file(name: &str) -> bool {
    const FIXED: &[&str] = &[
        parity::DRAFT,
        manifest::PINNED,
        manifest::PINNED_DRAFT,
        BALLAST_FILE,
        bad_sectors::PROBE,
        LOST_FILE,
        LOST_DRAFT,
        ROLLBACK_NOTE,
        "CURRENT",
        "IDENTITY",
        "LOCK",
        "LOG",
        "changes.spare",
        "SYNCED",
        DAMAGE_NOTE,
        DROPPED_NOTE,
    ];
    const AROUND_A_NUMBER: [(&str, &str); 10] = [
        (wal_reserve::PREFIX, ""),
        ("", ".sst"),
        ("", ".values"),
        ("", ".log"),
        ("", ".dbtmp"),
        ("changes-", ".log"),
        ("LOG.old.", ""),
        ("MANIFEST-", ""),
        ("OPTIONS-", ""),
        ("OPTIONS-", ".dbtmp"),
    ];
    let name = name.strip_suffix(parity::SUFFIX).unwrap_or(name);
    let is_numbered = |&(prefix, suffix): &(&str, &str)| {
        let number = name.strip_prefix(prefix).and_then(|rest| rest.strip_suffix(suffix));
        number
            .is_some_and(|number| number.len() >= 6 && number.bytes().all(|digit| digit.is_ascii_hexdigit()))
    };
    FIXED.contains(&name) || AROUND_A_NUMBER.iter().any(is_numbered)
}

fn text_of(format: u32) -> String {
    format!("{FORMAT_PREFIX}{format}\n")
}

fn check_format(text: &[u8]) -> Result<u32, OpenError> {
    let text = String::from_utf8_lossy(text);
    match text.trim_end().strip_prefix(FORMAT_PREFIX).and_then(|number| number.parse().ok()) {
        Some(format @ OLDEST_DISK..=FORMAT) => Ok(format),
        Some(other) if other > FORMAT => Err(OpenError::TooNew(other)),
        Some(other) => Err(OpenError::TooOld(other)),
        None => Err(OpenError::Foreign),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn belongs_to_one_holder_at_a_time() {
        let dir = tempfile::tempdir().unwrap();
        let first = Folder::claim(dir.path()).unwrap();
        assert!(matches!(Folder::claim(dir.path()), Err(OpenError::InUse)));
        drop(first);
        Folder::claim(dir.path()).unwrap();
    }

    #[test]
    fn keeps_other_users_from_the_rows() {
        let is_private = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o077 == 0;
        let dir = tempfile::tempdir().unwrap();
        let (data, store) = (dir.path().join("data"), dir.path().join("data/store"));
        let open = || drop(crate::DiskStore::open(Folder::claim(&data).unwrap()).unwrap());
        open();
        assert!(is_private(&data) && is_private(&store));

        fs::set_permissions(&store, Permissions::from_mode(0o755)).unwrap();
        open();
        assert!(is_private(&store));
    }

    #[test]
    fn leaves_somebody_elses_files_alone() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("thesis.tex"), "").unwrap();
        assert!(matches!(Folder::claim(dir.path()), Err(OpenError::Foreign)));
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    }

    #[test]
    fn any_one_bit_of_the_format_may_flip() {
        let dir = tempfile::tempdir().unwrap();
        let (path, text) = (dir.path().join(FORMAT_FILE), text_of(FORMAT));
        Folder::claim(dir.path()).unwrap();
        for bit in 0..8 * text.len() {
            let mut bytes = text.clone().into_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, bytes).unwrap();
            Folder::claim(dir.path()).unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), text);
        }
    }

    #[test]
    fn refuses_another_format_and_leaves_it_untouched() {
        for (format, complaint) in [(OLDEST_DISK - 1, "too old"), (FORMAT + 1, "too new")] {
            let (dir, text) = (tempfile::tempdir().unwrap(), format!("{FORMAT_PREFIX}{format}\n"));
            fs::write(dir.path().join(FORMAT_FILE), &text).unwrap();
            assert!(Folder::claim(dir.path()).unwrap_err().to_string().contains(complaint));
            assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
            assert_eq!(fs::read_to_string(dir.path().join(FORMAT_FILE)).unwrap(), text);
        }
    }
}
