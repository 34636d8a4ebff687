//! Control groups of version 1. Each node's lie under those of this program, whose own limits therefore still hold.

use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// With the usual 100 ms, threads that had used up the quota together would stand still for longer than a read may take.
const PERIOD_MICROSECONDS: i64 = 10_000;

/// A node has 1,024.
const FAVOURED_SHARES: u32 = 32_768;

#[derive(Clone, Copy)]
pub enum Controller {
    Disk,
    Memory,
    Processor,
}

impl Controller {
    pub const ALL: [Self; 3] = [Self::Disk, Self::Memory, Self::Processor];

    pub fn what_it_limits(self) -> &'static str {
        ["disk", "memory", "core"][self as usize]
    }

    fn name(self) -> &'static str {
        ["blkio", "memory", "cpu"][self as usize]
    }
}

pub struct Cgroups {
    /// By controller, the path of a node's group but for the node's name.
    prefixes: [Option<PathBuf>; 3],
}

impl Cgroups {
    pub fn new(name: String) -> Result<Self> {
        let own = fs::read_to_string("/proc/self/cgroup")?;
        let prefix = |controller: Controller| {
            let (_, path) = own
                .lines()
                .filter_map(|line| line.split_once(':')?.1.split_once(":/"))
                .find(|(names, _)| names.split(',').any(|name| name == controller.name()))?;
            Some(Path::new("/sys/fs/cgroup").join(controller.name()).join(path).join(format!("{name}-")))
        };
        Ok(Self { prefixes: Controller::ALL.map(prefix) })
    }

    pub fn prefixes(&self) -> Vec<PathBuf> {
        self.prefixes.iter().flatten().cloned().collect()
    }

    /// Returns a launcher that enters the group.
    pub fn create(&self, controller: Controller, node: &dyn Display) -> Result<[String; 4]> {
        let group = self.group(controller, node)?;
        fs::create_dir_all(&group).with_context(|| format!("cannot create {group}"))?;
        Ok(["sh", "-c", r#"echo $$ > "$0/cgroup.procs" && exec "$@""#, &group].map(String::from))
    }

    /// Version 1 counts reads and writes apart. It misses the file system's journal, and what the kernel writes back unasked.
    pub fn cap_disk(&self, node: &dyn Display, device: &str, reads_and_writes: [u32; 2]) -> Result<()> {
        ["blkio.throttle.read_iops_device", "blkio.throttle.write_iops_device"]
            .iter()
            .zip(reads_and_writes)
            .try_for_each(|(file, operations)| {
                self.set(Controller::Disk, node, file, format!("{device} {operations}"))
            })
    }

    pub fn cap_memory(&self, node: &dyn Display, bytes: Option<u64>) -> Result<()> {
        self.set(Controller::Memory, node, "memory.swappiness", 0)?;
        self.set(Controller::Memory, node, "memory.limit_in_bytes", bytes.map_or(-1, u64::cast_signed))
    }

    pub fn cap_processor(&self, node: &dyn Display, cores: u16) -> Result<()> {
        let quota = if cores == 0 { -1 } else { i64::from(cores) * PERIOD_MICROSECONDS };
        self.set(Controller::Processor, node, "cpu.cfs_period_us", PERIOD_MICROSECONDS)?;
        self.set(Controller::Processor, node, "cpu.cfs_quota_us", quota)
    }

    /// Returns a launcher for programs that stand for other machines, and must not wait for the nodes' turns to end.
    pub fn create_favoured(&self) -> Result<[String; 4]> {
        let launcher = self.create(Controller::Processor, &"clients")?;
        self.set(Controller::Processor, &"clients", "cpu.shares", FAVOURED_SHARES).map(|()| launcher)
    }

    fn group(&self, controller: Controller, node: &dyn Display) -> Result<String> {
        let prefix = self.prefixes[controller as usize].as_ref();
        let prefix =
            prefix.with_context(|| format!("there is no {} cgroup of version 1", controller.name()))?;
        Ok(format!("{}{node}", prefix.display()))
    }

    fn set(
        &self,
        controller: Controller,
        node: &dyn Display,
        file: &str,
        value: impl ToString,
    ) -> Result<()> {
        let path = format!("{}/{file}", self.group(controller, node)?);
        fs::write(&path, value.to_string()).with_context(|| format!("cannot write {path}"))
    }
}
