//! All that a gateway keeps: which ring and era it belongs to, and where some members are.
//!
//! Those few rows live in memory, and each sync copies them to one file, if the gateway has a folder. Nobody relies
//! on that file. Without it, a gateway begins again from its seeds.

use std::cell::RefCell;
use std::fs::{self, File, TryLockError};
use std::io;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, ReentrantMutex};
use torc_protocol::formats::{DISK, OLDEST_DISK};
use torc_protocol::keys::Direction;
use torc_protocol::memory_store::Memory;
use torc_protocol::store::{Change, Store, Table, Visitor};
use torc_storage::OpenError;

use crate::{Error, checksummed, has_data};

const FILE: &str = "GATEWAY";

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

/// Clones share the rows, which so outlast a run even without a folder.
#[derive(Clone, Default)]
pub struct GatewayStore {
    /// The visitor of a scan may read further rows.
    rows: Arc<ReentrantMutex<RefCell<Memory>>>,
    file: Option<Arc<SavedRows>>,
}

struct SavedRows {
    path: PathBuf,
    is_failing: Mutex<bool>,
    _lock: File,
}

impl GatewayStore {
    pub fn exists(folder: &Path) -> bool {
        folder.join(FILE).exists()
    }

    pub fn open(folder: &Path) -> Result<Self, Error> {
        if has_data(folder) {
            return Err(Error::GatewayInFolderOfNode(folder.into()));
        }
        let unusable = |error| Error::Data(folder.into(), error);
        let lock = lock(folder).map_err(unusable)?;
        let path = folder.join(FILE);
        let rows = match fs::read(&path) {
            Ok(bytes) => decode(&bytes).unwrap_or_else(|| {
                tracing::warn!(
                    "{} is damaged or of another format; only the seeds are known",
                    path.display()
                );
                Rows::new()
            }),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Rows::new(),
            Err(error) => return Err(unusable(error.into())),
        };
        let file = SavedRows { path, is_failing: false.into(), _lock: lock };
        let mut store = Self { rows: Arc::default(), file: Some(file.into()) };
        let put = |(key, value): (_, Vec<u8>)| Change::Put { table: Table::Meta, key, value: value.into() };
        store.write(rows.into_iter().map(put).collect());
        Ok(store)
    }

    /// A disk that is full or broken must not stop the gateway.
    pub fn sync(&self) {
        let Some(file) = &self.file else { return };
        let mut is_failing = file.is_failing.lock();
        let outcome = torc_tls::files::write(&file.path, &self.encode());
        if let Err(error) = &outcome
            && !*is_failing
        {
            tracing::warn!("{error:#}; after a restart, this gateway may know only its seeds");
        }
        *is_failing = outcome.is_err();
    }

    fn encode(&self) -> Vec<u8> {
        let mut rows = Rows::new();
        self.scan(Table::Meta, &[], None, Direction::Ascending, &mut |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        });
        checksummed::encode(&(DISK, rows))
    }
}

fn lock(folder: &Path) -> Result<File, OpenError> {
    fs::create_dir_all(folder)?;
    let directory = File::open(folder)?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(TryLockError::WouldBlock) => Err(OpenError::InUse),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

fn decode(bytes: &[u8]) -> Option<Rows> {
    let (format, rows) = checksummed::decode(bytes)?;
    (OLDEST_DISK..=DISK).contains::<u32>(&format).then_some(rows)
}

impl Store for GatewayStore {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.rows.lock().borrow().get(table, key)
    }

    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, direction: Direction, visit: Visitor) {
        self.rows.lock().borrow().scan(table, start, end, direction, visit);
    }

    fn write(&mut self, batch: Vec<Change>) {
        self.rows.lock().borrow_mut().write(batch);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn synced_rows_come_back_and_a_damaged_file_gives_none() {
        let folder = tempfile::tempdir().unwrap();
        let open = || GatewayStore::open(folder.path());
        let mut store = open().unwrap();
        store.write(vec![Change::Put { table: Table::Meta, key: b"k".into(), value: "v".into() }]);
        store.sync();
        assert!(matches!(open(), Err(Error::Data(_, OpenError::InUse))));
        drop(store);
        assert_eq!(open().unwrap().get(Table::Meta, b"k").unwrap(), "v");

        let mut bytes = fs::read(folder.path().join(FILE)).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(folder.path().join(FILE), bytes).unwrap();
        assert_eq!(open().unwrap().get(Table::Meta, b"k"), None);
    }
}
