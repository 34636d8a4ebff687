//! What a donor gives.

use clap::{ValueEnum, value_parser};
use serde::Serialize;
use torc_workload::Noise;

/// A cap of 0 is none.
#[derive(Clone, Copy, Debug, Serialize, clap::Args)]
pub struct Limits {
    /// Each node's link, in each direction. For this and the other caps, 0 means none
    #[arg(long, value_name = "N", default_value_t = 100)]
    pub link_mbit: u32,
    /// How long a packet waits in a full link, which drops what comes on top
    #[arg(long, value_name = "N", default_value_t = 400, value_parser = value_parser!(u32).range(1..=10_000))]
    pub queue_ms: u32,
    /// A link that all traffic from one site to another shares
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub site_link_mbit: u32,
    /// TCP's congestion control
    #[arg(long, value_enum, default_value_t = Tcp::Cubic)]
    pub tcp: Tcp,
    /// The round trips between the sites a and b, a and c, and b and c
    #[arg(long, value_name = "AB,AC,BC", default_value = "20,40,60", value_parser = parse_round_trips)]
    pub round_trips_ms: [u16; 3],
    /// The reads and writes a second of each node's disk, together. A sync counts as two or more
    #[arg(long, value_name = "N", default_value_t = 1000)]
    pub disk_operations: u32,
    /// Each node's memory, with the kernel's cache of its files
    #[arg(long, value_name = "N", default_value_t = 2048, value_parser = value_parser!(u64).range(..1 << 30))]
    pub memory_mib: u64,
    /// Each node's share of the processors' time
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub cores: u16,
    /// How long each node's stalls and its link's jitter last, in multiples of what real machines showed
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = Noise::parse_scale)]
    pub noise: f64,
}

#[derive(Clone, Copy, Debug, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Tcp {
    Cubic,
    Bbr,
}

impl Tcp {
    pub fn name(self) -> &'static str {
        match self {
            Self::Cubic => "cubic",
            Self::Bbr => "bbr",
        }
    }
}

impl Limits {
    /// The same network between the sites, and no cap on any node.
    pub fn lifted(self) -> Self {
        Self { link_mbit: 0, disk_operations: 0, memory_mib: 0, cores: 0, ..self }
    }
}

fn parse_round_trips(text: &str) -> anyhow::Result<[u16; 3]> {
    let times = text.split(',').map(str::parse).collect::<Result<Vec<_>, _>>()?;
    times.try_into().map_err(|_| anyhow::anyhow!("it must be three numbers"))
}
