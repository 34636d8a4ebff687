//! Reads many ranges at one revision, each from one of its replicas, and from as many nodes at once as it may.
//!
//! Who sends a page matters only to the speed. A range whose source fails or is slow goes on at another, after its last page.

mod connection;
mod rounds;
mod sources;

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use torc_bench::Progress;
use torc_node::backup_calls::{Compressed, CompressedPage, HIGHEST_LEVEL, PAGES, Query};
use torc_protocol::keys::{KeyRange, successor};
use torc_topology::Topology;

use super::archive::{Origin, Packed, PackedPage, check_length};
use super::pace::Pace;
use super::pager::pages_at;
use super::store::Store;
use super::{Tally, count_keys, full};
use crate::caller::Caller;
pub use connection::Connection;
pub use rounds::{Broken, Rounds};
use sources::{Slot, Sources};

const LOOK_AT_RING_EVERY: Duration = Duration::from_secs(60);
/// A source's speed is measured over so much waiting. That doubles whenever a range changes its source in vain.
const FIRST_TRIAL: Duration = Duration::from_secs(1);
const READ_TIMEOUT: Duration = Duration::from_secs(8);
const LONGEST_SILENCE: Duration = Duration::from_secs(10);
/// How long a range is read with ordinary calls, before its sources are looked at again.
const DETOUR: Duration = Duration::from_secs(2);
/// Those calls do not yield to clients.
const DETOURS_AT_ONCE: usize = 8;
/// Each stream runs some megabytes ahead of a limit of speed, so there is only one for each so many bytes a second.
const SPEED_PER_STREAM: f64 = 1e6;

pub struct Task {
    /// What the caller knows the range by.
    index: usize,
    unread: KeyRange,
    /// A guess at the bytes that are left.
    bytes: u64,
    trial: Duration,
}

impl Task {
    pub fn new(index: usize, range: KeyRange, bytes: u64) -> Self {
        Self { index, unread: range, bytes, trial: FIRST_TRIAL }
    }
}

/// Gives `sink` the pages of each task in key order, with the task's index.
pub async fn fetch(
    ring: &Store,
    args: &full::Args,
    topology: Option<Topology>,
    origin: Origin,
    mut waiting: Vec<Task>,
    sink: impl AsyncFn(usize, PackedPage) -> Result<()>,
) -> Result<Tally> {
    let caller = Caller::new(&args.entrance.certificates)?;
    let sources = Sources::default();
    sources.learn(&caller, topology.as_ref(), &args.entrance.endpoint).await;
    let progress = match waiting.iter().map(|task| task.bytes).sum() {
        0 => Progress::without_end("backup"),
        estimate => Progress::new("backup", estimate),
    };
    let (tally, leased, done) = Default::default();
    let fetcher = Fetcher {
        ring,
        args,
        caller: &caller,
        origin,
        sources: &sources,
        sink,
        pace: args.pace.start(),
        detours: Semaphore::new(DETOURS_AT_ONCE),
        cores: Semaphore::new(std::thread::available_parallelism()?.get()),
        progress,
        tally,
        leased,
        done,
    };

    let mut keep_looking = pin!(async {
        // The reports of a large ring take much memory.
        let may_look = topology.map(drop).is_some();
        loop {
            sleep(LOOK_AT_RING_EVERY).await;
            if may_look && let Ok(topology) = caller.look(&ring.addresses(), true).await {
                sources.learn(&caller, Some(&topology), &args.entrance.endpoint).await;
            }
        }
    });
    let wanted =
        fetcher.pace.bytes_per_second.map_or(usize::MAX, |limit| (limit / SPEED_PER_STREAM).ceil() as usize);
    let width = wanted.min(args.parallel.into());
    let mut running = FuturesUnordered::new();
    while !(waiting.is_empty() && running.is_empty()) {
        while running.len() < width
            && let Some((place, slot)) = sources.choose(waiting.iter().map(|task| &task.unread.start))
        {
            running.push(fetcher.work_on(waiting.remove(place), slot));
        }
        sources.hang_up_on_idle();
        tokio::select! {
            Some(task) = running.next() => waiting.splice(..0, Some(task?).filter(|task| !task.unread.is_empty())),
            never = &mut keep_looking => never,
        };
    }
    drop(running);
    let Fetcher { progress, tally, leased, .. } = fetcher;
    progress.finish(tally.get().to_string());
    if leased.get() > 0 {
        eprintln!("Left out {} with a lease; --keep-leased includes such keys.", count_keys(leased.get()));
    }
    Ok(tally.get())
}

/// Packs the items anew only if nodes do not offer that level, or have left them as they were, as they do under TLS.
pub fn at_level<T: Serialize + DeserializeOwned>(
    Compressed { length, bytes }: Compressed,
    level: u8,
) -> Result<Packed<T>> {
    check_length(length as usize)?;
    let is_at_level = (1..=HIGHEST_LEVEL).contains(&level) && bytes.len() < length as usize;
    let packed = Packed::Zstd { length, bytes };
    if is_at_level { Ok(packed) } else { Packed::new(packed.unpack()?, level) }
}

