//! A bulk write's wait for a permit. It asks one member's `BulkLimiter` for one, and returns it once it has its
//! locks in that segment. Its place in the queue is its age, so it keeps its place when it moves to another member
//! or view.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use crate::flow::MAX_STAY;
use crate::io::Io;
use crate::quorum::{Call, Context};
use crate::types::atomic::Atomic;
use crate::types::{Instant, Key, Operation, Peer, RefusalReason, Transaction};
use crate::wire::{Message, Reply, Request, TxnId, View};

/// This many puts are a bulk write however small they are.
const BULK_PUTS: usize = 64;
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug)]
struct Grant {
    by: Peer,
    cost: usize,
    renew_at: Instant,
}

#[derive(Debug)]
pub(super) struct Permit {
    id: TxnId,
    /// The median key of the puts, weighted by their cost. Its segment is the one that is asked.
    pub key: Key,
    /// The view whose members may have granted the permit, or queued the request.
    asked_in: Option<Arc<View>>,
    /// With the cost that it names.
    call: Option<(Call, usize)>,
    grant: Option<Grant>,
    /// Once the write is queued at a member, this is when that member counts as silent.
    queued_until: Option<Instant>,
    came: Instant,
    deadline: Instant,
}

impl Permit {
    /// Returns nothing if the transaction is too light to need one.
    pub fn for_bulk(io: &mut Io, transaction: &Transaction, deadline: Instant) -> Option<Self> {
        let cost: usize = puts(io, transaction).map(|(_, cost)| cost).sum();
        if cost < io.tuning.bulk_write_bytes {
            return None;
        }
        let key = median_key(io, transaction, cost)?.clone();
        let id = TxnId { at: io.timestamp(), nonce: io.rng.u64(..) };
        let came = io.now;
        Some(Self { id, key, asked_in: None, call: None, grant: None, queued_until: None, came, deadline })
    }

    /// Whether it brings so little to its segment that no member will be asked. Only the windows then hold it back.
    pub fn is_needless(&self, cx: &Context, transaction: &Transaction) -> bool {
        let view = cx.peers.views.view_at(&self.key);
        view.is_some_and(|view| bulk_cost_in(&cx.io, transaction, view).is_none())
    }

    pub fn waits_until(&self, cx: &Context) -> Instant {
        cx.flow.upload_window.latest_start(self.came, self.deadline)
    }

    /// Ready once the write may go ahead. A write that is thinly spread over many segments needs no permit.
    pub fn obtain(&mut self, cx: &mut Context, transaction: &Transaction) -> Poll<Result<(), RefusalReason>> {
        while self.grant.is_none() {
            let Some((call, cost)) = &mut self.call else {
                let view = ready!(cx.view_of(&self.key));
                let Some(cost) = bulk_cost_in(&cx.io, transaction, &view) else { break };
                self.call = Some((self.ask(cx, &view, cost), cost));
                self.asked_in = Some(view);
                continue;
            };
            let is_answered = match call.poll_count(cx, 1) {
                Poll::Pending
                    if self.queued_until.is_some_and(|until| cx.io.sleep_until(until).is_ready()) =>
                {
                    false
                }
                polled => ready!(polled).is_ok(),
            };
            let granted = call.answers().find(|it| matches!(it.reply, Reply::Permit { is_granted: true }));
            if let Some(by) = granted.map(|answer| answer.from.peer) {
                self.grant = Some(Grant { by, cost: *cost, renew_at: cx.io.now + RENEWAL_INTERVAL });
                self.call = None;
                self.queued_until = None;
                break;
            }
            // Only a member that was asked as a hedge may have granted a permit meanwhile.
            if is_answered && call.reserves().count() + 1 == call.view().members.len() {
                self.asked_in = None;
            }
            self.hand_back(&mut cx.io);
            self.queued_until = is_answered.then(|| cx.io.now + queue_timeout(cx));
            if is_answered && cx.io.now >= self.waits_until(cx) {
                return Poll::Ready(Err(RefusalReason::BulkQueue));
            }
        }
        Poll::Ready(Ok(()))
    }

