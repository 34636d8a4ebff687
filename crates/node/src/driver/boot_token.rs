//! Keeps the node's [`BootToken`] in a file in memory, which outlives the process but not the boot.
//!
//! With it a node that was killed or stopped can show that its disk is no old copy. Where there is no such file the
//! node works all the same, but after a restart it counts for less until it has caught up.

use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use nix::fcntl::OFlag;
use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
use nix::unistd::geteuid;
use parking_lot::Mutex;
use torc_protocol::BootToken;
use torc_protocol::identity::Incarnation;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::birth::{self, LASTING_FILE};

const MEMORY: &str = "/dev/shm";
pub const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const PREFIX: &str = "torc-";
/// The path of the data folder follows the token.
const TOKEN_BYTES: usize = 16;
/// A folder that seems gone may only be unmounted, or in another container, so its token is kept for this long.
const KEEP_ORPHANS: Duration = Duration::from_secs(3600);
const LOOK_FOR_DELETION_EVERY: Duration = Duration::from_secs(1);

/// It is locked for as long as it is open.
pub struct TokenFile {
    path: PathBuf,
    folder: PathBuf,
    /// Those of the data folder and of a file in it, as they were when this run began.
    data_births: [u64; 2],
    generation: u64,
    open: Mutex<OpenFile>,
}

struct OpenFile {
    file: File,
    /// It is mixed into the token's run, so that the token is void once it or the data has been put back file by file, or
    /// the machine has begun another generation.
    births: u64,
}

impl TokenFile {
    /// Opens the file that belongs to the data folder in this boot, and has a task put it back whenever it is deleted.
    pub fn keep(data: &Path, generation: u64) -> io::Result<Arc<Self>> {
        remove_orphans(Path::new(MEMORY), KEEP_ORPHANS);
        let token = Arc::new(Self::open_in(Path::new(MEMORY), data, generation)?);
        tokio::spawn(guard(Arc::downgrade(&token)));
        Ok(token)
    }

    fn open_in(memory: &Path, data: &Path, generation: u64) -> io::Result<Self> {
        let folder = data.canonicalize()?;
        let name = xxh3_128(&[&fs::read(BOOT_ID)?, folder.as_os_str().as_bytes()].concat());
        let path = memory.join(format!("{PREFIX}{name:032x}"));
        let data_births = [folder.metadata(), folder.join(LASTING_FILE).metadata()]
            .map(|it| birth::of(it).unwrap_or_default());
        let open = OpenFile::at(&path, &folder, data_births, generation)?.into();
        Ok(Self { path, folder, data_births, generation, open })
    }

    /// A new file gives a token that no disk matches.
    pub fn read(&self) -> Option<BootToken> {
        self.open.lock().read()
    }

    pub fn note(&self, token: BootToken) {
        self.open.lock().write(token);
    }

    /// Says whether the file had been deleted, as systemd does to an ordinary user's at logout.
    ///
    /// One that has merely been renamed is kept up to date instead, since it could come back.
    fn put_back(&self) -> io::Result<bool> {
        let mut open = self.open.lock();
        if open.file.metadata()?.nlink() > 0 {
            return Ok(false);
        }
        let token = open.read();
        *open = OpenFile::at(&self.path, &self.folder, self.data_births, self.generation)?;
        token.into_iter().for_each(|token| open.write(token));
        Ok(true)
    }
}

impl Drop for TokenFile {
    fn drop(&mut self) {
        _ = self.put_back();
    }
}

/// The file is in memory, so none of this waits for a disk.
async fn guard(token: Weak<TokenFile>) {
    let mut has_warned = false;
    while let Some(outcome) = token.upgrade().map(|token| token.put_back()) {
        match &outcome {
            Ok(true) => tracing::warn!("the boot token in {MEMORY} was deleted, and has been put back"),
            Err(error) if !has_warned => {
                tracing::warn!(%error, "the boot token was deleted; a restart will count as a power cut");
            }
            _ => {}
        }
        has_warned = outcome.is_err();
        tokio::time::sleep(LOOK_FOR_DELETION_EVERY).await;
    }
}

