//! What a day came to. These types are row.json, field for field.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::Serialize;
use torc_bench::report::{Counts, Report, Second};
use torc_cluster::donors::{DelayCheck, Limits};
use torc_workload::{Day, Kind, Target};

use super::SITE_NAMES;
use super::incidents::Incident;
use super::meter::{Figure, Sample};
use super::recipe::Recipe;

/// Beyond these the bench has added more to a latency than a run can be compared by. A read has 90 ms.
const DELAY_ERROR_P99_MS: f64 = 3.0;
const SEND_LAG_P99_MS: f64 = 8.0;
/// Nodes that wait for more of their time, on cores that are this busy, lack the core that a donor would give. On idle
/// cores it is their own limit that they wait for.
const WAITING_PERCENT: f64 = 10.0;
const CROWDED_PERCENT: f64 = 60.0;

#[derive(Serialize)]
pub struct Row {
    pub day: String,
    pub torc: String,
    pub seconds: u64,
    pub rate: u32,
    pub ring: Recipe,
    pub limits: Limits,
    pub cold: bool,
    /// At all sites together. With none, the clients talked to the nodes.
    pub gateways: usize,
    pub floor: Floor,
    /// As the day began, the most that a node held of any twelfth of the data, in multiples of an even share.
    pub worst_twelfth: f64,
    /// The limits that this machine could not impose, and why.
    pub not_imposed: BTreeMap<&'static str, String>,
    #[serde(flatten)]
    pub answers: Answers,
    pub server_us_per_operation: Option<f64>,
    pub gateway_us_per_operation: Option<f64>,
    pub incidents: Vec<Incident>,
    pub nodes: BTreeMap<&'static str, Figure>,
    pub nodes_timeline: Vec<Sample>,
    pub counters: BTreeMap<String, u64>,
    pub bench: BenchCheck,
    pub notes: Vec<String>,
    /// Wrong answers, and whatever else makes the run count for nothing.
    pub failures: Vec<String>,
}

/// What the clients got. The shares leave out what was sent to a sick machine or a lost site, and the bots' own writes.
#[derive(Serialize)]
pub struct Answers {
    pub on_time_percent: Option<f64>,
    pub target: String,
    pub meets_target: bool,
    pub worst_10_s_percent: f64,
    pub worst_10_s_from: usize,
    pub by_site: BTreeMap<&'static str, Option<f64>>,
    pub operations: BTreeMap<Kind, Operation>,
    pub counted: Counts,
    pub counted_apart: Counts,
    pub conflict_percent: Option<f64>,
    /// By site and second.
    pub timeline: BTreeMap<&'static str, Vec<BTreeMap<Kind, Counts>>>,
    #[serde(skip)]
    pub send_lag_p99_ms: f64,
}

/// The ideal reads, which were made beside torc's on the same machines. A lost site's are left out.
#[derive(Serialize)]
pub struct Floor {
    pub reads: u64,
    pub on_time_percent: Option<f64>,
    pub by_site: BTreeMap<&'static str, Option<f64>>,
}

impl Floor {
    /// Takes each site's reads that were on time, and all of them.
    pub fn new(day: Day, by_site: [(u64, u64); 3]) -> Self {
        let mut by_site = by_site.map(|(on_time, offered)| Counts { offered, on_time, ..Counts::default() });
        if let Some(site) = day.lost_site() {
            by_site[usize::from(site)] = Counts::default();
        }
        let all: Counts = by_site.into_iter().sum();
        let by_site = SITE_NAMES.into_iter().zip(by_site.map(percent)).collect();
        Self { reads: all.offered, on_time_percent: percent(all), by_site }
    }
}

/// The times and the causes leave out a lost site, but not a sick machine.
#[derive(Serialize)]
pub struct Operation {
    pub on_time_percent: Option<f64>,
    pub by_site: BTreeMap<&'static str, Option<f64>>,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub longest_stall_ms: f64,
    pub longest_key_stall_ms: f64,
    pub misses_by_cause: BTreeMap<String, u64>,
}

