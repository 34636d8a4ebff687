//! Bounds the large values that this node has on their way to members.
//!
//! An upload cannot be called back, and the next one queues behind it. Without a bound, a narrow link would carry only
//! values whose clients have given up. So further writes wait here, where they can still be refused at no cost.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::peers::Detector;
use crate::types::{Instant, NodeId};
use crate::wire::{CallId, TaskId};

/// Five copies of this take two seconds at 10 Mbit/s. The window is wider by what has lately arrived promptly.
const LEAST_BYTES: usize = 512 << 10;
const PROMPT: Duration = Duration::from_secs(1);
/// A member is probed once it has been silent for so long.
const PROBED_AFTER: Duration = Duration::from_millis(500);
/// An upload that nobody asks after may have been lost without a word.
const GIVEN_UP_COUNTS_FOR: Duration = Duration::from_secs(10);
const DURATION_BELIEVED_FOR: Duration = Duration::from_secs(60);
const TIME_TO_COMMIT: Duration = Duration::from_secs(2);

/// One request's uploads.
#[derive(Debug)]
struct InFlight {
    bytes: usize,
    began: Instant,
    /// The members that have not confirmed theirs.
    awaited: Vec<(NodeId, CallId)>,
    given_up_at: Option<Instant>,
}

#[derive(Debug, Default)]
pub(crate) struct UploadWindow {
    in_flight: BTreeMap<TaskId, InFlight>,
    /// The sizes of the writes that wait for room. Tasks are numbered in the order in which they came.
    waiting: BTreeMap<TaskId, usize>,
    /// In each of the last ticks, the present one first.
    prompt_bytes: [usize; 3],
    /// How long the slower uploads have lately taken, and when the last one ended.
    duration: Duration,
    timed_at: Instant,
}

impl UploadWindow {
    /// Whether a write of this size may be uploaded now. If not, it keeps its place before later ones until it asks again.
    pub fn admits(&mut self, task: TaskId, bytes: usize) -> bool {
        let width = LEAST_BYTES + self.prompt_bytes.iter().sum::<usize>();
        let in_flight = self.in_flight.values().map(|it| &it.bytes);
        let mut ahead = in_flight.chain(self.waiting.range(..task).map(|(_, bytes)| bytes));
        let has_room = ahead.try_fold(0, |sum, bytes| Some(sum + bytes).filter(|&sum| sum < width)).is_some();
        if has_room {
            self.waiting.remove(&task);
        } else {
            self.waiting.insert(task, bytes);
        }
        has_room
    }

    /// When a bulk write has to stop waiting for its turn. Otherwise a long queue would serve only writes that have no time left.
    pub fn latest_start(&self, came: Instant, deadline: Instant) -> Instant {
        let timeout = deadline - came;
        came + (timeout - (2 * self.duration).clamp(TIME_TO_COMMIT.min(timeout / 2), timeout * 3 / 4))
    }

    pub fn begin(&mut self, now: Instant, task: TaskId, bytes: usize) {
        let fresh = InFlight { bytes: 0, began: now, awaited: Vec::new(), given_up_at: None };
        self.in_flight.entry(task).or_insert(fresh).bytes += bytes;
    }

    pub fn is_in_flight(&self, task: TaskId) -> bool {
        self.in_flight.contains_key(&task)
    }

    pub fn note_awaited(&mut self, task: TaskId, awaited: Vec<(NodeId, CallId)>) {
        self.in_flight.entry(task).and_modify(|it| it.awaited = awaited);
    }

    pub fn note_arrival(&mut self, now: Instant, task: TaskId) {
        let Some(InFlight { bytes, began, .. }) = self.in_flight.remove(&task) else { return };
        (self.duration, self.timed_at) = ((now - began).max(self.duration * 3 / 4), now);
        if now - began <= PROMPT {
            self.prompt_bytes[0] += bytes;
        }
    }

    /// The values keep their room, since they are still on the link.
    pub fn give_up(&mut self, now: Instant, task: TaskId) {
        self.waiting.remove(&task);
        self.in_flight.entry(task).and_modify(|it| it.given_up_at = Some(now));
    }

    /// Hears the replies for requests that have ended.
    pub fn on_reply(&mut self, now: Instant, call: CallId) {
        let is_awaited = |it: &InFlight| it.given_up_at.is_some() && it.awaited.iter().any(|it| it.1 == call);
        if self.in_flight.get(&call.task).is_some_and(is_awaited) {
            self.note_arrival(now, call.task);
        }
    }

    /// Uploads to members that are away take nothing of the link, and must not hold up those for other segments.
    pub fn tick(&mut self, now: Instant, detector: &mut Detector) {
        self.prompt_bytes.rotate_right(1);
        self.prompt_bytes[0] = 0;
        if now - self.timed_at >= DURATION_BELIEVED_FOR {
            self.duration = Duration::ZERO;
        }
        self.in_flight.retain(|_, it| {
            if now - it.began < PROBED_AFTER {
                return true;
            }
            let is_any_there = it.awaited.iter().any(|&(node, _)| !detector.is_away(now, node));
            for &(node, _) in &it.awaited {
                if !detector.heard_within(now, node, PROBED_AFTER) {
                    detector.note_waiting(now, node, now);
                }
            }
            is_any_there && it.given_up_at.is_none_or(|at| now - at < GIVEN_UP_COUNTS_FOR)
        });
    }
}