struct Fetcher<'a, Sink> {
    ring: &'a Store,
    args: &'a full::Args,
    caller: &'a Caller,
    origin: Origin,
    sources: &'a Sources,
    sink: Sink,
    pace: Pace,
    detours: Semaphore,
    cores: Semaphore,
    progress: Progress,
    tally: Cell<Tally>,
    leased: Cell<u64>,
    /// Of the tasks' guessed bytes.
    done: Cell<u64>,
}

impl<Sink: AsyncFn(usize, PackedPage) -> Result<()>> Fetcher<'_, Sink> {
    /// Gives back what is left of the task.
    async fn work_on(&self, mut task: Task, slot: Option<Slot>) -> Result<Task> {
        match slot {
            Some(slot) => {
                if let Err(failure) = self.stream(&mut task, &slot).await? {
                    slot.has_failed(&failure);
                }
            }
            None => self.call_any_node(&mut task).await?,
        }
        Ok(task)
    }

    /// The inner error is the source's, and the outer one ends the backup.
    async fn stream(&self, task: &mut Task, slot: &Slot) -> Result<Result<()>> {
        let query = Query {
            ring: self.origin.ring,
            term: self.ring.term(),
            ranges: vec![task.unread.clone()],
            after: 0,
            until: self.origin.revision,
            keeps_leased: self.args.keep_leased,
            ignores_compactions: false,
            level: self.args.compression,
            timeout: READ_TIMEOUT,
        };
        let mut connection = match Connection::ask(&self.caller.0, slot, PAGES, &query, LONGEST_SILENCE).await
        {
            Ok(connection) => connection,
            Err(failure) => return Ok(Err(failure)),
        };
        // Only the time spent waiting for the source counts against it.
        let mut waited = Duration::ZERO;
        while !task.unread.is_empty() {
            let began = Instant::now();
            let arrival = timeout(task.trial.saturating_sub(waited), connection.next()).await;
            waited += began.elapsed();
            match arrival {
                Ok(Ok(page)) => self.take(task, page).await?,
                Ok(Err(failure)) => return Ok(Err(failure)),
                Err(_) => {}
            }
            if waited >= task.trial && !task.unread.is_empty() {
                let (bytes, waited) = (connection.take_count(), std::mem::take(&mut waited));
                if self.sources.is_outrun(slot, bytes as f64 / waited.as_secs_f64(), &task.unread.start) {
                    task.trial *= 2;
                    return Ok(Ok(()));
                }
            }
        }
        slot.keep_connection(connection);
        Ok(Ok(()))
    }

    /// When no source is left. These calls wait for a range that is out of service, and know when to give up.
    async fn call_any_node(&self, task: &mut Task) -> Result<()> {
        let _turn = self.detours.acquire().await?;
        let began = Instant::now();
        let mut pages = pin!(pages_at(self.ring, task.unread.clone(), self.origin.revision));
        while began.elapsed() < DETOUR
            && let Some(mut page) = pages.try_next().await?
        {
            let leased =
                page.pairs.extract_if(.., |entry| entry.lease != 0 && !self.args.keep_leased).count();
            let compression = self.args.compression;
            let page = spawn_blocking(move || PackedPage::new(page.into(), compression)).await??;
            self.deliver(task, page, leased as u64).await?;
        }
        Ok(())
    }

    async fn take(&self, task: &mut Task, page: CompressedPage) -> Result<()> {
        let CompressedPage { last_key, keys, bytes, leased, pairs } = page;
        let mut range = task.unread.clone();
        if let Some(last) = last_key {
            ensure!(range.contains(&last), "a node has sent a page of other keys");
            range = KeyRange::new(range.start, successor(&last));
        }
        let level = self.args.compression;
        let core = self.cores.acquire().await?;
        let pairs = spawn_blocking(move || at_level(pairs, level)).await??;
        drop(core);
        self.deliver(task, PackedPage { range, tally: Tally { keys, bytes }, pairs }, leased).await
    }

    async fn deliver(&self, task: &mut Task, page: PackedPage, leased: u64) -> Result<()> {
        let tally = page.tally;
        task.unread = task.unread.without(&page.range).next().unwrap_or(KeyRange::NONE);
        task.trial = FIRST_TRIAL;
        self.pace.spend(tally.bytes).await;
        (self.sink)(task.index, page).await?;

        let done = if task.unread.is_empty() { task.bytes } else { task.bytes.min(tally.bytes) };
        task.bytes -= done;
        self.done.set(self.done.get() + done);
        self.leased.set(self.leased.get() + leased);
        let mut total = self.tally.get();
        total += tally;
        self.tally.set(total);
        self.progress.show(self.done.get(), total.to_string());
        Ok(())
    }
}
