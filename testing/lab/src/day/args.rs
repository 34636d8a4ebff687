//! The command line of `torc-lab day`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::value_parser;
use torc_cluster::donors::Limits;
use torc_workload::{Day, FLEET_NODES, Layout, NODES_PER_GATEWAY};

/// The least that a node can be told to size its caches for.
const COLD_MEMORY_MIB: u32 = 256;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "It needs root. It exits with 1 on a wrong answer or another failure, and with 3 if the bench itself fell \
    behind. A missed target is only reported."
)]
pub struct Args {
    #[arg(value_name = "NAME")]
    pub day: Day,
    /// The binary that the nodes run. The traffic always comes from this program [default: torc beside this program]
    #[arg(long, value_name = "FILE")]
    pub torc: Option<PathBuf>,
    /// The length of an ordinary day. A bad hour lasts twice as long, and so does a site's cut, up to 120 s
    #[arg(long, default_value_t = 180, value_parser = value_parser!(u32).range(4..=86_400))]
    pub seconds: u32,
    /// Seconds of traffic before the day begins
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u32).range(..=86_400))]
    pub warm_up: u32,
    /// Operations offered a second [default: the nodes' share of peak]
    #[arg(long, value_parser = value_parser!(u32).range(1..=10_000_000))]
    pub rate: Option<u32>,
    /// The percentage of the nodes that is replaced in an hour. The first goes after a quarter of the day at the latest
    #[arg(long, value_name = "PERCENT", default_value_t = 10)]
    pub churn: u32,
    /// The operations a second of a sick machine's disk
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = value_parser!(u32).range(1..))]
    pub slow_disk_operations: u32,
    /// A flood or a rush offers this many times the rate, in the second quarter of the day
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..=100))]
    pub overload: u32,
    /// The gateways at each site, on steady machines without caps. 0 sends the traffic to the nodes [default: one for 100 nodes]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(..=80))]
    gateways: Option<u8>,
    /// A further flag for every node, as in --node-flag=--copy-mib-per-second=1
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    pub node_flag: Vec<String>,
    /// A further flag for the traffic of `torc bench`, as in --bench-flag=--watch-recent=100
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    pub bench_flag: Vec<String>,
    /// The folder for the row, its plot and the logs. It must be new or empty [default: a new temporary one]
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    #[command(flatten, next_help_heading = "The ring")]
    pub ring: RingArgs,
    #[command(flatten, next_help_heading = "A donor's machine")]
    pub limits: Limits,
    /// Keep the nodes' caches small, and empty the kernel's cache of their files every second, as if they had far more data
    /// than memory. This is the default
    #[arg(long, overrides_with = "warm")]
    cold: bool,
    /// Let the nodes cache what their memory holds
    #[arg(long)]
    warm: bool,
    #[command(flatten, next_help_heading = "On top of the day")]
    pub extras: Extras,
}

