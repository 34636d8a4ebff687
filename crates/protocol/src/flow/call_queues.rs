//! Bounds what this node sends to a segment that makes no progress, however many calls wait for it.
//!
//! Those calls all wait for the same thing, such as the members' catch-ups, and their repeats would take the link that this
//! needs. So they stand in a queue, from which a few are sent each second as probes. Each success lets several more follow.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::io::Io;
use crate::types::Instant;
use crate::wire::{TaskId, View, ViewRef};

/// So many calls may be sent at once to a segment of which nothing is known.
const BURST: u32 = 64;
const PROBE_INTERVAL: Duration = Duration::from_millis(125);
/// Two rounds of successes then suffice for all the transactions that a coordinator can leave behind.
const CALLS_PER_SUCCESS: u32 = 16;
const CALLS_PER_SUCCESS_IN_OVERLOAD: u32 = 2;

/// Each kind has a queue of its own, so that no call stands behind others that wait for something slower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CallKind {
    /// A step in finishing a commit, which a majority has yet to answer.
    Finishing,
    /// An announcement that a majority has answered. It waits for members that lag.
    Confirming,
    /// New work that too many members have declined.
    New,
}

/// A call's place in a queue. To drop it is to leave the queue.
#[derive(Debug)]
pub(crate) struct Place(Arc<AtomicBool>);

impl Place {
    pub fn is_called_up(&self) -> bool {
        self.0.load(Relaxed)
    }
}

#[derive(Debug, Default)]
struct Queue {
    /// How much of the burst has been used.
    spent: u32,
    /// These go first, since nothing says yet that they will fail.
    first_attempts: VecDeque<(Weak<AtomicBool>, TaskId)>,
    repeats: VecDeque<(Weak<AtomicBool>, TaskId)>,
}

impl Queue {
    fn is_empty(&self) -> bool {
        self.first_attempts.is_empty() && self.repeats.is_empty()
    }

    /// Lets so many more calls go, now or later.
    fn open_for(&mut self, mut count: u32, woken: &mut Vec<TaskId>) {
        while count > 0
            && let Some((place, task)) = self.first_attempts.pop_front().or_else(|| self.repeats.pop_front())
        {
            if let Some(is_called_up) = place.upgrade() {
                is_called_up.store(true, Relaxed);
                woken.push(task);
                count -= 1;
            }
        }
        self.spent = self.spent.saturating_sub(count);
    }
}

#[derive(Debug, Default)]
pub(crate) struct CallQueues {
    queues: BTreeMap<(ViewRef, CallKind), Queue>,
    probed_at: Instant,
    may_have_calls: bool,
    /// The tasks whose calls have been called up.
    pub woken: Vec<TaskId>,
}

impl CallQueues {
    /// The running task is woken when the place is called up, unless that is so at once.
    pub fn join(&mut self, io: &Io, view: &View, kind: CallKind, is_first_attempt: bool) -> Place {
        let queue = self.queues.entry((view.name(), kind)).or_default();
        let place = Place(Arc::new(AtomicBool::new(queue.spent < BURST)));
        if place.is_called_up() {
            assert!(queue.is_empty(), "no call waits while its queue has room");
            queue.spent += 1;
        } else {
            let line = if is_first_attempt { &mut queue.first_attempts } else { &mut queue.repeats };
            // Calls that have ended must not pile up behind one that waits.
            if line.len() == line.capacity() {
                line.retain(|(place, _)| place.strong_count() > 0);
                line.reserve(line.len());
            }
            line.push_back((Arc::downgrade(&place.0), io.running.task));
            self.may_have_calls = true;
        }
        place
    }

    pub fn is_unused(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn note_success(&mut self, view: &View, kind: CallKind, is_overloaded: bool) {
        if let Some(queue) = self.queues.get_mut(&(view.name(), kind)) {
            let count = if is_overloaded { CALLS_PER_SUCCESS_IN_OVERLOAD } else { CALLS_PER_SUCCESS };
            queue.open_for(count, &mut self.woken);
        }
    }

    pub(super) fn send_probes(&mut self, now: Instant) {
        let due = ((now - self.probed_at).div_duration_f32(PROBE_INTERVAL) as u32).min(BURST);
        if due == 0 {
            return;
        }
        (self.probed_at, self.may_have_calls) = (now, false);
        self.queues.retain(|_, queue| {
            queue.open_for(due, &mut self.woken);
            self.may_have_calls |= !queue.is_empty();
            queue.spent > 0
        });
    }

    pub(super) fn next_due(&self) -> Instant {
        if self.may_have_calls { self.probed_at + PROBE_INTERVAL } else { Instant::NEVER }
    }
}
