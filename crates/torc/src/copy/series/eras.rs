//! Notes which era a folder follows.
//!
//! Two recoveries can make two rings with the same id and the same revisions. If the folder passes from one to the other, no
//! restore may join their files, so there has to be a gap.

use std::path::Path;

use anyhow::Result;
use torc_protocol::identity::Era;

use super::folder::Folder;
use super::notes;
use super::readings::Readings;
use crate::copy::store::Store;

/// Each note has an era's term and the result of `enter`. A folder without any is in the first era.
const FILE: &str = "eras";

/// Has the folder follow the era of `ring`, and those that come of it. Gives the revision up to which its files may have
/// writes of an era from which this one does not descend, or zero.
pub async fn enter(ring: &mut Store, path: &Path, folder: &Folder) -> Result<i64> {
    let first = (Era::FIRST.term().cast_signed(), 0);
    let (noted, mut foreign_until) = notes::read(&path.join(FILE))?.pop().unwrap_or(first);
    let noted = noted.cast_unsigned();
    if !ring.descends_from(noted).await? {
        eprintln!("warning: this folder has followed the other side of a recovery, so there is a gap");
        foreign_until = folder.last_revision();
        Readings::in_folder(path, ring.ring_id()).clear()?;
    }
    let file = path.join(FILE);
    let note = move |term: u64| notes::add(&file, term.cast_signed(), foreign_until);
    if noted != ring.term() {
        note(ring.term())?;
    }
    ring.before_each_new_era(note);
    Ok(foreign_until)
}
