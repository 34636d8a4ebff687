//! Lets a transaction that cannot be combined get past a stream of other writers.
//!
//! Its reads would always be out of date by the time that it locks. So it first takes read locks on the keys and ranges at which it has lost,
//! reads under them, and exchanges them for its real locks. They belong to an attempt that never commits, so no answer rests on them.
//! Long prepares take a while to travel and to be validated, so they pass those locks, which stay until then.

use std::collections::BTreeSet;
use std::task::{Poll, ready};

use crate::io::Io;
use crate::quorum::Context;
use crate::txn::{Attempt, Locked, Locking, Uploads};
use crate::types::{Instant, KeyRange, Timestamp};
use crate::wire::TxnId;

/// A range that takes too long to read is not locked again and again.
const MAX_LAPSES: u32 = 2;

#[derive(Debug, Default)]
pub(super) struct Reservation {
    ranges: BTreeSet<KeyRange>,
    /// How often it has kept the others waiting in vain.
    lapses: u32,
    locking: Option<Locking>,
    /// With the instant at which it stops keeping the others waiting.
    held: Option<(Locked, Instant)>,
}

impl Reservation {
    /// Returns whether there is anything to lock.
    pub fn add(&mut self, ranges: impl IntoIterator<Item = KeyRange>) -> bool {
        self.ranges.extend(ranges);
        self.ranges
            .retain(|range| range.only_key().is_some() || self.lapses < MAX_LAPSES && !range.is_empty());
        !self.ranges.is_empty()
    }

    pub fn includes(&self, key: &[u8]) -> bool {
        self.ranges.contains(&KeyRange::single(key))
    }

    /// Returns whether it has got the locks.
    pub fn obtain(&mut self, cx: &mut Context, first_tried: Timestamp) -> Poll<bool> {
        let locking = match &mut self.locking {
            Some(locking) => locking,
            None if self.ranges.is_empty() => return Poll::Ready(true),
            None => {
                let attempt = ready!(Attempt::of_reads(cx, &self.ranges, first_tried));
                self.locking.insert(Locking::begin(cx, attempt, &Uploads::default()))
            }
        };
        match ready!(locking.advance(cx, &Uploads::default())) {
            Ok(locked) => self.held = Some((locked, cx.io.now + 2 * cx.io.tuning.commit_timeout)),
            Err(_) => locking.abort(cx),
        }
        self.locking = None;
        Poll::Ready(self.held.is_some())
    }

    pub fn held(&self) -> Option<TxnId> {
        self.held.as_ref().map(|(locked, _)| locked.id())
    }

    pub fn release_if_overdue(&mut self, io: &mut Io) {
        if let Some((locked, _)) = self.held.take_if(|(_, until)| io.sleep_until(*until).is_ready()) {
            locked.abort(io);
            self.lapses += 1;
            self.add([]);
        }
    }

    pub fn release(&mut self, cx: &mut Context) {
        if let Some(locking) = self.locking.take() {
            locking.abort(cx);
        }
        if let Some((locked, _)) = self.held.take() {
            locked.abort(&mut cx.io);
        }
    }
}
