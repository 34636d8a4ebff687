//! Makes a later full backup out of an earlier one and the changes since. It needs no ring.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::background::GoOn;
use super::folder::Folder;
use super::overlay::Overlay;
use crate::copy::archive::{Edit, Origin, PackedPage, Reader, Summary, Writer};

/// No page is made so large now. Those that earlier releases let grow are divided, even if nothing in them has changed.
const OVERGROWN_BYTES: u64 = 8 << 20;

/// Begins with a full backup that is no older than `since`.
pub fn merge(
    path: &Path,
    since: i64,
    origin: Origin,
    compression: u8,
    file: File,
    go_on: GoOn,
) -> Result<Summary> {
    let folder = Folder::list(path)?;
    let base = folder.fulls.iter().rfind(|full| (since..origin.revision).contains(&full.origin.revision));
    let base = base.context("the last full backup is missing")?;
    let mut chain = folder.chain_from(base.origin.revision);
    chain.retain(|file| file.after < origin.revision);
    ensure!(chain.last().is_some_and(|file| file.until >= origin.revision), "a file of changes is missing");

    let overlay = Overlay::in_folder(path)?;
    let mut add = |edit: Edit| {
        go_on()?;
        if base.origin.revision < edit.revision && edit.revision <= origin.revision {
            overlay.add(edit)
        } else {
            Ok(())
        }
    };
    for file in chain {
        file.read(base, Some(&mut add))?;
    }

    let unreadable = || format!("cannot read {}", base.path.display());
    let mut reader = Reader::begin(BufReader::new(File::open(&base.path)?)).with_context(unreadable)?;
    let mut writer = Writer::begin(BufWriter::new(file), origin, &base.range)?;
    while let Some(page) = reader.next_packed_page().with_context(unreadable)? {
        go_on()?;
        if page.tally.bytes < OVERGROWN_BYTES && !overlay.touches(&page.range)? {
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
