//! The data and the traffic of each trial. Every one has about a megabyte for each node.

use torc_checker::{Read, Request, Span, Step};

use crate::dice::Dice;

pub const BYTES_PER_NODE: usize = 1 << 20;
const VALUE_BYTES: usize = 1000;
const KEYS_PER_BATCH: usize = 20;
/// Of the bandwidth for copies. One replica hardly takes in more.
const LOADING_SHARE: f64 = 1.0 / 3.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Workload {
    /// Keys in random order, most of them crowded together; no traffic
    Skewed,
    /// Keys in ascending order; no traffic
    Import,
    /// Even reads, and one node's share of the keys at 20 times that
    HotRange,
    /// Even reads, and a tenth of all on one key
    HotKey,
    /// Even reads, and a log whose end is 20 times the work of the mean node
    HotTail,
    /// Tallgrass's mix, loaded in random order: large articles, and small listings that edits write to
    Site,
}

pub struct Generator {
    workload: Workload,
    nodes: usize,
    keys: usize,
    unloaded: Vec<usize>,
    appended: usize,
    dice: Dice,
}

impl Generator {
    pub fn new(workload: Workload, nodes: usize, replicas: u8, mut dice: Dice) -> Self {
        let keys = nodes * BYTES_PER_NODE / VALUE_BYTES / usize::from(replicas);
        let batches = (0..keys).step_by(KEYS_PER_BATCH).rev().collect();
        let unloaded = if workload == Workload::Site { dice.shuffled(batches) } else { batches };
        Self { workload, nodes, keys, unloaded, appended: 0, dice }
    }

    pub fn batches_per_second(copy_bandwidth: u64) -> f64 {
        copy_bandwidth as f64 * LOADING_SHARE / (KEYS_PER_BATCH * VALUE_BYTES) as f64
    }

    pub fn next_batch(&mut self) -> Option<Request> {
        let first = self.unloaded.pop()?;
        let crowd = self.dice.magnitude(1.0, 1e6) as usize;
        let puts = (first..self.keys.min(first + KEYS_PER_BATCH)).flat_map(|number| match self.workload {
            Workload::Skewed => vec![put(format!("{crowd:07}/{number}"), VALUE_BYTES)],
            Workload::Site => listed(number, 0).into_iter().chain([put(item(number), VALUE_BYTES)]).collect(),
            _ => vec![put(item(number), VALUE_BYTES)],
        });
        Some(Request::of(puts))
    }

    /// Even reads make 100 units of work a second for each node.
    pub fn requests_per_second(&self) -> f64 {
        let even = self.nodes as f64 * 100.0 / 3.0;
        match self.workload {
            Workload::Skewed | Workload::Import => 0.0,
            Workload::HotRange => even * (1.0 + 19.0 * 5.0 / self.nodes as f64),
            Workload::HotKey => even / 0.9,
            Workload::HotTail => even + 20.0 * 100.0 / 5.0,
            Workload::Site => self.nodes as f64 * 40.0,
        }
    }

    pub fn next_request(&mut self) -> Request {
        let (any, lot) = (self.dice.among(0..=self.keys - 1), self.dice.between(0.0, 1.0));
        let is_even = lot * self.requests_per_second() < self.nodes as f64 * 100.0 / 3.0;
        let read = |number| vec![Step::Read(Read::of(Span::key(&item(number))))];
        let page = |prefix: &str, limit| {
            let span = Span::new(format!("{prefix}/"), format!("{prefix}0"));
            vec![Step::Read(Read { limit: Some(limit), descending: true, ..Read::of(span) })]
        };
        Request::of(match self.workload {
            Workload::Site if lot < 0.06 => {
                let tail = self.append();
                listed(any, self.appended).into_iter().chain([put(item(any), VALUE_BYTES), tail]).collect()
            }
            Workload::Site if lot < 0.08 => page("recent", 50),
            Workload::Site if lot < 0.14 => page(&format!("listing/{:04}", self.popular() % LISTINGS), 100),
            Workload::Site => read(self.popular()),
            _ if is_even => read(any),
            Workload::HotRange => read(self.keys / 3 + any * 5 / self.nodes),
            Workload::HotKey => read(self.keys / 3),
            _ => vec![self.append()],
        })
    }

    /// By Zipf's law with an exponent of 0.9, and with the ranks strewn over the keys.
    fn popular(&mut self) -> usize {
        let rank = self.dice.between(1.0, (self.keys as f64).powf(0.1)).powi(10) as usize;
        rank * 2_654_435_761 % self.keys
    }

    fn append(&mut self) -> Step {
        self.appended += 1;
        put(format!("recent/{:08}", self.appended), 1)
    }
}

const LISTINGS: usize = 50;

fn item(number: usize) -> String {
    format!("item/{number:07}")
}

/// An item's entries in two listings, and a version in its history.
fn listed(number: usize, version: usize) -> [Step; 3] {
    [
        put(format!("listing/{:04}/{number}a", number % LISTINGS), 1),
        put(format!("listing/{:04}/{number}b", number * number / 7 % LISTINGS), 1),
        put(format!("past/{number:07}/{version}"), 1),
    ]
}

fn put(key: String, bytes: usize) -> Step {
    Step::Put { key, value: "v".repeat(bytes), previous: false }
}
