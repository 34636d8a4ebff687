//! What a run found. These types are the JSON report, field for field.

mod causes;
mod counters;
mod table;
mod tally;
mod traffic;
mod watchers;

use std::collections::BTreeMap;
use std::iter::Sum;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::check::Anomaly;
pub use counters::{Counted, CounterReport};
pub(crate) use tally::{Answer, Attempt, Miss, Tally};
pub use traffic::{Cpu, JobReport, Second, Traffic};
pub use watchers::Watched;
pub(crate) use watchers::WatcherLog;

const EXAMPLES: usize = 10;

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub seed: u64,
    pub key_prefix: String,
    pub articles: u32,
    /// The processes whose figures these are.
    pub shares: Vec<String>,
    pub rate: u32,
    pub duration_seconds: f64,
    pub load_seconds: f64,
    /// This and `traffic` are absent if their phase was left out.
    pub audit: Option<Audit>,
    #[serde(flatten)]
    pub traffic: Option<Traffic>,
}

impl Report {
    /// Whether nothing was found wrong, in an answer or by the audit.
    pub fn is_correct(&self) -> bool {
        self.flaws().is_empty()
    }

    /// What was found wrong, in words.
    pub fn flaws(&self) -> Vec<String> {
        let wrong = self.traffic.iter().map(|traffic| &traffic.wrong_answers).filter(|wrong| wrong.count > 0);
        let wrong =
            wrong.map(|wrong| format!("{} wrong answers: {}", wrong.count, wrong.examples.join("; ")));
        let audit = self.audit.iter().filter(|audit| !audit.clean);
        wrong
            .chain(audit.map(|audit| audit.to_string().trim_end().to_owned()))
            .chain(self.counters().into_iter().flat_map(Counted::flaws))
            .collect()
    }

    pub fn counters(&self) -> Option<&Counted> {
        self.audit.as_ref()?.counters.as_ref()
    }

    pub fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        read().with_context(|| format!("cannot read a report from {}", path.display()))
    }

    /// Adds the report of another share of the same run.
    pub fn merged(mut self, other: Self) -> Result<Self> {
        let run = |report: &Self| {
            (
                report.key_prefix.clone(),
                report.duration_seconds,
                report.traffic.is_some(),
                report.audit.is_some(),
            )
        };
        ensure!(run(&self) == run(&other), "the reports differ in data set, duration or phases");
        ensure!(other.shares.iter().all(|share| !self.shares.contains(share)), "a share is there twice");
        self.shares.extend(other.shares);
        self.load_seconds = self.load_seconds.max(other.load_seconds);
        self.audit.absorb(other.audit);
        self.traffic.absorb(other.traffic);
        Ok(Self { traffic: self.traffic.map(Traffic::concluded), ..self })
    }
}

/// Takes in the figures of other operations.
trait Absorb {
    fn absorb(&mut self, other: Self);
}

impl Absorb for u64 {
    fn absorb(&mut self, other: Self) {
        *self += other;
    }
}

impl<T: Absorb> Absorb for Option<T> {
    fn absorb(&mut self, other: Self) {
        if let (Some(this), Some(other)) = (self, other) {
            this.absorb(other);
        }
    }
}

impl<K: Ord, V: Absorb + Default> Absorb for BTreeMap<K, V> {
    fn absorb(&mut self, other: Self) {
        other.into_iter().for_each(|(key, value)| self.entry(key).or_default().absorb(value));
    }
}

/// Each operation offered is counted in exactly one other field.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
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
    pub fn judged(self) -> u64 {
        self.offered - self.conflicts
    }

    fn without(self, part: Self) -> Self {
        Self {
            offered: self.offered - part.offered,
            on_time: self.on_time - part.on_time,
            late: self.late - part.late,
            conflicts: self.conflicts - part.conflicts,
            errors: self.errors - part.errors,
            shed: self.shed - part.shed,
            wrong: self.wrong - part.wrong,
        }
    }

    pub fn on_time_share(self) -> Option<f64> {
        ratio(self.on_time as f64, self.judged())
    }
}

impl Absorb for Counts {
    fn absorb(&mut self, other: Self) {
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
        parts.for_each(|part| total.absorb(part));
        total
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Anomalies {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Absorb for Anomalies {
    fn absorb(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES);
    }
}

impl Extend<Anomaly> for Anomalies {
    fn extend<I: IntoIterator<Item = Anomaly>>(&mut self, anomalies: I) {
        for anomaly in anomalies {
            self.absorb(Self { count: 1, examples: vec![anomaly.to_string()] });
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Audit {
    pub clean: bool,
    pub keys: usize,
    /// Articles with an edit whose outcome was still unknown when the traffic ended.
    pub articles_in_doubt: usize,
    pub anomalies: Anomalies,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counters: Option<Counted>,
    /// Why the audit could not finish.
    pub error: Option<String>,
}

impl Audit {
    pub fn concluded(self, outcome: Result<()>) -> Self {
        let error = outcome.err().map(|error| format!("{error:#}"));
        Self { clean: error.is_none() && self.anomalies.count == 0, error, ..self }
    }
}

impl Absorb for Audit {
    fn absorb(&mut self, other: Self) {
        self.clean &= other.clean;
        self.keys += other.keys;
        self.articles_in_doubt += other.articles_in_doubt;
        self.anomalies.absorb(other.anomalies);
        self.counters.absorb(other.counters);
        self.error = self.error.take().or(other.error);
    }
}

/// `latencies` are sorted microseconds with their counts. Those of `total` that they lack are slower than any.
fn percentile_ms(latencies: &[(u64, u64)], total: u64, quantile: f64) -> Option<f64> {
    let (rank, mut faster) = (quantile * total as f64, 0);
    latencies.iter().find_map(|&(us, count)| {
        faster += count;
        (faster as f64 >= rank).then_some(us as f64 / 1e3)
    })
}

fn ratio(amount: f64, count: u64) -> Option<f64> {
    (count > 0).then(|| amount / count as f64)
}
