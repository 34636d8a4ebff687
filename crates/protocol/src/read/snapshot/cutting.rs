//! Gets a cut from the sequencer, and with it the round that reads at the cut.
//!
//! The queries go along, and the sequencer forwards them. A reader at another site so needs one round trip and not two. That
//! costs the sequencer several times the bytes of a bare cut, so a busy one is left only the reads that serve many clients.

use std::ops::Range;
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
    /// The call of each query, if they are being forwarded, and how many members it asks.
    forwarded: Vec<(CallId, usize)>,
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
        let (mut reads, mut forwarded) = (Vec::new(), Vec::new());
        for query in queries.iter().filter(|_| may_forward) {
            let (call, majority) = (cx.io.new_call_id(), query.view.majority());
            reads.push(enclose(cx, call, query, 0..majority));
            // A reserve that the reader asks later has to ask the sequencer too, and a whole batch of callers would be late.
            let with_reserve = is_shared && query.members.len() > majority;
            reads.extend(with_reserve.then(|| enclose(cx, call, query, majority..majority + 1)));
            forwarded.push((call, majority + usize::from(with_reserve)));
        }
        // The cut has to be above the clocks that the queries carry, and their own timestamp is.
        let request = CutRequest { sequencer: sequencer.incarnation, above: queries[0].query.at, reads };
        let call = SequencerCall::send(cx, sequencer, queries[0].view.clone(), |call| Message::Cut {
            call,
            request,
        });
        Self { call, queries, forwarded, early_replies: Vec::new() }
    }

    pub fn sequencer(&self) -> Sender {
        self.call.sequencer
    }

    pub fn bytes_held(&self) -> usize {
        self.early_replies.iter().map(|(.., reply)| reply.bytes_read()).sum()
    }

    /// Returns nothing if the sequencer gives no cut.
    pub fn advance(&mut self, cx: &mut Context, routing: Routing) -> Poll<Option<Round>> {
        let Poll::Ready(reply) = self.call.poll(cx) else {
            let is_forwarded = |call: CallId| self.forwarded.iter().any(|&(id, _)| id == call);
            self.early_replies.extend(cx.io.running.delivery.take_if(|(call, ..)| is_forwarded(*call)));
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
        let with_call = |(query, &(id, asked)): (ViewQuery, _)| {
            let call = Call::forwarded(cx, id, &query.view, &query.front(), query.requests(routing), asked);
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

/// The first of the members at these `ranks` will send the values.
fn enclose(cx: &mut Context, call: CallId, query: &ViewQuery, ranks: Range<usize>) -> EnclosedRead {
    let members = query.members[ranks].iter();
    EnclosedRead {
        call,
        segment: query.view.name_at(&query.front()),
        slices: query.query.slices.clone(),
        members: members.map(|&(peer, since)| (cx.peers.detector.locate(cx.io.now, peer), since)).collect(),
    }
}
