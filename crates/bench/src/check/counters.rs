//! Keys that every share writes, and the feeds that they number. What takes all shares to judge is left to the report.

use std::collections::BTreeSet;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::prelude::*;
use torc_etcd_api::pb::{KeyValue, PutRequest, PutResponse, RangeRequest, RangeResponse};
use torc_etcd_api::{Atomic, parse_number};
use torc_workload::CounterWrite;

use super::{Anomaly, Flaw};
use crate::report::CounterReport;

/// Not one, or a sum could not be told from a version.
const AMOUNT: i64 = 3;

#[derive(Default)]
pub struct Counters {
    /// Those of one kind are neighbours.
    pub all: Vec<Counter>,
    pub with_edits: Option<CounterWrite>,
}

pub struct Counter {
    pub key: Bytes,
    pub kind: CounterWrite,
    /// The values that this process puts are this and a serial number.
    signature: String,
    log: Mutex<Log>,
}

#[derive(Default)]
struct Log {
    first_version: i64,
    /// The latest that has been acknowledged or read.
    latest: Written,
    /// By serial number.
    fates: Vec<Fate>,
    /// The feed's entries after the first version: each one's revision, and its serial number if it is ours.
    polled: Vec<(i64, Option<usize>)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Written {
    revision: i64,
    /// A plain put is not told.
    version: Option<i64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Unknown,
    NoEffect,
    Done(Written),
}

/// A write whose outcome is unknown until it is told otherwise.
pub struct OpenWrite<'a> {
    counter: &'a Counter,
    serial: usize,
    follows: Written,
}

impl Counters {
    pub fn new(prefix: &str, kinds: &[CounterWrite], each: u32, with_edits: Option<CounterWrite>) -> Self {
        let signature = format!("{:016x} ", rand::random::<u64>());
        let counter = |(&kind, number)| Counter {
            key: format!("{prefix}{kind}/{number:04}").into(),
            kind,
            signature: signature.clone(),
            log: Mutex::default(),
        };
        Self { all: itertools::iproduct!(kinds, 0..each).map(counter).collect(), with_edits }
    }

    pub fn begin(&self, kind: CounterWrite) -> OpenWrite<'_> {
        let of_kind = self.all.chunk_by(|a, b| a.kind == b.kind).find(|chunk| chunk[0].kind == kind);
        let counter = of_kind.and_then(|all| all.choose(&mut rand::rng())).expect("the mix names its kinds");
        let mut log = counter.log.lock();
        log.fates.push(Fate::Unknown);
        OpenWrite { counter, serial: log.fates.len() - 1, follows: log.latest }
    }
}

impl OpenWrite<'_> {
    pub fn request(&self) -> PutRequest {
        let key = self.counter.key.clone();
        let value = format!("{}{}", self.counter.signature, self.serial).into();
        match self.counter.kind {
            CounterWrite::Put => PutRequest { key, value, ..Default::default() },
            CounterWrite::Add => PutRequest::of_atomic(key, Atomic::Add(AMOUNT)),
            CounterWrite::Next => PutRequest::of_atomic(key, Atomic::PutNext(value)),
        }
    }

    pub fn had_no_effect(self) {
        self.counter.log.lock().fates[self.serial] = Fate::NoEffect;
    }

    pub fn done(self, answer: PutResponse) -> Result<(), Anomaly> {
        let Self { counter, serial, follows } = self;
        let (revision, entry) =
            (answer.header.unwrap_or_default().revision, answer.prev_kv.unwrap_or_default());
        let version = match counter.kind {
            CounterWrite::Put => None,
            CounterWrite::Add => Some(counter.version_in(&entry)?),
            CounterWrite::Next => Some(counter.number_of(&entry)?),
        };
        if version.is_some() && entry.mod_revision != revision {
            return Err(Flaw::WrongMetadata.at(&counter.key));
        }
        if revision <= follows.revision || version.is_some() && version <= follows.version {
            return Err(Flaw::Stale.at(&counter.key));
        }
        let (mut log, written) = (counter.log.lock(), Written { revision, version });
        log.fates[serial] = Fate::Done(written);
        log.latest = log.latest.max(written);
        Ok(())
    }
}

impl Counter {
    /// Takes the counter as it is before the traffic.
    pub fn start_from(&self, entry: &KeyValue) {
        self.log.lock().first_version = entry.version;
    }

