//! How soon watchers saw the edits.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::{Absorb, Traffic, ratio};
use crate::check::{Anomaly, Commit};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Watched {
    Recent,
    Everything,
}

impl Watched {
    pub fn on_time_within(self) -> Duration {
        match self {
            Self::Recent => Duration::from_millis(300),
            Self::Everything => Duration::from_secs(2),
        }
    }
}

/// What happened to one watcher.
pub struct WatcherLog {
    pub watched: Watched,
    /// The revision after which its watch began, once it has been created.
    pub after: Option<i64>,
    /// When it had been told of everything up to each revision.
    progress: Vec<(i64, Instant)>,
    /// How often it has had to go to another node for its next response.
    pub reconnections: u64,
    pub cancellation: Option<String>,
    pub anomalies: Vec<Anomaly>,
}

impl WatcherLog {
    pub fn new(watched: Watched) -> Self {
        Self {
            watched,
            after: None,
            progress: Vec::new(),
            reconnections: 0,
            cancellation: None,
            anomalies: Vec::new(),
        }
    }

    pub fn through(&self) -> i64 {
        self.progress.last().map(|&(revision, _)| revision).or(self.after).unwrap_or(0)
    }

    pub fn note_progress(&mut self, revision: i64, now: Instant) {
        self.progress.push((revision, now));
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WatchReport {
    pub watchers: u64,
    /// Each edit that was acknowledged during the measurement counts once for each watcher.
    pub due: u64,
    pub on_time_share: Option<f64>,
    /// A percentile that falls among edits that were never seen has no value.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub reconnections: u64,
    /// How many watches were cancelled, by reason.
    pub cancellations: BTreeMap<String, u64>,
    /// Microseconds after its acknowledgment, and how many times an edit was seen by then.
    pub delays: Vec<(u64, u64)>,
}

impl Traffic {
    /// `commits` are this process's own that were acknowledged during the measurement.
    pub fn add_watchers(&mut self, logs: Vec<WatcherLog>, mut commits: Vec<Commit>) {
        commits.sort_by_key(|commit| commit.revision);
        let mut histograms = BTreeMap::new();
        for log in logs {
            let new_histogram = || Histogram::<u64>::new(2).expect("a valid precision");
            let histogram = histograms.entry(log.watched).or_insert_with(new_histogram);
            let due = &commits[commits.partition_point(|commit| Some(commit.revision) <= log.after)..];
            let mut progress = log.progress.iter().peekable();
            for commit in due {
                while progress.next_if(|&&(revision, _)| revision < commit.revision).is_some() {}
                let Some((_, seen)) = progress.peek() else { break };
                let delay = seen.saturating_duration_since(commit.known);
                histogram.record(delay.as_micros() as u64).expect("the histogram grows");
            }
            self.wrong_answers.extend(log.anomalies);
            self.watchers.entry(log.watched).or_default().absorb(WatchReport {
                watchers: 1,
                due: due.len() as u64,
                reconnections: log.reconnections,
                cancellations: log.cancellation.into_iter().map(|reason| (reason, 1)).collect(),
                ..WatchReport::default()
            });
        }
        for (watched, histogram) in histograms {
            let report = self.watchers.entry(watched).or_default();
            let steps = histogram.iter_recorded();
            report.delays = steps.map(|step| (step.value_iterated_to(), step.count_at_value())).collect();
            report.conclude(watched);
        }
    }
}

impl WatchReport {
    pub(super) fn conclude(&mut self, watched: Watched) {
        self.delays.sort_unstable();
        let limit = watched.on_time_within().as_micros() as u64;
        let on_time: u64 = self.delays.iter().filter(|&&(us, _)| us <= limit).map(|&(_, count)| count).sum();
        self.on_time_share = ratio(on_time as f64, self.due);
        [self.p50_ms, self.p99_ms, self.p999_ms] =
            [0.5, 0.99, 0.999].map(|quantile| super::percentile_ms(&self.delays, self.due, quantile));
    }
}

impl Absorb for WatchReport {
    fn absorb(&mut self, other: Self) {
        self.watchers += other.watchers;
        self.due += other.due;
        self.reconnections += other.reconnections;
        self.cancellations.absorb(other.cancellations);
        self.delays.extend(other.delays);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use torc_workload::Stamp;

    #[test]
    fn an_edit_is_seen_with_the_first_response_that_reaches_it_or_never() {
        let commits =
            [5, 11, 12, 20, 31].map(|revision| Commit::known_now(Stamp::loaded(0, 1), revision, None));
        let mut log = WatcherLog::new(Watched::Recent);
        log.after = Some(10);
        log.note_progress(12, commits[0].known + Duration::from_millis(100));
        log.note_progress(30, commits[0].known + Duration::from_secs(1));
        let mut traffic = Traffic::default();
        traffic.add_watchers(vec![log], commits.into());
        let report = &traffic.watchers[&Watched::Recent];
        assert_eq!((report.due, report.on_time_share, report.p99_ms), (4, Some(0.5), None));
    }
}
