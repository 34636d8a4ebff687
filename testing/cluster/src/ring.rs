//! The node processes under test, and what can be done to them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use nix::sys::signal::Signal;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};
use torc_tls::Flags;

use crate::{Authority, Borders, Browser, Node, Overrides, Status, retry};

pub const SITES: usize = 3;
pub const POLL: Duration = Duration::from_millis(250);
/// A ring must look whole for this long, since news of a fault takes a moment to reach its status.
const STEADY: Duration = Duration::from_secs(1);

/// The exit code of a node that was told to leave, and has kept its data.
pub const NOT_HANDED_OVER: i32 = 6;

/// The client addresses of the nodes and gateways that have a process, however unwell.
pub type Endpoints = Arc<Mutex<Vec<SocketAddr>>>;

/// A node's place in [`Ring::nodes`]. Nodes that are gone keep theirs.
pub type Id = usize;

pub struct Settings {
    pub torc: PathBuf,
    pub replicas: usize,
    pub suspect_rate: f64,
    /// Each start shifts the node's clock to a random place in a span of this width.
    pub clock_spread_ms: u32,
    /// Further flags for every node.
    pub options: Vec<String>,
    /// How long the ring may take to become whole, and a node to stop.
    pub patience: Duration,
}

pub struct Ring {
    pub settings: Settings,
    folder: PathBuf,
    /// Only a ring that speaks TLS has one.
    pub authority: Option<Authority>,
    rng: SmallRng,
    pub browser: Browser,
    pub nodes: Vec<Node>,
    pub gateways: Vec<Node>,
    pub endpoints: Endpoints,
    /// As of when the ring was last seen whole.
    status: Status,
    /// The last counters seen of each run of each node.
    events: BTreeMap<(u16, usize), Vec<(String, u64)>>,
    /// The nodes that are down after a power cut.
    without_power: BTreeSet<Id>,
}

impl Ring {
    pub fn new(settings: Settings, seed: u64, folder: &Path) -> Self {
        let (rng, browser) = (SmallRng::seed_from_u64(seed), Browser::default());
        Self {
            settings,
            without_power: BTreeSet::new(),
            folder: folder.to_owned(),
            authority: None,
            rng,
            browser,
            nodes: Vec::new(),
            gateways: Vec::new(),
            endpoints: Endpoints::default(),
            status: Status::default(),
            events: BTreeMap::new(),
        }
    }

    /// Every node that starts from now on is invited, and speaks only TLS.
    pub fn with_tls(mut self) -> Result<Self> {
        let authority = Authority::open(&self.settings.torc, &self.folder)?;
        self.browser = Browser::new(authority.operator().connector()?);
        self.authority = Some(authority);
        Ok(self)
    }

    /// What a client needs to reach the ring, as its operator.
    pub fn certificates(&self) -> Flags {
        self.authority.as_ref().map(Authority::operator).unwrap_or_default()
    }

    pub fn running(&self) -> Vec<Id> {
        (0..self.nodes.len()).filter(|id| self.nodes[*id].is_running()).collect()
    }

    /// The segments in which any of these nodes had a seat when the ring was last whole.
    pub fn segments_on(&self, ids: &[Id]) -> Vec<Borders> {
        self.status.segments_on(&ids.iter().map(|id| self.nodes[*id].client).collect())
    }

    /// The segments in which all of these nodes had seats when the ring was last whole.
    pub fn segments_shared_by(&self, ids: &[Id]) -> Vec<Borders> {
        self.status.segments_shared_by(&ids.iter().map(|id| self.nodes[*id].client).collect())
    }

    /// The nodes that had a seat for this key when the ring was last whole.
    pub fn members_at(&self, key: &[u8]) -> Vec<Id> {
        let mut ids = self.running();
        ids.retain(|id| self.status.is_member_at(key, self.nodes[*id].client));
        ids
    }

    pub fn client_addresses(&self) -> BTreeSet<SocketAddr> {
        self.running().into_iter().map(|id| self.nodes[id].client).collect()
    }

    /// Starts a new node with an empty disk. The first one founds the ring.
    pub fn add(&mut self, site: usize) -> Result<()> {
        let id = self.add_machine(site)?;
        self.start(&[id])
    }

    /// It has addresses, but as yet no disk and no process.
    pub fn add_machine(&mut self, site: usize) -> Result<Id> {
        let number = u16::try_from(self.nodes.len() + 1).context("the ring has run out of addresses")?;
        self.nodes.push(Node::new(number, site, &self.folder));
        Ok(self.nodes.len() - 1)
    }

