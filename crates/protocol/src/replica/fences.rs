//! A fence holds new writers back from a busy range, so that a reader can catch it at rest.
//!
//! A replica may drop a fence at any time. It then cannot show the fence's token when asked, and
//! the reader starts again. Fences cannot deadlock: once a fence knows the youngest
//! writer that was pending, it lets that one and all older ones through, and waits only for those.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::locks::ids;
use super::read::Owed;
use super::waiters::Postponed;
use super::{Replica, Share, TxnId};
use crate::commit::Prepare;
use crate::config::Bug;
use crate::events::Event;
use crate::keys::KeyRange;
use crate::message::Reply;
use crate::refusals::RefusalReason;
use crate::runtime::{Caller, Context};
use crate::segment::{Holding, SegmentRef};
use crate::time::{Instant, Timestamp};

const MAX_FENCES: usize = 256;
const MAX_DEFERRED: usize = 4096;
const MAX_PATIENCE: Duration = Duration::from_secs(3);

/// Drawn by the reader for each attempt and segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FenceId(pub u64);

/// Names one setting of a fence at one replica. A fence that is set again gets another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FenceToken(u64);

#[derive(Debug)]
pub(super) struct Fence {
    id: FenceId,
    token: FenceToken,
    pub segment: SegmentRef,
    ranges: Vec<KeyRange>,
    set_at: Instant,
    expires: Instant,
    has_opened: bool,
}

#[derive(Debug)]
struct Deferred {
    postponed: Postponed,
    /// Only the fences that stood when it came. Later ones count it as pending, so writers cannot starve.
    behind: Vec<FenceToken>,
}

#[derive(Debug, Default)]
pub(super) struct Fences {
    standing: Vec<Fence>,
    deferred: Vec<Deferred>,
    /// Whether some deferred prepare may have come free.
    loosened: bool,
    /// A fence that ran out has cost the writers its whole time for nothing, so they get as long again.
    none_until: Instant,
}

impl Fences {
    /// Returns whether the prepare has to wait.
    pub fn defer(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        holding: &Holding,
        prepare: &Arc<Prepare>,
    ) -> bool {
        let in_the_way = self.standing.iter().filter(|fence| prepare.share.writes_in(&fence.ranges));
        let behind: Vec<FenceToken> = in_the_way.map(|fence| fence.token).collect();
        if behind.is_empty() {
            return false;
        }
        if self.deferred.len() >= MAX_DEFERRED {
            cx.count_refusal(RefusalReason::ReplicaDeferredPrepares);
        } else if self.deferred.iter().all(|waiting| waiting.postponed.caller != caller) {
            let postponed = Postponed { caller, segment: holding.segment(), prepare: prepare.clone() };
            self.deferred.push(Deferred { postponed, behind });
        }
        true
    }

    pub fn covers(&self, share: &Share) -> bool {
        self.standing.iter().any(|fence| share.writes_in(&fence.ranges))
    }

    pub fn is_deferring(&self, id: TxnId) -> bool {
        self.deferred.iter().any(|waiting| waiting.postponed.prepare.id == id)
    }

    /// Takes out the deferred prepares of a transaction that has been decided without them.
    pub fn withdraw(&mut self, id: TxnId, scope: &KeyRange) -> impl Iterator<Item = Postponed> {
        self.deferred
            .extract_if(.., move |waiting| waiting.postponed.is_of(id, scope))
            .map(|waiting| waiting.postponed)
    }

    pub fn drop_where(&mut self, doomed: impl Fn(&Fence) -> bool) -> Option<FenceToken> {
        let dropped: Vec<FenceToken> =
            self.standing.extract_if(.., |fence| doomed(fence)).map(|fence| fence.token).collect();
        dropped.iter().for_each(|&token| self.let_through(token, Timestamp::MAX));
        dropped.first().copied()
    }

    fn let_through(&mut self, token: FenceToken, up_to: Timestamp) {
        for waiting in self.deferred.iter_mut().filter(|waiting| waiting.postponed.prepare.id.at <= up_to) {
            waiting.behind.retain(|&fence| fence != token);
            self.loosened = true;
        }
    }
}

