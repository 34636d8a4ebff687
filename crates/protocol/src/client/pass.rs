//! A bulk write's wait for its turn. It asks one member's `Sluice` for a pass, and hands that back once it has its
//! locks there. Its place in the queue is its age, so it keeps that from member to member and from view to view.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use crate::api::{Operation, Transaction};
use crate::keys::Key;
use crate::message::{Message, Reply, Request};
use crate::refusals::RefusalReason;
use crate::replica::TxnId;
use crate::runtime::{Call, Context, LONGEST_STAY};
use crate::segment::View;
use crate::time::Instant;

/// So many puts are a bulk write however small they are.
const BULK_PUTS: usize = 64;
/// A write leaves the queue this long before its deadline, or half way there. Otherwise a long queue would serve only
/// those who have no time left.
const TIME_TO_COMMIT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct Pass {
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

impl Pass {
    /// Gives nothing if the transaction is too light to need one.
    pub fn for_bulk(cx: &mut Context, transaction: &Transaction, deadline: Instant) -> Option<Self> {
        let cost: usize = puts(cx, transaction).map(|(_, cost)| cost).sum();
        if cost < cx.tuning.bulk_write_bytes {
            return None;
        }
        let mut below = 0;
        let (key, _) = puts(cx, transaction).find(|(_, own)| {
            below += own;
            2 * below >= cost
        })?;
        let key = key.clone();
        let id = TxnId { at: cx.timestamp(), nonce: cx.rng.u64(..) };
        let timeout = deadline - cx.now;
        let waits_until = cx.now + (timeout - TIME_TO_COMMIT.min(timeout / 2));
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
                let here = puts(cx, transaction).filter(|(key, _)| view.range.contains(key));
                let cost = here.map(|(_, cost)| cost).sum();
                if cost < cx.tuning.bulk_write_bytes {
                    break;
                }
                self.call = Some(self.ask(cx, &view, cost));
                self.asked_in = Some(view);
                continue;
            };
            let is_answered = match call.poll_count(cx, 1) {
                Poll::Pending if self.queued_until.is_some_and(|until| cx.sleep_until(until).is_ready()) => {
                    false
                }
                polled => ready!(polled).is_ok(),
            };
            if call.replies().any(|reply| matches!(reply, Reply::Pass { is_granted: true })) {
                self.call = None;
                self.is_held = true;
                self.queued_until = None;
                break;
            }
            // A hedge may have been granted one.
            self.hand_back(cx);
            self.queued_until = is_answered.then(|| cx.now + patience(cx));
            if is_answered && cx.now >= self.waits_until {
                return Poll::Ready(Err(RefusalReason::BulkQueue));
            }
        }
        Poll::Ready(Ok(()))
    }

    /// The first question is answered at once, so that a dead member costs no more than it does a read.
    fn ask(&self, cx: &mut Context, view: &Arc<View>, cost: usize) -> Call {
        let turn = cx.rng.usize(..view.members.len());
        let mut members = cx.nearest_first(view, turn);
        let request = |stay| Request::Pass { id: self.id, cost, stay };
        if !self.is_queued() {
            let targets = members.iter().map(|member| (member.peer, request(Duration::ZERO)));
            return Call::hedged(cx, view, &self.key, targets, 1).twice_as_patient(cx);
        }
        // Distance hardly matters now, and the queues should be equally long.
        cx.rng.shuffle(&mut members);
        members.sort_by_key(|member| cx.detector.is_doubtful(cx.now, member.peer.id));
        let stay = self.waits_until - cx.now;
        let targets = members.iter().map(|member| (member.peer, request(stay)));
        Call::hedged(cx, view, &self.key, targets, 1).patient(2 * patience(cx))
    }

    pub fn is_queued(&self) -> bool {
        self.queued_until.is_some()
    }

    /// Also withdraws the question.
    pub fn hand_back(&mut self, cx: &mut Context) {
        self.call = None;
        self.is_held = false;
        if let Some(view) = self.asked_in.take() {
            for peer in view.peers() {
                cx.send(peer, Message::PassReturned(self.id));
            }
        }
    }
}

fn patience(cx: &Context) -> Duration {
    LONGEST_STAY + cx.tuning.probe_interval * 5 / 4 + 2 * cx.detector.slow_round_trip()
}

/// With what each costs a replica, in bytes.
fn puts<'a>(cx: &Context, transaction: &'a Transaction) -> impl Iterator<Item = (&'a Key, usize)> + use<'a> {
    let overhead = cx.tuning.bulk_write_bytes / BULK_PUTS;
    transaction.then.iter().filter_map(move |operation| match operation {
        Operation::Put { key, value } => Some((key, overhead + key.len() + value.len())),
        _ => None,
    })
}
