//! `torc backup`: reads a range at one revision, which it keeps asking the ring to hold.
//!
//! The hold only makes it likely that the reads succeed. A read at a revision is right or refused, and the backup gets
//! its last record only when every page has been written.

use std::collections::BTreeSet;
use std::fs::File;
use std::iter;
use std::path::PathBuf;
use std::pin::pin;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use clap::value_parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tonic::Status;
use torc_bench::Progress;
use torc_protocol::api::HOLD_LASTS;
use torc_protocol::keys::{End, KeyRange};
use torc_topology::Segment;

use super::Page;
use super::archive::{Origin, Summary, Writer};
use super::output::Output;
use super::pager::{Glance, glance, pages_at};
use super::selection::{EVERY_KEY, Selection, describe};
use super::store::Store;
use crate::caller::Caller;
use crate::flags::Entrance;

const RENEWALS_PER_HOLD: u32 = 100;
const INSTANT_TIMEOUT: Duration = Duration::from_secs(5);
const GLANCES_AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct Args {
    /// The file to make, which must not exist; or - for the standard output
    file: PathBuf,
    #[command(flatten)]
    keys: Selection,
    /// The level of zstd's compression, from 1 (fastest) to 19 (smallest), or 0 for none
    #[arg(long, value_name = "LEVEL", default_value_t = 3, value_parser = value_parser!(u8).range(..=19))]
    compression: u8,
    /// How many segments to read at once
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u8).range(1..))]
    parallel: u8,
    /// Read no faster than this, to spare the ring or a link [default: no limit]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    mib_per_second: Option<u32>,
    #[command(flatten)]
    entrance: Entrance,
}

pub async fn run(args: Args) -> Result<()> {
    let range = args.keys.range()?.unwrap_or(EVERY_KEY);
    let output = Output::create(&args.file)?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let Summary { revision, tally } = tokio::select! {
        summary = copy(&args, &range, output.file()?) => summary.context("no backup was made")?,
        _ = interrupt.recv() => bail!("interrupted; no backup was made"),
        _ = terminate.recv() => bail!("terminated; no backup was made"),
    };
    let is_piped = matches!(output, Output::Pipe(_));
    output.finish()?;
    if is_piped {
        eprintln!("The backup has {tally} as of revision {revision}.");
    } else {
        println!("{} has {tally} as of revision {revision}.", args.file.display());
    }
    Ok(())
}

async fn copy(args: &Args, range: &KeyRange, file: File) -> Result<Summary> {
    let (ring, topology) = Store::of_ring(&args.entrance).await?;
    let segments = topology.iter().flat_map(|topology| &topology.segments);
    let segments = Vec::from_iter(segments.filter(|segment| segment.range.overlaps(range)));
    let tiles = tiles(range, &segments);
    let snapshot = choose_revision(&ring, range, &tiles).await;
    let snapshot = snapshot.with_context(|| format!("cannot establish a snapshot of {}", describe(range)))?;
    let revision = snapshot.revision;

    let origin = Origin { ring: snapshot.ring, revision, unix_seconds: UNIX_EPOCH.elapsed()?.as_secs() };
    let writer = Writer::begin(file, origin, range, args.compression).context("cannot write")?;
    let progress = match segments.iter().map(|segment| segment.bytes).sum() {
        0 => Progress::without_end("backup"),
        estimate => Progress::new("backup", estimate),
    };
    // Writing has a thread of its own, so that the hold is renewed however long a pipe or a disk stalls.
    let (pages, arrivals) = mpsc::channel(1);
    let (done, written) = oneshot::channel();
    let pace = args.mib_per_second;
    thread::spawn(move || done.send(write_out(writer, arrivals, progress, pace)));

    let read_and_write = async {
        let read = read_tiles(&ring, tiles, revision, args.parallel, &pages).await;
        // If the writer has gone, it knows why. If it has not, it is told of the end only when all was read.
        if !pages.is_closed() {
            read?;
            _ = pages.send(None).await;
        }
        written.await?.context("cannot write")
    };
    let caller = Caller::new(&args.entrance.certificates)?;
    tokio::select! {
        summary = read_and_write => summary,
        failure = keep_holding(&caller, &ring, revision) => bail!("cannot hold the snapshot: {}", failure.message()),
    }
}

/// A snapshot of all of a large and busy ring may never succeed, since all of its segments must hold still together.
/// The latest of their own snapshots' timestamps is consistent too, and covers every write acknowledged so far.
async fn choose_revision(ring: &Store, range: &KeyRange, tiles: &[KeyRange]) -> Result<Glance> {
    if let Ok(whole) = timeout(INSTANT_TIMEOUT, glance(ring, range)).await {
        return whole;
    }
    eprintln!("The ring does not hold still, so the snapshot is a consistent cut rather than one instant.");
    let glances = stream::iter(tiles).map(|tile| glance(ring, tile)).buffer_unordered(GLANCES_AT_ONCE);
    let glances: Vec<Glance> = glances.try_collect().await?;
    Ok(glances.into_iter().max_by_key(|glance| glance.revision).expect("there is a tile"))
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

async fn read_tiles(
    ring: &Store,
    tiles: Vec<KeyRange>,
    revision: i64,
    parallel: u8,
    writer: &mpsc::Sender<Option<Page>>,
) -> Result<()> {
    let read_tile = async |tile| {
        let mut pages = pin!(pages_at(ring, tile, revision));
        while let Some(page) = pages.try_next().await? {
            writer.send(Some(page.into())).await?;
        }
        Ok(())
    };
    stream::iter(tiles).map(Ok).try_for_each_concurrent(usize::from(parallel), read_tile).await
}

/// `None` stands for the end of the pages.
fn write_out(
    mut writer: Writer<File>,
    mut pages: mpsc::Receiver<Option<Page>>,
    progress: Progress,
    mib_per_second: Option<u32>,
) -> Result<Summary> {
    let began = Instant::now();
    while let Some(page) = pages.blocking_recv().context("the reading has stopped")? {
        writer.add(page)?;
        let tally = writer.summary.tally;
        progress.show(tally.bytes, tally.to_string());
        if let Some(limit) = mib_per_second {
            let due = Duration::from_secs(tally.bytes) / limit / (1 << 20);
            thread::sleep(due.saturating_sub(began.elapsed()));
        }
    }
    progress.finish(writer.summary.tally.to_string());
    writer.end()
}

/// Covers every key of `range` once, however out of date the segments are.
fn tiles(range: &KeyRange, segments: &[&Segment]) -> Vec<KeyRange> {
    let borders = segments.iter().map(|segment| segment.range.start.clone());
    let borders = BTreeSet::from_iter(borders.filter(|border| range.is_divided_by(border)));
    let starts = iter::once(range.start.clone()).chain(borders.clone());
    let ends = borders.into_iter().map(End::Before).chain([range.end.clone()]);
    starts.zip(ends).map(|(start, end)| KeyRange { start, end }).collect()
}
