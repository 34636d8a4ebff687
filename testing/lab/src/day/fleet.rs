//! The ring on its donors' machines, from its founding or its copy to the moment that the day can begin.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use nix::sys::signal::Signal;
use tokio::time::sleep;
use torc_cluster::donors::{Donors, Limits, drop_from_cache};
use torc_cluster::{Id, Node, POLL, Ring, SITES, Sandbox, Settings, retry};
use torc_workload::Day;

use super::meter::Metrics;
use super::recipe::{Recipe, copy_ring};
use super::{Args, clients};

pub const REPLICAS: usize = 5;
const PATIENCE: Duration = Duration::from_secs(600);
/// A ring is at rest once it has changed fewer segments than this share of its nodes in this time.
const REST: (f64, Duration) = (0.05, Duration::from_secs(5));
const LONGEST_UNREST: Duration = Duration::from_secs(300);

pub struct Fleet {
    pub ring: Ring,
    /// Dropped after the ring, whose nodes it waits for.
    pub donors: Donors,
    /// The nodes that clients have been told of. Nobody tells them of a crash.
    pub listed: BTreeSet<Id>,
    paused: BTreeSet<Id>,
    pub out: PathBuf,
}

impl Fleet {
    pub fn new(sandbox: Sandbox, args: &Args, recipe: &Recipe, out: PathBuf) -> Result<Self> {
        let donors = Donors::new(
            sandbox,
            &args.ring.disks.clone().unwrap_or_else(std::env::temp_dir),
            &args.limits,
            recipe.seed,
        )?;
        let mut options = Vec::from_iter(recipe.segment_kib.map(|kib| format!("--segment-kib={kib}")));
        options.extend((!recipe.tls).then(|| "--insecure".to_owned()));
        let settings = Settings {
            torc: args.find_torc()?,
            replicas: REPLICAS,
            suspect_rate: 0.0,
            clock_spread_ms: 0,
            options,
            patience: PATIENCE,
        };
        if let Some(kept) = &args.ring.keep
            && Recipe::kept_in(kept)?.is_some()
        {
            eprintln!("Copying the ring in {}", kept.display());
            copy_ring(kept, donors.folder())?;
        }
        let ring = Ring::new(settings, recipe.seed, donors.folder());
        let ring = if recipe.tls { ring.with_tls()? } else { ring };
        fs::create_dir(out.join("logs"))?;
        let mut fleet = Self { ring, donors, listed: BTreeSet::new(), paused: BTreeSet::new(), out };
        for number in 0..usize::from(recipe.nodes) {
            fleet.add_machine(number % SITES)?;
        }
        Ok(fleet)
    }

    pub fn add_machine(&mut self, site: usize) -> Result<Id> {
        let id = self.ring.add_machine(site)?;
        let node = &mut self.ring.nodes[id];
        link_log(node, &self.out)?;
        self.donors.equip(node)?;
        self.listed.insert(id);
        self.publish()?;
        Ok(id)
    }

    async fn add_gateway(&mut self, site: usize) -> Result<()> {
        let index = self.ring.add_gateway(site)?;
        let gateway = &mut self.ring.gateways[index];
        link_log(gateway, &self.out)?;
        self.donors.equip_gateway(gateway)?;
        let client = gateway.client;
        self.ring.start_gateway(index)?;
        retry(PATIENCE, POLL, async || self.ring.browser.ensure_healthy(client).await).await?;
        self.publish()
    }

    pub fn pause(&mut self, id: Id) -> Result<()> {
        self.paused.insert(id);
        self.note_processes()?;
        self.ring.nodes[id].signal(Signal::SIGSTOP)
    }

    pub fn resume(&mut self, id: Id) -> Result<()> {
        self.paused.remove(&id);
        self.ring.nodes[id].signal(Signal::SIGCONT)
    }

    /// Tells the hosts which nodes have started or ended, so that they stall the right processes.
    pub fn note_processes(&self) -> Result<()> {
        let mut nodes = self.ring.nodes.iter().enumerate();
        nodes.try_for_each(|(id, node)| self.donors.note_process(node, self.paused.contains(&id)))
    }

    /// To be called every second.
    pub fn tend_disks(&mut self, is_cold: bool) -> Result<()> {
        for node in self.ring.nodes.iter().filter(|node| node.is_running()) {
            if is_cold {
                drop_from_cache(&node.disk);
            }
            self.donors.divide_disk_budget(node)?;
        }
        Ok(())
    }

    /// Those that hold the office now, by their own word.
    pub async fn sequencers(&self) -> Vec<Id> {
        let metrics = self.metrics().await.into_iter();
        metrics.filter(|(_, it)| it.get("torc_sequencer") == Some(1.0)).map(|(id, _)| id).collect()
    }

    /// What all gateways have used so far.
    pub async fn cpu_seconds_of_gateways(&self) -> Result<f64> {
        let mut seconds = 0.0;
        for gateway in &self.ring.gateways {
            let metrics = Metrics::parse(&self.ring.browser.get(gateway.client, "metrics").await?);
            seconds += metrics.get("process_cpu_seconds_total").context("a gateway tells no CPU time")?;
        }
        Ok(seconds)
    }

