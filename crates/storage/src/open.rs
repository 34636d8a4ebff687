//! Brings the engine up to the end of the log, or finds that the store is damaged.

use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;

use crate::engine::Engine;
use crate::folder::{Folder, OpenError};
use crate::log::{self, Appender, Position, Volume};
use crate::{manifest, quotes};

/// Gives an engine that holds everything, and an empty log after it. A damaged store is set aside,
/// and an empty one takes its place.
pub fn open(folder: &Folder) -> Result<(Engine, Appender), OpenError> {
    recover(folder).or_else(|error| {
        if !error.is_damage() {
            return Err(error);
        }
        let place = folder.set_store_aside()?;
        tracing::error!("the store is damaged ({error}); moved it to {} to begin empty", place.display());
        recover(folder)
    })
}

fn recover(folder: &Folder) -> Result<(Engine, Appender), OpenError> {
    let store = folder.store();
    if let Some(damage) = folder.noted_damage() {
        return Err(OpenError::Damaged(damage));
    }
    // RocksDB would take the store for a new one and clear it out.
    if folder.has_used_store()? && !store.join("CURRENT").try_exists()? {
        return Err(OpenError::Damaged("its CURRENT file is missing".into()));
    }
    let engine = open_engine(&store)?;
    let (folded, mark) = (engine.folded()?, folder.sync_mark()?);
    let starts = log::starts(&store)?;
    let unfolded = &starts[starts.partition_point(|&start| start < folded)..];
    let end = check_chain(folder, folded, unfolded, mark.get()?)?;

    // A mere process crash leaves writes in the page cache, and nothing may be built on those.
    unfolded.iter().try_for_each(|&start| File::open(log::path(&store, start))?.sync_data())?;
    mark.reset()?;
    let appender = Appender::create(&store, end)?;
    for &start in unfolded.iter().filter(|&&start| start < end) {
        let volume = Volume::read(&store, start)?;
        engine.fold(&volume, &quotes::recall(&engine, &volume)?)?;
    }
    for start in starts.into_iter().filter(|&start| start < end) {
        fs::remove_file(log::path(&store, start))?;
    }
    folder.sync()?;
    Ok((engine, appender))
}

/// Any beginning of the manifest describes the engine as it once was. That will do if all its files are still there,
/// and the log from where it had been folded, and these go only once the records after them have been synced.
fn open_engine(store: &Path) -> Result<Engine, OpenError> {
    let lacks_nothing = || match (Engine::peek(store).and_then(|engine| engine.folded()), log::starts(store))
    {
        (Ok(folded), Ok(starts)) => starts.contains(&folded),
        _ => false,
    };
    match Engine::open(store).map_err(OpenError::from) {
        Err(error) if error.is_damage() && manifest::cut_at_flaw(store, lacks_nothing)? => {
            tracing::warn!("dropped the torn end of the engine's manifest ({error})");
            Ok(Engine::open(store)?)
        }
        opened => opened,
    }
}

/// Where the sound part of the log ends, if nothing that is known to have been synced lies beyond.
fn check_chain(
    folder: &Folder,
    folded: Position,
    starts: &[Position],
    synced: Range<Position>,
) -> Result<Position, OpenError> {
    let damaged = |at| Err(OpenError::Damaged(format!("its log cannot be read beyond position {at}")));
    if starts.is_empty() && folded > 0 {
        return damaged(folded);
    }
    let (mut end, mut is_cut_short) = (folded, false);
    for &start in starts {
        if start != end {
            return damaged(end);
        }
        let volume = Volume::read(&folder.store(), start)?;
        // A copy that was taken while the node ran is merely old, and the protocol expects old disks.
        (end, is_cut_short) =
            (volume.end, start == synced.start && volume.cut_at.is_some_and(|cut_at| cut_at < synced.end));
    }
    if end < synced.end && !is_cut_short { damaged(end) } else { Ok(end) }
}