    /// Asks for what follows the last key that was polled. Also returns the number that the feed is known to have reached.
    pub fn poll_request(&self, limit: i64) -> (RangeRequest, i64) {
        let log = self.log.lock();
        let after = format!("/{:019}\0", log.first_version + log.polled.len() as i64);
        let [key, range_end] = [&after, "0"].map(|end| [&self.key, end.as_bytes()].concat().into());
        (RangeRequest { key, range_end, limit, ..Default::default() }, log.latest.version.unwrap_or(0))
    }

    pub fn check_poll(&self, page: &RangeResponse, reached: i64) -> Result<(), Anomaly> {
        let mut log = self.log.lock();
        for entry in &page.kvs {
            if self.number_of(entry)? != log.first_version + log.polled.len() as i64 + 1 {
                return Err(Flaw::AfterGap.at(&entry.key));
            }
            if entry.version != 1 || log.polled.last().is_some_and(|last| last.0 >= entry.mod_revision) {
                return Err(Flaw::WrongMetadata.at(&entry.key));
            }
            let serial = entry.value.strip_prefix(self.signature.as_bytes()).and_then(parse_number);
            log.polled.push((entry.mod_revision, serial.map(|serial| serial as usize)));
        }
        if !page.more && log.first_version + (log.polled.len() as i64) < reached {
            return Err(Flaw::Stale.at(&self.key));
        }
        Ok(())
    }

    /// Takes the counter as it is after the traffic. A feed must have been polled to its end since.
    pub fn conclude(&self, last: &KeyValue) -> Result<CounterReport, Anomaly> {
        let log = self.log.lock();
        let last_version = if last.version == 0 { 0 } else { self.version_in(last)? };
        if last.mod_revision < log.latest.revision {
            return Err(Flaw::Stale.at(&self.key));
        }
        if self.kind == CounterWrite::Next {
            log.check_feed(last_version).map_err(|flaw| flaw.at(&self.key))?;
        }
        Ok(CounterReport {
            versions: log.first_version..last_version,
            acknowledged: log.acknowledged().map(|(_, it)| (it.revision, it.version)).collect(),
            in_doubt: log.fates.iter().filter(|&&fate| fate == Fate::Unknown).count(),
            polled: log.polled.len(),
        })
    }

    fn version_in(&self, entry: &KeyValue) -> Result<i64, Anomaly> {
        let is_right = match self.kind {
            CounterWrite::Put => true,
            CounterWrite::Add => entry.value == (AMOUNT * entry.version).to_string(),
            CounterWrite::Next => entry.value == entry.version.to_string(),
        };
        if is_right && entry.key == self.key { Ok(entry.version) } else { Err(Flaw::WrongSum.at(&self.key)) }
    }

    fn number_of(&self, entry: &KeyValue) -> Result<i64, Anomaly> {
        let digits = entry.key.strip_prefix(&self.key[..]).and_then(|rest| rest.strip_prefix(b"/"));
        digits.and_then(parse_number).ok_or_else(|| Flaw::Misplaced.at(&entry.key))
    }
}

impl Log {
    fn acknowledged(&self) -> impl Iterator<Item = (usize, Written)> {
        self.fates.iter().enumerate().filter_map(|(serial, fate)| match fate {
            Fate::Done(written) => Some((serial, *written)),
            _ => None,
        })
    }

    /// Each of our writes is there at most once, and where its answer has said.
    fn check_feed(&self, last_version: i64) -> Result<(), Flaw> {
        let mut found = BTreeSet::new();
        for (number, &(revision, serial)) in (self.first_version + 1..).zip(&self.polled) {
            let Some(serial) = serial else { continue };
            let told = Fate::Done(Written { revision, version: Some(number) });
            let may_be_here =
                self.fates.get(serial).is_some_and(|&fate| fate == Fate::Unknown || fate == told);
            if !may_be_here || !found.insert(serial) {
                return Err(Flaw::Phantom);
            }
        }
        let is_whole = self.first_version + self.polled.len() as i64 >= last_version
            && self.acknowledged().all(|(serial, _)| found.contains(&serial));
        if is_whole { Ok(()) } else { Err(Flaw::Missing) }
    }
}
