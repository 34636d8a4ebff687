//! Keeps the node's [`BootToken`] in a file in memory, which outlives the process but not the boot.
//!
//! With it a node that was killed or stopped can show that its disk is no old copy. Where there is no such file the
//! node works all the same, but after a restart it counts for less until it has caught up.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use nix::fcntl::OFlag;
use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
use nix::unistd::geteuid;
use torc_protocol::BootToken;
use torc_protocol::identity::Incarnation;
use xxhash_rust::xxh3::xxh3_128;

const MEMORY: &str = "/dev/shm";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// It is locked for as long as it is open.
pub struct TokenFile(File);

impl TokenFile {
    /// Opens the file that belongs to the data folder in this boot.
    pub fn open(data: &Path) -> io::Result<Self> {
        let name = [&fs::read(BOOT_ID)?, data.canonicalize()?.as_os_str().as_bytes()].concat();
        let path = Path::new(MEMORY).join(format!("torc-{:032x}", xxh3_128(&name)));
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlag::O_NOFOLLOW.bits());
        let file = options.open(path)?;

        // Anyone may create files there.
        let metadata = file.metadata()?;
        if metadata.uid() != geteuid().as_raw() || metadata.mode() & 0o077 != 0 {
            return Err(io::Error::other("another user can write to the file"));
        }
        if fstatfs(&file)?.filesystem_type() != TMPFS_MAGIC {
            return Err(io::Error::other(format!("{MEMORY} is not in memory")));
        }
        file.try_lock()?;
        // Takes the room now, so that no later write can fail for lack of it.
        if metadata.len() == 0 {
            file.write_all_at(&[0; 16], 0)?;
        }
        Ok(Self(file))
    }

    /// A new file gives a token that no disk matches.
    pub fn read(&self) -> Option<BootToken> {
        let mut numbers = [[0; 8]; 2];
        self.0.read_exact_at(numbers.as_flattened_mut(), 0).ok()?;
        let [run, position] = numbers.map(u64::from_le_bytes);
        Some(BootToken { run: Incarnation(run), position })
    }

    /// A node that went on with a stale token could later pass on an old copy of its disk, so a failure is fatal.
    pub fn note(&self, token: BootToken) {
        let numbers = [token.run.0, token.position].map(u64::to_le_bytes);
        if let Err(error) = self.0.write_all_at(numbers.as_flattened(), 0) {
            tracing::error!(%error, "cannot write the boot token in {MEMORY}");
            std::process::exit(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_outlives_its_holder_and_has_only_one_at_a_time() {
        let folder = tempfile::tempdir().unwrap();
        let token = BootToken { run: Incarnation(7), position: 9 };
        let first = TokenFile::open(folder.path()).unwrap();
        first.note(token);
        assert!(TokenFile::open(folder.path()).is_err());
        drop(first);
        assert_eq!(TokenFile::open(folder.path()).unwrap().read(), Some(token));
    }
}
