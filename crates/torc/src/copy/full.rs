//! A full backup reads a range at one revision, which it keeps asking the ring to hold.
//!
//! The hold only makes it likely that the reads succeed. A read at a revision is right or refused, and the backup gets
//! its last record only when every page has been written.

use std::cell::Cell;
use std::fmt;
use std::fs::File;
use std::sync::Once;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Error, Result, bail};
use clap::value_parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tonic::Status;
use torc_etcd_api::COMPACTED;
use torc_node::HOLD_OF_FUTURE;
use torc_protocol::api::{HOLD_LASTS, MAX_KEY_BYTES};
use torc_protocol::keys::{Key, KeyRange};
use torc_tls::Forbidden;
use torc_topology::Topology;

use super::archive::{Origin, PackedPage, Summary, Writer, divide};
use super::borders::{borders, sizes};
use super::fetch::{Task, fetch};
use super::pager::{Glance, glance};
use super::selection::{EVERY_KEY, describe};
use super::store::{Store, is_compacted};
use super::{Tally, pace};
use crate::caller::Caller;
use crate::flags::Entrance;

const RENEWALS_PER_HOLD: u32 = 100;
const INSTANT_TIMEOUT: Duration = Duration::from_secs(5);
const REPORT_TIMEOUT: Duration = Duration::from_secs(6);
const CHOICES_OF_REVISION: usize = 8;
const GLANCES_AT_ONCE: usize = 64;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The level of zstd's compression, from 1 (fastest) to 19 (smallest), or 0 for none
    #[arg(long, value_name = "LEVEL", default_value_t = 1, value_parser = value_parser!(u8).range(..=19))]
    pub compression: u8,
    // Gains a backup of every key. It is off because restored locks and sessions would never expire, and an
    // overwrite would take live ones off their leases. Turn it on if keys with leases hold data that you
    // need. The gain was not measured. See journal/bugs/restores-and-leased-keys.md.
    /// Include the keys that have a lease. They are restored without one, and so never expire
    #[arg(long)]
    pub keep_leased: bool,
    /// How many ranges to read at once, at most. No replica is asked for more than three
    #[arg(long, value_name = "N", default_value_t = 96, value_parser = value_parser!(u8).range(1..))]
    pub parallel: u8,
    #[command(flatten)]
    pub pace: pace::Args,
    #[command(flatten)]
    pub entrance: Entrance,
}

/// A revision at which to read a range, and how to divide the work.
pub struct Snapshot {
    pub origin: Origin,
    pub range: KeyRange,
    pub borders: Vec<Key>,
}

impl Snapshot {
    pub async fn take(
        caller: &Caller,
        ring: &Store,
        topology: Option<&Topology>,
        range: &KeyRange,
    ) -> Result<Self> {
        let borders = match topology {
            Some(topology) => borders(caller, topology, range).await,
            None => Vec::new(),
        };
        let tiles = Vec::from_iter(divide(range, &borders));
        let chosen = choose_and_hold(caller, ring, range, &tiles).await;
        let chosen = chosen.with_context(|| format!("cannot establish a snapshot of {}", describe(range)))?;
        let origin = Origin {
            ring: chosen.ring,
            revision: chosen.revision,
            unix_seconds: UNIX_EPOCH.elapsed()?.as_secs(),
        };
        Ok(Self { origin, range: range.clone(), borders })
    }

    /// Writes all of it into one file.
    pub async fn copy(
        self,
        ring: &Store,
        args: &Args,
        topology: Option<Topology>,
        file: File,
    ) -> Result<Summary> {
        let writer = Writer::begin(file, self.origin, &self.range).context("cannot write")?;
        // Writing has a thread of its own, so that the hold is renewed however long a pipe or a disk stalls.
        let (pages, arrivals) = mpsc::channel(1);
        let (done, written) = oneshot::channel();
        thread::spawn(move || done.send(write_out(writer, arrivals)));

        let write = async |_, page| pages.send(Some(page)).await.ok().context("the writing has stopped");
        let read = self.read(ring, args, topology, 0..=self.borders.len(), write).await;
        // If the writer has gone, it knows why. If it has not, it is told of the end only when all was read.
        if !pages.is_closed() {
            read?;
            _ = pages.send(None).await;
        }
        written.await?.context("cannot write")
    }

