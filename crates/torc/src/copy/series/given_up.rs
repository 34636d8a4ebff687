//! Notes for each full backup when a recovery had last given up writes to its keys.
//!
//! Changes go on from that backup only while the answer stays the same, however far the revisions have got.

use std::path::Path;

use anyhow::Result;
use torc_protocol::keys::KeyRange;

use super::notes;
use crate::caller::Caller;
use crate::copy::store::Store;

/// Each note has a full backup's revision and that time.
const FILE: &str = "given-up";

pub async fn note(
    caller: &Caller,
    ring: &Store,
    range: &KeyRange,
    folder: &Path,
    revision: i64,
) -> Result<()> {
    Ok(notes::add(&folder.join(FILE), revision, ring.given_up_at(caller, range).await?)?)
}

/// Earlier releases made no notes.
pub fn noted(folder: &Path, revision: i64) -> Result<Option<i64>> {
    Ok(notes::read(&folder.join(FILE))?.into_iter().find(|note| note.0 == revision).map(|note| note.1))
}

/// For a full backup that is merged from the one at `base`.
pub fn pass_on(folder: &Path, base: i64, revision: i64) -> Result<()> {
    noted(folder, base)?.map_or(Ok(()), |at| Ok(notes::add(&folder.join(FILE), revision, at)?))
}
