//! The flags that scale the days.

use std::time::Duration;

use torc_protocol::config::{Bug, Tuning};
use torc_workload::{Day, FLEET_NODES, Habits, Kind, Weights, parse_weights};

use super::rush::Bottleneck;
use super::site::SHRINKAGE;
use crate::world::Processor;

/// The fleet holds at least 200,000 articles.
const ARTICLES_PER_NODE: usize = 500;
pub const OLD_SEGMENT_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, clap::Parser)]
pub struct Setup {
    /// The traffic and the data grow with this
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(9..=1000))]
    pub nodes: u16,
    /// Gives each node a link of so many Mbit/s each way and the values their full size, and lists the busiest links
    #[arg(long, value_name = "MBIT", value_parser = clap::value_parser!(u64).range(1..=100_000))]
    pub links: Option<u64>,
    /// Operations a second, in place of this ring's share of the day's traffic
    #[arg(long, value_name = "KIND=RATE,...", value_parser = parse_weights)]
    pub mix: Option<Weights>,
    /// Prints the faults, and the transitions that nodes report
    #[arg(long)]
    pub transitions: bool,
    /// How many nodes share a machine, and so fall sick together
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub nodes_per_machine: u16,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The length of a day. A bad hour and the cut of a site last twice as long, the cut at most 120 s, and an old ring's day a sixth
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(6..))]
    pub seconds: u32,
    /// Seconds of traffic before the day begins
    #[arg(long, default_value_t = 15)]
    pub warm_up: u32,
    /// The percentage of the nodes that is replaced in an hour
    #[arg(long, default_value_t = 10)]
    pub churn: u32,
    /// The operations a second of a slow disk
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    pub disk_operations: u32,
    /// About how many segments recent changes has in an old ring
    #[arg(long, default_value_t = 1000)]
    pub old_segments: u16,
    // This and the next are the flags of `torc bench`, where they are explained.
    /// Watchers of recent changes, each at a random node
    #[arg(long, default_value_t = 0)]
    pub watch_recent: usize,
    /// Watchers of the whole site
    #[arg(long, default_value_t = 0)]
    pub watch_everything: usize,
    // Lets the simulator show overload. It is off because the other days measure the network and the disks.
    // Turn it on for floods and rushes. The gain was not measured. See journal/windows.md.
    /// Gives each node a slow processor, on which its work takes time. Floods and the rush imply it
    #[arg(long)]
    pub cpu: bool,
    /// How many times what the ring or the range can take is offered in a flood or a rush
    #[arg(long, default_value_t = 3.0)]
    pub overload: f64,
    /// What runs out in a rush, which lasts for the first half of its day
    #[arg(long, value_enum, default_value_t = Bottleneck::Processor)]
    pub bottleneck: Bottleneck,
    /// How many milliseconds of traffic the network queues, if that is the link
    #[arg(long, default_value_t = 400)]
    pub queue_ms: u64,
    // Shows what short stalls cost. It is off because no protocol helps the requests of a node that stands still, so
    // other causes would be hidden. Turn it on to judge hedges. See journal/delay-and-admission.md.
    /// Stops each node for 30 to 250 ms about once in 30 s, as a busy host does. Its own requests are counted apart
    #[arg(long)]
    pub stalls: bool,
    // This is the flag of `torc-sim run`, where it is explained.
    /// Plants this bug, to show whether the checks notice it
    #[arg(long)]
    pub bug: Option<Bug>,
}

impl Setup {
    /// The share of the whole fleet's traffic that this ring gets.
    pub(super) fn scale(&self) -> f64 {
        f64::from(self.nodes) / FLEET_NODES
    }

    pub(super) fn habits(&self, day: Day) -> Habits {
        let usual = day.habits();
        Habits { mix: self.mix.unwrap_or(usual.mix), ..usual }
    }

    /// The site's operations a second.
    pub(super) fn rate(&self, day: Day) -> f64 {
        self.mix.map_or(day.peak() * self.scale(), |mix| mix.into_iter().map(f64::from).sum())
    }

    pub(super) fn shrinkage(&self) -> usize {
        if self.links.is_some() { 1 } else { SHRINKAGE }
    }

    /// Peak keeps it almost half busy, so that little traffic has to be simulated to overload it.
    pub(super) fn processor(&self, day: Day) -> Option<Processor> {
        (self.cpu || day.has_flood() || day == Day::Rush && self.bottleneck == Bottleneck::Processor)
            .then_some(Processor {
                packet: Duration::from_micros(20),
                message: Duration::from_micros(60),
                client_request: Duration::from_micros(60),
                kilobyte: Duration::from_micros(20) * self.shrinkage() as u32,
            })
    }

    /// The operations a second that the ring can take on the day of a rush.
    pub fn capacity(&self) -> f64 {
        self.bottleneck.capacity() * self.scale() * Day::Rush.peak()
    }

    pub(super) fn articles(&self) -> usize {
        usize::from(self.nodes) * ARTICLES_PER_NODE
    }

    pub(super) fn length(&self, day: Day) -> Duration {
        let seconds = if day == Day::OldRing { self.seconds / 6 } else { self.seconds };
        day.length(Duration::from_secs(seconds.into()))
    }

    pub(super) fn outage(&self, day: Day) -> Duration {
        day.outage(Duration::from_secs(self.seconds.into()))
    }
}

pub fn tuning(day: Day, setup: &Setup) -> Tuning {
    let (usual, shrinkage) = (Tuning::default(), setup.shrinkage());
    let mut tuning = Tuning {
        suspect_rate: day.suspect_rate(),
        copy_bandwidth: usual.copy_bandwidth / shrinkage as u64,
        chunk_bytes: usual.chunk_bytes / shrinkage,
        bulk_write_bytes: usual.bulk_write_bytes / shrinkage,
        sample_bytes: usual.sample_bytes / shrinkage as u64,
        min_segment_bytes: usual.min_segment_bytes / shrinkage as u64,
        max_segment_bytes: usual.max_segment_bytes / shrinkage as u64,
        trace_after: Kind::Read.on_time_within(),
        planted_bug: setup.bug,
        ..usual
    };
    if day == Day::OldRing {
        tuning.max_segment_bytes = OLD_SEGMENT_BYTES as u64;
        tuning.history = Day::OLD_RING_HISTORY;
    }
    tuning
}