    /// Gives `sink` the pages of the ranges with these `indices`, and holds the revision meanwhile.
    pub async fn read(
        &self,
        ring: &Store,
        args: &Args,
        topology: Option<Topology>,
        indices: impl Iterator<Item = usize>,
        sink: impl AsyncFn(usize, PackedPage) -> Result<()>,
    ) -> Result<Tally> {
        let ranges = Vec::from_iter(divide(&self.range, &self.borders));
        let sizes = sizes(topology.as_ref(), &ranges);
        let tasks = indices.map(|index| Task::new(index, ranges[index].clone(), sizes[index])).collect();
        let caller = Caller::new(&args.entrance.certificates)?;
        let held = Cell::new(self.origin.revision);
        tokio::select! {
            tally = fetch(ring, args, topology, self.origin, tasks, sink) => tally,
            error = keep_holding(&caller, ring, &self.range, &held) => Err(error),
        }
    }
}

/// A compaction may come between the choice and the hold, and then another revision is chosen.
async fn choose_and_hold(
    caller: &Caller,
    ring: &Store,
    range: &KeyRange,
    tiles: &[KeyRange],
) -> Result<Glance> {
    for _ in 0..CHOICES_OF_REVISION {
        let chosen = choose_revision(ring, range, tiles).await?;
        if hold(caller, ring, range, chosen.revision).await? {
            return Ok(chosen);
        }
    }
    bail!("each revision is compacted before it can be held")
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

/// Returns only if no node can be asked for a long time.
pub async fn keep_holding(caller: &Caller, ring: &Store, range: &KeyRange, revision: &Cell<i64>) -> Error {
    let mut was_held = true;
    loop {
        // Whoever reads at a revision that is compacted finds that out too, and knows what to do about it.
        let is_held = match hold(caller, ring, range, revision.get()).await {
            Ok(is_held) => is_held,
            Err(error) => return error,
        };
        if std::mem::replace(&mut was_held, is_held) && !is_held {
            eprintln!(
                "warning: the ring no longer holds revision {}, which has expired or been released",
                revision.get()
            );
        }
        sleep(HOLD_LASTS / RENEWALS_PER_HOLD).await;
    }
}

/// Tells the ring that all its keys are backed up, for `torc status` and the alerts. Gives false if it could not be reached.
pub async fn report(caller: &Caller, ring: &Store, range: &KeyRange, revision: i64) -> bool {
    let path = format!("/backed-up/{revision}?{}", ring.in_era());
    static WARNING: Once = Once::new();
    let tell = async |node: &str| match caller.tell(node, &path).await {
        Err(error) if error.is::<Forbidden>() => {
            WARNING.call_once(|| eprintln!("warning: `torc status` and the alerts count only backups whose certificate may write all keys"));
            Ok(())
        }
        outcome => outcome.map_err(|error| Status::from_error(error.into())),
    };
    *range != EVERY_KEY || matches!(timeout(REPORT_TIMEOUT, ring.at_any_node(tell)).await, Ok(Ok(())))
}

/// The ring has not reached a revision that it has given out before. Only a recovery from older disks does that.
#[derive(Debug)]
pub struct RingWentBack;

impl fmt::Display for RingWentBack {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("the ring has gone back to before the backup's revision")
    }
}

/// Gives false if the revision has been compacted.
pub async fn hold(caller: &Caller, ring: &Store, range: &KeyRange, revision: i64) -> Result<bool> {
    let key = &range.start[..range.start.len().min(MAX_KEY_BYTES)];
    let ask = async |node: &str| match caller.hold(node, ring.in_era(), revision, key).await {
        Err(error) if error.to_string().contains(COMPACTED) => Err(Status::out_of_range(COMPACTED)),
        Err(error) if error.to_string().contains(HOLD_OF_FUTURE) => Err(Status::out_of_range(HOLD_OF_FUTURE)),
        outcome => outcome.map_err(|error| Status::from_error(error.into())),
    };
    match ring.at_any_node(ask).await {
        Ok(()) => Ok(true),
        Err(failure) if is_compacted(&failure) => Ok(false),
        Err(failure) if failure.message() == HOLD_OF_FUTURE => Err(Error::msg(RingWentBack)),
        Err(failure) => bail!("cannot hold the snapshot: {}", failure.message()),
    }
}

/// `None` stands for the end of the pages.
fn write_out(mut writer: Writer<File>, mut pages: mpsc::Receiver<Option<PackedPage>>) -> Result<Summary> {
    while let Some(page) = pages.blocking_recv().context("the reading has stopped")? {
        writer.add(page)?;
    }
    writer.end()
}
