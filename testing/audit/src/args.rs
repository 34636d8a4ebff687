//! The options of `torc-lab audit`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;

use crate::faults::Fault;

const LONG_RUN_MINUTES: u64 = 5;

#[derive(clap::Args)]
pub struct Args {
    /// The binary under test [default: the torc beside this program]
    #[arg(long, value_name = "FILE")]
    pub torc: Option<PathBuf>,
    /// It repeats the faults and their victims, but not the timing [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// How many nodes the ring has between faults, at three sites
    #[arg(long, default_value_t = 9)]
    pub nodes: usize,
    /// How many gateways the clients use besides the nodes. Give 0 for a release that has none
    #[arg(long, default_value_t = 3)]
    pub gateways: u8,
    /// Copies of each key: 3, 5 or 7. Some faults need 5, and 7 nodes
    #[arg(long, default_value_t = 5)]
    pub replicas: usize,
    /// For how long faults begin, or --endpoints is watched
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// They strike in a random order, and each strikes once before any is repeated; none, if no value follows
    /// [default: all but one]
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    faults: Option<Vec<Fault>>,
    /// Strike with each fault once, in the order given, however long that takes
    #[arg(long, conflicts_with = "duration")]
    pub once: bool,
    /// The percentage of the nodes to replace each hour, on top of the other faults
    #[arg(long, value_name = "N", default_value_t = 100)]
    pub replace_percent: u32,
    /// Fail unless the nodes count EVENT at least N times; may be repeated. Runs of 5 minutes or more with all the
    /// ordinary faults require evicted_alive once in 5 minutes, and commit_straddled_handoff 10 times a minute
    #[arg(long, value_name = "EVENT=N", value_parser = parse_requirement)]
    require: Vec<(String, u64)>,
    /// The share of probes on which a node declares a live peer dead
    #[arg(long, value_name = "SHARE", default_value_t = 0.005)]
    pub suspect_rate: f64,
    /// How far apart the nodes' wall clocks may be
    #[arg(long, value_name = "N", default_value_t = 1000)]
    pub clock_spread_ms: u32,
    // Shows what slow disks add to each fault. It is off so that the faults also meet ordinary disks. Set it
    // after a change to timeouts or recovery. See journal/bugs/power-cut-with-slow-syncs.md.
    /// Every sync takes this much longer during every fault
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub sync_ms: u32,
    // Tests leases and history on clocks that disagree in rate. It is off because the judge must then allow
    // for as much. Set it after a change to leases or the ring's time.
    /// The nodes' monotonic clocks run fast or slow by up to this much
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u64).range(..=50))]
    pub drift_percent: u64,
    /// How long the nodes keep old revisions [default: 45, or with --endpoints 300]
    #[arg(long, value_name = "N")]
    history_secs: Option<u64>,
    /// How many clients run the checker's workload, beside the audit's own
    #[arg(long, value_name = "N", default_value_t = 24, value_parser = value_parser!(u16).range(1..=1000))]
    pub clients: u16,
    /// The most operations a second, from those clients together. All are kept in memory until the end
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub rate: u32,
    /// How many keys those clients fight over
    #[arg(long, value_name = "N", default_value_t = 32, value_parser = value_parser!(u8).range(4..=250))]
    pub keys: u8,
    /// How long the ring may take to be whole and serving again after a fault
    #[arg(long, default_value = "90s", value_parser = humantime::parse_duration)]
    pub patience: Duration,
    /// Where to make the run's folder, which is kept only on failure [default: the system's temporary folder]
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// Start no nodes and inject nothing: record and judge the ring at these client addresses, while you strike it
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["torc", "nodes", "replicas", "faults", "once", "replace_percent", "require"])]
    #[arg(conflicts_with_all = ["suspect_rate", "clock_spread_ms", "sync_ms", "drift_percent"])]
    pub endpoints: Vec<SocketAddr>,
    // For --endpoints. The audit's own ring speaks plain text.
    #[command(flatten)]
    pub certificates: torc_tls::Flags,
    /// Run nothing, but check this saved record again
    #[arg(long, value_name = "FILE", conflicts_with_all = ["torc", "endpoints"])]
    pub judge: Option<PathBuf>,
}

impl Args {
    /// For a ring of the audit's own.
    pub(crate) fn validate(&self) -> Result<()> {
        ensure!([3, 5, 7].contains(&self.replicas), "--replicas must be 3, 5 or 7");
        ensure!(
            (self.replicas..=1000).contains(&self.nodes),
            "--nodes must be from {} to 1000",
            self.replicas
        );
        ensure!((0.0..=1.0).contains(&self.suspect_rate), "--suspect-rate must be between 0 and 1");
        for fault in self.faults() {
            ensure!(self.can_stage(fault), "the fault {fault} needs 5 replicas and at least 7 nodes");
        }
        self.find_torc().map(drop)
    }

    /// The path is absolute, so that it is never looked up in `PATH`.
    pub(crate) fn find_torc(&self) -> Result<PathBuf> {
        let torc = match &self.torc {
            Some(torc) => torc.clone(),
            None => std::env::current_exe()?.with_file_name("torc"),
        };
        ensure!(torc.is_file(), "there is no torc binary at {}; build it, or give --torc", torc.display());
        Ok(torc.canonicalize()?)
    }

    pub(crate) fn faults(&self) -> Vec<Fault> {
        self.faults.clone().unwrap_or_else(|| Fault::usual().filter(|it| self.can_stage(*it)).collect())
    }

    fn can_stage(&self, fault: Fault) -> bool {
        fault.fits_any_ring() || self.replicas == 5 && self.nodes >= 7
    }

    pub(crate) fn history_secs(&self) -> u64 {
        self.history_secs.unwrap_or(if self.endpoints.is_empty() { 45 } else { 300 })
    }

    /// The least that the nodes must have counted. A long run with the ordinary faults has to reach the rare paths.
    pub(crate) fn requirements(&self) -> BTreeMap<&str, u64> {
        let (minutes, faults) = (self.duration.as_secs() / 60, self.faults());
        let is_thorough = !self.once
            && minutes >= LONG_RUN_MINUTES
            && self.nodes > self.replicas
            && Fault::ORDINARY.iter().all(|fault| faults.contains(fault));
        let usual =
            [("evicted_alive", minutes / LONG_RUN_MINUTES), ("commit_straddled_handoff", 10 * minutes)];
        let asked = self.require.iter().map(|(event, count)| (event.as_str(), *count));
        usual.into_iter().filter(|_| is_thorough).chain(asked).collect()
    }
}

fn parse_requirement(text: &str) -> Result<(String, u64)> {
    let (event, count) = text.split_once('=').context("expected EVENT=N")?;
    Ok((event.to_owned(), count.parse()?))
}
