//! Measures this node's *lag*, which is how long work has to wait for the node's thread.
//!
//! A timer shows that by firing late, whatever the reason is: the node's own work, its sockets, or other processes on
//! the machine. A busy node sets a timer for no other purpose.

use std::time::Duration;

use crate::types::Instant;

/// So many messages and requests make a timer of its own worth the extra turn that it may cost.
const INPUTS_FOR_A_SAMPLE: usize = 32;
const SAMPLE_AFTER: Duration = Duration::from_millis(1);
/// In a tick. Only those for clients count, since to refuse requests ends no gossip and no repair.
const INPUTS_WHEN_BUSY: usize = 44;

#[derive(Debug, Default)]
pub(crate) struct LagMeter {
    inputs: usize,
    /// In the last tick, and in this one.
    inputs_by_tick: [usize; 2],
    /// When the node asked for its next turn.
    due: Option<Instant>,
    samples_at: Option<Instant>,
}

impl LagMeter {
    pub fn note_inputs(&mut self, count: usize, for_clients: usize) {
        self.inputs += count;
        self.inputs_by_tick[1] += for_clients;
    }

    pub fn tick(&mut self) {
        self.inputs_by_tick = [self.inputs_by_tick[1], 0];
    }

    pub fn is_busy(&self) -> bool {
        self.inputs_by_tick.iter().any(|&inputs| inputs >= INPUTS_WHEN_BUSY)
    }

    /// A timer that fell due during a rest is late only from the end of it.
    pub fn note_rest(&mut self, until: Instant) {
        self.due = self.due.map(|due| due.max(until));
    }

    /// Returns the lag, if this turn shows it.
    pub fn begin_turn(&mut self, now: Instant) -> Option<Duration> {
        let lag = self.due.filter(|&due| due <= now).map(|due| now - due);
        if lag.is_some() {
            self.samples_at = None;
        }
        if self.inputs >= INPUTS_FOR_A_SAMPLE {
            self.inputs = 0;
            self.samples_at.get_or_insert(now + SAMPLE_AFTER);
        }
        lag
    }

    pub fn end_turn(&mut self, now: Instant, next_wake: Instant) {
        self.due = Some(next_wake.max(now));
    }

    pub fn next_due(&self) -> Instant {
        self.samples_at.unwrap_or(Instant::NEVER)
    }
}