    /// Returns its place in [`Ring::gateways`]. It does not run yet.
    pub fn add_gateway(&mut self, site: usize) -> Result<usize> {
        let number = u8::try_from(self.gateways.len()).context("the ring has run out of addresses")?;
        self.gateways.push(Node::gateway(number, site, &self.folder));
        Ok(number.into())
    }

    /// Only its first run is told of any node. Later ones have to remember some.
    pub fn start_gateway(&mut self, index: usize) -> Result<()> {
        let gateway = &self.gateways[index];
        let seeds = self.running().into_iter().take(if gateway.runs == 0 { 3 } else { 0 });
        let mut options = Vec::from_iter(seeds.map(|id| format!("--join={}", self.nodes[id].peer)));
        options.push(format!("--suspect-rate={}", self.settings.suspect_rate));
        let is_shared =
            |option: &&String| ["--insecure", "--history-secs"].iter().any(|it| option.starts_with(it));
        options.extend(self.settings.options.iter().filter(is_shared).cloned());
        if let Some(authority) = &self.authority {
            options.push(format!("--invitation={}", authority.invite(gateway)?.display()));
        }
        gateway.set_overrides(Overrides::default())?;
        self.gateways[index].start(&self.settings.torc, &options)?;
        self.publish_endpoints();
        Ok(())
    }

    /// Copies a node's disk as of one instant to a new machine, which it returns. The node is left paused.
    pub async fn pause_and_copy(&mut self, original: Id) -> Result<Id> {
        let twin = self.add_machine(self.nodes[original].site)?;
        self.pause(&[original]).await?;
        self.nodes[original].copy_disk_to(&self.nodes[twin]).await?;
        Ok(twin)
    }

    /// Returns once none of them writes any more.
    pub async fn pause(&self, ids: &[Id]) -> Result<()> {
        self.signal(ids, Signal::SIGSTOP)?;
        retry(self.settings.patience, Duration::from_millis(5), async || {
            for node in ids.iter().map(|id| &self.nodes[*id]) {
                ensure!(node.is_paused(), "{node} did not pause");
            }
            Ok(())
        })
        .await
    }

    pub fn start(&mut self, ids: &[Id]) -> Result<()> {
        let members = self.running().into_iter().chain(ids.iter().copied()).collect();
        for &id in ids {
            let spread = i64::from(self.settings.clock_spread_ms);
            let offset_ms = self.rng.random_range(0..=spread) - spread / 2;
            self.start_among(id, &members, offset_ms)?;
        }
        Ok(())
    }

    /// Kills the nodes, and has them start next as they would after a reboot.
    pub async fn cut_power(&mut self, ids: &[Id]) -> Result<()> {
        self.without_power.extend(ids);
        self.kill(ids).await
    }

    pub fn start_with_clock(&mut self, id: Id, offset_ms: i64) -> Result<()> {
        self.start_among(id, &self.running().into_iter().collect(), offset_ms)
    }

    fn start_among(&mut self, id: Id, members: &BTreeSet<Id>, offset_ms: i64) -> Result<()> {
        // The oldest are the likeliest to be in the ring already.
        let peers: Vec<_> = members
            .iter()
            .filter(|other| **other != id)
            .take(5)
            .map(|other| self.nodes[*other].peer.to_string())
            .collect();
        let mut entry = if peers.is_empty() {
            vec![format!("--replicas={}", self.settings.replicas)]
        } else {
            vec![format!("--join={}", peers.join(","))]
        };
        if let Some(authority) = &self.authority {
            entry.push(format!("--invitation={}", authority.invite(&self.nodes[id])?.display()));
        }
        let mut flaws = vec![
            format!("--suspect-rate={}", self.settings.suspect_rate),
            format!("--clock-offset-ms={offset_ms}"),
        ];
        if self.without_power.remove(&id) {
            flaws.push("--after-power-cut".to_owned());
        }
        self.set_overrides(&[id], Overrides::default())?;
        let options = [entry, flaws, self.settings.options.clone()].concat();
        if peers.is_empty() && self.nodes.iter().all(|node| node.runs == 0) {
            self.nodes[id].found(&self.settings.torc, &options)?;
        }
        self.nodes[id].start(&self.settings.torc, &options)?;
        self.publish_endpoints();
        Ok(())
    }

    /// They last until they are set again or the node restarts.
    pub fn set_overrides(&self, ids: &[Id], overrides: Overrides) -> Result<()> {
        ids.iter().try_for_each(|id| self.nodes[*id].set_overrides(overrides))
    }

    pub fn signal(&self, ids: &[Id], signal: Signal) -> Result<()> {
        ids.iter().try_for_each(|id| self.nodes[*id].signal(signal))
    }

