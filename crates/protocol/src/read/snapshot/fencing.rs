//! Establishes snapshots of busy ranges with fences, one at a time, each shared by all the readers
//! who asked before it began.
//!
//! 1. Fence a majority of each segment, and learn the youngest writer that is pending there.
//! 2. Have those same replicas wait for every writer up to that one. The timestamp is the highest
//!    of their clocks after that, so it is above every commit that they know of.
//! 3. Mark it, release, and learn whether the fences held all along. If so, there was an instant at
//!    which every write up to the timestamp had taken effect, and no later one could have.
//!
//! A wide attempt holds up writers all over the ring, so the next one waits for as long as it took.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use crate::io::Io;
use crate::peers::Tile;
use crate::quorum::{Call, Context, HasCall, take_in_reply};
use crate::types::{Bug, Event, Instant, Key, KeyRange, Peer, RefusalReason, Timestamp};
use crate::wire::{Caller, FenceId, FenceToken, Reply, Request, View};

const MAX_READERS: usize = 1 << 14;
/// An attempt that fences more segments than this is wide.
pub(crate) const FEW_SEGMENTS: usize = 8;
const MAX_SETTLING: Duration = Duration::from_secs(5);

#[derive(Debug)]
struct FenceWaiter {
    caller: Caller,
    ranges: Vec<KeyRange>,
    /// How many fences have failed it so far. Each makes the next one hold for longer.
    failures: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Fence,
    Settle,
    Release,
}

/// One segment's part in an attempt.
#[derive(Debug)]
struct SegmentFence {
    id: FenceId,
    key: Key,
    ranges: Vec<KeyRange>,
    /// The replicas that have set the fence.
    holders: Vec<(Peer, FenceToken)>,
    call: Call,
}

#[derive(Debug)]
struct FenceAttempt {
    phase: Phase,
    fences: Vec<SegmentFence>,
    /// First the start of the youngest pending writer, then the snapshot's timestamp.
    at: Timestamp,
    began: Instant,
    expires: Instant,
    /// The roots that stand for some of the ranges.
    roots: Vec<KeyRange>,
    /// Ranges whose views were superseded before they were fenced. They wait here until the new views are known.
    displaced: Vec<KeyRange>,
}

#[derive(Debug, Default)]
pub(crate) struct SharedSnapshots {
    /// The running attempt is for the first `served` of these.
    readers: Vec<FenceWaiter>,
    served: usize,
    attempt: Option<FenceAttempt>,
    rests_until: Instant,
}

impl SharedSnapshots {
    pub fn add_reader(&mut self, io: &mut Io, caller: Caller, ranges: Vec<KeyRange>, failures: u32) {
        if self.readers.len() < MAX_READERS {
            self.readers.push(FenceWaiter { caller, ranges, failures });
        } else {
            io.count_refusal(RefusalReason::ReplicaFenceReaders);
        }
    }

    /// Ready when nobody is left waiting.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<()> {
        loop {
            let Some(attempt) = &mut self.attempt else {
                ready!(cx.io.sleep_until(self.rests_until));
                let Some(failures) = self.readers.iter().map(|reader| reader.failures).max() else {
                    return Poll::Ready(());
                };
                let timeout = (cx.io.tuning.fence_timeout + 4 * cx.peers.detector.slow_round_trip())
                    * (2 + failures.min(16))
                    / 2;
                self.attempt = Some(ready!(FenceAttempt::begin(cx, &self.readers, timeout)));
                self.served = self.readers.len();
                continue;
            };
            match ready!(attempt.advance(cx)) {
                Some(at) => {
                    cx.io.count(Event::SnapshotFenced);
                    for reader in self.readers.drain(..self.served) {
                        cx.io.reply(reader.caller, Reply::FencedSnapshot(at));
                    }
                }
                None => {
                    for reader in self.readers.drain(..self.served) {
                        cx.io.reply(reader.caller, Reply::NotServing);
                    }
                    if attempt.phase != Phase::Release {
                        attempt.next_phase(cx, Phase::Release);
                    }
                }
            }
            if attempt.fences.len() > FEW_SEGMENTS {
                self.rests_until = cx.io.now + (cx.io.now.min(attempt.expires) - attempt.began);
            }
            self.attempt = None;
        }
    }
}

