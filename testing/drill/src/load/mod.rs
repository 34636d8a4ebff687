//! The clients, and the record of all that they sent and got back.

mod aim;
mod client;
mod extras;
mod lease_wire;
mod leases;
mod watchers;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep};
use tonic::transport::{Channel, Endpoint};
use torc_checker::{Answer, Key, Kind, Operation, Read, Request, Step, Time, Watch, Workload};
use torc_tls::Connector;

use crate::args::Args;
pub use client::Client;
use leases::SharedRound;
use torc_cluster::Endpoints;
use wire::Wire;
pub use wire::is_refusal;

const FINAL_PAGE: usize = 500;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Record {
    /// In the order of beginning. Times are microseconds since the drill began.
    pub history: Vec<Operation>,
    pub errors: BTreeMap<String, usize>,
    pub successes: BTreeMap<Kind, Successes>,
    pub lease_rounds: Vec<SharedRound>,
    pub watches: Vec<Watch>,
    /// Those that their watchers have not given up.
    live_watches: BTreeSet<usize>,
    /// Why watches were cancelled that were not far behind.
    pub early_cancellations: Vec<String>,
}

#[derive(Default)]
pub struct Successes {
    pub count: usize,
    last_began: Time,
}

pub struct Load {
    origin: Instant,
    endpoints: Endpoints,
    connector: Connector,
    wire: Wire,
    workload: Mutex<Workload>,
    record: Mutex<Record>,
    /// Numbers the clients, and the values written apart from the workload.
    serial: AtomicUsize,
}

impl Load {
    /// Touches only keys that start with `prefix`, of which there must be none yet.
    pub fn new(
        args: &Args,
        seed: u64,
        endpoints: Endpoints,
        connector: Connector,
        prefix: String,
    ) -> Arc<Self> {
        let workload = Workload::new(seed, "", args.keys);
        Arc::new(Self {
            origin: Instant::now(),
            endpoints,
            connector,
            wire: Wire { prefix, fences: workload.cells().cloned().collect() },
            workload: Mutex::new(workload),
            record: Mutex::default(),
            serial: AtomicUsize::new(0),
        })
    }

    pub fn now(&self) -> Time {
        self.origin.elapsed().as_micros() as Time
    }

    pub fn client(self: &Arc<Self>) -> Client {
        Client::new(self.serial.fetch_add(1, Relaxed), self.clone())
    }

    /// The keys that the clients fight over.
    pub fn cells(&self) -> &[Key] {
        &self.wire.fences
    }

    pub fn put(&self, key: &Key) -> Step {
        Step::Put { key: key.clone(), value: self.fresh_value(), previous: false }
    }

    /// Runs the workload until the result is dropped.
    pub fn start(self: &Arc<Self>, args: &Args) -> JoinSet<()> {
        let pace = Duration::from_secs_f64(args.clients as f64 / args.rate as f64);
        (0..args.clients).map(|_| self.clone().work(pace)).collect()
    }

    /// Waits until an operation of every kind has begun and succeeded.
    pub async fn await_every_kind(&self, timeout: Duration) -> Result<()> {
        let (since, deadline) = (self.now(), Instant::now() + timeout);
        loop {
            let has_succeeded = |kind: &Kind| {
                self.record.lock().successes.get(kind).is_some_and(|its| its.last_began >= since)
            };
            let lacking: Vec<_> = Kind::all().filter(|kind| !has_succeeded(kind)).collect();
            if lacking.is_empty() {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "none of these succeeded: {lacking:?}");
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Pages through every key at one revision, and returns how many there are.
    pub async fn read_everything(self: &Arc<Self>, timeout: Duration) -> Result<usize> {
        let mut read = Read { limit: Some(FINAL_PAGE), ..Read::of(self.workload.lock().span()) };
        let (mut client, mut keys) = (self.client(), 0);
        loop {
            let response =
                client.insist(Instant::now() + timeout, || Request::of([Step::Read(read.clone())])).await?;
            let [Answer::Read(page)] = &response.answers[..] else { return Ok(keys) };
            keys += page.entries.len();
            let Some(last) = page.entries.last().filter(|last| page.more && read.span.contains(&last.key))
            else {
                return Ok(keys);
            };
            read.span = read.span.beyond(&last.key, false);
            read.revision.get_or_insert(response.revision);
        }
    }

    /// Only once no client is left.
    pub fn take_record(&self) -> Record {
        std::mem::take(&mut self.record.lock())
    }

    async fn connect(&self, node: SocketAddr) -> Result<Channel> {
        let endpoint = Endpoint::new(format!("http://{node}"))?.connect_timeout(CONNECT_TIMEOUT);
        Ok(self.connector.connect(&endpoint).await?)
    }

    fn fresh_value(&self) -> String {
        format!("x{}", self.serial.fetch_add(1, Relaxed))
    }

    async fn work(self: Arc<Self>, pace: Duration) {
        let mut client = self.client();
        // Clients that start together overlap the most.
        let mut ticks = metronome(pace);
        loop {
            ticks.tick().await;
            client.wander().await;
            let (kind, request) = self.workload.lock().next(client.id);
            let Some(operation) = client.call(request).await else { continue };
            self.workload.lock().learn(&operation);
            if operation.response().is_some_and(|response| response.succeeded) {
                let mut record = self.record.lock();
                let successes = record.successes.entry(kind).or_default();
                successes.count += 1;
                successes.last_began = successes.last_began.max(operation.began);
            }
        }
    }

    fn record_begun(&self, operation: Operation) -> usize {
        let history = &mut self.record.lock().history;
        history.push(operation);
        history.len() - 1
    }

    fn record_ended(&self, index: usize, operation: Operation) {
        self.record.lock().history[index] = operation;
    }

    fn record_error(&self, error: String) {
        *self.record.lock().errors.entry(error).or_default() += 1;
    }
}

/// Never makes up for the ticks that a slow call has missed.
fn metronome(pace: Duration) -> Interval {
    let mut ticks = interval(pace);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}
