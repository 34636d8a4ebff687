//! Folders for sorting, which may fill much of a disk. Only `kill -9` leaves one behind.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::signals;

const CLOSING_TIME: Duration = Duration::from_secs(10);

/// Dropping it removes it.
pub struct Scratch(pub PathBuf);

impl Scratch {
    pub fn new(parent: &Path, prefix: &str) -> io::Result<Self> {
        signals::catch()?;
        let mut folders = folders();
        let private = Permissions::from_mode(0o700);
        let path = tempfile::Builder::new().prefix(prefix).permissions(private).tempdir_in(parent)?.keep();
        folders.push(path.clone());
        Ok(Self(path))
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

/// Another thread may be adding files.
fn remove(folder: PathBuf) {
    for _ in 0..8 {
        if !fs::remove_dir_all(&folder).is_err_and(|error| error.kind() == ErrorKind::DirectoryNotEmpty) {
            return;
        }
    }
}
