//! Prepares a folder as the first of a new ring. A node that starts never does this, since it cannot tell an empty
//! folder that is new from one that has lost a ring's data.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use torc_storage::{Folder, Sizes};
use xxhash_rust::xxh3::xxh3_64;

use crate::driver::{BOOT_ID, birth};
use crate::start::open_store;
use crate::{Error, Settings, Surroundings, memory};

/// An empty file that goes once the ring has begun, so that any tool which puts a copy back has to create it anew.
const PERMIT_FILE: &str = "MAY-FOUND";

/// Only its last write makes the folder a founder's, so after a crash it either has succeeded or can be repeated.
pub fn found(settings: &Settings, replicas: u8) -> Result<(), Error> {
    let data = settings.data().expect("only a member founds");
    settings.addresses.check(true)?;
    let in_use = || Error::NotEmpty(data.into());
    let surroundings = Surroundings::recall(Some(data));
    // Opening the store could change it, so what shows without that is looked at first.
    if surroundings.known.lock().ring.is_some() || Folder::is_of_earlier_release(data) {
        return Err(in_use());
    }
    let store = open_store(data, Sizes::for_memory(memory::budget(settings.memory)))?;
    let has_left = || store.former_peers().map_or(true, |peers| !peers.is_empty());
    if !store.is_blank() || store.replaces_damaged() || has_left() {
        return Err(in_use());
    }
    File::create(data.join(PERMIT_FILE))?.sync_all()?;
    let mut known = surroundings.known.lock();
    known.site = Some(settings.location.site.to_string());
    known.birth_at_founding = birth_of(data).map(|birth| birth ^ this_boot());
    drop(known);
    surroundings.save();

    let syncer = store.syncer();
    torc_protocol::found(Box::new(store), replicas, getrandom::u64().map_err(io::Error::other)?);
    syncer.sync();
    Ok(())
}

/// Whether these are other files than [`found`] has prepared. The originals may have begun the ring since.
/// A folder that cannot show which it has is taken for a copy. So is one from an earlier boot or another machine, since a
/// snapshot of a whole volume keeps the files' births.
pub(crate) fn is_copy(data: &Path, surroundings: &Surroundings) -> bool {
    !is_original(surroundings.known.lock().birth_at_founding, birth_of(data), this_boot())
}

/// Release 0.2.0 noted no boot.
fn is_original(noted: Option<u64>, birth: Option<u64>, boot: u64) -> bool {
    noted.zip(birth).is_some_and(|(noted, birth)| [birth ^ boot, birth].contains(&noted))
}

/// It is the same in all the containers of a machine. A node that cannot read it does not start.
fn this_boot() -> u64 {
    xxh3_64(&fs::read(BOOT_ID).unwrap_or_default())
}

/// To be called once the disk says that the node belongs to a ring.
pub(crate) fn end(data: &Path) {
    // Only a founder has it, and only until its first such call.
    _ = fs::remove_file(data.join(PERMIT_FILE));
}

/// Any file system's word will do, since to be taken for a copy costs a founder no data. Where there are no births, the
/// time of the inode's last change cannot be copied either.
fn birth_of(data: &Path) -> Option<u64> {
    let metadata = data.join(PERMIT_FILE).metadata().ok()?;
    let changed = metadata.ctime() as u64 * 1_000_000_000 + metadata.ctime_nsec() as u64;
    Some(birth::of(Ok(metadata)).unwrap_or(changed))
}