    /// The first request is answered at once and not queued, so that a dead member costs no more than it does a
    /// read.
    fn ask(&self, cx: &mut Context, view: &Arc<View>, cost: usize) -> Call {
        let rotation = cx.io.rng.usize(..view.members.len());
        let mut members = cx.nearest_first(view, rotation);
        let request = |stay| Request::Permit { id: self.id, cost, stay };
        if !self.is_queued() {
            let targets = members.iter().map(|member| (member.peer, request(Duration::ZERO)));
            return Call::hedged(cx, view, &self.key, targets, 1).with_double_timeout(cx);
        }
        // Distance hardly matters now, and the queues should be equally long.
        cx.io.rng.shuffle(&mut members);
        members.sort_by_key(|member| cx.avoids(member.peer.id));
        let stay = self.waits_until(cx) - cx.io.now;
        let targets = members.iter().map(|member| (member.peer, request(stay)));
        Call::hedged(cx, view, &self.key, targets, 1).with_timeout(2 * queue_timeout(cx))
    }

    /// While the values wait for a link, so that the member does not take the permit for lost and let more writes in.
    pub fn renew(&mut self, cx: &mut Context) {
        let (Some(grant), Some(view)) = (&mut self.grant, cx.peers.views.view_at(&self.key)) else { return };
        if cx.io.now >= grant.renew_at {
            grant.renew_at = cx.io.now + RENEWAL_INTERVAL;
            let request = Request::Permit { id: self.id, cost: grant.cost, stay: Duration::ZERO };
            Call::tell(&mut cx.io, view, &self.key, [grant.by].into_iter(), request);
        }
        cx.io.wake_at(grant.renew_at);
    }

    pub fn is_awaited(&self) -> bool {
        self.call.is_some()
    }

    pub fn is_queued(&self) -> bool {
        self.queued_until.is_some()
    }

    /// Returns the permit, or withdraws the request for it.
    pub fn hand_back(&mut self, io: &mut Io) {
        self.call = None;
        self.grant = None;
        if let Some(view) = self.asked_in.take() {
            for peer in view.peers() {
                io.send(peer, Message::PermitReturned(self.id));
            }
        }
    }
}

/// What the transaction costs the segment, if that makes it a bulk write there.
fn bulk_cost_in(io: &Io, transaction: &Transaction, view: &View) -> Option<usize> {
    let here = puts(io, transaction).filter(|(key, _)| view.range.contains(key));
    Some(here.map(|(_, cost)| cost).sum()).filter(|&cost| cost >= io.tuning.bulk_write_bytes)
}

fn median_key<'a>(io: &Io, transaction: &'a Transaction, total_cost: usize) -> Option<&'a Key> {
    let mut cost_so_far = 0;
    for (key, cost) in puts(io, transaction) {
        cost_so_far += cost;
        if 2 * cost_so_far >= total_cost {
            return Some(key);
        }
    }
    None
}

fn queue_timeout(cx: &Context) -> Duration {
    MAX_STAY + cx.io.tuning.probe_interval * 5 / 4 + 2 * cx.peers.detector.slow_round_trip()
}

/// The keys that the transaction puts, each with what it costs a replica, in bytes.
fn puts<'a>(io: &Io, transaction: &'a Transaction) -> impl Iterator<Item = (&'a Key, usize)> + use<'a> {
    let overhead = io.tuning.bulk_write_bytes / BULK_PUTS;
    transaction.then.iter().filter_map(move |operation| match operation {
        Operation::Put { key, value }
        | Operation::Update { key, value: Some(value), .. }
        | Operation::Atomic { key, atomic: Atomic::Append(value) | Atomic::PutNext(value) } => {
            Some((key, overhead + key.len() + value.len()))
        }
        _ => None,
    })
}
