//! Deletes the store of a node that has left its ring.
//!
//! A note is synced before the first file goes, and is removed after the last. Whoever claims the folder and finds
//! the note finishes the job, so after a crash there is either the whole store or none of it. Files go by name, and
//! one that torc did not make is left alone.

use std::io;
use std::net::SocketAddr;

use fs_err::{self as fs, File};

use crate::checkpoint::ingest;
use crate::disk::Syncer;
use crate::folder::{Folder, is_store_file};
use crate::open_error::OpenError;
use crate::salvage::{SALVAGED, SCRATCH, remove_folder};
use crate::small_files::write_durably;

const WIPE_NOTE: &str = "WIPE";
const FORMER_PEERS: &str = "LEFT";

impl Syncer {
    /// Closes the store and deletes it. Every other handle to the store must have been dropped.
    /// The folder keeps the addresses of `peers`, so that a node which starts there can join the same ring.
    pub fn wipe(self, peers: &[SocketAddr]) -> Result<(), OpenError> {
        let path = self.0.folder().path.clone();
        self.0.folder().order_wipe(peers)?;
        drop(self);
        match Folder::claim(&path) {
            Ok(folder) if folder.has_damaged_store() => {
                tracing::warn!(
                    "the folders named damaged-N in {} are kept, and still hold data",
                    path.display()
                );
                Ok(())
            }
            claimed => claimed.map(drop),
        }
    }
}

impl Folder {
    fn order_wipe(&self, peers: &[SocketAddr]) -> io::Result<()> {
        if !peers.is_empty() {
            let lines: String = peers.iter().map(|peer| format!("{peer}\n")).collect();
            write_durably(&self.path.join(FORMER_PEERS), &lines)?;
            self.sync()?;
        }
        write_durably(&self.store().join(WIPE_NOTE), "")?;
        File::open(self.store())?.sync_all()
    }

    pub(crate) fn finish_wipe(&self) -> io::Result<()> {
        let note = self.store().join(WIPE_NOTE);
        if !note.try_exists()? {
            return Ok(());
        }
        for entry in fs::read_dir(self.store())? {
            let entry = entry?;
            if entry.file_name().to_str().is_some_and(is_store_file) {
                fs::remove_file(entry.path())?;
            }
        }
        for folder in [SALVAGED, SCRATCH, ingest::SCRATCH] {
            remove_folder(&self.store().join(folder))?;
        }
        let store = File::open(self.store())?;
        store.sync_all()?;
        fs::remove_file(note)?;
        // If the note came back after a power cut, it would take the next node's store with it.
        store.sync_all()
    }

    pub(crate) fn former_peers(&self) -> io::Result<Vec<SocketAddr>> {
        match fs::read_to_string(self.path.join(FORMER_PEERS)) {
            Ok(text) => Ok(text.lines().filter_map(|line| line.parse().ok()).collect()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            Err(error) => Err(error),
        }
    }

    pub(crate) fn forget_former_peers(&self) -> io::Result<()> {
        let file = self.path.join(FORMER_PEERS);
        if file.try_exists()? {
            fs::remove_file(file)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use torc_protocol::store::{Change, Store, Table};

    use super::*;
    use crate::DiskStore;

    fn open(path: &Path) -> DiskStore {
        DiskStore::open(Folder::claim(path).unwrap()).unwrap()
    }

    /// It has been opened twice, so it has rows both in the engine and in the WAL.
    fn used_store(path: &Path) -> Syncer {
        let write = |key: &[u8]| {
            let mut store = open(path);
            store.write(vec![Change::Put { table: Table::Meta, key: key.to_vec(), value: "secret".into() }]);
            store.syncer().sync();
            store.syncer()
        };
        drop(write(b"first"));
        write(b"second")
    }

    fn names(folder: &Path) -> Vec<String> {
        let entries = fs::read_dir(folder).unwrap();
        let mut names: Vec<_> =
            entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
        names.sort();
        names
    }

    #[test]
    fn deletes_all_of_the_store_and_nothing_else() {
        let dir = tempfile::tempdir().unwrap();
        let syncer = used_store(dir.path());
        for theirs in ["thesis.tex", "store/notes.log", "store/LOG.txt"] {
            fs::write(dir.path().join(theirs), "").unwrap();
        }
        let peers = [SocketAddr::from(([192, 0, 2, 1], 2380))];
        syncer.wipe(&peers).unwrap();
        let echo = format!("FORMAT-{}", torc_protocol::formats::DISK);
        assert_eq!(names(dir.path()), ["FORMAT", &echo, "LEFT", "store", "thesis.tex"]);
        assert_eq!(names(&dir.path().join("store")), ["LOG.txt", "notes.log"]);

        let store = open(dir.path());
        assert!(store.is_blank() && !store.replaces_damaged());
        assert_eq!(store.former_peers().unwrap(), peers);
    }

    #[test]
    fn follows_a_store_that_is_linked_to_another_disk() {
        let dir = tempfile::tempdir().unwrap();
        let other_disk = tempfile::tempdir().unwrap();
        drop(Folder::claim(dir.path()).unwrap());
        std::os::unix::fs::symlink(&other_disk, dir.path().join("store")).unwrap();
        used_store(dir.path()).wipe(&[]).unwrap();
        assert!(names(other_disk.path()).is_empty());
    }

    #[test]
    fn the_next_start_finishes_a_wipe_that_was_cut_short_at_any_file() {
        for deleted in 0.. {
            let dir = tempfile::tempdir().unwrap();
            used_store(dir.path()).0.folder().order_wipe(&[]).unwrap();
            let mut files = names(&dir.path().join("store"));
            files.retain(|name| name != WIPE_NOTE);
            let Some(gone) = files.get(..deleted) else { break };
            for name in gone {
                fs::remove_file(dir.path().join("store").join(name)).unwrap();
            }
            let store = open(dir.path());
            assert!(store.is_blank() && !store.replaces_damaged(), "after {gone:?}");
            drop(store);

            drop(used_store(dir.path()));
            assert!(!open(dir.path()).is_blank(), "the next node's store was wiped too");
        }
    }

    #[test]
    fn takes_what_an_interrupted_ingestion_has_left_too() {
        let dir = tempfile::tempdir().unwrap();
        let store = dir.path().join("store");
        drop(open(dir.path()));
        crate::manifest::pin(&store).unwrap();
        fs::create_dir(store.join(ingest::SCRATCH)).unwrap();
        fs::write(store.join(ingest::SCRATCH).join("0.rows"), "rows").unwrap();
        Folder::claim(dir.path()).unwrap().order_wipe(&[]).unwrap();
        Folder::claim(dir.path()).unwrap();
        assert_eq!(fs::read_dir(store).unwrap().count(), 0);
    }
}
