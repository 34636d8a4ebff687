//! Donors' machines at three sites, all on this one. Each node gets a network namespace behind a capped link, a file
//! system of its own, and control groups for its disk, memory and core. It needs root.
//!
//! The namespaces, mounts and devices belong to the [`Sandbox`], and vanish with the program. A janitor removes the rest.

mod cgroups;
mod delay;
mod disk;
mod janitor;
mod limits;
mod network;
mod probe;
mod usage;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::tools::run;
use crate::{Node, Sandbox};
use cgroups::{Cgroups, Controller};
use disk::Disk;
pub use disk::{drop_from_cache, image};
use janitor::Janitor;
pub use limits::{Limits, Tcp};
pub use network::Network;
pub use probe::DelayCheck;
pub use usage::Usage;

/// For the names of the namespaces, and the nodes' boot tokens.
const PRIVATE: [&str; 2] = ["/run", "/dev/shm"];

pub struct Donors {
    pub network: Network,
    /// The limits that this machine cannot impose, each with the reason.
    pub missing: BTreeMap<&'static str, String>,
    cgroups: Cgroups,
    disks: BTreeMap<u16, Disk>,
    folder: PathBuf,
    /// Dropped last.
    _janitor: Janitor,
}

impl Donors {
    /// Creates a folder for the nodes under `parent`. It is deleted when this is dropped, or the program is killed.
    pub fn new(sandbox: Sandbox, parent: &Path, limits: &Limits) -> Result<Self> {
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
        let network = Network::new(sandbox, limits)?;
        Ok(Self {
            network,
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

    /// It runs on the machine of its site's clients.
    pub fn equip_gateway(&self, gateway: &mut Node) {
        self.network.place_beside_clients(gateway);
        gateway.launcher = self.clients_at(gateway.site);
    }

    /// Gives a node that has not yet run its machine, as yet without limits. Its disk is the one in [`image`], or a new one.
    pub fn equip(&mut self, node: &mut Node) -> Result<()> {
        let namespace = self.network.connect(node)?;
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
        let disk = self.disks.get(&node.number).context("it has no disk of its own");
        let outcomes = [
            (
                Controller::Disk,
                disk.and_then(|disk| self.cgroups.cap_disk(node, &disk.device, limits.disk_operations)),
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

    /// Writes out the disk of a node that has ended, so that its [`image`] can be copied or deleted.
    pub fn unmount(&mut self, node: &Node) -> Result<()> {
        self.disks.remove(&node.number).context("this needs loop devices")?.unmount()
    }

    fn lack(&mut self, controller: Controller, error: &anyhow::Error) {
        self.missing.entry(controller.what_it_limits()).or_insert_with(|| format!("{error:#}"));
    }
}