    /// `kill -9`, of all at once.
    pub async fn kill(&mut self, ids: &[Id]) -> Result<()> {
        self.ensure_none_crashed()?;
        self.signal(ids, Signal::SIGKILL)?;
        for &id in ids {
            self.nodes[id].kill().await?;
        }
        self.publish_endpoints();
        Ok(())
    }

    /// Asks a node to stop, and waits until it has. After SIGTERM it must report success, unless too few nodes remain.
    pub async fn stop(&mut self, id: Id, signal: Signal) -> Result<()> {
        self.signal(&[id], signal)?;
        let status = self.await_exit(id).await?;
        let is_stuck =
            status.code() == Some(NOT_HANDED_OVER) && self.running().len() < self.settings.replicas;
        ensure!(
            status.success() || is_stuck || signal != Signal::SIGTERM,
            "{} left with {status}",
            self.nodes[id]
        );
        Ok(())
    }

    pub async fn await_exit(&mut self, id: Id) -> Result<ExitStatus> {
        let deadline = Instant::now() + self.settings.patience;
        let status = loop {
            self.count_events(&[id]).await;
            if let Some(status) = self.nodes[id].reap()? {
                break status;
            }
            ensure!(Instant::now() < deadline, "{} did not stop", self.nodes[id]);
            sleep(POLL).await;
        };
        self.publish_endpoints();
        Ok(status)
    }

    /// Lets the nodes' disks run full for a while. A node that has to write meanwhile must stop, and say why.
    pub async fn fill_disks(&mut self, ids: &[Id], outage: Duration) -> Result<()> {
        self.count_events(ids).await;
        for &id in ids {
            self.nodes[id].fill_disk().await?;
        }
        sleep(outage).await;
        for &id in ids {
            self.nodes[id].end_on_full_disk().await?;
        }
        self.publish_endpoints();
        Ok(())
    }

    /// Waits until every node is healthy and every segment has all its members caught up.
    pub async fn await_whole(&mut self) -> Result<()> {
        let deadline = Instant::now() + self.settings.patience;
        let mut whole_since = None;
        loop {
            self.ensure_none_crashed()?;
            match self.ensure_whole().await {
                Ok(()) if whole_since.get_or_insert_with(Instant::now).elapsed() >= STEADY => return Ok(()),
                Ok(()) => {}
                Err(_) if Instant::now() < deadline => whole_since = None,
                Err(flaw) => return Err(flaw.context("the ring did not become whole")),
            }
            sleep(POLL).await;
        }
    }

    pub fn ensure_none_crashed(&mut self) -> Result<()> {
        for node in self.nodes.iter_mut().chain(&mut self.gateways) {
            if let Some(status) = node.reap()? {
                bail!("{node} ended by itself, with {status}");
            }
        }
        Ok(())
    }

    /// Notes the nodes' counters, which a restart would lose.
    pub async fn count_events(&mut self, ids: &[Id]) {
        let nodes = ids.iter().map(|id| &self.nodes[*id]);
        let pages = join_all(nodes.clone().map(|node| self.browser.events(node.client))).await;
        self.events.extend(
            nodes.zip(pages).filter_map(|(node, events)| Some(((node.number, node.runs), events.ok()?))),
        );
    }

    /// Ends every process, and returns the sums of their counters.
    pub async fn shut_down(mut self) -> Result<BTreeMap<String, u64>> {
        self.count_events(&self.running()).await;
        try_join_all(self.nodes.iter_mut().chain(&mut self.gateways).map(Node::kill)).await?;
        let mut sums = BTreeMap::new();
        for (event, count) in self.events.into_values().flatten() {
            *sums.entry(event).or_default() += count;
        }
        Ok(sums)
    }

    pub async fn ask_status(&self) -> Result<Status> {
        Status::ask_with(&self.settings.torc, self.any_client_address()?, &self.certificates()).await
    }

    pub async fn ask_status_text(&self) -> Result<String> {
        Status::print(&self.settings.torc, self.any_client_address()?, &self.certificates().arguments()).await
    }

    fn any_client_address(&self) -> Result<SocketAddr> {
        self.client_addresses().into_iter().choose(&mut rand::rng()).context("no node is running")
    }

    async fn ensure_whole(&mut self) -> Result<()> {
        let running = self.client_addresses();
        try_join_all(running.iter().map(|node| self.browser.ensure_healthy(*node))).await?;
        let status = self.ask_status().await?;
        status.ensure_whole(&running, self.settings.replicas)?;
        self.status = status;
        Ok(())
    }

    fn publish_endpoints(&self) {
        let running = self.nodes.iter().chain(&self.gateways).filter(|it| it.is_running());
        *self.endpoints.lock() = running.map(|it| it.client).collect();
    }
}