impl OpenFile {
    fn at(path: &Path, folder: &Path, [first, second]: [u64; 2], generation: u64) -> io::Result<Self> {
        let file = Self::lock(path, true)?;
        // Takes the room now, so that no later write can fail for lack of it.
        if file.metadata()?.len() == 0 {
            file.write_all_at(&[&[0; TOKEN_BYTES], folder.as_os_str().as_bytes()].concat(), 0)?;
        }
        let births = [first, second, birth::of(file.metadata()).unwrap_or_default()].map(u64::to_le_bytes);
        Ok(Self { file, births: xxh3_64(births.as_flattened()) ^ generation })
    }

    fn lock(path: &Path, may_create: bool) -> io::Result<File> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(may_create).mode(0o600).custom_flags(OFlag::O_NOFOLLOW.bits());
        let file = options.open(path)?;

        // Anyone may create files there.
        let metadata = file.metadata()?;
        if metadata.uid() != geteuid().as_raw() || metadata.mode() & 0o077 != 0 {
            return Err(io::Error::other("another user can write to the file"));
        }
        if fstatfs(&file)?.filesystem_type() != TMPFS_MAGIC {
            return Err(io::Error::other(format!("{MEMORY} is not in memory")));
        }
        file.try_lock()
            .map_err(|_| io::Error::other("a node whose data folder has the same path holds it"))?;
        Ok(file)
    }

    fn read(&self) -> Option<BootToken> {
        let mut numbers = [[0; 8]; 2];
        self.file.read_exact_at(numbers.as_flattened_mut(), 0).ok()?;
        let [run, position] = numbers.map(u64::from_le_bytes);
        Some(BootToken { run: Incarnation(run ^ self.births), position })
    }

    /// A node that went on with a stale token could later pass on an old copy of its disk, so a failure is fatal.
    fn write(&self, token: BootToken) {
        let numbers = [token.run.0 ^ self.births, token.position].map(u64::to_le_bytes);
        if let Err(error) = self.file.write_all_at(numbers.as_flattened(), 0) {
            tracing::error!(%error, "cannot write the boot token in {MEMORY}");
            std::process::exit(1);
        }
    }
}

/// Removes this user's tokens whose data folders have been deleted. A failure only leaves a small file behind.
fn remove_orphans(memory: &Path, least_age: Duration) {
    let Ok(entries) = fs::read_dir(memory) else { return };
    for entry in entries.flatten() {
        if entry.file_name().as_bytes().starts_with(PREFIX.as_bytes()) {
            let _ = remove_if_orphaned(&entry.path(), least_age);
        }
    }
}

