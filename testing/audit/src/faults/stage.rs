//! What the faults act on, the steps that they share, and what is demanded after each of them.

use std::fs;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use torc_cluster::{Firewall, Id, Ring, Sandbox, retry};

use crate::args::Args;
use crate::load::keys::{CELL_COUNT, cell};
use crate::load::{CELLS, Checked, Client, LARGE, LISTING, RECORDED, Recorder, Torc, aim};
use crate::record::{Op, Revision, Span, Txn};

pub const POLL: Duration = Duration::from_millis(200);
/// The promises name no time for which a fault may stop the service. This is many times what it should take.
pub const SERVICE_GAP: Duration = Duration::from_secs(15);
/// For a transaction whose coordinator has crashed.
pub const RESOLUTION: Duration = Duration::from_secs(10);
/// What docs/use/operating.md tells donors to give.
const MEMORY_KIB: u64 = 2 << 20;

pub struct Stage<'a> {
    pub args: &'a Args,
    pub ring: Ring,
    pub sandbox: Sandbox,
    pub firewall: Firewall,
    pub torc: Torc,
    pub recorder: Arc<Recorder>,
    pub checked: Arc<Checked>,
    pub rng: SmallRng,
    /// The key whose group the present fault aims at.
    pub target: String,
    /// Only some faults have them. They start when the fault lines its victims up.
    pub aimed_writers: Option<JoinSet<()>>,
}

