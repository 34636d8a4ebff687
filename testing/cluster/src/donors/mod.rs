//! Donors' machines at three sites, all on this one. Each node gets a network namespace behind a capped link, a file
//! system of its own, and control groups for its disk, memory and core. It stalls, and its link jitters. This needs root.
//!
//! The namespaces, mounts and devices belong to the [`Sandbox`], and vanish with the program. A janitor removes the rest.

mod cgroups;
mod delay;
mod disk;
mod floor;
mod host;
mod janitor;
mod limits;
mod network;
mod noise;
mod probe;
mod usage;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use torc_workload::Noise;

use crate::tools::run;
use crate::{Node, Sandbox};
use cgroups::{Cgroups, Controller};
use disk::Disk;
pub use disk::{drop_from_cache, image};
pub use floor::IdealReads;
use host::{Host, Hosts};
use janitor::Janitor;
pub use limits::{Limits, Tcp};
pub use network::Network;
pub use noise::NoiseSwitch;
pub use probe::DelayCheck;
pub use usage::Usage;

/// For the names of the namespaces, and the nodes' boot tokens.
const PRIVATE: [&str; 2] = ["/run", "/dev/shm"];

pub struct Donors {
    pub network: Network,
    pub noise: NoiseSwitch,
    /// The limits that this machine cannot impose, each with the reason.
    pub missing: BTreeMap<&'static str, String>,
    cgroups: Cgroups,
    disks: BTreeMap<u16, Disk>,
    hosts: Hosts,
    folder: PathBuf,
    /// Dropped last.
    _janitor: Janitor,
}

impl Donors {
    /// Creates a folder for the nodes under `parent`. It is deleted when this is dropped, or the program is killed.
    pub fn new(sandbox: Sandbox, parent: &Path, limits: &Limits, seed: u64) -> Result<Self> {
        ensure!(
            fs::read_to_string("/proc/self/uid_map")?.split_whitespace().eq(["0", "0", "4294967295"]),
            "donors' machines need root"
        );
        let name = format!("torc-lab-{:08x}", rand::random::<u32>());
        let folder =
            parent.canonicalize().with_context(|| format!("cannot use {}", parent.display()))?.join(&name);
        ensure!(
            !PRIVATE.iter().any(|hidden| folder.starts_with(hidden)),
            "the nodes' folder must be on a disk"
        );
        let cgroups = Cgroups::new(name)?;
        let janitor = Janitor::hire(&folder, &cgroups.prefixes())?;
        fs::create_dir(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
        PRIVATE.iter().try_for_each(|folder| run(&format!("mount -t tmpfs private {folder}")).map(drop))?;
        let noise = NoiseSwitch::new(Noise::new(limits.noise, seed));
        let network = Network::new(sandbox, limits, &noise)?;
        Ok(Self {
            network,
            noise,
            hosts: Hosts::default(),
            missing: BTreeMap::new(),
            cgroups,
            disks: BTreeMap::new(),
            folder,
            _janitor: janitor,
        })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// A launcher for a site's clients, which have no caps.
    pub fn clients_at(&self, site: usize) -> Vec<String> {
        self.cgroups.create_favoured().into_iter().flatten().chain(self.network.clients_at(site)).collect()
    }

    /// Gives it a steady machine of its own, without caps.
    pub fn equip_gateway(&self, gateway: &mut Node) -> Result<()> {
        let namespace = self.network.connect(gateway)?;
        gateway.launcher = self.cgroups.create_favoured().into_iter().flatten().chain(namespace).collect();
        Ok(())
    }

    /// Gives a node that has not yet run its machine, as yet without limits. Its disk is the one in [`image`], or a new one.
    pub fn equip(&mut self, node: &mut Node) -> Result<()> {
        let namespace = self.network.connect(node)?;
        if let Entry::Vacant(entry) = self.hosts.lock().entry(node.number) {
            entry.insert(Host::start(node, self.noise.clone())?);
        }
        match Disk::mount(node) {
            Ok(disk) => _ = self.disks.insert(node.number, disk),
            Err(error) => self.lack(Controller::Disk, &error),
        }
        node.launcher.clear();
        for controller in Controller::ALL {
            match self.cgroups.create(controller, node) {
                Ok(launcher) => node.launcher.extend(launcher),
                Err(error) => self.lack(controller, &error),
            }
        }
        node.launcher.extend(namespace);
        Ok(())
    }

    /// They take effect at once, and last through restarts.
    pub fn impose(&mut self, node: &Node, limits: &Limits) -> Result<()> {
        self.network.cap(node, limits.link_mbit, limits.queue_ms)?;
        let disk = self.disks.get_mut(&node.number).context("it has no disk of its own");
        let outcomes = [
            (
                Controller::Disk,
                disk.and_then(|disk| {
                    disk.budget = limits.disk_operations;
                    self.cgroups.cap_disk(node, &disk.device, [disk.budget; 2])
                }),
            ),
            (
                Controller::Memory,
                self.cgroups.cap_memory(node, (limits.memory_mib > 0).then_some(limits.memory_mib << 20)),
            ),
            (Controller::Processor, self.cgroups.cap_processor(node, limits.cores)),
        ];
        for (controller, outcome) in outcomes {
            outcome.unwrap_or_else(|error| self.lack(controller, &error));
        }
        Ok(())
    }

    /// The kernel caps reads and writes apart, so this has to be called about once a second to make them share one budget.
    pub fn divide_disk_budget(&mut self, node: &Node) -> Result<()> {
        let is_capped = !self.missing.contains_key(Controller::Disk.what_it_limits());
        let Some(disk) = self.disks.get_mut(&node.number).filter(|disk| is_capped && disk.budget > 0) else {
            return Ok(());
        };
        let caps = disk.divide_budget()?;
        self.cgroups.cap_disk(node, &disk.device, caps)
    }

    /// Tells the node's host which process runs on it now. One that is to be paused must first be declared so, or the end of a
    /// stall would wake it.
    pub fn note_process(&self, node: &Node, is_paused: bool) -> Result<()> {
        self.hosts.lock()[&node.number].run(node.pid().ok().filter(|_| !is_paused))
    }

    /// They go on until the program ends. With `through_nodes`, each is made by a random node at the clients' site.
    pub fn begin_ideal_reads(&self, through_nodes: bool) -> Result<IdealReads> {
        IdealReads::begin(self.hosts.clone(), through_nodes)
    }

    /// Writes out the disk of a node that has ended, so that its [`image`] can be copied or deleted.
    pub fn unmount(&mut self, node: &Node) -> Result<()> {
        self.disks.remove(&node.number).context("this needs loop devices")?.unmount()
    }

    fn lack(&mut self, controller: Controller, error: &anyhow::Error) {
        self.missing.entry(controller.what_it_limits()).or_insert_with(|| format!("{error:#}"));
    }
}
