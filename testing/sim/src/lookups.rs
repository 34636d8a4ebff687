//! Measures what grows with the ring: the hops of a lookup, and the packets that an idle node sends.
//!
//! The keys are very skewed, and only just enough to give every node a few seats.

use std::fmt;
use std::time::Duration;

use torc_checker::{Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;

use crate::dice::Dice;
use crate::scenario::{Layout, Scenario};
use crate::world::MachineId;

const KEYS_PER_NODE: usize = 4;
const KEYS_PER_BATCH: usize = 1000;
const SECOND: Duration = Duration::from_secs(1);
const READS: usize = 2000;

#[derive(Debug)]
pub struct Lookups {
    pub nodes: usize,
    pub spares: usize,
    pub seats_per_node: f64,
    pub views_per_second: f64,
    pub idle_packets_per_node_second: f64,
    pub idle_bytes_per_node_second: f64,
    /// Of the reads through random nodes, whose caches are cold.
    pub by_hops: Vec<u64>,
    /// Those that went astray meanwhile, and so have no count of hops.
    pub unanswered: u64,
    /// Through one node that has read every key before.
    pub warm_lookups_per_read: f64,
}

impl Lookups {
    /// One measurement after another, of the same ring. Thousands of nodes are slow to begin spreading their keys,
    /// and so look stable at first. The first measurement of such a ring finds many of them changing places.
    pub fn rounds(seed: u64, nodes: usize) -> impl Iterator<Item = Self> {
        let tuning =
            Tuning { sample_bytes: 1, min_segment_bytes: 256, light_work: 1 << 20, ..Tuning::default() };
        let (mut ring, mut dice) = (Scenario::calm(seed, Layout::even(nodes, 5), tuning), Dice::new(seed));
        let key = |number| format!("{:09}/{number}", dice.magnitude(1.0, 1e9) as usize);
        let keys: Vec<String> = (0..nodes * KEYS_PER_NODE).map(key).collect();
        for batch in keys.chunks(KEYS_PER_BATCH) {
            let put = |key: &String| Step::Put { key: key.clone(), value: "v".repeat(20), previous: false };
            let deadline = ring.now() + 60 * SECOND;
            ring.insist(MachineId(0), deadline, |_| Request::of(batch.iter().map(put))).expect("a calm ring");
        }
        std::iter::repeat_with(move || Self::measure(&mut ring, &mut dice, &keys))
    }

    fn measure(ring: &mut Scenario, dice: &mut Dice, keys: &[String]) -> Self {
        let nodes = ring.spec.nodes;
        await_stability(ring);
        // Each tick mends one pointer.
        ring.run_for(2 * SECOND * nodes.ilog2());

        let counts =
            |ring: &Scenario| [ring.packets_sent(), ring.bytes_sent(), ring.events().get(Event::ViewChosen)];
        let before = counts(ring);
        ring.run_for(2 * SECOND);
        let after = counts(ring);
        let [packets, bytes, views_per_second] =
            std::array::from_fn(|it| (after[it] - before[it]) as f64 / 2.0);

        let (earlier, begun) = (by_hops(ring), ring.events().get(Event::LookupBegun));
        let mut any = |of: usize| dice.among(0..=of - 1);
        read(ring, (0..READS).map(|_| (MachineId(any(nodes)), &keys[any(keys.len())])));
        let by_hops: Vec<u64> =
            by_hops(ring).iter().zip(earlier).map(|(now, earlier)| now - earlier).collect();
        let unanswered = (ring.events().get(Event::LookupBegun) - begun).saturating_sub(by_hops.iter().sum());

        read(ring, keys.iter().step_by(2).map(|key| (MachineId(0), key)));
        let begun = ring.events().get(Event::LookupBegun);
        read(ring, (0..READS).map(|_| (MachineId(0), &keys[any(keys.len())])));
        let reports: Vec<_> = ring.running().into_iter().filter_map(|id| ring.report(id)).collect();
        Self {
            nodes,
            spares: reports.iter().filter(|report| report.position.is_none()).count(),
            seats_per_node: reports.iter().map(|report| report.seats.len()).sum::<usize>() as f64
                / nodes as f64,
            views_per_second,
            idle_packets_per_node_second: packets / nodes as f64,
            idle_bytes_per_node_second: bytes / nodes as f64,
            by_hops,
            unanswered,
            warm_lookups_per_read: (ring.events().get(Event::LookupBegun) - begun) as f64 / READS as f64,
        }
    }

    pub fn mean_hops(&self) -> f64 {
        let hops = self.by_hops.iter().zip(0..).map(|(count, hops)| count * hops).sum::<u64>();
        hops as f64 / self.by_hops.iter().sum::<u64>().max(1) as f64
    }

    pub fn most_hops(&self) -> usize {
        self.by_hops.iter().rposition(|&count| count > 0).unwrap_or(0)
    }
}

/// Until five seconds change no more than one view for ten nodes.
fn await_stability(ring: &mut Scenario) {
    let mut earlier = 0;
    loop {
        ring.run_for(5 * SECOND);
        let views = ring.events().get(Event::ViewChosen);
        if views - std::mem::replace(&mut earlier, views) <= ring.spec.nodes as u64 / 10 {
            return;
        }
    }
}

fn by_hops(ring: &Scenario) -> Vec<u64> {
    let each = ring.running().into_iter().filter_map(|id| Some(ring.report(id)?.lookups_by_hops));
    each.reduce(|sum, more| sum.iter().zip(more).map(|(a, b)| a + b).collect()).unwrap_or_default()
}

fn read<'a>(ring: &mut Scenario, reads: impl Iterator<Item = (MachineId, &'a String)>) {
    for (via, key) in reads {
        ring.submit(via, 0, Request::of([Step::Read(Read::of(Span::key(key)))]), 5 * SECOND);
        ring.run_for(Duration::from_micros(500));
    }
    ring.run_for(SECOND);
}

impl fmt::Display for Lookups {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { nodes, spares, seats_per_node, idle_packets_per_node_second: packets, .. } = self;
        writeln!(f, "{nodes} nodes, {spares} of them spares, with {seats_per_node:.1} seats each")?;
        let kilobytes = self.idle_bytes_per_node_second / 1e3;
        writeln!(f, "idle: {packets:.0} packets and {kilobytes:.1} KB a second from each")?;
        writeln!(f, "moving: {:.0} views a second in all", self.views_per_second)?;
        let (count, mean, most) = (self.by_hops.iter().sum::<u64>(), self.mean_hops(), self.most_hops());
        writeln!(
            f,
            "cold: {count} lookups for {READS} reads, of {mean:.2} hops on average and {most} at worst"
        )?;
        writeln!(f, "astray: {} more lookups had no answer", self.unanswered)?;
        write!(f, "warm: {:.4} lookups a read", self.warm_lookups_per_read)
    }
}
