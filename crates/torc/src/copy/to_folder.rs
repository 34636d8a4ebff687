//! Takes a backup as a folder. It makes those files of its part that are not there yet, and so both shares and resumes.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use torc_protocol::keys::KeyRange;

use super::archive::Manifest;
use super::full::{self, Snapshot};
use super::output::Draft;
use super::pager::glance;
use super::part::Part;
use super::selection::describe;
use super::store::Store;
use crate::caller::Caller;

pub async fn run(args: &full::Args, folder: &Path, range: &KeyRange, part: Part) -> Result<()> {
    let name = folder.display();
    let (ring, topology) = Store::of_ring(&args.entrance).await?;
    let caller = Caller::new(&args.entrance.certificates)?;
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(folder)
        .with_context(|| format!("cannot make {name}"))?;
    if !Manifest::is_in(folder) {
        ensure!(fs::read_dir(folder)?.next().is_none(), "{name} exists already, and is not empty");
        let Snapshot { origin, range, borders, .. } = Snapshot::take(&caller, &ring, topology, range).await?;
        let (term, keeps_leased) = (ring.term(), args.keep_leased);
        let draft = Draft::in_folder(folder)?;
        Manifest { folder: folder.into(), origin, term, range, keeps_leased, borders }
            .write(draft.file()?)?;
        draft.keep_as(&Manifest::path(folder))?;
    }
    let manifest = Manifest::read(folder)?;
    let origin = manifest.origin;
    ensure!(manifest.range == *range, "{name} has a backup of {}", describe(&manifest.range));
    ensure!(manifest.keeps_leased == args.keep_leased, "{name} has a backup that differs in --keep-leased");
    glance(&ring, &KeyRange::single(&range.start)).await?;
    ensure!(
        (ring.ring_id(), ring.term()) == (origin.ring, manifest.term),
        "{name} has a backup of another ring"
    );
    for (index, range) in manifest.ranges().enumerate() {
        if part.share(manifest.borders.len() + 1).contains(&index) && !manifest.file_path(index).exists() {
            let draft = Draft::in_folder(folder)?;
            Snapshot { origin, range, borders: Vec::new(), estimated_bytes: 0 }
                .copy(&ring, args, draft.file()?)
                .await?;
            draft.keep_as(&manifest.file_path(index))?;
        }
    }
    println!("{name} has part {part} as of revision {}.", origin.revision);
    Ok(())
}
