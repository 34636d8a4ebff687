//! The site's operations, how each ended, and sums over them.

use std::fmt;
use std::time::Duration;

use torc_protocol::trace::Trace;
use torc_workload::Kind;

use crate::world::MachineId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// This long after it was due.
    Served(Duration),
    /// An edit that lost to another edit of the same article.
    Conflict,
    Refused,
    Unanswered,
}

/// One operation. An edit makes two requests, and the others one.
#[derive(Clone, Debug)]
pub struct Visit {
    /// A request of a flood counts as a bot's. Those are no part of the day's share.
    pub kind: Kind,
    pub due: Duration,
    pub via: MachineId,
    pub site: u8,
    pub outcome: Outcome,
    /// Of the ideal read that is made beside each read.
    pub ideal_is_on_time: Option<bool>,
    /// Of its slowest request, if the node traced that.
    pub trace: Option<Box<Trace>>,
}

impl Visit {
    pub fn new(kind: Kind, due: Duration, via: MachineId, site: u8) -> Self {
        Self { kind, due, via, site, outcome: Outcome::Unanswered, ideal_is_on_time: None, trace: None }
    }

    pub fn note_trace(&mut self, trace: Box<Trace>) {
        if trace.refusal.is_some()
            || self.trace.as_ref().is_none_or(|earlier| earlier.total() < trace.total())
        {
            self.trace = Some(trace);
        }
    }

    pub fn is_missed(&self) -> bool {
        match self.outcome {
            Outcome::Served(latency) => latency > self.kind.on_time_within(),
            Outcome::Conflict => false,
            Outcome::Refused | Outcome::Unanswered => true,
        }
    }
}

/// Conflicts are neither offered nor missed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Count {
    pub offered: usize,
    pub missed: usize,
    pub conflicts: usize,
}

impl Count {
    pub fn of<'a>(visits: impl IntoIterator<Item = &'a Visit>) -> Self {
        let mut count = Self::default();
        for visit in visits {
            if visit.outcome == Outcome::Conflict {
                count.conflicts += 1;
            } else {
                count.offered += 1;
                count.missed += usize::from(visit.is_missed());
            }
        }
        count
    }

    pub fn percent_on_time(self) -> f64 {
        100.0 - 100.0 * self.missed as f64 / self.offered.max(1) as f64
    }
}

/// A percentile of latency. An operation that was never served counts as infinitely slow.
#[derive(Clone, Copy, Debug)]
pub struct Percentile(Option<Duration>);

impl Percentile {
    pub fn of<'a>(percent: usize, visits: impl IntoIterator<Item = &'a Visit>) -> Self {
        let mut latencies = Vec::new();
        for visit in visits {
            match visit.outcome {
                Outcome::Served(latency) => latencies.push(latency),
                Outcome::Conflict => {}
                Outcome::Refused | Outcome::Unanswered => latencies.push(Duration::MAX),
            }
        }
        latencies.sort_unstable();
        let latency = latencies.get(latencies.len() * percent / 100).copied();
        Self(latency.filter(|&latency| latency < Duration::MAX))
    }
}

/// In milliseconds.
impl fmt::Display for Percentile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(latency) => latency.as_millis().fmt(f),
            None => "-".fmt(f),
        }
    }
}