#[derive(Serialize)]
pub struct BenchCheck {
    pub kept_up: bool,
    pub delays: DelayCheck,
    pub send_lag_p99_ms: f64,
    pub nodes_waiting_percent: f64,
    /// Of the cores that the run could use, and by any process.
    pub cores_busy_percent: f64,
    pub cores_stolen_percent: f64,
}

impl BenchCheck {
    /// `ticks` are those of the cores during the day: all, idle and stolen.
    pub fn new(
        delays: DelayCheck,
        send_lag_p99_ms: f64,
        nodes_waiting_percent: f64,
        ticks: [f64; 3],
    ) -> Self {
        let [_, idle, cores_stolen_percent] = ticks.map(|part| 100.0 * part / ticks[0]);
        let cores_busy_percent = 100.0 - idle;
        let kept_up = delays.error_p99_ms <= DELAY_ERROR_P99_MS
            && delays.dropped == 0
            && send_lag_p99_ms <= SEND_LAG_P99_MS
            && (nodes_waiting_percent <= WAITING_PERCENT || cores_busy_percent <= CROWDED_PERCENT);
        Self {
            kept_up,
            delays,
            send_lag_p99_ms,
            nodes_waiting_percent,
            cores_busy_percent,
            cores_stolen_percent,
        }
    }
}

impl Answers {
    /// Takes each site's report.
    pub fn new(day: Day, reports: Vec<Report>) -> Result<Self> {
        let (mut timeline, mut apart, mut send_lag_p99_ms) = (BTreeMap::new(), Vec::new(), 0.0f64);
        let mut merged: Option<Report> = None;
        for ((site, name), report) in (0..).zip(SITE_NAMES).zip(reports) {
            let traffic = report.traffic.as_ref().context("a report has no traffic")?;
            send_lag_p99_ms = send_lag_p99_ms.max(traffic.send_lag_p99_ms);
            if day.lost_site() == Some(site) {
                apart.push(traffic.total);
                continue;
            }
            apart.extend(traffic.timeline.iter().flat_map(|second| second.set_apart.values()));
            timeline.insert(name, Vec::from_iter(traffic.timeline.iter().map(Second::without_set_apart)));
            merged = Some(match merged {
                Some(merged) => merged.merged(report)?,
                None => report,
            });
        }
        let traffic = merged.and_then(|report| report.traffic).context("there is no report")?;
        let mut answers = Self {
            on_time_percent: None,
            target: day.target().to_string(),
            meets_target: false,
            worst_10_s_percent: 0.0,
            worst_10_s_from: 0,
            by_site: BTreeMap::new(),
            operations: BTreeMap::new(),
            counted: Counts::default(),
            counted_apart: apart.into_iter().sum(),
            conflict_percent: None,
            timeline,
            send_lag_p99_ms,
        };
        answers.by_site = answers.at_each_site(None);
        for (kind, report) in traffic.operations {
            let operation = Operation {
                on_time_percent: percent(answers.by_second(None, Some(kind)).into_iter().sum()),
                by_site: answers.at_each_site(Some(kind)),
                p50_ms: report.p50_ms,
                p99_ms: report.p99_ms,
                p999_ms: report.p999_ms,
                longest_stall_ms: report.longest_stall_ms,
                longest_key_stall_ms: report.longest_key_stall_ms,
                misses_by_cause: report.misses_by_cause,
            };
            answers.operations.insert(kind, operation);
        }
        let (seconds, edits) = (answers.by_second(None, None), answers.by_second(None, Some(Kind::Edit)));
        let edits: Counts = edits.into_iter().sum();
        answers.conflict_percent =
            (edits.offered > 0).then(|| 100.0 * edits.conflicts as f64 / edits.offered as f64);
        let pairs = Vec::from_iter(seconds.iter().map(|second| (second.on_time, second.judged())));
        (answers.worst_10_s_from, answers.worst_10_s_percent) =
            day.target().worst_window(&pairs, Target::WINDOW_SECONDS);
        answers.counted = seconds.into_iter().sum();
        answers.on_time_percent = percent(answers.counted);
        let failures = answers.counted.errors + answers.counted.shed;
        answers.meets_target = answers
            .on_time_percent
            .is_some_and(|all| day.target().is_met(all, answers.worst_10_s_percent, failures));
        Ok(answers)
    }

