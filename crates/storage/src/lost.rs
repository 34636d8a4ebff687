//! The rows that damage has destroyed. They are listed in a file from before the store is changed on their account, until
//! the protocol has durably taken note of them. Another file says likewise that the WAL has lost its end.

use std::io::{self, ErrorKind};
use std::path::Path;

use fs_err::{self as fs, File};
use torc_protocol::store::{LostRows, Table};
use xxhash_rust::xxh3::xxh3_64;

use crate::open_error::OpenError;
use crate::small_files::write_durably;

pub const LOST_FILE: &str = "LOST";
pub const LOST_DRAFT: &str = "LOST.new";
pub const ROLLBACK_NOTE: &str = "ROLLED-BACK";

pub fn read(store: &Path) -> Result<Vec<LostRows>, OpenError> {
    let bytes = match fs::read(store.join(LOST_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        bytes => bytes?,
    };
    let list = bytes.split_first_chunk().filter(|(checksum, list)| **checksum == xxh3_64(list).to_le_bytes());
    let lost = list.and_then(|(_, list)| postcard::from_bytes(list).ok());
    lost.ok_or_else(|| OpenError::Unsalvageable("its list of lost rows is damaged too".into()))
}

pub fn add(store: &Path, more: &[LostRows]) -> Result<(), OpenError> {
    let list = postcard::to_stdvec(&[&read(store)?, more].concat()).expect("it is plain data");
    write_durably(&store.join(LOST_DRAFT), [&xxh3_64(&list).to_le_bytes()[..], &list].concat())?;
    fs::rename(store.join(LOST_DRAFT), store.join(LOST_FILE))?;
    Ok(File::open(store)?.sync_all()?)
}

pub fn note_rollback(store: &Path) -> io::Result<()> {
    write_durably(&store.join(ROLLBACK_NOTE), "")?;
    File::open(store)?.sync_all()
}

pub fn is_rolled_back(store: &Path) -> io::Result<bool> {
    store.join(ROLLBACK_NOTE).try_exists()
}

pub fn forget(store: &Path) -> io::Result<()> {
    for file in [LOST_FILE, ROLLBACK_NOTE].map(|name| store.join(name)) {
        if file.try_exists()? {
            fs::remove_file(file)?;
        }
    }
    File::open(store)?.sync_all()
}

pub fn includes(lost: &[LostRows], table: Table, key: &[u8]) -> bool {
    lost.iter()
        .any(|it| it.table == table && *it.start <= *key && it.end.as_deref().is_none_or(|end| key < end))
}
