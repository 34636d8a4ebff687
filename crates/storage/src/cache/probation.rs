//! Keeps a long scan from emptying the cache. The rows that scans have loaded wait in a queue, and go at its end unless
//! somebody has come back for them.

use std::collections::VecDeque;

use crate::span::Span;

/// The rows take at most these fractions of the cache while they are fresh, and then while they wait.
const FRESH_DIVISOR: usize = 64;
const WAITING_DIVISOR: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// The scan for which it was loaded reads it several times, and that says nothing of its worth.
    Fresh,
    Waiting,
    Settled,
}

#[derive(Default)]
pub struct Probation {
    fresh: Queue,
    waiting: Queue,
}

#[derive(Default)]
struct Queue {
    spans: VecDeque<(Span, usize)>,
    bytes: usize,
}

impl Queue {
    fn push(&mut self, span: Span, bytes: usize) {
        self.bytes += bytes;
        self.spans.push_back((span, bytes));
    }

    /// The oldest, if the others alone take more than this.
    fn pop_beyond(&mut self, most_bytes: usize) -> Option<(Span, usize)> {
        let oldest = self.spans.pop_front_if(|(_, bytes)| self.bytes - *bytes > most_bytes)?;
        self.bytes -= oldest.1;
        Some(oldest)
    }
}

impl Probation {
    pub fn add(&mut self, span: Span, bytes: usize) {
        self.fresh.push(span, bytes);
    }

    /// A span whose fresh rows are to wait from now on.
    pub fn next_to_wait(&mut self, capacity: usize) -> Option<Span> {
        let (span, bytes) = self.fresh.pop_beyond(capacity / FRESH_DIVISOR)?;
        self.waiting.push(span.clone(), bytes);
        Some(span)
    }

    /// A span whose rows have waited long enough.
    pub fn next_to_go(&mut self, capacity: usize) -> Option<Span> {
        self.waiting.pop_beyond(capacity / WAITING_DIVISOR).map(|(span, _)| span)
    }
}
