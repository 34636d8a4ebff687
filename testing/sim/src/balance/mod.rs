//! Measures the balancer: loads a calm ring, offers it steady traffic, and watches the loads even out.
//!
//! The data is scaled down and the bandwidth with it, so that copying a node's share takes as long as
//! 200 MB would with the default settings. Rings of over 200 nodes share 40 GB between them instead.

mod fleet;
mod holdings;
mod workload;

use std::fmt;
use std::time::Duration;

pub use fleet::{Churn, Evenness, Fleet, Loading};
use holdings::Holdings;
use torc_checker::{Operation, Outcome, Request, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::report::Report;
pub use workload::Workload;
use workload::{BYTES_PER_NODE, Generator};

use crate::dice::Dice;
use crate::scenario::{Layout, Scenario};
use crate::topology::Topology;
use crate::world::MachineId;

const REPLICAS: u8 = 5;
const SHRINKAGE: u64 = 200;
const TIMEOUT: Duration = Duration::from_secs(5);

pub struct Trial {
    pub ring: Scenario,
    generator: Generator,
    dice: Dice,
}

/// The ring at one moment. Counts are since its founding.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub at: Duration,
    /// Of the node with the most, as a multiple of the mean.
    pub peak_bytes: f64,
    pub peak_work: f64,
    /// The same for the bytes of one twelfth of the keys, whichever has the highest.
    pub peak_twelfth: f64,
    /// As a multiple of all the bytes that the ring holds.
    pub copied: f64,
    pub moves: u64,
    pub segments: usize,
    pub spares: usize,
    /// Calls that were not answered within the benchmark's limit for a read, a page or an edit.
    pub late: usize,
    pub unanswered: usize,
}

impl Trial {
    pub fn tuning(nodes: usize) -> Tuning {
        let usual = Tuning::default();
        Tuning {
            copy_bandwidth: usual.copy_bandwidth / SHRINKAGE * (nodes as u64 / SHRINKAGE).max(1),
            chunk_bytes: 16 << 10,
            sample_bytes: 1 << 10,
            min_segment_bytes: BYTES_PER_NODE as u64 / 32,
            light_work: 20,
            ..usual
        }
    }

    pub fn new(seed: u64, nodes: usize, workload: Workload, tuning: Tuning) -> Self {
        let mut dice = Dice::new(seed);
        let generator = Generator::new(workload, nodes, REPLICAS, dice.fork());
        Self { ring: Scenario::calm(seed, Layout::even(nodes, REPLICAS), tuning), generator, dice }
    }

    pub fn load(&mut self) {
        while let Some(batch) = self.generator.next_batch() {
            self.offer(batch, Generator::batches_per_second(self.ring.spec.tuning.copy_bandwidth));
        }
    }

    pub fn idle(&mut self, span: Duration) {
        self.ring.run_for(span);
    }

    pub fn serve(&mut self, span: Duration) {
        let (until, rate) = (self.ring.now() + span, self.generator.requests_per_second());
        while rate > 0.0 && self.ring.now() < until {
            let request = self.generator.next_request();
            self.offer(request, rate);
        }
        self.idle(until.saturating_sub(self.ring.now()));
    }

    fn offer(&mut self, request: Request, rate: f64) {
        let via = MachineId(self.dice.among(0..=self.ring.spec.nodes - 1));
        self.ring.submit(via, 0, request, TIMEOUT);
        self.ring.run_for(Duration::from_secs_f64(self.dice.between(0.0, 2.0) / rate));
    }

    pub fn reports(&self) -> Vec<Report> {
        self.ring.running().into_iter().filter_map(|id| self.ring.report(id)).collect()
    }

    pub fn reading(&self) -> Reading {
        let (reports, events) = (self.reports(), self.ring.events());
        let total = |of: fn(&Report) -> u64| reports.iter().map(of).sum::<u64>().max(1) as f64;
        let peak = |of| reports.iter().map(of).max().unwrap_or(0) as f64 * reports.len() as f64 / total(of);
        let calls = self.ring.ended_calls().iter();
        Reading {
            at: self.ring.now(),
            peak_bytes: peak(|report| report.bytes),
            peak_work: peak(|report| report.ops_per_second),
            peak_twelfth: Holdings::of(&self.ring).worst_peak(),
            copied: events.get(Event::BytesCopied) as f64 / total(|report| report.bytes),
            moves: events.get(Event::SeatMoved),
            segments: Topology::of(&self.ring).groups.len(),
            spares: reports.iter().filter(|report| report.position.is_none()).count(),
            late: calls.clone().filter(|call| is_late(call)).count(),
            unanswered: calls.filter(|call| !matches!(call.outcome, Outcome::Answered(_))).count(),
        }
    }
}

fn is_late(call: &Operation) -> bool {
    let is_page = |step: &Step| matches!(step, Step::Read(read) if read.limit.is_some());
    let millis = match &call.request {
        request if request.may_write() => 350,
        request if request.lone_step().is_some_and(is_page) => 200,
        _ => 90,
    };
    call.ended - call.began > millis * 1000 || !matches!(call.outcome, Outcome::Answered(_))
}

impl Reading {
    pub const HEADING: &str =
        "second  peak bytes  peak work  peak twelfth  copied   moves  segments  spares    late  unanswered";
}

impl fmt::Display for Reading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            at,
            peak_bytes,
            peak_work,
            peak_twelfth,
            copied,
            moves,
            segments,
            spares,
            late,
            unanswered,
        } = self;
        write!(f, "{:6} {peak_bytes:11.2} {peak_work:10.2} {peak_twelfth:13.2} {copied:7.2} ", at.as_secs())?;
        write!(f, "{moves:7} {segments:9} {spares:7} {late:7} {unanswered:11}")
    }
}
