//! Counts operations as they end. Each counts in the second in which it was due, whenever it ends, and
//! under the node that it was meant for.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::time::{Duration, Instant, UNIX_EPOCH};

use hdrhistogram::Histogram;
use itertools::Itertools;
use torc_etcd_api::ServerTiming;
use torc_workload::Kind;

use super::traffic::{Cpu, Errors, OperationReport, Second, Traffic};
use super::{Absorb, Anomalies, Counts, causes};
use crate::check::Anomaly;
use crate::client::{Address, Failure};
use crate::locks::Mutex;

const MOST_LISTED: usize = 2_000_000;

#[derive(Clone, Copy)]
pub struct Attempt<'a> {
    pub kind: Kind,
    pub node: &'a Address,
    pub due: Instant,
}

/// A right answer.
pub enum Answer {
    Served,
    /// An edit lost to another edit of the same article.
    Conflict,
}

/// Why a request did not get a right answer.
#[derive(Debug, thiserror::Error)]
pub enum Miss {
    #[error(transparent)]
    Failed(#[from] Failure),
    #[error(transparent)]
    Wrong(#[from] Anomaly),
}

/// The figures of one kind of operation.
struct Series {
    counts: Counts,
    nodes: HashMap<Address, AtNode>,
    latency_us: Histogram<u64>,
    /// Coarser, and for each second.
    latencies_ms: Vec<Histogram<u32>>,
    lag_us: Histogram<u64>,
    /// When an operation was last answered.
    last_answer: Instant,
    /// When the first operation after that was due.
    waiting_since: Option<Instant>,
    longest_stall: Duration,
    misses_by_cause: BTreeMap<String, u64>,
    /// The first `MOST_LISTED` of them.
    misses: Vec<Missed>,
}

struct Missed {
    node: Address,
    offset: Duration,
    waited: Duration,
    cause: String,
}

#[derive(Default)]
struct AtNode {
    timeline: Vec<Counts>,
    longest_wait: Duration,
}

impl Series {
    fn count(&mut self, node: &Address, offset: Duration, counts: Counts, waited: Duration) {
        self.counts.absorb(counts);
        let AtNode { timeline, longest_wait } = self.nodes.entry(node.clone()).or_default();
        let second = offset.as_secs() as usize;
        timeline.resize(timeline.len().max(second + 1), Counts::default());
        timeline[second].absorb(counts);
        *longest_wait = waited.max(*longest_wait);
    }

    fn note_miss(&mut self, node: &Address, offset: Duration, waited: Duration, cause: &str) {
        if self.misses.len() < MOST_LISTED {
            self.misses.push(Missed { node: node.clone(), offset, waited, cause: cause.to_owned() });
        }
        *self.misses_by_cause.entry(cause.to_owned()).or_default() += 1;
    }

    fn note_served(&mut self, offset: Duration, latency: Duration) {
        self.latency_us += latency.as_micros() as u64;
        let (second, seconds) = (offset.as_secs() as usize, &mut self.latencies_ms);
        let coarse = || Histogram::new(1).expect("one digit is within range");
        seconds.resize_with(seconds.len().max(second + 1), coarse);
        seconds[second] += latency.as_millis() as u64;
    }

    /// A stall lasts from when an operation is due until any of its kind is answered.
    fn end_stall(&mut self, due: Instant, now: Instant) {
        let waiting_since = self.waiting_since.take().map_or(due, |since| since.min(due));
        self.longest_stall = self.longest_stall.max(now - waiting_since.max(self.last_answer));
        self.last_answer = self.last_answer.max(now);
    }

    fn report(&mut self, end: Instant, set_apart: &[Address]) -> OperationReport {
        if self.waiting_since.is_some() {
            self.end_stall(end, end);
        }
        let others = self.nodes.iter().filter(|(node, _)| !set_apart.contains(node));
        let milliseconds = |span: Duration| span.as_micros() as f64 / 1e3;
        OperationReport {
            counts: self.counts,
            longest_stall_ms: milliseconds(self.longest_stall),
            longest_key_stall_ms: others.map(|(_, node)| node.longest_wait).max().map_or(0.0, milliseconds),
            latencies: self
                .latency_us
                .iter_recorded()
                .map(|bin| (bin.value_iterated_to(), bin.count_at_value()))
                .collect(),
            misses_by_cause: self.misses_by_cause.clone(),
            ..OperationReport::default()
        }
    }

    /// Every second in which something was meant for a node, by node.
    fn rows(&self) -> impl Iterator<Item = (&Address, usize, Counts)> {
        let nodes = self.nodes.iter().sorted_by_key(|&(address, _)| address);
        let rows = nodes.flat_map(|(address, node)| {
            (0..).zip(&node.timeline).map(move |(second, &counts)| (address, second, counts))
        });
        rows.filter(|(_, _, counts)| counts.offered > 0)
    }
}

pub struct Tally {
    /// The end of the warm-up. Of what is due earlier, only wrong answers count.
    pub start: Instant,
    pub end: Instant,
    series: [Mutex<Series>; Kind::ALL.len()],
    errors: Mutex<BTreeMap<String, Errors>>,
    wrong_answers: Mutex<Anomalies>,
}

impl Tally {
    pub fn new(start: Instant, duration: Duration) -> Self {
        let histogram = || Histogram::new(3).expect("three digits are within range");
        let series = Kind::ALL.map(|_| {
            Mutex::new(Series {
                counts: Counts::default(),
                nodes: HashMap::new(),
                latency_us: histogram(),
                latencies_ms: Vec::new(),
                lag_us: histogram(),
                last_answer: start,
                waiting_since: None,
                longest_stall: Duration::ZERO,
                misses_by_cause: BTreeMap::new(),
                misses: Vec::new(),
            })
        });
        Self {
            start,
            end: start + duration,
            series,
            errors: Mutex::default(),
            wrong_answers: Mutex::default(),
        }
    }

    /// Notes that an operation is due, so that a stall is seen even if the operation is never answered.
    pub fn arrived(&self, attempt: Attempt) {
        self.update(attempt, |series, _| _ = series.waiting_since.get_or_insert(attempt.due));
    }

    /// Counts an operation that was not sent, because too many were in flight.
    pub fn shed(&self, attempt: Attempt) {
        let counts = Counts { offered: 1, shed: 1, ..Counts::default() };
        self.update(attempt, |series, offset| {
            series.count(attempt.node, offset, counts, Duration::ZERO);
            series.note_miss(attempt.node, offset, Duration::ZERO, causes::NOT_SENT);
        });
    }

    /// Counts an operation that ends now. It was sent `lag` after it was due, and `timings` are what the node has
    /// said of its slow calls.
    pub fn record(
        &self,
        attempt: Attempt,
        lag: Duration,
        timings: &[ServerTiming],
        outcome: &Result<Answer, Miss>,
    ) {
        let now = Instant::now();
        let latency = now - attempt.due;
        let mut counts = Counts { offered: 1, ..Counts::default() };
        match outcome {
            Ok(Answer::Served) if latency <= attempt.kind.on_time_within() => counts.on_time = 1,
            Ok(Answer::Served) => counts.late = 1,
            Ok(Answer::Conflict) => counts.conflicts = 1,
            Err(Miss::Failed(_)) => counts.errors = 1,
            Err(Miss::Wrong(_)) => counts.wrong = 1,
        }
        self.note_if_wrong(outcome);
        self.update(attempt, |series, offset| {
            series.count(attempt.node, offset, counts, latency);
            series.lag_us += lag.as_micros() as u64;
            if let Ok(Answer::Served) = outcome {
                series.note_served(offset, latency);
            }
            if counts.late > 0 {
                series.note_miss(attempt.node, offset, latency, causes::of_late(latency, lag, timings));
            }
            match outcome {
                Ok(_) => series.end_stall(attempt.due, now),
                Err(Miss::Failed(failure)) => {
                    series.note_miss(attempt.node, offset, latency, &causes::of_failure(failure));
                    let first = || Errors { count: 0, example: failure.to_string() };
                    self.errors.lock().entry(failure.kind()).or_insert_with(first).count += 1;
                }
                Err(Miss::Wrong(_)) => {}
            }
        });
    }

    /// Notes that the keys of an operation that had failed were stalled until now, at least.
    pub fn followed_up(&self, attempt: Attempt, outcome: &Result<Answer, Miss>) {
        self.note_if_wrong(outcome);
        self.update(attempt, |series, offset| {
            series.count(attempt.node, offset, Counts::default(), attempt.due.elapsed())
        });
    }

    fn note_if_wrong(&self, outcome: &Result<Answer, Miss>) {
        if let Err(Miss::Wrong(anomaly)) = outcome {
            self.note_wrong(anomaly.clone());
        }
    }

    pub fn note_wrong(&self, anomaly: Anomaly) {
        self.wrong_answers.lock().extend([anomaly]);
    }

    /// Gives `change` the attempt's series and its time since the warm-up, unless it is part of that.
    fn update(&self, attempt: Attempt, change: impl FnOnce(&mut Series, Duration)) {
        if let Some(offset) = attempt.due.checked_duration_since(self.start) {
            change(&mut self.series[attempt.kind as usize].lock(), offset);
        }
    }

    /// One line on the run so far.
    pub fn status(&self) -> String {
        let total: Counts = self.series.iter().map(|series| series.lock().counts).sum();
        let wrong = self.wrong_answers.lock().count;
        match total.on_time_share() {
            Some(share) => {
                format!("{} operations, {:.2}% on time, {wrong} wrong", total.offered, 100.0 * share)
            }
            None => "warming up".into(),
        }
    }

    pub fn traffic(&self, set_apart: &[Address], cpu: Cpu) -> Traffic {
        let seconds = (self.end - self.start).as_secs_f64().ceil() as usize;
        let mut traffic = Traffic {
            started_at: UNIX_EPOCH
                .elapsed()
                .unwrap_or_default()
                .saturating_sub(self.start.elapsed())
                .as_secs_f64(),
            errors: self.errors.lock().clone(),
            wrong_answers: self.wrong_answers.lock().clone(),
            cpu,
            timeline: (0..seconds).map(|second| Second { second, ..Second::default() }).collect(),
            ..Traffic::default()
        };
        let lag_us: Histogram<u64> = self.series.iter().map(|series| series.lock().lag_us.clone()).sum();
        traffic.send_lag_p99_ms = lag_us.value_at_quantile(0.99) as f64 / 1e3;
        for kind in Kind::ALL {
            let mut series = self.series[kind as usize].lock();
            if series.counts.offered > 0 {
                traffic.operations.insert(kind, series.report(self.end, set_apart));
            }
            for (second, latencies) in traffic.timeline.iter_mut().zip(&series.latencies_ms) {
                let bins =
                    latencies.iter_recorded().map(|bin| (bin.value_iterated_to(), bin.count_at_value()));
                second.latencies_ms.insert(kind, bins.collect());
            }
            for (node, second, counts) in series.rows() {
                let second = &mut traffic.timeline[second];
                second.operations.entry(kind).or_default().absorb(counts);
                if set_apart.contains(node) {
                    second.set_apart.entry(kind).or_default().absorb(counts);
                }
            }
        }
        traffic.concluded()
    }

    pub fn write_misses(&self, mut file: impl Write) -> io::Result<()> {
        writeln!(file, "due,endpoint,operation,milliseconds,cause")?;
        for kind in Kind::ALL {
            for Missed { node, offset, waited, cause } in &self.series[kind as usize].lock().misses {
                writeln!(file, "{:.3},{node},{kind},{},{cause}", offset.as_secs_f64(), waited.as_millis())?;
            }
        }
        file.flush()
    }

    pub fn write_csv(&self, mut file: impl Write) -> io::Result<()> {
        writeln!(file, "second,endpoint,operation,offered,on_time,late,conflicts,errors,shed,wrong")?;
        for kind in Kind::ALL {
            for (node, second, counts) in self.series[kind as usize].lock().rows() {
                let Counts { offered, on_time, late, conflicts, errors, shed, wrong } = counts;
                writeln!(
                    file,
                    "{second},{node},{kind},{offered},{on_time},{late},{conflicts},{errors},{shed},{wrong}"
                )?;
            }
        }
        file.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One node fails an edit and sheds one. The other serves one late and one on time, and one loses there.
    fn six_edits(set_apart: &[Address]) -> Traffic {
        let start = Instant::now() - Duration::from_secs(5);
        let tally = Tally::new(start, Duration::from_secs(3_600));
        let [sick, sound] = ["sick:1", "sound:1"].map(|address| address.parse().unwrap());
        let record = |node, due, outcome| {
            let attempt = Attempt { kind: Kind::Edit, node, due };
            tally.arrived(attempt);
            tally.record(attempt, Duration::ZERO, &[], &outcome);
        };
        let not_yet_late = start + Duration::from_secs(3_000);
        record(&sound, start - Duration::from_secs(1), Ok(Answer::Served));
        record(&sick, start, Err(Failure::Timeout.into()));
        tally.shed(Attempt { kind: Kind::Edit, node: &sick, due: start + Duration::from_secs(1) });
        record(&sound, start + Duration::from_secs(2), Ok(Answer::Served));
        record(&sound, not_yet_late, Ok(Answer::Served));
        record(&sound, not_yet_late, Ok(Answer::Conflict));
        tally.traffic(set_apart, Cpu::default())
    }

    #[test]
    fn whatever_is_not_served_on_time_is_a_miss_except_a_conflict() {
        let traffic = six_edits(&[]);
        assert_eq!((traffic.on_time_share, traffic.conflict_share), (Some(0.25), Some(0.2)));
        let edits = &traffic.operations[&Kind::Edit];
        assert!(edits.p50_ms.is_some_and(|latency| latency >= 3_000.0));
        assert_eq!(edits.p99_ms, None);
        assert!(edits.longest_stall_ms >= 5_000.0 && edits.longest_key_stall_ms >= 5_000.0);
        assert_eq!(traffic.timeline[1].operations[&Kind::Edit].shed, 1);
        assert_eq!(traffic.worst_second.unwrap().second, 0);
    }

    #[test]
    fn a_node_that_is_set_apart_still_counts_but_not_for_the_worst_second_or_key() {
        let traffic = six_edits(&["sick:1".parse().unwrap()]);
        assert_eq!(traffic.on_time_share, Some(0.25));
        let edits = &traffic.operations[&Kind::Edit];
        assert!(edits.longest_key_stall_ms < edits.longest_stall_ms);
        assert_eq!(traffic.worst_second.unwrap().second, 2);
    }

    #[test]
    fn reports_add_up_after_a_trip_through_json() {
        let json = serde_json::to_string(&six_edits(&["sick:1".parse().unwrap()])).unwrap();
        let mut traffic = six_edits(&[]);
        traffic.absorb(serde_json::from_str(&json).unwrap());
        let traffic = traffic.concluded();
        assert_eq!((traffic.total.offered, traffic.on_time_share), (10, Some(0.25)));
        assert!(traffic.operations[&Kind::Edit].p50_ms.is_some_and(|latency| latency >= 3_000.0));
        let causes = ["outside/client_or_network", "outside/no_answer", "outside/not_sent"];
        let twice_each = causes.map(|cause| (cause.to_owned(), 2)).into();
        assert_eq!(traffic.operations[&Kind::Edit].misses_by_cause, twice_each);
        let second = &traffic.timeline[1];
        assert_eq!((second.operations[&Kind::Edit].shed, second.set_apart[&Kind::Edit].shed), (2, 1));
    }
}
