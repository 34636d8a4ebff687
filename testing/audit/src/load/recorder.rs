//! The record of a run in progress, and its clock.

use std::fmt::{Debug, Display};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, anyhow};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;
use torc_cluster::Endpoints;
use torc_tls::Connector;

use super::Client;
use crate::record::{Demand, Micros, Promise, Record};

pub struct Recorder {
    pub endpoints: Endpoints,
    pub connector: Connector,
    pub seed: u64,
    began: Instant,
    serial: AtomicU64,
    record: Mutex<Record>,
}

impl Recorder {
    pub fn new(endpoints: Endpoints, seed: u64, history_secs: u64) -> Self {
        let record = Mutex::new(Record { history_secs, ..Record::default() });
        Self {
            endpoints,
            connector: Connector::default(),
            seed,
            began: Instant::now(),
            serial: AtomicU64::new(1),
            record,
        }
    }

    pub fn client(self: &Arc<Self>) -> Client {
        Client::new(self.clone())
    }

    /// For calls that stay out of the record.
    pub fn private(&self) -> Arc<Self> {
        Arc::new(Self::new(self.endpoints.clone(), self.serial(), 0))
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    /// A number that this run has not used yet.
    pub fn serial(&self) -> u64 {
        self.serial.fetch_add(1, Relaxed)
    }

    /// A value that no other put has, and that is padded to `bytes` on the wire.
    pub fn value(&self, bytes: usize) -> String {
        format!("v{}+{bytes}", self.serial())
    }

    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock()
    }

    pub fn note(&self, what: impl Display) {
        println!("{:9.3} s  {what}", self.now() as f64 / 1e6);
    }

    /// Like [`demand`](Self::demand), with what was found instead in case it does not hold.
    pub fn demand_that(&self, promises: &[Promise], what: &str, holds: bool, found: impl Debug) -> bool {
        self.demand(promises, what, if holds { Ok(()) } else { Err(anyhow!("{found:?}")) })
    }

    /// Records whether something that had to happen did, and returns that.
    pub fn demand(&self, promises: &[Promise], what: &str, result: Result<()>) -> bool {
        let failure = result.err().map(|error| format!("{error:#}").replace('\n', " "));
        failure.iter().for_each(|failure| self.note(format_args!("NOT MET: {what}: {failure:.300}")));
        let is_met = failure.is_none();
        let demand = Demand { promises: promises.to_vec(), at: self.now(), what: what.to_owned(), failure };
        self.record().demands.push(demand);
        is_met
    }
}
