//! Makes a later full backup out of an earlier one and the changes since. It needs no ring.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use super::folder::Folder;
use super::overlay::Overlay;
use crate::copy::archive::{Edit, Origin, PackedPage, Reader, Summary, Writer};

/// `origin` must name a revision at which a file of changes ends. Dropping the call ends the work.
pub async fn merge(
    folder: PathBuf,
    unbroken_since: i64,
    origin: Origin,
    compression: u8,
    file: File,
) -> Result<Summary> {
    let (work, _caller) = oneshot::channel::<()>();
    let go_on = move || (!work.is_closed()).then_some(()).context("it was stopped");
    spawn_blocking(move || write_merged(&folder, unbroken_since, origin, compression, file, go_on)).await?
}

fn write_merged(
    path: &Path,
    unbroken_since: i64,
    origin: Origin,
    compression: u8,
    file: File,
    go_on: impl Fn() -> Result<()>,
) -> Result<Summary> {
    let folder = Folder::list(path)?;
    let base =
        folder.fulls.iter().rfind(|full| (unbroken_since..origin.revision).contains(&full.origin.revision));
    let base = base.context("the last full backup is missing")?;
    let mut chain = folder.chain_from(base.origin.revision);
    chain.retain(|file| file.after < origin.revision);
    ensure!(chain.last().is_some_and(|file| file.until == origin.revision), "a file of changes is missing");

    let overlay = Overlay::in_folder(path)?;
    let mut add = |edit: Edit| {
        go_on()?;
        if edit.revision > base.origin.revision { overlay.add(edit) } else { Ok(()) }
    };
    for file in chain {
        file.read(base, Some(&mut add))?;
    }

    let unreadable = || format!("cannot read {}", base.path.display());
    let mut reader = Reader::begin(BufReader::new(File::open(&base.path)?)).with_context(unreadable)?;
    let mut writer = Writer::begin(BufWriter::new(file), origin, &base.range)?;
    while let Some(page) = reader.next_packed_page().with_context(unreadable)? {
        go_on()?;
        if !overlay.touches(&page.range)? {
            writer.add(page)?;
            continue;
        }
        let mut unchanged = Some(page.unpack().with_context(unreadable)?);
        while let Some(page) = unchanged {
            go_on()?;
            let (changed, rest) = overlay.apply(page)?;
            writer.add(PackedPage::new(changed, compression)?)?;
            unchanged = rest;
        }
    }
    writer.end()
}
