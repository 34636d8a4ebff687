//! A bulk write's wait for its turn. It asks one member's `Sluice` for a pass, and hands that back once it has its
//! locks. Its place in the queue is its age, so it keeps that from member to member and from view to view.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use crate::api::{Operation, Transaction};
use crate::keys::Key;
use crate::message::{Message, Reply, Request};
use crate::replica::TxnId;
use crate::runtime::{Call, Context, LONGEST_STAY};
use crate::segment::View;
use crate::time::Instant;

/// So many puts are a bulk write however small they are.
const BULK_PUTS: usize = 64;

#[derive(Debug)]
pub(super) struct Pass {
    id: TxnId,
    /// The middle of the puts, by their cost.
    key: Key,
    pub cost: usize,
    /// Whose members may have it in their books.
    asked_in: Option<Arc<View>>,
    call: Option<Call>,
    put_off_at: Option<Instant>,
}

impl Pass {
    /// Gives nothing if the transaction is too light to need one.
    pub fn for_bulk(cx: &mut Context, transaction: &Transaction) -> Option<Self> {
        let cost: usize = puts(cx, transaction).map(|(_, cost)| cost).sum();
        if cost < cx.tuning.bulk_write_bytes {
            return None;
        }
        let mut below = 0;
        let (key, _) = puts(cx, transaction).find(|(_, own)| {
            below += own;
            2 * below >= cost
        })?;
        let (key, id) = (key.clone(), TxnId { at: cx.timestamp(), nonce: cx.rng.u64(..) });
        Some(Self { id, key, cost, asked_in: None, call: None, put_off_at: None })
    }

    /// Ready once the write may go ahead. One that is thinly spread over many segments may at once.
    pub fn obtain(&mut self, cx: &mut Context, transaction: &Transaction) -> Poll<()> {
        loop {
            if let Some(call) = &mut self.call {
                let outcome = ready!(call.poll_count(cx, 1));
                let is_granted =
                    call.replies().any(|reply| matches!(reply, Reply::Pass { is_granted: true }));
                self.call = None;
                match outcome {
                    Ok(()) if is_granted => return Poll::Ready(()),
                    Ok(()) => self.put_off_at = Some(cx.now),
                    Err(_) => self.hand_back(cx),
                }
            }
            let view = ready!(cx.view_of(&self.key));
            let here = puts(cx, transaction).filter(|(key, _)| view.range.contains(key));
            let cost = here.map(|(_, cost)| cost).sum();
            if cost < cx.tuning.bulk_write_bytes {
                return Poll::Ready(());
            }
            self.call = Some(self.ask(cx, &view, cost));
            self.asked_in = Some(view);
        }
    }

    /// The first question is answered at once, so that a dead member costs no more than it does a read.
    fn ask(&self, cx: &mut Context, view: &Arc<View>, cost: usize) -> Call {
        let (waits, turn) = (self.is_queued(cx), cx.rng.usize(..view.members.len()));
        let mut members = cx.nearest_first(view, turn);
        if waits {
            // Distance hardly matters now, and the queues should be equally long.
            cx.rng.shuffle(&mut members);
            members.sort_by_key(|member| cx.detector.is_doubtful(cx.now, member.peer.id));
        }
        let targets = members.iter().map(|member| (member.peer, Request::Pass { id: self.id, cost, waits }));
        let call = Call::hedged(cx, view, &self.key, targets, 1);
        if waits { call.patient(patience(cx)) } else { call.twice_as_patient(cx) }
    }

    /// Whether it has lately been told to wait, and so is not held up by a segment that is silent.
    pub fn is_queued(&self, cx: &Context) -> bool {
        self.put_off_at.is_some_and(|at| cx.now - at < patience(cx))
    }

    /// Also withdraws the question.
    pub fn hand_back(&mut self, cx: &mut Context) {
        self.call = None;
        if let Some(view) = self.asked_in.take() {
            view.peers().for_each(|peer| cx.send(peer, Message::PassReturned(self.id)));
        }
    }
}

fn patience(cx: &Context) -> Duration {
    2 * (LONGEST_STAY + cx.tuning.probe_interval)
}

/// With what each costs a replica, in bytes.
fn puts<'a>(cx: &Context, transaction: &'a Transaction) -> impl Iterator<Item = (&'a Key, usize)> + use<'a> {
    let overhead = cx.tuning.bulk_write_bytes / BULK_PUTS;
    transaction.then.iter().filter_map(move |operation| match operation {
        Operation::Put { key, value } => Some((key, overhead + key.len() + value.len())),
        _ => None,
    })
}
