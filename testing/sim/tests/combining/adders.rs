//! Clients that add to counters at a steady rate, whatever becomes of their earlier calls.

use std::collections::BTreeMap;
use std::time::Duration;

use torc_protocol::api::{Answer, Effect, Entry, Operation, Read, Refusal, Transaction};
use torc_protocol::atomic::{Atomic, parse_number};
use torc_protocol::keys::KeyRange;
use torc_sim::script::{PROMISE, SECOND};
use torc_sim::{CallId, MachineId, Scenario};

pub fn add(key: &str) -> Operation {
    Operation::Atomic { key: key.to_owned().into(), atomic: Atomic::Add(1) }
}

pub fn put(key: &str) -> Operation {
    Operation::Put { key: key.to_owned().into(), value: "text".into() }
}

pub struct Call {
    pub kind: &'static str,
    pub took: Duration,
    pub result: Result<Answer, Refusal>,
}

pub struct Adders {
    pub ring: Scenario,
    /// The nodes that are asked, in turn.
    pub via: Vec<MachineId>,
    pub deadline: Duration,
    pub ended: Vec<Call>,
    pub open: BTreeMap<CallId, (&'static str, Duration)>,
}

impl Adders {
    pub fn new(ring: Scenario) -> Self {
        Self { via: ring.running(), ring, deadline: PROMISE, ended: Vec::new(), open: BTreeMap::new() }
    }

    pub fn send(&mut self, kind: &'static str, then: impl Into<Vec<Operation>>) {
        let via = self.via[(self.ended.len() + self.open.len()) % self.via.len()];
        let call = self.ring.submit_unrecorded(
            via,
            Transaction { then: then.into(), ..Transaction::default() },
            self.deadline,
        );
        self.open.insert(call, (kind, self.ring.now()));
    }

    /// Adds to `a` so many times a second. After each add, `also` is given its number.
    pub fn add_for(&mut self, span: Duration, rate: u32, mut also: impl FnMut(&mut Self, u32)) {
        for number in 0..(span.as_secs_f64() * f64::from(rate)) as u32 {
            self.send("add", [add("a")]);
            also(self, number);
            self.run_for(SECOND / rate);
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        let until = self.ring.now() + span;
        while self.ring.step(until).is_some() {
            while let Some(ending) = self.ring.next_ending() {
                let (kind, began) = self.open.remove(&ending.call).unwrap();
                let result = ending.result.expect("the callers' nodes stay up");
                self.ended.push(Call { kind, took: self.ring.now() - began, result });
            }
        }
    }

    pub fn finish(&mut self) {
        while !self.open.is_empty() {
            self.run_for(SECOND / 10);
        }
    }

    /// All calls of this kind must have been answered.
    pub fn slowest(&mut self, kind: &str) -> Duration {
        self.finish();
        let calls = self.ended.iter().filter(|call| call.kind == kind);
        let refusals = Vec::from_iter(calls.clone().filter_map(|call| call.result.as_ref().err()));
        assert!(
            refusals.is_empty(),
            "{} of kind {kind} were refused, the first as {:?}",
            refusals.len(),
            refusals[0]
        );
        calls.map(|call| call.took).max().unwrap()
    }

    /// The answered adds must have been told the sums from 1 on, at rising revisions, and no other may have counted.
    pub fn check_sum(&mut self, key: &str) -> Result<(), String> {
        self.finish();
        self.send("read", [Operation::Read(Read::of(KeyRange::single(key.as_bytes())))]);
        self.finish();
        let stored = entries(&self.ended.pop().unwrap().result.unwrap(), key).next().cloned();
        let answers = self.ended.iter().filter_map(|call| call.result.as_ref().ok());
        let mut told =
            Vec::from_iter(answers.flat_map(|answer| entries(answer, key).map(|it| (answer.timestamp, it))));
        told.sort_by_key(|&(at, _)| at);
        for (sum, &(at, entry)) in (1_i64..).zip(&told) {
            let expected = (Some(sum), sum.cast_unsigned(), at, told[0].0);
            if (parse_number(&entry.value), entry.generation, entry.modified, entry.created) != expected {
                return Err(format!("add {sum} was told {entry:?} at {at:?}"));
            }
        }
        let is_exact =
            stored.as_ref() == told.last().map(|&(_, entry)| entry) && told.is_sorted_by(|a, b| a.0 < b.0);
        is_exact.then_some(()).ok_or_else(|| format!("{} adds have left {stored:?}", told.len()))
    }
}

fn entries<'a>(answer: &'a Answer, key: &'a str) -> impl Iterator<Item = &'a Entry> {
    let pages = answer.outcome.effects.iter().filter_map(|effect| match effect {
        Effect::Read(page) => Some(&page.entries),
        _ => None,
    });
    pages.flatten().filter(move |entry| entry.key[..] == *key.as_bytes())
}