impl FenceAttempt {
    fn begin(cx: &mut Context, readers: &[FenceWaiter], timeout: Duration) -> Poll<Self> {
        let mut ranges: Vec<KeyRange> = readers
            .iter()
            .flat_map(|reader| &reader.ranges)
            .filter(|range| !range.is_empty())
            .cloned()
            .collect();
        ranges.sort();
        ranges.dedup();
        // A root is fenced in the very view in which its cover is open, so the fence fails if that has been closed.
        let mut pieces = Vec::new();
        ranges.retain(|range| {
            let Some(root) = cx.peers.views.root_in(range) else { return true };
            pieces.push((root.view, root.range));
            false
        });
        let roots: Vec<KeyRange> = pieces.iter().map(|(_, root)| root.clone()).collect();
        ranges.dedup_by(|next, range| {
            let touches = range.overlaps(next);
            if touches {
                *range = range.hull(next);
            }
            touches
        });
        for tiling in ranges.iter().map(|range| cx.tile(range)).collect::<Vec<_>>() {
            pieces.extend(ready!(tiling).into_iter().map(|tile| (tile.view, tile.range)));
        }
        cx.io.events.add(Event::RootFenced, roots.len() as u64);
        Poll::Ready(Self {
            phase: Phase::Fence,
            fences: View::group(pieces)
                .map(|(view, ranges)| SegmentFence::set(cx, &view, ranges, timeout))
                .collect(),
            at: Timestamp::ZERO,
            began: cx.io.now,
            expires: cx.io.now + timeout,
            roots,
            displaced: Vec::new(),
        })
    }

    /// Until every fence stands, a segment whose view has changed can simply be fenced in the new one. Among hundreds,
    /// some view is always out of date. Returns false if the attempt cannot go on.
    fn follow_view_changes(&mut self, cx: &mut Context) -> bool {
        for fence in self.fences.extract_if(.., |fence| fence.call.poll(cx).is_err()).collect::<Vec<_>>() {
            Call::broadcast(
                &mut cx.io,
                fence.call.view(),
                &fence.key,
                Request::ReleaseFence { id: fence.id, at: self.at },
            );
            self.displaced.extend(fence.ranges);
        }
        // In its new view, a root's cover may be closed.
        if self.displaced.iter().any(|range| self.roots.contains(range)) {
            return false;
        }
        self.displaced.retain(|range| {
            let Poll::Ready(tiles) = cx.tile(range) else { return true };
            for Tile { range, view } in tiles {
                self.fences.push(SegmentFence::set(cx, &view, vec![range], self.expires - cx.io.now));
            }
            false
        });
        // Waiting for a segment that has declined would only hold up the writers of all the others.
        !self.fences.iter().any(SegmentFence::is_declined) && cx.io.sleep_until(self.expires).is_pending()
    }

