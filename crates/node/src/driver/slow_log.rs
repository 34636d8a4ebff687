//! Logs slow and refused requests, each with where its time went.
//!
//! Each cause has a limit of its own, so that a flood of one kind hides no other. Keys are never logged.

use std::collections::BTreeMap;
use std::time::Duration;

use torc_protocol::time::Instant;
use torc_protocol::trace::{Cause, Trace};

use super::handle::Reply;
use super::line_limit::LineLimit;

pub struct SlowLog {
    threshold: Duration,
    limits: BTreeMap<Cause, LineLimit>,
}

impl SlowLog {
    pub fn new(threshold: Duration) -> Self {
        Self { threshold, limits: BTreeMap::new() }
    }

    pub fn log(&mut self, now: Instant, request: &Reply, trace: &Trace) {
        if trace.total() < self.threshold && trace.refusal.is_none() {
            return;
        }
        let cause = trace.cause();
        if self.limits.entry(cause).or_default().admits(now) {
            let client = request.client.as_ref().map(|client| client.name.as_str());
            tracing::info!(kind = request.kind, %cause, client, "slow request: {trace}");
        }
    }

    /// Must be called before the requests of each turn.
    pub fn end_periods(&mut self, now: Instant) {
        for (cause, limit) in &mut self.limits {
            let left_out = limit.end_period(now);
            if left_out > 0 {
                tracing::info!(%cause, left_out, "more slow requests had this cause in the last minute");
            }
        }
    }
}
