//! Notes for each full backup when a recovery had last given up writes to its keys.
//!
//! Two recoveries can make two rings with the same id, and with revisions that overlap. This tells them apart.

use std::cell::Cell;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Result, anyhow};
use tonic::Status;
use torc_protocol::keys::KeyRange;

use crate::caller::Caller;
use crate::copy::store::Store;

/// Each line has a full backup's revision and that time, and ends in a full stop.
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
        let answer = caller.given_up_at(node, ring.ring_id(), range).await;
        answer.map(|answer| at.set(answer)).map_err(|error| Status::from_error(error.into()))
    };
    ring.at_any_node(ask)
        .await
        .map_err(|failure| anyhow!("cannot ask about recoveries: {}", failure.message()))?;
    let mut file = File::options().create(true).append(true).open(folder.join(FILE))?;
    // The note begins a line, since a power cut may have left the last one unfinished.
    file.write_all(format!("\n{revision} {}.", at.get()).as_bytes())?;
    Ok(file.sync_all()?)
}

/// Earlier releases made no notes.
pub fn noted(folder: &Path, revision: i64) -> Option<i64> {
    let notes = fs::read_to_string(folder.join(FILE)).ok()?;
    notes.lines().find_map(|line| line.strip_prefix(&format!("{revision} "))?.strip_suffix('.')?.parse().ok())
}
