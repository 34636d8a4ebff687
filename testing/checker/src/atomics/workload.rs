//! Bursts of writes that all collide, and readers that poll behind them.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{Change, Folder, Poll, Step};
use crate::leases::{Call, LeaseId, Reply, Request};

/// Every append is answered with the whole log, so that is kept short.
const WRITES_PER_FOLDER: usize = 50;
const LARGEST_BURST: usize = 8;

pub struct Workload {
    rng: SmallRng,
    prefix: String,
    writes: usize,
    last_named: Option<Change>,
    /// The last number that has been polled in the present folder.
    polled: usize,
}

impl Workload {
    pub fn new(seed: u64, prefix: String) -> Self {
        Self { rng: SmallRng::seed_from_u64(seed), prefix, writes: 0, last_named: None, polled: 0 }
    }

    /// Often there are none. `leases` are those that can name a request.
    pub fn next_requests(&mut self, leases: &[LeaseId]) -> Vec<Request> {
        let folder = self.present_folder();
        match self.rng.random_range(0..100) {
            0..12 => {
                (0..self.rng.random_range(1..=LARGEST_BURST)).flat_map(|_| self.attempts(leases)).collect()
            }
            12..16 => self.last_named.clone().map(Request::Change).into_iter().collect(),
            16..20 => vec![Request::Poll(Poll { folder, after: None })],
            20..45 if folder.has_feed => vec![Request::Poll(Poll { folder, after: Some(self.polled) })],
            _ => Vec::new(),
        }
    }

    pub fn learn(&mut self, call: &Call) {
        if let (Request::Poll(_), Reply::Shown { entries, .. }) = (&call.request, &call.reply) {
            let folder = self.present_folder();
            self.polled =
                entries.iter().filter_map(|it| folder.number_in(&it.key)).fold(self.polled, usize::max);
        }
    }

    pub fn final_reads(&self) -> impl Iterator<Item = Request> {
        (0..=self.writes / WRITES_PER_FOLDER)
            .map(|number| Request::Poll(Poll { folder: self.folder(number), after: None }))
    }

    fn present_folder(&self) -> Folder {
        self.folder(self.writes / WRITES_PER_FOLDER)
    }

    fn folder(&self, number: usize) -> Folder {
        Folder { prefix: format!("{}{number}/", self.prefix), has_feed: number.is_multiple_of(2) }
    }

    fn attempts(&mut self, leases: &[LeaseId]) -> Vec<Request> {
        let mut change = self.change();
        let Some(&lease) = leases.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.15)) else {
            return vec![Request::Change(change)];
        };
        change.lease = lease;
        self.last_named = Some(change.clone());
        vec![Request::Change(change); 2]
    }

    fn change(&mut self) -> Change {
        self.writes += 1;
        if self.writes.is_multiple_of(WRITES_PER_FOLDER) {
            self.polled = 0;
        }
        let (folder, id) = (self.present_folder(), format!("w{}", self.writes));
        let entry = if folder.has_feed { Step::PutNext(id.clone()) } else { Step::Append(format!("{id},")) };
        let mut steps = vec![(folder.log(), entry)];
        for (name, step) in [("sum", Step::Add as fn(i64) -> Step), ("least", Step::Min), ("most", Step::Max)]
        {
            if self.rng.random_bool(0.3) {
                steps.push((folder.key(name), step(self.rng.random_range(-1000..1000))));
            }
        }
        if self.rng.random_bool(0.05) {
            steps.extend([Step::Append("x".into()), Step::Add(1)].map(|step| (folder.key("text"), step)));
        }
        Change { folder, id, steps, is_nested: self.rng.random_bool(0.2), lease: 0 }
    }
}
