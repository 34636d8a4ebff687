//! The client requests of the last minutes, so that the ring page has a past to show as soon as it is opened.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use torc_protocol::report::ClientTraffic;

/// Five minutes.
const KEPT_INTERVALS: usize = 60;

pub struct ClientHistory(Mutex<State>);

struct State {
    finished: VecDeque<ClientTraffic>,
    current: ClientTraffic,
    current_ends: Instant,
}

impl ClientHistory {
    /// Intervals follow the wall clock, so those of different nodes coincide and can be added up.
    pub fn new() -> Self {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let gone = Duration::from_millis((wall.as_millis() % ClientTraffic::INTERVAL.as_millis()) as u64);
        let current_ends = Instant::now() + (ClientTraffic::INTERVAL - gone);
        Self(Mutex::new(State { finished: VecDeque::new(), current: ClientTraffic::default(), current_ends }))
    }

    pub fn record(&self, now: Instant, seconds: f64, is_error: bool) {
        let mut state = self.0.lock();
        state.advance(now);
        let bucket = ClientTraffic::LATENCY_BOUNDS.partition_point(|&bound| bound < seconds);
        if state.current.by_latency.len() <= bucket {
            state.current.by_latency.resize(bucket + 1, 0);
        }
        state.current.by_latency[bucket] += 1;
        state.current.errors += u64::from(is_error);
    }

    /// The intervals that are over, the newest last.
    pub fn finished(&self, now: Instant) -> Vec<ClientTraffic> {
        let mut state = self.0.lock();
        state.advance(now);
        state.finished.iter().cloned().collect()
    }

    pub fn end_of_interval(&self) -> Instant {
        let mut state = self.0.lock();
        state.advance(Instant::now());
        state.current_ends
    }
}

impl State {
    fn advance(&mut self, now: Instant) {
        while self.current_ends <= now {
            self.finished.push_back(std::mem::take(&mut self.current));
            self.current_ends += ClientTraffic::INTERVAL;
            if self.finished.len() > KEPT_INTERVALS {
                self.finished.pop_front();
            }
            // A node without clients then has nothing to keep or to send.
            while self.finished.pop_front_if(|oldest| oldest.by_latency.is_empty()).is_some() {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_by_interval_and_latency_and_forgets_after_five_minutes() {
        let history = ClientHistory::new();
        let start = history.end_of_interval();
        let after = |intervals| start + ClientTraffic::INTERVAL * intervals;
        history.record(start, 0.001, false);
        history.record(start, 0.004, true);
        assert_eq!(history.finished(start), []);

        let busy = ClientTraffic { errors: 1, by_latency: vec![1, 0, 1] };
        assert_eq!(history.finished(after(2)), [busy, ClientTraffic::default()]);
        assert_eq!(history.finished(after(60)).len(), 60);
        assert_eq!(history.finished(after(61)), []);
    }
}
