//! A seeded stream of calls on a few short leases.
//!
//! Renewals come at random, so some leases live long, and others are renewed just as they expire. Named requests are
//! sent several times at once, and again later, whether or not they were answered.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::history::{Call, LeaseId, NamedRequest, QUEUE, Reply, Request};
use crate::atomics;
use crate::history::{Key, Revision, Span};

const MOST_LEASES: usize = 5;
const KEYS: usize = 6;
/// Only the latest named requests are repeated, and only the latest revisions are read.
const REMEMBERED: usize = 6;

pub struct Workload {
    rng: SmallRng,
    prefix: String,
    compacts: bool,
    /// Those that have been granted, and are not known to have ended.
    leases: Vec<LeaseId>,
    named: Vec<NamedRequest>,
    revisions: Vec<Revision>,
    gate_version: i64,
    follow_ups: Vec<Request>,
    serial: u64,
    atomics: atomics::Workload,
}

impl Workload {
    /// Every key starts with `prefix`, under which the store must be empty. A compaction affects all other clients too.
    pub fn new(seed: u64, prefix: &str, compacts: bool) -> Self {
        Self {
            rng: SmallRng::seed_from_u64(seed),
            prefix: prefix.to_owned(),
            compacts,
            leases: Vec::new(),
            named: Vec::new(),
            revisions: Vec::new(),
            gate_version: 0,
            follow_ups: Vec::new(),
            serial: 0,
            // Its keys lie beyond the scans.
            atomics: atomics::Workload::new(!seed, format!("{prefix}~")),
        }
    }

    /// Requests that are to be sent at the same moment, each to a random node.
    pub fn next_requests(&mut self) -> Vec<Request> {
        let Some(&lease) = self.leases.choose(&mut self.rng) else { return vec![self.grant()] };
        let request = match self.rng.random_range(0..100) {
            0..10 if self.leases.len() < MOST_LEASES => self.grant(),
            0..20 => Request::Renew { lease },
            20..22 => Request::Revoke { lease },
            22..30 => Request::Inspect { lease },
            30..55 => {
                let key = format!("key{}", self.rng.random_range(0..KEYS));
                let lease = if self.rng.random_bool(0.3) { 0 } else { lease };
                self.put(&key, lease)
            }
            55..60 => self.put("gate", 0),
            60..63 => {
                return self
                    .leases
                    .clone()
                    .into_iter()
                    .map(|lease| self.put(&format!("{QUEUE}{lease:x}"), lease))
                    .collect();
            }
            63..68 => return vec![self.named_request(lease); self.rng.random_range(1..=3)],
            68..75 => self.named.choose(&mut self.rng).cloned().map_or_else(|| self.scan(), Request::Named),
            75..78 if self.compacts => match self.revisions.choose(&mut self.rng) {
                Some(&revision) => Request::Compact { revision },
                None => self.scan(),
            },
            _ => self.scan(),
        };
        vec![request]
    }

    /// The same, of atomic writes and their readers.
    pub fn next_atomic_requests(&mut self) -> Vec<Request> {
        self.atomics.next_requests(&self.leases)
    }

    /// These show what became of the atomic writes that got no answer.
    pub fn final_polls(&self) -> Vec<Request> {
        self.atomics.final_reads().collect()
    }

    /// Requests that should be sent at once, because of the calls that have just ended.
    pub fn take_follow_ups(&mut self) -> Vec<Request> {
        std::mem::take(&mut self.follow_ups)
    }

    pub fn has_follow_ups(&self) -> bool {
        !self.follow_ups.is_empty()
    }

    pub fn learn(&mut self, call: &Call) {
        self.atomics.learn(call);
        if let Some(revision) = call.revision() {
            remember(&mut self.revisions, revision);
        }
        match (&call.request, &call.reply) {
            (&Request::Grant { lease, .. }, Reply::Done { .. }) => self.leases.push(lease),
            (request, Reply::NoLease) | (request @ Request::Revoke { .. }, Reply::Done { .. }) => {
                self.leases.retain(|&lease| Some(lease) != request.needs());
                self.follow_ups.push(self.scan());
            }
            (_, Reply::Entries { entries, .. }) => {
                let gate = entries.iter().find(|entry| entry.key == self.key("gate"));
                self.gate_version = gate.map_or(0, |gate| gate.version);
            }
            (&Request::Compact { revision }, Reply::Done { .. }) => {
                for key in ["a".to_owned(), self.key("gate")] {
                    self.follow_ups.push(Request::ReadAt { key, revision: revision - 1 });
                }
            }
            _ => {}
        }
    }

    pub fn scan(&self) -> Request {
        Request::Scan(Span::new(self.key(""), self.key("~")))
    }

    fn grant(&mut self) -> Request {
        let seconds = *[1, 1, 2, 2, 3, 8].choose(&mut self.rng).expect("there are some");
        Request::Grant { lease: self.rng.random_range(1..=LeaseId::MAX), seconds }
    }

    fn put(&mut self, name: &str, lease: LeaseId) -> Request {
        self.serial += 1;
        Request::Put { key: self.key(name), value: self.serial.to_string(), lease }
    }

    /// Its compare is about to become true, so that a second run would often take the other branch.
    fn named_request(&mut self, lease: LeaseId) -> Request {
        self.serial += 1;
        let request = NamedRequest {
            lease,
            label: self.rng.random_range(0..2).to_string(),
            sequence: self.serial,
            gate: self.key("gate"),
            version: self.gate_version - self.rng.random_range(0..=1),
            witness: self.key(&format!("witness{}", self.serial)),
        };
        remember(&mut self.named, request.clone());
        Request::Named(request)
    }

    fn key(&self, name: &str) -> Key {
        format!("{}{name}", self.prefix)
    }
}

fn remember<T>(latest: &mut Vec<T>, item: T) {
    if latest.len() == REMEMBERED {
        latest.remove(0);
    }
    latest.push(item);
}
