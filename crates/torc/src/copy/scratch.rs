//! Folders for sorting, which may fill much of a disk. Only `kill -9` leaves one behind, and the next command
//! that needs one removes it.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use nix::unistd::geteuid;
use tokio::time::{Instant, sleep};

use super::signals;

const CLOSING_TIME: Duration = Duration::from_secs(10);
/// A file in each folder, which is locked from before it has this name until its command ends.
const IN_USE: &str = "IN-USE";

/// Dropping it removes it.
pub struct Scratch(pub PathBuf, #[expect(dead_code, reason = "it holds the lock")] File);

impl Scratch {
    pub fn new(parent: &Path, prefix: &str) -> io::Result<Self> {
        signals::catch()?;
        remove_abandoned(parent, prefix);
        let mut folders = folders();
        let private = Permissions::from_mode(0o700);
        let folder = tempfile::Builder::new().prefix(prefix).permissions(private).tempdir_in(parent)?;
        let lock = tempfile::NamedTempFile::new_in(&folder)?;
        lock.as_file().lock()?;
        let lock = lock.persist(folder.path().join(IN_USE))?;
        let path = folder.keep();
        folders.push(path.clone());
        Ok(Self(path, lock))
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        folders().extract_if(.., |path| *path == self.0).for_each(remove);
    }
}

/// Runs a command whose threads may still be reading their folders when it ends.
pub async fn removed_after<T>(command: impl Future<Output = T>) -> T {
    let outcome = command.await;
    // RocksDB aborts a process that exits while another thread is using it.
    let deadline = Instant::now() + CLOSING_TIME;
    while !folders().is_empty() && Instant::now() < deadline {
        sleep(CLOSING_TIME / 1000).await;
    }
    remove_all();
    outcome
}

pub(super) fn remove_all() {
    folders().drain(..).for_each(remove);
}

fn folders() -> MutexGuard<'static, Vec<PathBuf>> {
    static FOLDERS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
    FOLDERS.lock().expect("nothing panics with it")
}

fn remove_abandoned(parent: &Path, prefix: &str) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes())
            && entry.metadata().is_ok_and(|it| it.is_dir() && it.uid() == geteuid().as_raw())
            && File::open(entry.path().join(IN_USE)).is_ok_and(|lock| lock.try_lock_shared().is_ok())
        {
            remove(entry.path());
        }
    }
}

/// Another thread may be adding files.
fn remove(folder: PathBuf) {
    for _ in 0..8 {
        if !fs::remove_dir_all(&folder).is_err_and(|error| error.kind() == ErrorKind::DirectoryNotEmpty) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_folder_of_a_killed_command_is_removed_and_no_other() {
        let parent = tempfile::tempdir().unwrap();
        let in_use = Scratch::new(parent.path(), "sorted-").unwrap();
        let [killed, foreign] = ["sorted-killed", "sorted-by-hand"].map(|name| parent.path().join(name));
        [&killed, &foreign].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
        fs::copy(in_use.0.join(IN_USE), killed.join(IN_USE)).unwrap();
        Scratch::new(parent.path(), "sorted-").unwrap();
        assert_eq!([&killed, &foreign, &in_use.0].map(|folder| folder.exists()), [false, true, true]);
    }
}
