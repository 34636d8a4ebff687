//! What a node has used, by the kernel's count, so that every build is measured alike.

use std::fs;

use anyhow::{Context, Result};

use super::Donors;
use crate::Node;

const TICKS_PER_SECOND: f64 = 100.0;
const SECTOR_BYTES: u64 = 512;

/// All but the memory are totals. The times begin anew with each run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu_seconds: f64,
    /// For how long the thread that has waited most was ready to run, and had no core.
    pub waited_seconds: f64,
    pub resident_bytes: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub packets_sent: u64,
    pub packets_received: u64,
    /// This and the next two are 0 without a disk of its own.
    pub disk_reads: u64,
    /// Each flush of the disk's cache is one too.
    pub disk_writes: u64,
    pub bytes_written: u64,
}

impl Donors {
    /// Fails if the node is not running.
    pub fn usage(&self, node: &Node) -> Result<Usage> {
        let read = |file| anyhow::Ok(fs::read_to_string(format!("/proc/{}/{file}", node.pid()?))?);
        let process = numbers(read("stat")?.rsplit_once(") ").context("a process has no state")?.1);
        let link = link_counters(&read("net/dev")?, "eth0")?;
        let disk = match self.disks.get(&node.number) {
            Some(disk) => disk.counters()?,
            None => vec![0; 7],
        };
        let threads = fs::read_dir(format!("/proc/{}/task", node.pid()?))?.flatten();
        let waits = threads.filter_map(|thread| {
            numbers(&fs::read_to_string(thread.path().join("schedstat")).ok()?).get(1).copied()
        });
        Ok(Usage {
            waited_seconds: waits.max().unwrap_or(0) as f64 / 1e9,
            cpu_seconds: (process[11] + process[12]) as f64 / TICKS_PER_SECOND,
            resident_bytes: process[21] * rustix::param::page_size() as u64,
            bytes_received: link[0],
            packets_received: link[1],
            bytes_sent: link[8],
            packets_sent: link[9],
            disk_reads: disk[0],
            disk_writes: disk[4],
            bytes_written: disk[6] * SECTOR_BYTES,
        })
    }
}

/// A device's line in /proc/net/dev.
pub(super) fn link_counters(table: &str, device: &str) -> Result<Vec<u64>> {
    let line = table.lines().find_map(|line| line.trim_start().strip_prefix(device)?.strip_prefix(':'));
    line.map(numbers).with_context(|| format!("there is no link {device}"))
}

pub(super) fn numbers(line: &str) -> Vec<u64> {
    line.split_whitespace().map(|word| word.parse().unwrap_or(0)).collect()
}
