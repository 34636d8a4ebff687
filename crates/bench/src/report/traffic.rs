//! The figures of a run's traffic. Those that are counted add up across processes; `concluded` derives the rest.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use torc_workload::Kind;

use super::watchers::{WatchReport, Watched};
use super::{Absorb, Anomalies, Counts, percentile_ms, ratio};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// When the warm-up ended, in seconds since 1970.
    pub started_at: f64,
    pub on_time_share: Option<f64>,
    /// Of the edits offered, those that lost to another edit.
    pub conflict_share: Option<f64>,
    /// Among the requests to nodes that were not set apart.
    pub worst_second: Option<WorstSecond>,
    pub total: Counts,
    pub operations: BTreeMap<Kind, OperationReport>,
    pub errors: BTreeMap<String, Errors>,
    pub wrong_answers: Anomalies,
    #[serde(default)]
    pub watchers: BTreeMap<Watched, WatchReport>,
    /// How far behind its schedule the generator sent. It is part of every latency.
    pub send_lag_p99_ms: f64,
    pub cpu: Cpu,
    pub timeline: Vec<Second>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub job: Option<JobReport>,
}

/// What a bulk job has read or written since the warm-up.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct JobReport {
    pub keys: u64,
    pub bytes: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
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
    /// The longest that one operation's keys went unserved, of those sent to nodes that were not set apart.
    pub longest_key_stall_ms: f64,
    /// Microseconds, and how many operations were served in that time.
    pub latencies: Vec<(u64, u64)>,
    /// How many operations were late, failed or not sent, by cause.
    #[serde(default)]
    pub misses_by_cause: BTreeMap<String, u64>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub second: usize,
    #[serde(flatten)]
    pub operations: BTreeMap<Kind, Counts>,
    /// The part of `operations` that was sent to nodes that were set apart.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub set_apart: BTreeMap<Kind, Counts>,
    /// Milliseconds, to within 6%, and how many operations were served in that time. In no order.
    pub latencies_ms: BTreeMap<Kind, Vec<(u64, u32)>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct WorstSecond {
    pub second: usize,
    pub on_time_share: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Errors {
    pub count: u64,
    pub example: String,
}

/// CPU time, in all and by operation answered rightly, on time or not.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Cpu {
    pub server_us_per_operation: Option<f64>,
    pub gateway_us_per_operation: Option<f64>,
    pub client_us_per_operation: Option<f64>,
    pub client_seconds: f64,
    /// Of the nodes whose metrics could be read.
    pub seconds_by_node: BTreeMap<String, f64>,
    #[serde(default)]
    pub seconds_by_gateway: BTreeMap<String, f64>,
}

impl Traffic {
    pub(super) fn concluded(mut self) -> Self {
        self.operations.iter_mut().for_each(|(&kind, operation)| operation.conclude(kind));
        self.watchers.iter_mut().for_each(|(&watched, report)| report.conclude(watched));
        self.total = self.operations.values().map(|operation| operation.counts).sum();
        self.on_time_share = self.total.on_time_share();
        let edits = self.operations.get(&Kind::Edit).map_or(0, |edits| edits.counts.offered);
        self.conflict_share = ratio(self.total.conflicts as f64, edits);
        let seconds = self.timeline.iter().filter_map(Second::among_the_others);
        self.worst_second = seconds.min_by(|a, b| a.on_time_share.total_cmp(&b.on_time_share));

        let Counts { on_time, late, conflicts, .. } = self.total;
        let per_operation = |seconds: f64| ratio(seconds * 1e6, on_time + late + conflicts);
        let cpu = &mut self.cpu;
        [cpu.server_us_per_operation, cpu.gateway_us_per_operation] =
            [&cpu.seconds_by_node, &cpu.seconds_by_gateway]
                .map(|seconds| seconds.values().copied().reduce(|a, b| a + b).and_then(per_operation));
        cpu.client_us_per_operation = per_operation(cpu.client_seconds);
        self
    }
}

impl OperationReport {
    fn conclude(&mut self, kind: Kind) {
        self.latencies.sort_unstable();
        self.on_time_within_ms = kind.on_time_within().as_millis() as u64;
        self.on_time_share = self.counts.on_time_share();
        [self.p50_ms, self.p99_ms, self.p999_ms] =
            [0.5, 0.99, 0.999].map(|quantile| percentile_ms(&self.latencies, self.counts.judged(), quantile));
    }
}

impl Second {
    pub fn without_set_apart(&self) -> BTreeMap<Kind, Counts> {
        let others = |(kind, all): (&Kind, &Counts)| {
            (*kind, all.without(self.set_apart.get(kind).copied().unwrap_or_default()))
        };
        self.operations.iter().map(others).collect()
    }

    fn among_the_others(&self) -> Option<WorstSecond> {
        let on_time_share = self.without_set_apart().into_values().sum::<Counts>().on_time_share()?;
        Some(WorstSecond { second: self.second, on_time_share })
    }
}

impl Absorb for Traffic {
    fn absorb(&mut self, other: Self) {
        self.operations.absorb(other.operations);
        self.errors.absorb(other.errors);
        if let Some(JobReport { keys, bytes }) = other.job {
            let job = self.job.get_or_insert_default();
            (job.keys, job.bytes) = (job.keys + keys, job.bytes + bytes);
        }
        self.watchers.absorb(other.watchers);
        self.wrong_answers.absorb(other.wrong_answers);
        self.send_lag_p99_ms = self.send_lag_p99_ms.max(other.send_lag_p99_ms);
        self.cpu.client_seconds += other.cpu.client_seconds;
        for (ours, theirs) in [
            (&mut self.cpu.seconds_by_node, other.cpu.seconds_by_node),
            (&mut self.cpu.seconds_by_gateway, other.cpu.seconds_by_gateway),
        ] {
            for (node, seconds) in theirs {
                // Processes that watched the same node saw the same work.
                let known = ours.entry(node).or_default();
                *known = known.max(seconds);
            }
        }
        for (second, other) in self.timeline.iter_mut().zip(other.timeline) {
            second.operations.absorb(other.operations);
            second.set_apart.absorb(other.set_apart);
            for (kind, latencies) in other.latencies_ms {
                second.latencies_ms.entry(kind).or_default().extend(latencies);
            }
        }
    }
}

impl Absorb for OperationReport {
    fn absorb(&mut self, other: Self) {
        self.counts.absorb(other.counts);
        self.longest_stall_ms = self.longest_stall_ms.max(other.longest_stall_ms);
        self.longest_key_stall_ms = self.longest_key_stall_ms.max(other.longest_key_stall_ms);
        self.latencies.extend(other.latencies);
        self.misses_by_cause.absorb(other.misses_by_cause);
    }
}

impl Absorb for Errors {
    fn absorb(&mut self, other: Self) {
        self.count += other.count;
        self.example = other.example;
    }
}