    /// At one site or all, and of one kind or all that count.
    pub fn by_second(&self, site: Option<&str>, kind: Option<Kind>) -> Vec<Counts> {
        let sites =
            Vec::from_iter(self.timeline.iter().filter(|(name, _)| site.is_none_or(|site| site == **name)));
        let is_meant =
            |other: Kind| kind.map_or(!matches!(other, Kind::Bot | Kind::Purge), |kind| kind == other);
        let second = |second: usize| {
            let kinds = sites.iter().flat_map(|(_, seconds)| &seconds[second]);
            kinds.filter(|(kind, _)| is_meant(**kind)).map(|(_, counts)| *counts).sum()
        };
        (0..sites.first().map_or(0, |(_, seconds)| seconds.len())).map(second).collect()
    }

    fn at_each_site(&self, kind: Option<Kind>) -> BTreeMap<&'static str, Option<f64>> {
        SITE_NAMES.map(|site| (site, percent(self.by_second(Some(site), kind).into_iter().sum()))).into()
    }
}

pub fn percent(counts: Counts) -> Option<f64> {
    counts.on_time_share().map(|share| 100.0 * share)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// One second with ten reads, of which four went to a sick machine and missed, and so many others. The bots miss too.
    fn report(share: &str, other_misses: u64) -> Report {
        let counts =
            |offered: u64, late: u64| Counts { offered, on_time: offered - late, late, ..Counts::default() };
        let second = Second {
            operations: [(Kind::Read, counts(10, 4 + other_misses)), (Kind::Bot, counts(5, 5))].into(),
            set_apart: [(Kind::Read, counts(4, 4))].into(),
            ..Second::default()
        };
        let head = json!({"seed": 1, "key_prefix": "", "articles": 1, "shares": [share], "rate": 1, "duration_seconds": 1, "load_seconds": 0});
        let traffic = torc_bench::report::Traffic { timeline: vec![second], ..Default::default() };
        Report { traffic: Some(traffic), ..serde_json::from_value(head).unwrap() }
    }

    #[test]
    fn the_share_leaves_out_a_sick_machine_a_lost_site_and_the_bots() {
        let answers =
            |day| Answers::new(day, vec![report("1/3", 0), report("2/3", 3), report("3/3", 6)]).unwrap();
        let sick = answers(Day::Pause);
        assert_eq!(
            (sick.on_time_percent, sick.counted_apart.offered, sick.meets_target),
            (Some(50.0), 12, false)
        );
        assert_eq!(sick.by_site, [("a", Some(100.0)), ("b", Some(50.0)), ("c", Some(0.0))].into());
        let cut = answers(Day::LostSiteC);
        assert_eq!((cut.on_time_percent, cut.by_site["c"]), (Some(75.0), None));
    }

    #[test]
    fn late_delays_lost_packets_a_late_generator_or_crowded_cores_spoil_a_run() {
        let good =
            DelayCheck { probes: 100, error_p50_ms: 0.2, error_p99_ms: 1.0, error_most_ms: 9.0, dropped: 0 };
        let kept_up = |delays, lag| BenchCheck::new(delays, lag, 0.0, [1.0; 3]).kept_up;
        assert!(kept_up(good, 2.0) && !kept_up(good, 20.0));
        let while_waiting = |idle| BenchCheck::new(good, 2.0, 30.0, [100.0, idle, 0.0]).kept_up;
        assert!(while_waiting(80.0) && !while_waiting(5.0));
        assert!(
            !kept_up(DelayCheck { error_p99_ms: 5.0, ..good }, 2.0)
                && !kept_up(DelayCheck { dropped: 1, ..good }, 2.0)
        );
    }
}
