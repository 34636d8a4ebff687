//! Counts operations as they end. Each counts in the second in which it was due, whenever it ends.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use parking_lot::Mutex;

use super::{Anomalies, Counts, Errors, OperationReport, Second, Traffic};
use crate::check::Anomaly;
use crate::client::Failure;
use crate::site::Kind;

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
    timeline: Vec<Counts>,
    latency_us: Histogram<u64>,
    lag_us: Histogram<u64>,
    /// When an operation was last answered.
    last_answer: Instant,
    /// When the first operation after that was due.
    waiting_since: Option<Instant>,
    longest_stall: Duration,
}

impl Series {
    fn count(&mut self, offset: Duration, counts: Counts) {
        self.counts += counts;
        self.timeline[offset.as_secs() as usize] += counts;
    }

    /// A stall lasts from when an operation is due until any of its kind is answered.
    fn end_stall(&mut self, due: Instant, now: Instant) {
        let waiting_since = self.waiting_since.take().map_or(due, |since| since.min(due));
        self.longest_stall = self.longest_stall.max(now - waiting_since.max(self.last_answer));
        self.last_answer = self.last_answer.max(now);
    }

    fn report(&mut self, kind: Kind, end: Instant) -> OperationReport {
        if self.waiting_since.is_some() {
            self.end_stall(end, end);
        }
        // An operation that was never served is slower than any that was.
        let (served, judged) = (self.latency_us.len() as f64, self.counts.judged() as f64);
        let quantile = |quantile: f64| {
            let among_served = quantile * judged / served;
            (among_served <= 1.0).then(|| self.latency_us.value_at_quantile(among_served) as f64 / 1e3)
        };
        OperationReport {
            counts: self.counts,
            on_time_within_ms: kind.on_time_within().as_millis() as u64,
            on_time_share: self.counts.on_time_share(),
            p50_ms: quantile(0.5),
            p99_ms: quantile(0.99),
            p999_ms: quantile(0.999),
            longest_stall_ms: self.longest_stall.as_micros() as f64 / 1e3,
        }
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
                timeline: vec![Counts::default(); duration.as_secs_f64().ceil() as usize],
                latency_us: histogram(),
                lag_us: histogram(),
                last_answer: start,
                waiting_since: None,
                longest_stall: Duration::ZERO,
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
    pub fn arrived(&self, kind: Kind, due: Instant) {
        if due >= self.start {
            self.series[kind as usize].lock().waiting_since.get_or_insert(due);
        }
    }

    /// Counts an operation that was not sent, because too many were in flight.
    pub fn shed(&self, kind: Kind, due: Instant) {
        if let Some(offset) = due.checked_duration_since(self.start) {
            self.series[kind as usize]
                .lock()
                .count(offset, Counts { offered: 1, shed: 1, ..Counts::default() });
        }
    }

    /// Counts an operation that ends now. It was sent `lag` after it was `due`.
    pub fn record(&self, kind: Kind, due: Instant, lag: Duration, outcome: Result<Answer, Miss>) {
        let now = Instant::now();
        if let Err(Miss::Wrong(anomaly)) = &outcome {
            self.wrong_answers.lock().extend([anomaly.clone()]);
        }
        let Some(offset) = due.checked_duration_since(self.start) else { return };
        if let Err(Miss::Failed(failure)) = &outcome {
            let first = || Errors { count: 0, example: failure.to_string() };
            self.errors.lock().entry(failure.kind()).or_insert_with(first).count += 1;
        }

        let latency = now - due;
        let mut counts = Counts { offered: 1, ..Counts::default() };
        match outcome {
            Ok(Answer::Served) if latency <= kind.on_time_within() => counts.on_time = 1,
            Ok(Answer::Served) => counts.late = 1,
            Ok(Answer::Conflict) => counts.conflicts = 1,
            Err(Miss::Failed(_)) => counts.errors = 1,
            Err(Miss::Wrong(_)) => counts.wrong = 1,
        }
        let series = &mut *self.series[kind as usize].lock();
        series.count(offset, counts);
        series.lag_us += lag.as_micros() as u64;
        if matches!(outcome, Ok(Answer::Served)) {
            series.latency_us += latency.as_micros() as u64;
        }
        if outcome.is_ok() {
            series.end_stall(due, now);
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

    pub fn traffic(&self) -> Traffic {
        let mut series = Kind::ALL.map(|kind| (kind, self.series[kind as usize].lock()));
        let total: Counts = series.iter().map(|(_, series)| series.counts).sum();
        let lag_us: Histogram<u64> = series.iter().map(|(_, series)| series.lag_us.clone()).sum();
        let second = |second| Second {
            second,
            operations: series.iter().map(|(kind, series)| (*kind, series.timeline[second])).collect(),
        };
        let timeline = (0..series[0].1.timeline.len()).map(second).collect();
        let operations: BTreeMap<_, _> =
            series.iter_mut().map(|(kind, series)| (*kind, series.report(*kind, self.end))).collect();
        Traffic {
            on_time_share: total.on_time_share(),
            conflict_share: super::ratio(total.conflicts as f64, operations[&Kind::Edit].counts.offered),
            total,
            operations,
            errors: self.errors.lock().clone(),
            wrong_answers: self.wrong_answers.lock().clone(),
            send_lag_p99_ms: lag_us.value_at_quantile(0.99) as f64 / 1e3,
            timeline,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_is_not_served_on_time_is_a_miss_except_a_conflict() {
        let start = Instant::now() - Duration::from_secs(5);
        let tally = Tally::new(start, Duration::from_secs(3_600));
        let record = |due, outcome| {
            tally.arrived(Kind::Edit, due);
            tally.record(Kind::Edit, due, Duration::ZERO, outcome);
        };
        let not_yet_late = start + Duration::from_secs(3_000);
        record(start - Duration::from_secs(1), Ok(Answer::Served));
        record(start, Err(Failure::Timeout.into()));
        tally.shed(Kind::Edit, start + Duration::from_secs(1));
        record(start + Duration::from_secs(2), Ok(Answer::Served));
        record(not_yet_late, Ok(Answer::Served));
        record(not_yet_late, Ok(Answer::Conflict));

        let traffic = tally.traffic();
        assert_eq!((traffic.on_time_share, traffic.conflict_share), (Some(0.25), Some(0.2)));
        let edits = &traffic.operations[&Kind::Edit];
        assert!(edits.p50_ms.is_some_and(|latency| latency >= 3_000.0));
        assert_eq!(edits.p99_ms, None);
        assert!(edits.longest_stall_ms >= 5_000.0);
        assert_eq!(traffic.timeline[1].operations[&Kind::Edit].shed, 1);
    }
}
