//! Deletes what nothing needs any more.
//!
//! That follows a step which cannot be undone, so it must not fail: the caller would take the step for not done. A full file
//! system may refuse even a deletion. What stays only takes room, until a later checkpoint or start deletes it.

use std::fs;
use std::path::Path;

use torc_wal::{Lsn, files};

/// It may be a file, a folder or absent.
pub fn discard(path: &Path) {
    let Ok(found) = fs::symlink_metadata(path) else { return };
    if let Err(error) = if found.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        tracing::warn!("cannot delete {}, which is no longer needed: {error}", path.display());
    }
}

/// Discards the files of the WAL that the engine has. They all end at or before `checkpointed`.
pub fn discard_wal(store: &Path, checkpointed: Lsn) {
    let starts = files::list(store).unwrap_or_default().into_iter();
    starts.filter(|&start| start < checkpointed).for_each(|start| discard(&files::path(store, start)));
}
