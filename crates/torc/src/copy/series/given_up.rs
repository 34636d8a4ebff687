//! Notes for each full backup when a recovery had last given up writes to its keys.
//!
//! Changes go on from that backup only while the answer stays the same, however far the revisions have got.

use std::cell::Cell;
use std::path::Path;

use anyhow::{Result, anyhow};
use tonic::Status;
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
    let at = Cell::new(0);
    let ask = async |node: &str| {
        let answer = caller.given_up_at(node, ring.in_era(), range).await;
        answer.map(|answer| at.set(answer)).map_err(|error| Status::from_error(error.into()))
    };
    ring.at_any_node(ask)
        .await
        .map_err(|failure| anyhow!("cannot ask about recoveries: {}", failure.message()))?;
    Ok(notes::add(&folder.join(FILE), revision, at.get())?)
}

/// Earlier releases made no notes.
pub fn noted(folder: &Path, revision: i64) -> Result<Option<i64>> {
    Ok(notes::read(&folder.join(FILE))?.into_iter().find(|note| note.0 == revision).map(|note| note.1))
}

/// For a full backup that is merged from the one at `base`.
pub fn pass_on(folder: &Path, base: i64, revision: i64) -> Result<()> {
    noted(folder, base)?.map_or(Ok(()), |at| Ok(notes::add(&folder.join(FILE), revision, at)?))
}
