//! `torc backup`: reads every key at one revision, which it keeps asking the ring to hold.
//!
//! The hold only makes it likely that the reads succeed. A read at a revision is right or refused, and the
//! file gets its name only when it is whole and on disk.

use std::collections::BTreeSet;
use std::fs::File;
use std::iter;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use tempfile::NamedTempFile;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::Status;
use torc_bench::Progress;
use torc_protocol::api::HOLD_LASTS;
use torc_protocol::keys::{End, KeyRange};
use torc_survey::Survey;

use super::Pair;
use super::archive::{Summary, Writer};
use super::pager::{Glance, ZERO, glance, pages};
use super::store::Store;
use crate::caller::Caller;
use crate::flags::Entrance;

const RENEWALS_PER_HOLD: u32 = 100;
const INSTANT_PATIENCE: Duration = Duration::from_secs(5);
const GLANCES_AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct Args {
    /// The file to make; it must not exist
    file: PathBuf,
    #[command(flatten)]
    entrance: Entrance,
    /// How many segments to read at once
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u8).range(1..))]
    parallel: u8,
    /// Read no faster than this, to spare the ring or a link [default: no limit]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    mib_per_second: Option<u32>,
}

pub async fn run(args: Args) -> Result<()> {
    let name = args.file.display();
    ensure!(!args.file.exists(), "{name} exists already");
    let folder = args.file.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mut draft = NamedTempFile::with_prefix_in("unfinished-backup-", folder)
        .with_context(|| format!("cannot make {name}"))?;

    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let Summary { revision, tally } = tokio::select! {
        summary = copy(&args, draft.as_file_mut()) => summary.context("no backup was made")?,
        _ = interrupt.recv() => bail!("interrupted; no backup was made"),
        _ = terminate.recv() => bail!("terminated; no backup was made"),
    };
    draft.as_file().sync_all()?;
    draft.persist_noclobber(&args.file)?;
    File::open(folder)?.sync_all()?;
    println!("{name} has {tally} as of revision {revision}.");
    Ok(())
}

async fn copy(args: &Args, file: &mut File) -> Result<Summary> {
    let caller = Caller::new(&args.entrance.certificates)?;
    let survey = caller.survey(&args.entrance.endpoint).await?;
    let ring = Store::of_ring(&caller.0, &survey)?;
    let revision = choose_revision(&ring, &survey).await.context("cannot establish a snapshot")?;
    tokio::select! {
        summary = write_out(args, &survey, &ring, revision, file) => summary,
        failure = keep_holding(&caller, &ring, revision) => bail!("cannot hold the snapshot: {}", failure.message()),
    }
}

/// One instant of a large and busy ring may not be had, since all of its segments must hold still together.
/// The latest of their own instants is a consistent cut too, and has every write acknowledged so far.
async fn choose_revision(ring: &Store, survey: &Survey) -> Result<i64> {
    if let Ok(whole) = timeout(INSTANT_PATIENCE, glance(ring, &KeyRange::ALL)).await {
        return Ok(whole?.revision);
    }
    eprintln!("The ring does not hold still, so the snapshot is a consistent cut rather than one instant.");
    let glances = stream::iter(tiles(survey)).map(async |range| glance(ring, &range).await);
    let latest = async |latest: i64, glance: Glance| Ok(latest.max(glance.revision));
    glances.buffer_unordered(GLANCES_AT_ONCE).try_fold(0, latest).await
}

async fn keep_holding(caller: &Caller, ring: &Store, revision: i64) -> Status {
    let hold =
        async |node: &str| caller.hold(node, revision).await.map_err(|it| Status::from_error(it.into()));
    loop {
        if let Err(failure) = ring.at_any_node(hold).await {
            return failure;
        }
        sleep(HOLD_LASTS / RENEWALS_PER_HOLD).await;
    }
}

async fn write_out(
    args: &Args,
    survey: &Survey,
    ring: &Store,
    revision: i64,
    file: &mut File,
) -> Result<Summary> {
    let sources = stream::iter(tiles(survey)).map(|range| Box::pin(pages(ring, &range, revision)));
    let mut pages = sources.flatten_unordered(usize::from(args.parallel));

    let estimate = survey.segments.iter().map(|segment| segment.bytes).sum();
    let (progress, began) = (Progress::new("backup", estimate), Instant::now());
    let mut writer = Writer::begin(file)?;
    while let Some(page) = pages.try_next().await? {
        writer.add(page.into_iter().map(Pair::from).collect())?;
        progress.show(writer.tally.bytes, writer.tally.to_string());
        if let Some(limit) = args.mib_per_second {
            sleep_until(began + Duration::from_secs(writer.tally.bytes) / limit / (1 << 20)).await;
        }
    }
    progress.show(estimate.max(1), writer.tally.to_string());
    writer.end(revision)
}

/// Covers every key once, however out of date the survey is.
fn tiles(survey: &Survey) -> Vec<KeyRange> {
    let borders = survey.segments.iter().map(|segment| segment.range.start.clone());
    let borders = BTreeSet::from_iter(borders.filter(|border| *border > ZERO));
    let starts = iter::once(ZERO).chain(borders.clone());
    let ends = borders.into_iter().map(End::Before).chain([End::Open]);
    starts.zip(ends).map(|(start, end)| KeyRange { start, end }).collect()
}
