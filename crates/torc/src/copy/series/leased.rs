//! Notes whether a folder has the keys with leases. Each full backup is merged from the last, so that cannot change.

use std::path::Path;

use anyhow::{Result, ensure};

use super::notes;

/// Its one note has the revision of a full backup that was taken from the ring, and 1 if it has such keys.
const FILE: &str = "keeps-leased";

/// Gives the revision from which on the full backups are known to be as `keeps_leased` says. Earlier releases made no note.
pub fn check(folder: &Path, keeps_leased: bool) -> Result<Option<i64>> {
    let Some((revision, noted)) = notes::read(&folder.join(FILE))?.pop() else { return Ok(None) };
    let with = if keeps_leased { "without" } else { "with" };
    ensure!(
        noted == i64::from(keeps_leased),
        "it was begun {with} --keep-leased; to change that, use a new folder"
    );
    Ok(Some(revision))
}

pub fn note(folder: &Path, revision: i64, keeps_leased: bool) -> Result<()> {
    if check(folder, keeps_leased)?.is_none() {
        notes::add(&folder.join(FILE), revision, keeps_leased.into())?;
    }
    Ok(())
}
