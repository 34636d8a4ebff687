//! Takes a backup as a folder. It makes those files of its part that are not there yet, and so both shares and resumes.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tokio::task::spawn_blocking;
use torc_protocol::keys::KeyRange;
use torc_topology::Topology;

use super::Tally;
use super::archive::{Manifest, PackedPage, Writer};
use super::full::{self, Snapshot, hold};
use super::output::{Draft, sync_name};
use super::pager::glance;
use super::part::Part;
use super::selection::describe;
use super::store::Store;
use crate::caller::Caller;

pub const HOW_TO_RESUME: &str = "the same command goes on with this backup, if it is run within five minutes";

pub async fn run(args: &full::Args, folder: &Path, range: &KeyRange, part: Part) -> Result<()> {
    let name = folder.display();
    let (ring, topology) = Store::of_ring(&args.entrance).await?;
    let caller = Caller::new(&args.entrance.certificates)?;
    if !Manifest::is_in(folder) {
        let begun = begin(args, &caller, &ring, topology.as_ref(), folder, range).await;
        // Another part may have been quicker.
        begun.or_else(|error| if Manifest::is_in(folder) { Ok(()) } else { Err(error) })?;
    }
    let manifest = Manifest::read(folder)?;
    let (revision, count) = (manifest.origin.revision, manifest.ranges().count());
    let missing = || Vec::from_iter((0..count).filter(|&index| !manifest.file_path(index).exists()));
    let own = Vec::from_iter(missing().into_iter().filter(|index| part.share(count).contains(index)));
    // A nightly job that names the same folder again must not pass for a new backup.
    ensure!(
        !own.is_empty() || part.share(count).is_empty(),
        "{name} exists already, with {} as of revision {revision}",
        if part == Part::WHOLE { "a finished backup" } else { "this part of a backup" }
    );
    check(args, &caller, &ring, &manifest, range)
        .await
        .with_context(|| format!("cannot go on with the backup in {name}"))?;

    let label = if part == Part::WHOLE { String::new() } else { format!("{}-of-{}-", part.number, part.of) };
    Draft::remove_all_in(folder, &label)?;
    let tally = make_files(args, &ring, topology, &manifest, &own, &label).await;
    let tally = tally.with_context(|| format!("stopped; {HOW_TO_RESUME}"))?;
    if missing().is_empty() {
        full::report(&caller, &ring, range, revision).await;
    }
    if own.len() == count {
        println!("{name} has {tally} as of revision {revision}.");
        return Ok(());
    }
    println!("This run has made {} of the backup's {count} files, with {tally}.", own.len());
    match missing().len() {
        0 => println!("{name} has the whole backup, as of revision {revision}."),
        others => println!("{name} lacks {others} that other parts make. All are as of revision {revision}."),
    }
    Ok(())
}

async fn begin(
    args: &full::Args,
    caller: &Caller,
    ring: &Store,
    topology: Option<&Topology>,
    folder: &Path,
    range: &KeyRange,
) -> Result<()> {
    let name = folder.display();
    let is_empty =
        fs::read_dir(folder).into_iter().flatten().flatten().all(|entry| Draft::is_one(&entry, ""));
    ensure!(is_empty, "{name} exists already, and is not empty");
    let Snapshot { origin, range, borders } = Snapshot::take(caller, ring, topology, range).await?;
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(folder)
        .with_context(|| format!("cannot make {name}"))?;
    sync_name(folder)?;
    let (term, keeps_leased) = (ring.term(), args.keep_leased);
    let draft = Draft::in_folder(folder)?;
    Manifest { folder: folder.into(), origin, term, range, keeps_leased, borders }.write(draft.file()?)?;
    draft.keep_as(&Manifest::path(folder))
}

/// The files of all runs and parts must be of the same keys, in one state of one ring.
async fn check(
    args: &full::Args,
    caller: &Caller,
    ring: &Store,
    manifest: &Manifest,
    range: &KeyRange,
) -> Result<()> {
    ensure!(manifest.range == *range, "it is of {}", describe(&manifest.range));
    let with = if manifest.keeps_leased { "with" } else { "without" };
    ensure!(manifest.keeps_leased == args.keep_leased, "it was begun {with} --keep-leased");
    glance(ring, &KeyRange::single(&range.start)).await?;
    ensure!(ring.ring_id() == manifest.origin.ring, "it is of another ring");
    let revision = manifest.origin.revision;
    ensure!(
        ring.term() == manifest.term
            || ring.descends_from(manifest.term).await? && ring.given_up_at(caller, range).await? <= revision,
        "a recovery may have given up writes since; begin again in an empty folder"
    );
    ensure!(
        hold(caller, ring, range, revision).await?,
        "the ring no longer has its revision {revision}; begin again in an empty folder"
    );
    Ok(())
}

async fn make_files(
    args: &full::Args,
    ring: &Store,
    topology: Option<Topology>,
    manifest: &Manifest,
    indices: &[usize],
    label: &str,
) -> Result<Tally> {
    let Manifest { origin, range, borders, .. } = manifest.clone();
    let ranges = Vec::from_iter(manifest.ranges());
    let open = RefCell::new(HashMap::<usize, (Draft, Writer<File>)>::new());
    let write = async |index: usize, page: PackedPage| {
        let file = open.borrow_mut().remove(&index);
        let (folder, label) = (manifest.folder.clone(), label.to_owned());
        let (range, path) = (ranges[index].clone(), manifest.file_path(index));
        let add = move || {
            let (draft, mut writer) = match file {
                Some(file) => file,
                None => {
                    let draft = Draft::labelled(&folder, &label)?;
                    let writer = Writer::begin(draft.file()?, origin, &range)?;
                    (draft, writer)
                }
            };
            let is_last = page.range.end == range.end;
            writer.add(page)?;
            if !is_last {
                return Ok(Some((draft, writer)));
            }
            writer.end()?;
            draft.keep_as(&path).map(|()| None)
        };
        let unfinished = spawn_blocking(add).await?.context("cannot write")?;
        open.borrow_mut().extend(unfinished.map(|file| (index, file)));
        Ok(())
    };
    Snapshot { origin, range, borders }.read(ring, args, topology, indices.iter().copied(), write).await
}
