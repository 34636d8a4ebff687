//! Deletes the files that `--keep` no longer asks for.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};

use super::background::GoOn;
use super::folder::Folder;
use crate::copy::archive::Origin;

/// Gives whether it has deleted any.
pub fn forget(path: &Path, newest: Origin, keep: Duration, go_on: GoOn) -> Result<bool> {
    let folder = Folder::list(path)?;
    let oldest = folder.oldest_to_keep(newest, keep);
    let files = folder.not_needed_from(oldest);
    let replacement = folder.fulls.iter().find(|full| !files.contains(&&*full.path));
    let Some(replacement) = replacement.filter(|_| !files.is_empty()) else { return Ok(false) };
    replacement.check(go_on).context("no older file is deleted")?;
    for file in files {
        fs::remove_file(file).with_context(|| format!("cannot delete {}", file.display()))?;
    }
    println!("Deleted the files that only moments before revision {oldest} needed.");
    Ok(true)
}
