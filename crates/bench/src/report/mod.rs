//! What a run found. These types are the JSON report, field for field.

mod table;
mod tally;

use std::collections::BTreeMap;
use std::iter::Sum;
use std::ops::AddAssign;

use serde::Serialize;

use crate::check::Anomaly;
use crate::site::Kind;
pub use tally::{Answer, Miss, Tally};

const EXAMPLES: usize = 10;

#[derive(Debug, Serialize)]
pub struct Report {
    pub seed: u64,
    pub key_prefix: String,
    pub articles: u32,
    pub rate: u32,
    pub duration_seconds: f64,
    pub load_seconds: f64,
    pub cpu: Cpu,
    pub audit: Audit,
    #[serde(flatten)]
    pub traffic: Traffic,
}

impl Report {
    /// Whether the run counts: no wrong answer, and a clean audit.
    pub fn is_correct(&self) -> bool {
        self.traffic.wrong_answers.count == 0 && self.audit.clean
    }
}

#[derive(Debug, Serialize)]
pub struct Traffic {
    pub on_time_share: Option<f64>,
    /// Of the edits offered, those that lost to another edit.
    pub conflict_share: Option<f64>,
    pub total: Counts,
    pub operations: BTreeMap<Kind, OperationReport>,
    pub errors: BTreeMap<String, Errors>,
    pub wrong_answers: Anomalies,
    /// How far behind its schedule the generator sent. It is part of every latency.
    pub send_lag_p99_ms: f64,
    pub timeline: Vec<Second>,
}

#[derive(Debug, Serialize)]
pub struct OperationReport {
    #[serde(flatten)]
    pub counts: Counts,
    pub on_time_within_ms: u64,
    pub on_time_share: Option<f64>,
    /// A percentile that falls among operations that were never served has no value.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    /// The longest that operations of this kind were due and none was answered.
    pub longest_stall_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct Second {
    pub second: usize,
    #[serde(flatten)]
    pub operations: BTreeMap<Kind, Counts>,
}

/// Each operation offered is counted in exactly one other field.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Counts {
    pub offered: u64,
    pub on_time: u64,
    pub late: u64,
    pub conflicts: u64,
    pub errors: u64,
    pub shed: u64,
    pub wrong: u64,
}

impl Counts {
    fn judged(self) -> u64 {
        self.offered - self.conflicts
    }

    fn on_time_share(self) -> Option<f64> {
        ratio(self.on_time as f64, self.judged())
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.offered += other.offered;
        self.on_time += other.on_time;
        self.late += other.late;
        self.conflicts += other.conflicts;
        self.errors += other.errors;
        self.shed += other.shed;
        self.wrong += other.wrong;
    }
}

impl Sum for Counts {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut total = Self::default();
        parts.for_each(|part| total += part);
        total
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Errors {
    pub count: u64,
    pub example: String,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Anomalies {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Extend<Anomaly> for Anomalies {
    fn extend<I: IntoIterator<Item = Anomaly>>(&mut self, anomalies: I) {
        for anomaly in anomalies {
            self.count += 1;
            if self.examples.len() < EXAMPLES {
                self.examples.push(anomaly.to_string());
            }
        }
    }
}

#[derive(Debug, Default, Serialize)]
pub struct Audit {
    pub clean: bool,
    pub keys: usize,
    /// Articles with an edit whose outcome was still unknown when the traffic ended.
    pub articles_in_doubt: usize,
    pub anomalies: Anomalies,
    /// Why the audit could not finish.
    pub error: Option<String>,
}

impl Audit {
    pub(crate) fn concluded(self, outcome: anyhow::Result<()>) -> Self {
        let error = outcome.err().map(|error| format!("{error:#}"));
        Self { clean: error.is_none() && self.anomalies.count == 0, error, ..self }
    }
}

#[derive(Debug, Serialize)]
pub struct CpuTime {
    /// The nodes whose metrics could be read.
    pub nodes: usize,
    pub server_seconds: f64,
    pub client_seconds: f64,
}

/// CPU time by operation answered rightly, on time or not.
#[derive(Debug, Serialize)]
pub struct Cpu {
    pub server_us_per_operation: Option<f64>,
    pub client_us_per_operation: Option<f64>,
    #[serde(flatten)]
    pub time: CpuTime,
}

impl Cpu {
    pub(crate) fn new(time: CpuTime, counts: Counts) -> Self {
        let per_operation = |seconds| ratio(seconds * 1e6, counts.on_time + counts.late + counts.conflicts);
        Self {
            server_us_per_operation: per_operation(time.server_seconds).filter(|_| time.nodes > 0),
            client_us_per_operation: per_operation(time.client_seconds),
            time,
        }
    }
}

fn ratio(amount: f64, count: u64) -> Option<f64> {
    (count > 0).then(|| amount / count as f64)
}
