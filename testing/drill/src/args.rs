//! The options of `torc-lab drill`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use clap::builder::RangedU64ValueParser;

use crate::fault::Fault;
use torc_cluster::Settings;

const LONG_RUN_MINUTES: u64 = 5;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Start no nodes and inject nothing: record and judge the ring at these client addresses, while you strike it
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["nodes", "replicas", "faults", "suspect_rate", "clock_spread_ms", "replace_percent", "require", "torc"])]
    pub endpoints: Vec<SocketAddr>,

    /// How many nodes to run, at three sites
    #[arg(long, default_value_t = 9, value_parser = between(3, 1000))]
    pub nodes: usize,

    /// Copies of each key: 3, 5 or 7
    #[arg(long, default_value_t = 5)]
    pub replicas: usize,

    /// How long to keep starting faults, or to watch --endpoints
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    pub duration: Duration,

    /// Decides the mix of requests, the faults and their victims, but not their timing [default: random]
    #[arg(long)]
    pub seed: Option<u64>,

    /// The faults to inject, separated by commas; none, if no value follows [default: all]
    #[arg(long, value_delimiter = ',', num_args = 0.., default_values_t = Fault::value_variants().to_vec(), hide_default_value = true)]
    pub faults: Vec<Fault>,

    // Gains a run in which each named fault surely strikes. It is off because a random order finds more. Turn
    // it on to repeat one case. The gain was not measured. No journal entry is about this flag;
    // journal/drill-twins-and-crash-loops.md is about some of the faults.
    /// Inject each of the faults once, in the order given, however long that takes
    #[arg(long, conflicts_with_all = ["duration", "endpoints"])]
    pub once: bool,

    /// The share of probes on which a node declares a live peer dead
    #[arg(long, default_value_t = 0.005)]
    pub suspect_rate: f64,

    /// How far apart the nodes' clocks may be
    #[arg(long, default_value_t = 500)]
    pub clock_spread_ms: u32,

    /// The percentage of the nodes to replace each hour, on top of the other faults
    #[arg(long, default_value_t = 100)]
    pub replace_percent: u32,

    /// Concurrent clients
    #[arg(long, default_value_t = 24, value_parser = between(1, 1000))]
    pub clients: usize,

    /// The most operations a second, from these clients together. All are kept in memory until the end
    #[arg(long, default_value_t = 500, value_parser = between(1, 1_000_000))]
    pub rate: usize,

    /// How many keys the clients fight over
    #[arg(long, default_value_t = 32, value_parser = between(4, 250))]
    pub keys: usize,

    /// How long the ring may take to be whole and serving again after a fault
    #[arg(long, default_value = "90s", value_parser = humantime::parse_duration)]
    pub patience: Duration,

    // Keeps a run from passing without meeting the case that it is for. It is off because a short run may
    // miss any event. Give it when a run is meant to reach one. The gain was not measured, and it has no
    // journal entry.
    /// Fail unless the nodes count EVENT at least N times; may be repeated. Runs of 5 minutes or more with every
    /// fault require evicted_alive once in 5 minutes, and commit_straddled_handoff 10 times a minute, even if they
    /// leave out the garbled writes, twins, revivals, crash loop and wrong clocks
    #[arg(long, value_name = "EVENT=N", value_parser = parse_requirement)]
    pub require: Vec<(String, u64)>,

    /// Where to make the run's folder, which is kept only on failure [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,

    /// The torc binary to run [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    pub torc: Option<PathBuf>,

    // For --endpoints. The drill's own nodes speak plain text, on loopback.
    #[command(flatten)]
    pub certificates: torc_tls::Flags,
}

impl Args {
    pub(crate) fn ring_settings(&self) -> anyhow::Result<Settings> {
        let &Self { replicas, suspect_rate, clock_spread_ms, patience, .. } = self;
        let options = vec![crate::SMALL_SEGMENTS.to_owned()];
        Ok(Settings { torc: self.find_torc()?, options, replicas, suspect_rate, clock_spread_ms, patience })
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        ensure!([3, 5, 7].contains(&self.replicas), "--replicas must be 3, 5 or 7");
        ensure!(self.nodes >= self.replicas, "{0} replicas need at least {0} nodes", self.replicas);
        ensure!((0.0..=1.0).contains(&self.suspect_rate), "--suspect-rate must be between 0 and 1");
        if self.owns_ring() {
            self.find_torc()?;
        }
        Ok(())
    }

    /// The path is absolute, so that it is never looked up in `PATH`.
    pub(crate) fn find_torc(&self) -> anyhow::Result<PathBuf> {
        let torc = match &self.torc {
            Some(torc) => torc.clone(),
            None => std::env::current_exe()?.with_file_name("torc"),
        };
        ensure!(torc.is_file(), "there is no torc binary at {}; build it, or give --torc", torc.display());
        Ok(std::path::absolute(torc)?)
    }

    /// Whether the drill runs the nodes, or only watches a ring that is somebody else's.
    pub(crate) fn owns_ring(&self) -> bool {
        self.endpoints.is_empty()
    }

    /// The least that the nodes must have counted. A long run with the everyday faults has to reach the rare paths.
    pub(crate) fn requirements(&self) -> BTreeMap<&str, u64> {
        let minutes = self.duration.as_secs() / 60;
        let mut everyday = Fault::value_variants().iter().filter(|fault| fault.is_everyday());
        let has_them_all = everyday.all(|fault| self.faults.contains(fault));
        let is_thorough =
            self.owns_ring() && minutes >= LONG_RUN_MINUTES && has_them_all && self.nodes > self.replicas;
        let usual =
            [("evicted_alive", minutes / LONG_RUN_MINUTES), ("commit_straddled_handoff", 10 * minutes)];
        let asked = self.require.iter().map(|(event, count)| (event.as_str(), *count));
        usual.into_iter().filter(|_| is_thorough).chain(asked).collect()
    }

    /// How many of its members a group can lose and keep a majority.
    pub(crate) fn spare(&self) -> usize {
        self.replicas / 2
    }
}

fn between(least: u64, most: u64) -> RangedU64ValueParser<usize> {
    (least..=most).into()
}

fn parse_requirement(text: &str) -> anyhow::Result<(String, u64)> {
    let (event, count) = text.split_once('=').context("expected EVENT=N")?;
    Ok((event.to_owned(), count.parse()?))
}