    /// Returns the snapshot's timestamp, or nothing if the attempt has failed.
    fn advance(&mut self, cx: &mut Context) -> Poll<Option<Timestamp>> {
        ready!(take_in_reply(cx, &mut self.fences));
        loop {
            if self.phase == Phase::Fence && !self.follow_view_changes(cx) {
                return Poll::Ready(None);
            }
            let mut complete = self.displaced.is_empty();
            for fence in &mut self.fences {
                let is_superseded = fence.call.poll(cx).is_err();
                complete &= fence.has_all_answers();
                // Settling goes on after the fences have lapsed, as long as their holders are alive. Those are
                // waiting for an undecided writer, and new fences would only stop everyone else for as long.
                let cannot_finish = self.phase != Phase::Settle || fence.has_lost_a_holder(cx);
                if is_superseded
                    || (cx.io.sleep_until(self.expires).is_ready() && cannot_finish && !complete)
                    || cx.io.sleep_until(self.expires + MAX_SETTLING).is_ready()
                {
                    return Poll::Ready(None);
                }
            }
            if !complete {
                return Poll::Pending;
            }
            match self.phase {
                Phase::Fence => {
                    for fence in &mut self.fences {
                        for answered in fence.call.answers() {
                            let Reply::Fenced { token, youngest } = answered.reply else {
                                return Poll::Ready(None);
                            };
                            fence.holders.push((answered.from.peer, token));
                            self.at = self.at.max(youngest);
                        }
                    }
                    self.next_phase(cx, Phase::Settle);
                }
                Phase::Settle => {
                    for reply in self.fences.iter().flat_map(|fence| fence.call.replies()) {
                        let Reply::WritersSettled { clock } = *reply else { return Poll::Ready(None) };
                        self.at = self.at.max(clock);
                    }
                    self.next_phase(cx, Phase::Release);
                    if cx.io.planted(Bug::SkipFenceConfirmation) || cx.io.planted(Bug::ReadWithoutFence) {
                        return Poll::Ready(Some(self.at));
                    }
                }
                Phase::Release => {
                    return Poll::Ready(self.fences.iter().all(SegmentFence::held).then_some(self.at));
                }
            }
        }
    }

    fn next_phase(&mut self, cx: &mut Context, phase: Phase) {
        self.phase = phase;
        for SegmentFence { id, key, ranges, holders, call } in &mut self.fences {
            let view = call.view().clone();
            *call = if phase == Phase::Settle {
                let settle = Request::SettleFence { id: *id, ranges: ranges.clone(), up_to: self.at };
                Call::each(cx, &view, key, holders.iter().map(|&(holder, _)| (holder, settle.clone())))
                    .with_timeout(cx.io.tuning.fence_timeout)
            } else {
                // All members are told, since a hedge may have set fences that were not needed.
                Call::everyone(cx, &view, key, Request::ReleaseFence { id: *id, at: self.at })
            };
        }
    }
}

impl HasCall for SegmentFence {
    fn call(&self) -> &Call {
        &self.call
    }

    fn call_mut(&mut self) -> &mut Call {
        &mut self.call
    }
}

impl SegmentFence {
    fn set(cx: &mut Context, view: &Arc<View>, ranges: Vec<KeyRange>, timeout: Duration) -> Self {
        let id = FenceId(cx.io.rng.u64(..));
        let key = ranges[0].start.clone();
        let members = cx.nearest_first(view, 0);
        let targets = members
            .iter()
            .map(|member| (member.peer, Request::Fence { id, ranges: ranges.clone(), timeout }));
        let call = Call::hedged(cx, view, &key, targets, view.majority());
        Self { id, key, ranges, holders: Vec::new(), call }
    }

    fn is_declined(&self) -> bool {
        self.call.answers().count() < self.call.view().majority()
            && self.call.heard_from().count() == self.call.view().members.len()
    }

    fn silent_holders(&self) -> impl Iterator<Item = Peer> {
        let has_answered =
            |holder: &Peer| self.call.answers().any(|answered| answered.from.peer.id == holder.id);
        self.holders.iter().map(|&(holder, _)| holder).filter(move |holder| !has_answered(holder))
    }

    fn has_all_answers(&self) -> bool {
        self.call.answers().count() >= self.call.view().majority() && self.silent_holders().next().is_none()
    }

    /// Whether a holder that has not answered seems dead, or has declined.
    fn has_lost_a_holder(&self, cx: &Context) -> bool {
        self.silent_holders().any(|holder| {
            cx.peers.detector.is_doubtful(holder.id) || self.call.heard_from().any(|peer| peer == holder)
        })
    }

    /// Whether every holder has confirmed that its fence stood until the release.
    fn held(&self) -> bool {
        self.holders.iter().all(|&(holder, token)| {
            let mut answers = self.call.answers().filter(|answered| answered.from.peer.id == holder.id);
            answers
                .any(|answered| matches!(answered.reply, Reply::FenceReleased(Some(shown)) if shown == token))
        })
    }
}
