//! A bulk write's wait for its turn. It asks one member's `BulkLimiter` for a pass, and hands that back once it has its
//! locks there. Its place in the queue is its age, so it keeps that from member to member and from view to view.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use crate::flow::LONGEST_STAY;
use crate::io::Io;
use crate::quorum::{Call, Context};
use crate::types::{Instant, Key, Operation, RefusalReason, Transaction};
use crate::wire::{Message, Reply, Request, TxnId, View};

/// So many puts are a bulk write however small they are.
const BULK_PUTS: usize = 64;
/// A write leaves the queue this long before its deadline, or half way there. Otherwise a long queue would serve only
/// those who have no time left.
const TIME_TO_COMMIT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct Permit {
    id: TxnId,
    /// The middle of the puts, by their cost.
    pub key: Key,
    pub cost: usize,
    /// Whose members may have it in their books.
    asked_in: Option<Arc<View>>,
    call: Option<Call>,
    is_held: bool,
    /// Once it has been told to wait: when the member that it waits at counts as silent.
    queued_until: Option<Instant>,
    waits_until: Instant,
}

impl Permit {
    /// Gives nothing if the transaction is too light to need one.
    pub fn for_bulk(io: &mut Io, transaction: &Transaction, deadline: Instant) -> Option<Self> {
        let cost: usize = puts(io, transaction).map(|(_, cost)| cost).sum();
        if cost < io.tuning.bulk_write_bytes {
            return None;
        }
        let mut below = 0;
        let (key, _) = puts(io, transaction).find(|(_, own)| {
            below += own;
            2 * below >= cost
        })?;
        let key = key.clone();
        let id = TxnId { at: io.timestamp(), nonce: io.rng.u64(..) };
        let timeout = deadline - io.now;
        let waits_until = io.now + (timeout - TIME_TO_COMMIT.min(timeout / 2));
        Some(Self {
            id,
            key,
            cost,
            asked_in: None,
            call: None,
            is_held: false,
            queued_until: None,
            waits_until,
        })
    }

    /// Ready once the write may go ahead. One that is thinly spread over many segments may at once.
    pub fn obtain(&mut self, cx: &mut Context, transaction: &Transaction) -> Poll<Result<(), RefusalReason>> {
        while !self.is_held {
            let Some(call) = &mut self.call else {
                let view = ready!(cx.view_of(&self.key));
                let here = puts(&cx.io, transaction).filter(|(key, _)| view.range.contains(key));
                let cost = here.map(|(_, cost)| cost).sum();
                if cost < cx.io.tuning.bulk_write_bytes {
                    break;
                }
                self.call = Some(self.ask(cx, &view, cost));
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
            if call.replies().any(|reply| matches!(reply, Reply::Permit { is_granted: true })) {
                self.call = None;
                self.is_held = true;
                self.queued_until = None;
                break;
            }
            // A hedge may have been granted one.
            self.hand_back(&mut cx.io);
            self.queued_until = is_answered.then(|| cx.io.now + queue_timeout(cx));
            if is_answered && cx.io.now >= self.waits_until {
                return Poll::Ready(Err(RefusalReason::BulkQueue));
            }
        }
        Poll::Ready(Ok(()))
    }

    /// The first question is answered at once, so that a dead member costs no more than it does a read.
    fn ask(&self, cx: &mut Context, view: &Arc<View>, cost: usize) -> Call {
        let turn = cx.io.rng.usize(..view.members.len());
        let mut members = cx.nearest_first(view, turn);
        let request = |stay| Request::Permit { id: self.id, cost, stay };
        if !self.is_queued() {
            let targets = members.iter().map(|member| (member.peer, request(Duration::ZERO)));
            return Call::hedged(cx, view, &self.key, targets, 1).with_double_timeout(cx);
        }
        // Distance hardly matters now, and the queues should be equally long.
        cx.io.rng.shuffle(&mut members);
        members.sort_by_key(|member| cx.peers.detector.is_doubtful(cx.io.now, member.peer.id));
        let stay = self.waits_until - cx.io.now;
        let targets = members.iter().map(|member| (member.peer, request(stay)));
        Call::hedged(cx, view, &self.key, targets, 1).with_timeout(2 * queue_timeout(cx))
    }

    pub fn is_queued(&self) -> bool {
        self.queued_until.is_some()
    }

    /// Also withdraws the question.
    pub fn hand_back(&mut self, io: &mut Io) {
        self.call = None;
        self.is_held = false;
        if let Some(view) = self.asked_in.take() {
            for peer in view.peers() {
                io.send(peer, Message::PermitReturned(self.id));
            }
        }
    }
}

fn queue_timeout(cx: &Context) -> Duration {
    LONGEST_STAY + cx.io.tuning.probe_interval * 5 / 4 + 2 * cx.peers.detector.slow_round_trip()
}

/// With what each costs a replica, in bytes.
fn puts<'a>(io: &Io, transaction: &'a Transaction) -> impl Iterator<Item = (&'a Key, usize)> + use<'a> {
    let overhead = io.tuning.bulk_write_bytes / BULK_PUTS;
    transaction.then.iter().filter_map(move |operation| match operation {
        Operation::Put { key, value } => Some((key, overhead + key.len() + value.len())),
        _ => None,
    })
}