impl Replica {
    pub fn on_fence(
        &mut self,
        cx: &mut Context,
        holding: &Holding,
        id: FenceId,
        ranges: Vec<KeyRange>,
        patience: Duration,
    ) -> Reply {
        let pending = self.pending_in(&ranges).into_iter().filter(|_| !cx.planted(Bug::FenceIgnoresPending));
        let youngest = pending.map(|writer| writer.at).max().unwrap_or_default();

        let standing = &mut self.fences.standing;
        if let Some(fence) = standing.iter().find(|fence| fence.id == id) {
            return Reply::Fenced { token: fence.token, youngest };
        }
        if standing.len() >= MAX_FENCES {
            cx.count_refusal(RefusalReason::ReplicaFenceLimit);
            return Reply::NotServing;
        }
        if cx.now < self.fences.none_until {
            cx.count_refusal(RefusalReason::ReplicaFenceBackoff);
            return Reply::NotServing;
        }
        self.waiters.refuse_fenced(cx, &ranges);
        let token = FenceToken(cx.next_serial());
        if !cx.planted(Bug::ReadWithoutFence) {
            let expires = cx.now + patience.min(MAX_PATIENCE);
            standing.push(Fence {
                id,
                token,
                segment: holding.segment(),
                ranges,
                set_at: cx.now,
                expires,
                has_opened: false,
            });
        }
        Reply::Fenced { token, youngest }
    }

    /// The first half of settling. The prepares that this frees must be served before the second.
    /// It happens only once, since the reply that counts may not wait for those freed by a repeat.
    pub fn open_fence(&mut self, cx: &Context, id: FenceId, up_to: Timestamp) {
        if let Some(fence) = self.fences.standing.iter_mut().find(|fence| fence.id == id)
            && (!std::mem::replace(&mut fence.has_opened, true) || cx.planted(Bug::FenceReopens))
        {
            let token = fence.token;
            self.fences.let_through(token, up_to);
        }
    }

    /// Answers once every writer in `ranges` that began no later than `up_to` has been decided.
    pub fn settle(
        &mut self,
        cx: &mut Context,
        holding: &mut Holding,
        caller: Caller,
        ranges: &[KeyRange],
        up_to: Timestamp,
    ) {
        let mut awaited = self.pending_in(ranges);
        awaited.retain(|writer| writer.at <= up_to && !cx.planted(Bug::FenceTimestampFromProposals));
        self.answer_when_decided(cx, holding, caller, Owed::Settled, awaited);
    }

    /// Those who hold locks in `ranges`, and those who may yet take some without asking a new fence.
    fn pending_in(&self, ranges: &[KeyRange]) -> Vec<TxnId> {
        let mut pending = ids(ranges.iter().flat_map(|range| self.intents.writers_in(range)));
        let deferred = self.fences.deferred.iter().map(|waiting| &waiting.postponed.prepare);
        pending.extend(deferred.filter(|prepare| prepare.share.writes_in(ranges)).map(|prepare| prepare.id));
        pending.sort();
        pending.dedup();
        pending
    }

    pub fn on_release(&mut self, cx: &mut Context, caller: Caller, id: FenceId, at: Timestamp) {
        self.mark(cx, at);
        let token = self.fences.drop_where(|fence| fence.id == id);
        self.reply_marked(cx, caller, at, Reply::Released(token));
    }

    pub fn next_fence_expiry(&self) -> Instant {
        self.fences.standing.iter().map(|fence| fence.expires).min().unwrap_or(Instant::NEVER)
    }

    pub fn drop_expired_fences(&mut self, cx: &mut Context) {
        let expired = self.fences.standing.iter().filter(|fence| fence.expires <= cx.now);
        if let Some(longest) = expired.map(|fence| fence.expires - fence.set_at).max() {
            self.fences.none_until = cx.now + longest;
            self.fences.drop_where(|fence| fence.expires <= cx.now);
            cx.count(Event::FenceDropped);
        }
    }

    /// The deferred prepares that no fence holds any more.
    pub fn take_freed(&mut self) -> Vec<Postponed> {
        if !std::mem::take(&mut self.fences.loosened) {
            return Vec::new();
        }
        self.fences
            .deferred
            .extract_if(.., |waiting| waiting.behind.is_empty())
            .map(|waiting| waiting.postponed)
            .collect()
    }
}
