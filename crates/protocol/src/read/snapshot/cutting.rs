//! Gets a cut from the sequencer, and with it the round that reads at the cut.
//!
//! The queries go along, and the sequencer forwards them. A reader at another site so needs one round trip and not two. That
//! costs the sequencer several times the bytes of a bare cut, so a busy one is left only the reads that serve many clients.

use std::sync::Arc;
use std::task::Poll;

use crate::quorum::{Call, Context, SequencerCall};
use crate::read::round::{Round, Routing, ViewQuery};
use crate::types::{Sender, Timestamp};
use crate::wire::{CallId, CutRequest, EnclosedRead, Message, Query, ReadMode, Reply};

/// A round that asks more views than this is not forwarded.
const MAX_FORWARDED_VIEWS: usize = 4;
/// The same for a shared page, whose listing may have grown into several segments before it gets a cover.
const MAX_FORWARDED_SHARED_VIEWS: usize = 16;

#[derive(Debug)]
pub(super) struct Cutting {
    call: SequencerCall,
    queries: Vec<ViewQuery>,
    /// The call of each query, if they are being forwarded.
    forwarded: Vec<CallId>,
    /// The replies that have overtaken the sequencer's.
    early_replies: Vec<(CallId, Sender, Reply)>,
}

impl Cutting {
    pub fn begin(cx: &mut Context, sequencer: Sender, queries: Vec<ViewQuery>, is_shared: bool) -> Self {
        let may_forward = if is_shared {
            queries.len() <= MAX_FORWARDED_SHARED_VIEWS
        } else {
            queries.len() <= MAX_FORWARDED_VIEWS && !cx.io.appointments.is_sequencer_busy
        };
        let reads = Vec::from_iter(queries.iter().filter(|_| may_forward).map(|query| enclose(cx, query)));
        let forwarded = reads.iter().map(|read| read.call).collect();
        // The cut has to be above the clocks that the queries carry, and their own timestamp is.
        let request = CutRequest { sequencer: sequencer.incarnation, above: queries[0].query.at, reads };
        let call = SequencerCall::send(cx, sequencer, queries[0].view.clone(), |call| Message::Cut {
            call,
            request,
        });
        Self { call, queries, forwarded, early_replies: Vec::new() }
    }

    pub fn bytes_held(&self) -> usize {
        self.early_replies.iter().map(|(.., reply)| reply.bytes_read()).sum()
    }

    /// Returns nothing if the sequencer gives no cut.
    pub fn advance(&mut self, cx: &mut Context, routing: Routing) -> Poll<Option<Round>> {
        let Poll::Ready(reply) = self.call.poll(cx) else {
            self.early_replies
                .extend(cx.io.running.delivery.take_if(|(call, ..)| self.forwarded.contains(call)));
            return Poll::Pending;
        };
        let Some(Reply::Cut { at, is_busy }) = reply else { return Poll::Ready(None) };
        cx.peers.detector.note_round_trip(cx.io.now, self.call.sequencer.peer.id, self.call.began());
        cx.io.clock.hear(cx.io.now, at);
        cx.io.appointments.is_sequencer_busy = is_busy;
        Poll::Ready(Some(self.round_at(cx, routing, at)))
    }

    fn round_at(&mut self, cx: &mut Context, routing: Routing, at: Timestamp) -> Round {
        let mut queries = std::mem::take(&mut self.queries);
        for ViewQuery { query, .. } in &mut queries {
            let mode = ReadMode::Quiet { but_for: Some(self.call.sequencer) };
            *query = Arc::new(Query { mode, at, slices: query.slices.clone() });
        }
        if self.forwarded.is_empty() {
            return Round::send(cx, routing, queries);
        }
        let with_call = |(query, &id): (ViewQuery, _)| {
            let call = Call::forwarded(
                cx,
                id,
                &query.view,
                &query.front(),
                query.requests(routing),
                query.view.majority(),
            );
            // The replies have come by way of the sequencer, and say nothing of the members' distance.
            (query, call.with_double_timeout(cx))
        };
        let mut round = Round::of(queries.into_iter().zip(&self.forwarded).map(with_call).collect());
        for delivery in self.early_replies.drain(..) {
            cx.io.running.delivery = Some(delivery);
            round.poll(cx);
        }
        round
    }
}

fn enclose(cx: &mut Context, query: &ViewQuery) -> EnclosedRead {
    let majority = query.members.iter().take(query.view.majority());
    EnclosedRead {
        call: cx.io.new_call_id(),
        segment: query.view.name_at(&query.front()),
        slices: query.query.slices.clone(),
        members: majority.map(|&(peer, since)| (cx.peers.detector.locate(cx.io.now, peer), since)).collect(),
    }
}
