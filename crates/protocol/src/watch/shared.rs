//! What all of a node's feeds have in common: their limits, and the answers that wait for the driver.
//!
//! A feed needs a *slot* to read a large batch. There are only as many slots as the node's budget for
//! readers has room for whole batches. A feed without one may still sweep, but only for a few bytes. To do so in the past, or
//! to look at previous values, whose size nothing tells, it needs a *small slot*, of which there are more.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use super::beginnings::Beginnings;
use super::gathering::Gatherings;
use super::pace::{Allowance, WideQueue};
use super::recent::RecentChanges;
use super::sweep::CHUNKS_PER_BATCH;
use crate::io::{Io, Output, RequestId};
use crate::quorum::Context;
use crate::types::Instant;
use crate::types::changes::{ChangeBatch, FollowError};
use crate::wire::TaskId;

/// A feed whose segment does not answer must not keep the others waiting.
const SLOT_LASTS: Duration = Duration::from_secs(1);
const SMALL_SLOTS_PER_SLOT: usize = 8;
const ASKS_AGAIN_AFTER: Duration = Duration::from_millis(30);
/// What the feeds have handed out counts against them for no longer than this.
const LONGEST_DEBT: Duration = Duration::from_secs(1);
const CHANGES_PER_TURN: usize = 300_000;
/// After a turn that has handed out so many, the node rests from that. Another client's request takes several turns, and
/// would otherwise wait for a long one each time.
const TIRING_CHANGES: usize = 100_000;
const REST: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
pub(crate) struct SharedByFeeds {
    answers: Vec<Output>,
    /// The size of all the backlogs.
    pub(super) backlog_bytes: usize,
    /// How many changes the answers have between them.
    answered_changes: usize,
    /// It is `NEVER` until the next turn ends, since the followers go through their changes before that.
    rests_until: Instant,
    /// Each follower that is given a batch takes about as long as asking one segment.
    hand_outs: Allowance,
    pub(super) beginnings: Beginnings,
    /// The feeds that have a slot, and since when.
    slots: BTreeMap<TaskId, Instant>,
    small_slots: BTreeMap<TaskId, Instant>,
    /// The feeds that wait for a slot. Only the first keeps asking.
    queue: VecDeque<TaskId>,
    /// Whether something has changed for the first in the queue.
    has_queue_moved: bool,
    pub(super) wide_feeds: WideQueue,
    /// For the new followers of wide ranges. They cannot wait as long as a feed can.
    pub(super) wide_beginnings: Gatherings,
    pub(super) recent: RecentChanges,
}

impl SharedByFeeds {
    pub fn answer(&mut self, request: RequestId, result: Result<Arc<ChangeBatch>, FollowError>) {
        self.answered_changes += result.as_ref().map_or(0, |batch| batch.changes.len());
        self.answers.push(Output::Changes { request, result });
    }

    pub fn take_answers(&mut self, now: Instant, outputs: &mut Vec<Output>) {
        outputs.append(&mut self.answers);
        self.recent.close_if_due(now);
        if std::mem::take(&mut self.answered_changes) >= TIRING_CHANGES {
            self.rests_until = Instant::NEVER;
        } else if self.is_about_to_rest() {
            self.rests_until = now + REST;
        }
    }

    /// If so, the next turn is due at once.
    pub fn is_about_to_rest(&self) -> bool {
        self.rests_until == Instant::NEVER
    }

    /// Whether this turn has handed out enough. Each follower goes through its changes on the node's thread, and some
    /// get a copy of their own.
    pub(super) fn has_answered_enough(&self, now: Instant) -> bool {
        self.answered_changes >= CHANGES_PER_TURN || now < self.rests_until
    }

    pub(super) fn note_hand_out(&mut self, now: Instant, followers: usize) {
        if self.hand_outs.has_room(now + LONGEST_DEBT) {
            self.hand_outs.spend(now, followers + 1);
        }
    }

    /// Whether the feeds can afford a batch for each commit. Otherwise they let changes gather.
    pub(super) fn has_time_to_spare(&self, cx: &Context) -> bool {
        self.hand_outs.has_room(cx.io.now) && !cx.health().is_overloaded()
    }

    /// The feeds that have to be run, since they may get a slot or their turn now.
    pub fn take_woken(&mut self) -> impl Iterator<Item = TaskId> + use<> {
        let for_slot = std::mem::take(&mut self.has_queue_moved).then(|| self.queue.front().copied());
        for_slot.flatten().into_iter().chain(self.wide_feeds.take_woken())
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

    /// Ready once the running feed has one. The longer it has waited, the more seldom it asks.
    pub(super) fn poll_small_slot(&mut self, cx: &mut Context, waits_since: Instant) -> Poll<()> {
        if self.small_slots.contains_key(&cx.io.running.task)
            || take_one_of(&mut self.small_slots, SMALL_SLOTS_PER_SLOT, cx)
        {
            return Poll::Ready(());
        }
        let pause = ((cx.io.now - waits_since) / 2).clamp(ASKS_AGAIN_AFTER, SLOT_LASTS);
        let next_try = cx.io.now + pause / 2 + cx.io.jitter(pause);
        cx.io.sleep_until(next_try)
    }

    pub(super) fn return_slot(&mut self, io: &Io) {
        self.small_slots.remove(&io.running.task);
        self.has_queue_moved |= self.slots.remove(&io.running.task).is_some();
    }

    fn take_slot(&mut self, cx: &Context) -> bool {
        take_one_of(&mut self.slots, 1, cx)
    }
}

fn take_one_of(
    slots: &mut BTreeMap<TaskId, Instant>,
    per_batch: usize,
    Context { io, flow, .. }: &Context,
) -> bool {
    slots.retain(|_, &mut since| io.now - since < SLOT_LASTS);
    let most = per_batch * io.tuning.read_memory_bytes / (CHUNKS_PER_BATCH * io.tuning.chunk_bytes);
    let has_room = slots.is_empty() || (slots.len() < most && !flow.read_memory.is_crowded(io));
    if has_room {
        slots.insert(io.running.task, io.now);
    }
    has_room
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rest_after_many_changes_begins_once_their_followers_are_done() {
        let mut shared = SharedByFeeds { answered_changes: TIRING_CHANGES, ..SharedByFeeds::default() };
        shared.take_answers(Instant::default(), &mut Vec::new());
        let next_turn = Instant::default() + 10 * REST;
        assert!(shared.has_answered_enough(next_turn));
        shared.take_answers(next_turn, &mut Vec::new());
        assert!(shared.has_answered_enough(next_turn + REST / 2));
        assert!(!shared.has_answered_enough(next_turn + REST));
    }
}
