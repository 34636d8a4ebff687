//! The simulator's workload, on real nodes. Its history goes to `torc-checker`, which knows requests that the audit's own
//! judge does not: compares of values, versions and ranges, and reads of what the same transaction has written.

mod atomic_wire;
mod lease_wire;
mod leases;
mod watchers;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use torc_checker::{Answer, Kind, Operation, Outcome, Read, Request, Step, Workload};
use torc_cluster::retry;
use torc_etcd_api::pb::kv_client::KvClient;

use super::wire::is_refusal;
use super::{Client, Recorder, metronome};
use crate::args::Args;
use crate::record::Micros;
use leases::SharedRound;
use wire::Wire;

const FINAL_PAGE: usize = 500;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub struct Checked {
    recorder: Arc<Recorder>,
    wire: Wire,
    workload: Mutex<Workload>,
    /// When the last success of each kind began.
    successes: Mutex<BTreeMap<Kind, Micros>>,
    lease_rounds: Mutex<Vec<SharedRound>>,
    /// The places in the record of the watches that have not been given up.
    live_watches: Mutex<BTreeSet<usize>>,
}

/// The tasks of a workload that runs.
pub struct Running {
    clients: JoinSet<()>,
    watchers: JoinSet<()>,
}

impl Checked {
    /// Touches only keys that start with `prefix`, of which there must be none yet.
    pub fn new(args: &Args, recorder: &Arc<Recorder>, prefix: String) -> Arc<Self> {
        let mut workload = Workload::new(recorder.seed, "", args.keys.into());
        workload.allow_drops();
        Arc::new(Self {
            recorder: recorder.clone(),
            wire: Wire { prefix, fences: workload.cells().cloned().collect() },
            workload: Mutex::new(workload),
            successes: Mutex::default(),
            lease_rounds: Mutex::default(),
            live_watches: Mutex::default(),
        })
    }

    pub fn start(self: &Arc<Self>, args: &Args) -> Running {
        let pace = Duration::from_secs_f64(f64::from(args.clients) / f64::from(args.rate));
        let mut clients: JoinSet<_> =
            (0..args.clients).map(|id| self.clone().work(id.into(), pace)).collect();
        clients.spawn(self.clone().use_leases());
        Running { clients, watchers: self.start_watchers() }
    }

    /// Waits until an operation of every kind has begun and succeeded. Returns whether that happened.
    pub async fn demand_every_kind(&self, patience: Duration) -> bool {
        let since = self.recorder.now();
        let result = retry(patience, RETRY_PAUSE, async || {
            let is_lacking = |kind: &Kind| self.successes.lock().get(kind).is_none_or(|began| *began < since);
            let lacking = Vec::from_iter(Kind::all().filter(is_lacking));
            ensure!(lacking.is_empty(), "none of these did: {lacking:?}");
            Ok(())
        });
        self.recorder.demand(&[13], "every kind of operation succeeds", result.await)
    }

    /// Ends the workload. If the ring is meant to serve, all that the workload has left must then be there to see.
    pub async fn finish(self: &Arc<Self>, mut running: Running, patience: Option<Duration>) {
        let recorder = &self.recorder;
        running.clients.shutdown().await;
        if let Some(patience) = patience {
            recorder.demand(&[13], "in the end every key can be read", self.read_everything(patience).await);
            recorder.demand(&[13, 38], "the watches come to the end", self.await_watchers(patience).await);
            recorder.demand(
                &[13],
                "in the end every counter can be read",
                self.poll_every_folder(patience).await,
            );
            let ended = self.await_end_of_leases(patience).await;
            recorder.demand(&[45, 47], "leases that nobody renews end, with their keys", ended);
        }
        running.watchers.shutdown().await;
        let rounds = self.lease_rounds.lock().iter().map(|round| round.lock().calls.clone()).collect();
        recorder.record().checked.lease_rounds = rounds;
    }

    /// Pages through every key at one revision.
    async fn read_everything(&self, patience: Duration) -> Result<()> {
        let mut read = Read { limit: Some(FINAL_PAGE), ..Read::of(self.workload.lock().span()) };
        let mut client = self.recorder.client();
        loop {
            let response = retry(patience, RETRY_PAUSE, async || {
                let operation =
                    self.call(&mut client, usize::MAX, Request::of([Step::Read(read.clone())])).await;
                anyhow::Context::context(operation.and_then(|it| it.response().cloned()), "no node answers")
            });
            let response = response.await?;
            let [Answer::Read(page)] = &response.answers[..] else { return Ok(()) };
            let Some(last) = page.entries.last().filter(|last| page.more && read.span.contains(&last.key))
            else {
                return Ok(());
            };
            read.span = read.span.beyond(&last.key, false);
            read.revision.get_or_insert(response.revision);
        }
    }

    async fn work(self: Arc<Self>, id: usize, pace: Duration) {
        // Clients that start together overlap the most.
        let (mut client, mut ticks) = (self.recorder.client(), metronome(pace));
        loop {
            ticks.tick().await;
            let (kind, request) = self.workload.lock().next(id);
            let Some(operation) = self.call(&mut client, id, request).await else { continue };
            self.workload.lock().learn(&operation);
            if operation.response().is_some_and(|response| response.succeeded) {
                let mut successes = self.successes.lock();
                let last = successes.entry(kind).or_default();
                *last = operation.began.max(*last);
            }
        }
    }

    /// Sends nothing without a connection.
    async fn call(&self, client: &mut Client, id: usize, request: Request) -> Option<Operation> {
        let mut kv = KvClient::new(client.connect().await?.1);
        let began = self.recorder.now();
        // This stands if the call is abandoned.
        let mut operation = Operation { client: id, began, ended: began, request, outcome: Outcome::Unknown };
        let index = {
            let history = &mut self.recorder.record().checked.history;
            history.push(operation.clone());
            history.len() - 1
        };
        operation.outcome = match self.wire.call(&mut kv, &operation.request).await {
            Ok(response) => Outcome::Answered(response),
            Err(status) => {
                client.hang_up();
                if is_refusal(&status) { Outcome::Refused } else { Outcome::Unknown }
            }
        };
        operation.ended = self.recorder.now();
        self.recorder.record().checked.history[index] = operation.clone();
        Some(operation)
    }
}
