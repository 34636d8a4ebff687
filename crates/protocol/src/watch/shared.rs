//! What all of a node's feeds have in common: their limits, and the answers that wait for the driver.
//!
//! A feed needs a *slot* to read a large batch, or to read the past. There are only as many slots as the node's budget for
//! readers has room for whole batches. A feed without one may still sweep the present, but only for a few bytes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use super::sweep::CHUNKS_PER_BATCH;
use crate::io::{Io, Output, RequestId};
use crate::quorum::Context;
use crate::types::Instant;
use crate::types::changes::{ChangeBatch, FollowError};
use crate::wire::TaskId;

/// A feed whose segment does not answer must not keep the others waiting.
const SLOT_LASTS: Duration = Duration::from_secs(1);
const ASKS_AGAIN_AFTER: Duration = Duration::from_millis(30);
const CHANGES_PER_TURN: usize = 300_000;

#[derive(Debug, Default)]
pub(crate) struct SharedByFeeds {
    answers: Vec<Output>,
    /// The size of all the backlogs.
    pub(super) backlog_bytes: usize,
    /// How many changes the answers have between them.
    answered_changes: usize,
    /// How many new followers are finding out where to begin.
    pub beginning: usize,
    /// The feeds that have a slot, and since when.
    slots: BTreeMap<TaskId, Instant>,
    /// The feeds that wait for one. Only the first keeps asking.
    queue: VecDeque<TaskId>,
    /// Whether something has changed for the first in the queue.
    has_queue_moved: bool,
}

impl SharedByFeeds {
    pub fn answer(&mut self, request: RequestId, result: Result<Arc<ChangeBatch>, FollowError>) {
        self.answered_changes += result.as_ref().map_or(0, |batch| batch.changes.len());
        self.answers.push(Output::Changes { request, result });
    }

    pub fn take_answers(&mut self, outputs: &mut Vec<Output>) {
        outputs.append(&mut self.answers);
        self.answered_changes = 0;
    }

    /// Whether this turn has handed out enough. Each follower goes through its changes on the node's thread, and some
    /// get a copy of their own.
    pub(super) fn has_answered_enough(&self) -> bool {
        self.answered_changes >= CHANGES_PER_TURN
    }

    /// The feed that has to be run, since it may get a slot now.
    pub fn take_woken(&mut self) -> Option<TaskId> {
        std::mem::take(&mut self.has_queue_moved).then(|| self.queue.front().copied())?
    }

    /// Gives the running feed a slot, if that takes it from nobody.
    pub(super) fn take_spare_slot(&mut self, cx: &Context) -> bool {
        self.queue.is_empty() && self.take_slot(cx)
    }

    pub(super) fn queue_for_slot(&mut self, io: &Io) {
        self.queue.push_back(io.running.task);
    }

    /// For a feed that is in the queue. Ready once it has a slot.
    pub(super) fn poll_slot(&mut self, cx: &mut Context) -> Poll<()> {
        if self.queue.front() != Some(&cx.io.running.task) {
            return Poll::Pending;
        }
        if !self.take_slot(cx) {
            return cx.io.sleep_until(cx.io.now + ASKS_AGAIN_AFTER);
        }
        self.queue.pop_front();
        self.has_queue_moved = true;
        Poll::Ready(())
    }

    pub(super) fn leave_queue(&mut self, io: &Io) {
        if let Some(place) = self.queue.iter().position(|&task| task == io.running.task) {
            self.queue.remove(place);
            self.has_queue_moved |= place == 0;
        }
    }

    pub(super) fn return_slot(&mut self, io: &Io) {
        self.has_queue_moved |= self.slots.remove(&io.running.task).is_some();
    }

    fn take_slot(&mut self, Context { io, flow, .. }: &Context) -> bool {
        self.slots.retain(|_, &mut since| io.now - since < SLOT_LASTS);
        let most = io.tuning.read_memory_bytes / (CHUNKS_PER_BATCH * io.tuning.chunk_bytes);
        let has_room = self.slots.is_empty() || (self.slots.len() < most && !flow.read_memory.is_crowded(io));
        if has_room {
            self.slots.insert(io.running.task, io.now);
        }
        has_room
    }
}