#[derive(Debug, clap::Args)]
pub struct RingArgs {
    #[arg(long, default_value_t = 24, value_parser = value_parser!(u16).range(5..=1000))]
    pub nodes: u16,
    /// With its five replicas, each takes about 25 KB of disk, and 2 KB more for each further revision
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u32).range(200..))]
    pub articles: u32,
    /// The median size of an article
    #[arg(long, value_name = "N", default_value_t = 1500, value_parser = value_parser!(u32).range(64..=1 << 20))]
    pub article_bytes: u32,
    /// The revisions of an article. With 1 the site is loaded by puts, and otherwise by bulk files after a presplit
    /// [default: the real site's 62, or as many as fit in about 16 GB]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..200))]
    pub revisions: Option<u32>,
    /// Keys that an edit writes
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = value_parser!(u32).range(5..=1000))]
    pub edit_keys: u32,
    /// How the keys are arranged
    #[arg(long, value_enum, default_value_t = Layout::ByKind, hide_possible_values = true, value_name = "by-kind|by-article|hashed")]
    pub layout: Layout,
    /// Segments are made so small that a node has about this many, as a full-size one does. 0 leaves their size to the ring
    #[arg(long, value_name = "N", default_value_t = 55)]
    pub segments_per_node: u32,
    /// About how many segments recent changes has in an old ring, which takes up to three times the disk
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = value_parser!(u32).range(1..))]
    pub old_segments: u32,
    /// Decides the data, the traffic and who departs [default: that of --keep, or a random one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Speak plain text
    #[arg(long)]
    pub no_tls: bool,
    /// Keep the loaded ring in this folder, or begin with a copy of the one that is there
    #[arg(long, value_name = "DIR")]
    pub keep: Option<PathBuf>,
    /// Where the nodes' disks lie during the run [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    pub disks: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct Extras {
    /// So many members of the largest segment die for good, 10 s apart, and nobody joins for them
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u8).range(..=3))]
    pub deaths: u8,
    /// So many nodes join, in the first two thirds of the day. Each must come to hold data
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u16).range(..=1000))]
    pub grow: u16,
    /// A job of torc's that begins with the day, as in --beside="import FILE". It is stopped if it outlasts the day
    #[arg(long, value_name = "COMMAND")]
    pub beside: Option<String>,
    /// Play no day, but measure a bulk load in which each node makes its share. Give --segments-per-node 0
    #[arg(long, conflicts_with = "keep")]
    pub only_load: bool,
    /// Every node in turn is stopped and started again, once `torc safe-to-stop` allows it
    #[arg(long)]
    pub restart_all: bool,
    /// The binary that they start again with, to rehearse an upgrade
    #[arg(long, value_name = "FILE", requires = "restart_all")]
    pub next_torc: Option<PathBuf>,
    /// Every so many seconds a node is killed or paused, by turns, for half that time
    #[arg(long, value_name = "N", conflicts_with_all = ["restart_all", "deaths"], value_parser = value_parser!(u32).range(2..))]
    pub strike_every: Option<u32>,
    /// That is the node at which this metric is highest, or has grown most if it is a total
    #[arg(long, value_name = "METRIC", default_value = "torc_sequencer", requires = "strike_every")]
    pub strike_by: String,
}

impl Args {
    pub fn find_torc(&self) -> Result<PathBuf> {
        let torc = self
            .torc
            .clone()
            .map_or_else(|| std::env::current_exe().map(|lab| lab.with_file_name("torc")), Ok)?;
        for binary in [&torc].into_iter().chain(&self.extras.next_torc) {
            ensure!(binary.is_file(), "there is no torc binary at {}", binary.display());
        }
        Ok(std::path::absolute(torc)?)
    }

    pub fn length(&self) -> Duration {
        self.day.length(Duration::from_secs(self.seconds.into()))
    }

    pub fn outage(&self) -> Duration {
        self.day.outage(Duration::from_secs(self.seconds.into()))
    }

    pub fn gateways_at_a_site(&self) -> usize {
        self.gateways.map_or(self.ring.nodes.div_ceil(NODES_PER_GATEWAY).into(), usize::from)
    }

    pub fn is_cold(&self) -> bool {
        !self.warm
    }

    /// Those that the nodes have during the day.
    pub fn node_flags(&self) -> Vec<String> {
        let has_memory = self.node_flag.iter().any(|flag| flag.starts_with("--memory-mib"));
        let small_caches = (self.is_cold() && !has_memory).then(|| format!("--memory-mib={COLD_MEMORY_MIB}"));
        self.node_flag.iter().cloned().chain(small_caches).collect()
    }

    pub fn warm_up(&self) -> u32 {
        if self.day == Day::PowerCut { 0 } else { self.warm_up }
    }

    pub fn rate(&self) -> u32 {
        self.rate.unwrap_or((self.day.peak() * f64::from(self.ring.nodes) / FLEET_NODES).round() as u32)
    }

    /// Those of every machine on this day.
    pub fn limits(&self) -> Limits {
        match self.day {
            Day::PoorDisks => Limits { disk_operations: Day::POOR_DISK_OPERATIONS, ..self.limits },
            _ => self.limits,
        }
    }
}