fn remove_if_orphaned(path: &Path, least_age: Duration) -> io::Result<()> {
    let metadata = path.symlink_metadata()?;
    let age = metadata.modified()?.elapsed().unwrap_or_default();
    if !metadata.is_file() || metadata.uid() != geteuid().as_raw() || age < least_age {
        return Ok(());
    }
    // It is locked only once it is known to be an orphan, since a node that finds its token locked does without.
    let bytes = fs::read(path)?;
    let folder = Path::new(OsStr::from_bytes(bytes.get(TOKEN_BYTES..).unwrap_or_default()));
    if folder.is_absolute() && !folder.try_exists()? {
        let _unused_by_any_node = OpenFile::lock(path, false)?;
        fs::remove_file(path)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_documented_container_keeps_its_token_from_one_start_to_the_next() {
        let guide = include_str!("../../../../docs/use/joining.md");
        let command = guide.lines().find(|line| line.starts_with("docker run --detach")).unwrap();
        assert!(command.contains(&format!("--volume {MEMORY}:{MEMORY} ")), "{command}");
    }

    #[test]
    fn a_token_outlives_its_holder_and_has_only_one_at_a_time() {
        let [memory, folder] = [(); 2].map(|()| tempfile::tempdir_in(MEMORY).unwrap());
        let token = BootToken { run: Incarnation(7), position: 9 };
        let first = TokenFile::open_in(memory.path(), folder.path(), 0).unwrap();
        first.note(token);
        assert!(TokenFile::open_in(memory.path(), folder.path(), 0).is_err());
        drop(first);
        assert_eq!(TokenFile::open_in(memory.path(), folder.path(), 0).unwrap().read(), Some(token));
    }

    #[test]
    fn a_deleted_token_is_put_back_and_a_renamed_one_stays_current() {
        let [memory, folder] = [(); 2].map(|()| tempfile::tempdir_in(MEMORY).unwrap());
        let open = || TokenFile::open_in(memory.path(), folder.path(), 0).unwrap();
        let at = |position| BootToken { run: Incarnation(7), position };
        let running = open();
        let (path, aside) = (running.path.clone(), memory.path().join("aside"));
        running.note(at(1));
        fs::remove_file(&path).unwrap();
        assert!(running.put_back().unwrap());
        assert_eq!(running.read(), Some(at(1)));

        fs::rename(&path, &aside).unwrap();
        assert!(!running.put_back().unwrap());
        running.note(at(2));
        drop(running);
        fs::rename(&aside, &path).unwrap();
        assert_eq!(open().read(), Some(at(2)));
    }

    #[test]
    fn a_token_does_not_fit_a_copy_that_is_put_in_its_folders_place() {
        let [memory, parent] = [(); 2].map(|()| tempfile::tempdir_in(MEMORY).unwrap());
        let folder = parent.path().join("data");
        fs::create_dir(&folder).unwrap();
        let token = BootToken { run: Incarnation(7), position: 9 };
        TokenFile::open_in(memory.path(), &folder, 0).unwrap().note(token);
        // Files are stamped with a coarse clock.
        std::thread::sleep(Duration::from_millis(50));
        fs::remove_dir(&folder).and_then(|()| fs::create_dir(&folder)).unwrap();
        let knows_births = folder.metadata().unwrap().created().is_ok();
        assert_eq!(
            TokenFile::open_in(memory.path(), &folder, 0).unwrap().read() != Some(token),
            knows_births
        );
    }

    /// Writes a file anew with the same bytes, and says whether the token is void exactly if that can be seen.
    fn is_void_after_restoring(which: impl Fn(&Path, &Path) -> PathBuf) -> bool {
        let [memory, folder] = [(); 2].map(|()| tempfile::tempdir_in(MEMORY).unwrap());
        let (memory, folder) = (memory.path(), folder.path());
        fs::create_dir(folder.join("store")).and_then(|()| fs::write(folder.join(LASTING_FILE), "")).unwrap();
        let token = BootToken { run: Incarnation(7), position: 9 };
        TokenFile::open_in(memory, folder, 0).unwrap().note(token);
        // Files are stamped with a coarse clock.
        std::thread::sleep(Duration::from_millis(50));
        let (path, copy) = (which(memory, folder), folder.join("copy"));
        fs::copy(&path, &copy).and_then(|_| fs::rename(&copy, &path)).unwrap();
        let knows_births = path.metadata().unwrap().created().is_ok();
        (TokenFile::open_in(memory, folder, 0).unwrap().read() != Some(token)) == knows_births
    }

    #[test]
    fn a_token_does_not_fit_files_that_are_restored_inside_its_folder() {
        assert!(is_void_after_restoring(|_, folder| folder.join(LASTING_FILE)));
    }

    /// A container's checkpoint brings it back like that, perhaps together with a whole volume.
    #[test]
    fn a_token_that_is_restored_as_a_file_is_void() {
        assert!(is_void_after_restoring(|memory, _| fs::read_dir(memory)
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
            .path()));
    }

    #[test]
    fn only_an_old_and_unused_token_of_a_deleted_folder_is_removed() {
        let memory = tempfile::tempdir_in(MEMORY).unwrap();
        let [kept, deleted, in_use] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let [_, _, _running] =
            [&kept, &deleted, &in_use].map(|it| TokenFile::open_in(memory.path(), it.path(), 0).unwrap());
        drop([deleted, in_use]);
        let left_after = |least_age| {
            remove_orphans(memory.path(), least_age);
            fs::read_dir(&memory).unwrap().count()
        };
        assert_eq!([left_after(KEEP_ORPHANS), left_after(Duration::ZERO)], [3, 2]);
    }
}
