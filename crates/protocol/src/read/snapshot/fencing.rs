//! Establishes snapshots of busy ranges with fences, one at a time, each shared by all the readers
//! who asked before it began.
//!
//! 1. Fence a majority of each segment, and learn the youngest writer that is pending there.
//! 2. Have those same replicas wait for every writer up to that one. The timestamp is the highest
//!    of their clocks after that, so it is above every commit that they know of.
//! 3. Mark it, release, and learn whether the fences held all along. If so, there was an instant at
//!    which every write up to the timestamp had taken effect, and no later one could have.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use crate::io::Io;
use crate::quorum::{Call, Context};
use crate::types::{Bug, Event, Instant, Key, KeyRange, Peer, RefusalReason, Timestamp};
use crate::wire::{Caller, FenceId, FenceToken, Reply, Request, View};

const MAX_READERS: usize = 1 << 14;
const LONGEST_SETTLING: Duration = Duration::from_secs(5);

#[derive(Debug)]
struct Reader {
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
struct Post {
    id: FenceId,
    key: Key,
    ranges: Vec<KeyRange>,
    guards: Vec<(Peer, FenceToken)>,
    call: Call,
}

#[derive(Debug)]
struct Attempt {
    phase: Phase,
    posts: Vec<Post>,
    /// First the start of the youngest pending writer, then the snapshot's timestamp.
    at: Timestamp,
    expires: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct SharedSnapshots {
    /// The first `served` are those whom the running attempt is for.
    readers: Vec<Reader>,
    served: usize,
    attempt: Option<Attempt>,
}

impl SharedSnapshots {
    pub fn enlist(&mut self, io: &mut Io, caller: Caller, ranges: Vec<KeyRange>, failures: u32) {
        if self.readers.len() < MAX_READERS {
            self.readers.push(Reader { caller, ranges, failures });
        } else {
            io.count_refusal(RefusalReason::ReplicaFenceReaders);
        }
    }

    /// Ready when nobody is left waiting.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<()> {
        loop {
            let Some(attempt) = &mut self.attempt else {
                let Some(failures) = self.readers.iter().map(|reader| reader.failures).max() else {
                    return Poll::Ready(());
                };
                let timeout = (cx.io.tuning.fence_timeout + 4 * cx.peers.detector.slow_round_trip())
                    * (2 + failures.min(16))
                    / 2;
                self.attempt = Some(ready!(Attempt::begin(cx, &self.readers, timeout)));
                self.served = self.readers.len();
                continue;
            };
            match ready!(attempt.advance(cx)) {
                Some(at) => {
                    cx.io.count(Event::SnapshotFenced);
                    for reader in self.readers.drain(..self.served) {
                        cx.io.reply(reader.caller, Reply::Established(at));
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
            self.attempt = None;
        }
    }
}

impl Attempt {
    fn begin(cx: &mut Context, readers: &[Reader], timeout: Duration) -> Poll<Self> {
        let mut ranges: Vec<KeyRange> = readers
            .iter()
            .flat_map(|reader| &reader.ranges)
            .filter(|range| !range.is_empty())
            .cloned()
            .collect();
        ranges.sort();
        ranges.dedup_by(|next, range| {
            let touches = range.overlaps(next);
            if touches {
                *range = range.hull(next);
            }
            touches
        });
        let mut pieces = Vec::new();
        for tiling in ranges.iter().map(|range| cx.tile(range)).collect::<Vec<_>>() {
            pieces.extend(ready!(tiling).into_iter().map(|tile| (tile.view, tile.range)));
        }
        let post = |(view, ranges): (Arc<View>, Vec<KeyRange>)| {
            let id = FenceId(cx.io.rng.u64(..));
            let key = ranges[0].start.clone();
            let members = cx.nearest_first(&view, 0);
            let targets = members
                .iter()
                .map(|member| (member.peer, Request::Fence { id, ranges: ranges.clone(), timeout }));
            let call = Call::hedged(cx, &view, &key, targets, view.majority());
            Post { id, key, ranges, guards: Vec::new(), call }
        };
        let posts = View::group(pieces).map(post).collect();
        Poll::Ready(Self { phase: Phase::Fence, posts, at: Timestamp::ZERO, expires: cx.io.now + timeout })
    }

    fn advance(&mut self, cx: &mut Context) -> Poll<Option<Timestamp>> {
        loop {
            let mut complete = true;
            for Post { call, guards, .. } in &mut self.posts {
                let is_superseded = call.poll(cx).is_err();
                let answer_of =
                    |guard: &Peer| call.answers().find(|answered| answered.from.peer.id == guard.id);
                let mut silent =
                    guards.iter().map(|(guard, _)| guard).filter(|guard| answer_of(guard).is_none());
                complete &=
                    call.answers().count() >= call.view().majority() && silent.clone().next().is_none();
                // After the fences have lapsed, wait on while the guards are alive. They are held up by
                // an undecided writer, and new fences would only stop everyone else for as long.
                let is_gone = |guard: &Peer| {
                    cx.peers.detector.is_doubtful(cx.io.now, guard.id)
                        || call.heard_from().any(|peer| peer == *guard)
                };
                let is_hopeless = self.phase != Phase::Settle || silent.any(is_gone);
                if is_superseded
                    || (cx.io.sleep_until(self.expires).is_ready() && is_hopeless && !complete)
                    || cx.io.sleep_until(self.expires + LONGEST_SETTLING).is_ready()
                {
                    return Poll::Ready(None);
                }
            }
            if !complete {
                return Poll::Pending;
            }
            match self.phase {
                Phase::Fence => {
                    for post in &mut self.posts {
                        for answered in post.call.answers() {
                            let Reply::Fenced { token, youngest } = answered.reply else {
                                return Poll::Ready(None);
                            };
                            post.guards.push((answered.from.peer, token));
                            self.at = self.at.max(youngest);
                        }
                    }
                    self.next_phase(cx, Phase::Settle);
                }
                Phase::Settle => {
                    for reply in self.posts.iter().flat_map(|post| post.call.replies()) {
                        let Reply::Settled { clock } = *reply else { return Poll::Ready(None) };
                        self.at = self.at.max(clock);
                    }
                    self.next_phase(cx, Phase::Release);
                    if cx.io.planted(Bug::SkipFenceConfirmation) || cx.io.planted(Bug::ReadWithoutFence) {
                        return Poll::Ready(Some(self.at));
                    }
                }
                Phase::Release => return Poll::Ready(self.posts.iter().all(Post::held).then_some(self.at)),
            }
        }
    }

    fn next_phase(&mut self, cx: &mut Context, phase: Phase) {
        self.phase = phase;
        for Post { id, key, ranges, guards, call } in &mut self.posts {
            let view = call.view().clone();
            *call = if phase == Phase::Settle {
                let settle = Request::Settle { id: *id, ranges: ranges.clone(), up_to: self.at };
                Call::each(cx, &view, key, guards.iter().map(|&(guard, _)| (guard, settle.clone())))
                    .with_timeout(cx.io.tuning.fence_timeout)
            } else {
                // Everyone, since a hedge may have set fences that were not needed.
                Call::everyone(cx, &view, key, Request::Release { id: *id, at: self.at })
            };
        }
    }
}

impl Post {
    fn held(&self) -> bool {
        self.guards.iter().all(|&(guard, token)| {
            let mut answers = self.call.answers().filter(|answered| answered.from.peer.id == guard.id);
            answers.any(|answered| matches!(answered.reply, Reply::Released(Some(shown)) if shown == token))
        })
    }
}