    /// Loads the ring unless it is a copy, and starts it anew either way, so that every day begins alike. Returns whether it
    /// has come to rest.
    pub async fn prepare(&mut self, args: &Args, recipe: &Recipe) -> Result<bool> {
        let everybody = Vec::from_iter(self.listed.iter().copied());
        if args.ring.keep.as_deref().map(Recipe::kept_in).transpose()?.flatten().is_none() {
            self.load(args, recipe, &everybody).await?;
        }
        eprintln!("Starting the loaded ring");
        let settings = &mut self.ring.settings;
        settings.suspect_rate = args.day.suspect_rate();
        if args.day == Day::OldRing {
            settings.options.push(format!("--history-secs={}", Day::OLD_RING_HISTORY.as_secs()));
        }
        settings.options.extend(args.node_flags());
        // A node sizes itself by its cores and its memory as it starts.
        self.impose_on_all(&Limits { link_mbit: 0, disk_operations: 0, ..args.limits() })?;
        self.ring.start(&everybody)?;
        self.ring.await_whole().await?;
        if args.day.has_flood() {
            clients::load(self, &clients::flooded_data()).await?;
        }
        for number in 0..SITES * args.gateways_at_a_site() {
            self.add_gateway(number % SITES).await?;
        }
        self.await_rest().await
    }

    /// The last step before the traffic.
    pub async fn impose_the_day(&mut self, args: &Args) -> Result<()> {
        let everybody = self.ring.running();
        self.impose_on_all(&args.limits())?;
        if args.day == Day::PowerCut {
            self.ring.cut_power(&everybody).await?;
            self.ring.nodes.iter().for_each(|node| drop_from_cache(&node.disk));
            self.ring.start(&everybody)?;
            self.ring.await_whole().await?;
        }
        self.donors.noise.turn_on();
        self.note_processes()
    }

    async fn load(&mut self, args: &Args, recipe: &Recipe, everybody: &[Id]) -> Result<()> {
        eprintln!("Founding a ring of {} nodes, and loading {} articles", recipe.nodes, recipe.articles);
        everybody.iter().try_for_each(|&id| self.ring.start(&[id]))?;
        self.ring.await_whole().await?;
        clients::load(self, &recipe.load_flags()).await?;
        self.await_rest().await?;
        self.ring.signal(everybody, Signal::SIGINT)?;
        for &id in everybody {
            self.ring.await_exit(id).await?;
        }
        if let Some(folder) = &args.ring.keep {
            self.ring.nodes.iter().try_for_each(|node| self.donors.unmount(node))?;
            recipe.keep(self.donors.folder(), folder)?;
            self.ring.nodes.iter_mut().try_for_each(|node| self.donors.equip(node))?;
        } else {
            // A copy would have nothing cached either.
            self.ring.nodes.iter().for_each(|node| drop_from_cache(&node.disk));
        }
        Ok(())
    }

    /// Waits until the segments have stopped splitting and moving. Returns whether they have.
    async fn await_rest(&mut self) -> Result<bool> {
        let began = Instant::now();
        let mut before = self.changes().await;
        while began.elapsed() < LONGEST_UNREST {
            sleep(REST.1).await;
            self.ring.ensure_none_crashed()?;
            let now = self.changes().await;
            if (now - std::mem::replace(&mut before, now)).abs() < REST.0 * self.listed.len() as f64 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn changes(&self) -> f64 {
        let of_node = |metrics: &Metrics| {
            ["seat_moved", "segment_split", "segments_joined"].map(|name| metrics.event(name))
        };
        self.metrics().await.iter().flat_map(|(_, metrics)| of_node(metrics)).flatten().sum()
    }

    /// Of the running nodes that answer.
    pub async fn metrics(&self) -> Vec<(Id, Metrics)> {
        let ask = async |id: Id| {
            Some((id, Metrics::parse(&self.ring.browser.get(self.client(id), "metrics").await.ok()?)))
        };
        join_all(self.ring.running().into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    pub fn impose_on_all(&mut self, limits: &Limits) -> Result<()> {
        self.ring.nodes.iter().try_for_each(|node| self.donors.impose(node, limits))
    }

    pub fn client(&self, id: Id) -> SocketAddr {
        self.ring.nodes[id].client
    }

    /// The file that lists a site's gateways, or else its nodes, for its clients, or all nodes.
    pub fn endpoints_file(&self, site: Option<usize>) -> PathBuf {
        self.donors
            .folder()
            .join(format!("endpoints{}", site.map(|site| site.to_string()).unwrap_or_default()))
    }

    pub fn publish(&self) -> Result<()> {
        for site in (0..SITES).map(Some).chain([None]) {
            let mut listed = Vec::from_iter(self.ring.gateways.iter().filter(|it| site == Some(it.site)));
            if listed.is_empty() {
                let nodes = self.listed.iter().map(|&id| &self.ring.nodes[id]);
                listed.extend(nodes.filter(|node| site.is_none_or(|site| node.site == site)));
            }
            let (file, draft) = (self.endpoints_file(site), self.donors.folder().join("draft"));
            fs::write(&draft, String::from_iter(listed.iter().map(|it| format!("{}\n", it.client))))?;
            fs::rename(draft, file).context("cannot list the endpoints")?;
        }
        Ok(())
    }
}

fn link_log(node: &Node, out: &Path) -> Result<()> {
    Ok(std::os::unix::fs::symlink(out.join(format!("logs/{node}.log")), node.disk.with_extension("log"))?)
}