impl Stage<'_> {
    /// The running nodes in a random order, but with the members of one cell's group first.
    pub fn lineup(&mut self) -> Vec<Id> {
        let key = cell(self.rng.random_range(0..CELL_COUNT));
        self.lineup_at(&key)
    }

    pub fn lineup_at(&mut self, key: &str) -> Vec<Id> {
        key.clone_into(&mut self.target);
        let (members, mut ids) = (self.ring.members_at(key.as_bytes()), self.ring.running());
        ids.shuffle(&mut self.rng);
        ids.sort_by_key(|id| !members.contains(id));
        self.recorder.note(format_args!(
            "    in line for {key}: {:?}",
            Vec::from_iter(ids.iter().take(9).map(|id| id + 1))
        ));
        if let Some(writers) = &mut self.aimed_writers {
            *writers = aim::at(&self.ring.segments_on(&ids[..self.args.replicas / 2]), &self.recorder);
        }
        ids
    }

    /// How many of its members a group can lose and keep a majority.
    pub fn spare(&self) -> usize {
        self.args.replicas / 2
    }

    /// A key that nobody has written, and that no other client deletes.
    pub fn unused_key(&self) -> String {
        format!("{LISTING}!{}", self.recorder.serial())
    }

    /// Asks each of these nodes once for the target. A refusal is as good as the right answer.
    pub async fn read_through(&self, ids: &[Id]) {
        let read = async |id: &Id| self.client_at(&[*id]).call(Op::read(Span::key(&self.target))).await;
        join_all(ids.iter().map(read)).await;
    }

    pub async fn write_through(&self, ids: &[Id], patience: Duration) -> Result<Revision> {
        let put = |recorder: &Recorder| Op::put(&self.target, recorder.value(20));
        Ok(self.client_at(ids).insist(patience, put).await?.revision)
    }

    pub fn wipe_disks(&mut self, ids: &[Id]) -> Result<()> {
        ids.iter().try_for_each(|id| self.ring.nodes[*id].wipe())
    }

    /// Half of these outages are over before the failure detector can act, and the others give it time to.
    pub async fn wait_out(&mut self) -> Result<()> {
        let millis = if self.rng.random() { 100..2000 } else { 2000..15_000 };
        self.wait(millis).await
    }

    pub fn peers(&self, ids: &[Id]) -> Vec<SocketAddr> {
        ids.iter().map(|id| self.ring.nodes[*id].peer).collect()
    }

    pub fn endpoints(&self, ids: &[Id]) -> Vec<SocketAddr> {
        ids.iter().map(|id| self.ring.nodes[*id].client).collect()
    }

    pub fn client_at(&self, ids: &[Id]) -> Client {
        self.recorder.client().only_at(self.endpoints(ids))
    }

    /// Reads the target through each of these nodes from the moment its port opens, until the result is dropped.
    pub fn pester(&self, ids: &[Id]) -> JoinSet<()> {
        let read = async |mut client: Client, span: Span| loop {
            client.call_within(2 * POLL, Op::read(span.clone())).await;
            client.rest(10..100).await;
        };
        ids.iter().map(|id| read(self.client_at(&[*id]), Span::key(&self.target))).collect()
    }

    pub fn separate(&self, one: &[Id], other: &[Id]) -> Result<()> {
        self.firewall.separate(&self.peers(one), &self.peers(other))
    }

    /// A new node at the site of each of these.
    pub fn add_successors(&mut self, ids: &[Id]) -> Result<()> {
        ids.iter().try_for_each(|id| self.ring.add(self.ring.nodes[*id].site))
    }

    /// Lets some milliseconds pass, in which no node may end or outgrow its memory.
    pub async fn wait(&mut self, millis: Range<u64>) -> Result<()> {
        let until = Instant::now() + Duration::from_millis(self.rng.random_range(millis));
        loop {
            self.ensure_none_failed()?;
            if Instant::now() >= until {
                return Ok(());
            }
            sleep(POLL.min(until - Instant::now())).await;
        }
    }

    fn ensure_none_failed(&mut self) -> Result<()> {
        self.ring.ensure_none_crashed()?;
        for node in self.ring.nodes.iter().chain(&self.ring.gateways).filter(|node| node.is_running()) {
            let status = fs::read_to_string(format!("/proc/{}/status", node.pid()?))?;
            let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
            let kib: u64 = peak.unwrap_or("0").parse()?;
            ensure!(kib <= MEMORY_KIB, "{node} has grown by itself to {} MiB", kib >> 10);
        }
        Ok(())
    }

    /// Through each of these nodes, all cells can be read, and cells all over their range can be written.
    pub async fn ensure_serving(&self, ids: &[Id], patience: Duration) -> Result<()> {
        let serve = |&id: &Id| ensure_served(self.client_at(&[id]), id, patience);
        for some in ids.chunks(8) {
            try_join_all(some.iter().map(serve)).await?;
        }
        Ok(())
    }

    /// The exit code of `torc status` says whether a person is needed.
    pub async fn status_at(&self, ids: &[Id]) -> Result<String> {
        self.torc.run(&["status"], &self.endpoints(ids)).await
    }

    /// If the target cannot be read, long after its nodes have gone, a person is needed. Returns whether the status says so.
    pub async fn demand_honest_status(&self, ids: &[Id]) -> bool {
        let status = self.status_at(ids).await;
        let read = self.client_at(ids).insist(SERVICE_GAP / 3, |_| Op::read(Span::key(&self.target))).await;
        if read.is_err() {
            let what = "torc status calls for a person while a range waits for one";
            self.recorder.demand_that(&[75], what, status.is_err(), status.as_deref().unwrap_or_default());
        }
        status.is_err()
    }

    /// After a fault the ring must mend itself. Returns whether it has.
    pub async fn settle(&mut self, struck: Result<()>) -> bool {
        let recorder = self.recorder.clone();
        let mended = match struck {
            Ok(()) => self.ring.await_whole().await.and_then(|()| self.ensure_none_failed()),
            Err(error) => Err(error),
        };
        let has_failed = mended.as_ref().is_err_and(|error| format!("{error:#}").contains("by itself"));
        if has_failed {
            let has_grown = mended.as_ref().is_err_and(|error| error.to_string().contains("grown"));
            let promises: &[_] = if has_grown { &[23, 85] } else { &[23] };
            return recorder.demand(promises, "no node ends or outgrows its memory", mended);
        }
        recorder.demand(&[23, 85], "no node ends or outgrows its memory", Ok(()));
        let (ids, patience) = (self.ring.running(), self.args.patience);
        if !recorder.demand(&[13, 18], "the ring becomes whole", mended) {
            let status = self.status_at(&ids).await.unwrap_or_else(|error| format!("{error:#}"));
            recorder.note(format_args!("torc status says: {status:.3000}"));
            let is_honest = !status.starts_with("All is well");
            recorder.demand_that(
                &[75],
                "torc status does not call a ring well that stays hurt",
                is_honest,
                status.lines().next(),
            );
            return false;
        }
        let is_serving = recorder.demand(
            &[13, 75],
            "a whole ring serves at every node",
            self.ensure_serving(&ids, patience).await,
        );
        for (number, gateway) in self.ring.gateways.iter().enumerate() {
            let served = ensure_served(recorder.client().only_at([gateway.client]), number, patience).await;
            recorder.demand(&[13], "a whole ring serves at every gateway", served);
        }
        let status = retry(SERVICE_GAP, POLL, async || self.status_at(&ids).await).await;
        recorder.demand(&[75], "a whole ring needs no person", status.map(drop));
        self.ring.count_events(&ids).await;
        is_serving && self.checked.demand_every_kind(patience).await
    }

    /// Reads every key through several nodes, and waits for the watches to get as far.
    pub async fn take_census(&mut self) {
        self.recorder.note("reading every key");
        let ids = self.lineup();
        let result = try_join_all(RECORDED.map(|prefix| self.count(prefix, &ids))).await;
        self.recorder.demand(&[13], "in the end every key can be read and watched", result.map(drop));
    }

    async fn count(&self, prefix: &str, ids: &[Id]) -> Result<()> {
        let (span, limit) = (Span::prefix(prefix), if prefix == LARGE { 2 } else { 1000 });
        let mut revision = 0;
        for id in ids.iter().step_by(ids.len().div_ceil(4)) {
            revision = self.client_at(&[*id]).scan(2 * SERVICE_GAP, span.clone(), limit).await?.0.revision;
        }
        retry(4 * SERVICE_GAP, POLL, async || {
            let record = self.recorder.record();
            let followers =
                record.watches.iter().filter(|watch| watch.span == span && watch.filter.is_none());
            match followers.filter_map(|watch| Some(watch.claim()?.1)).max().context("no watch has begun")? {
                reached if reached >= revision => Ok(()),
                reached => bail!("the watch of {prefix} stands at revision {reached}, before {revision}"),
            }
        })
        .await
    }
}

/// Clients with different numbers mostly write different cells.
async fn ensure_served(mut client: Client, number: usize, patience: Duration) -> Result<()> {
    let keys = || (number % 8..CELL_COUNT).step_by(8).map(cell);
    client.insist(patience, |it| Txn::of(keys().map(|key| Op::put(key, it.value(1200))))).await?;
    client.insist(patience, |_| Op::read(Span::prefix(CELLS))).await.map(drop)
}
