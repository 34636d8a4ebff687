//! Makes the whole ring refuse to be read below a timestamp, as etcd's `Compact` does.
//!
//! Every packet carries the highest such timestamp that its sender knows. This task only waits until a majority of
//! every segment has it on disk. Any later read asks one of those replicas, and so learns of it from the reply.

use std::sync::Arc;
use std::task::{Poll, ready};

use crate::io::RequestId;
use crate::quorum::{Call, Context, Ended};
use crate::types::{Answer, Bug, Instant, KeyRange, Outcome, Refusal, RefusalReason, Timestamp};
use crate::wire::{Request, View};

#[derive(Debug)]
pub(crate) struct Compaction {
    request: RequestId,
    at: Timestamp,
    /// A repeated compaction is an error in etcd. It is seen through all the same, since the first may not have been.
    is_repeated: bool,
    deadline: Instant,
    /// The ranges whose views are not known yet.
    unasked: Vec<KeyRange>,
    calls: Vec<(KeyRange, Call)>,
}

impl Compaction {
    pub fn begin(cx: &mut Context, request: RequestId, at: Timestamp, deadline: Instant) -> Self {
        let is_repeated = at <= cx.io.compacted_ts;
        cx.io.hear_of_compaction(at);
        let unasked = if cx.io.planted(Bug::CompactLocally) { Vec::new() } else { vec![KeyRange::ALL] };
        Self { request, at, is_repeated, deadline, unasked, calls: Vec::new() }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Ended> {
        let result = if cx.io.sleep_until(self.deadline).is_ready() {
            cx.io.count_refusal(RefusalReason::OutcomeUnknown);
            Err(Refusal::OutcomeUnknown)
        } else {
            ready!(self.tell_every_segment(cx));
            let outcome = Outcome { conditions_held: true, effects: Vec::new() };
            let answer = Answer { timestamp: cx.io.timestamp().max(self.at), outcome };
            if self.is_repeated { Err(Refusal::Collected) } else { Ok(answer) }
        };
        Poll::Ready(Ended { request: self.request, result, trace: None })
    }

    fn tell_every_segment(&mut self, cx: &mut Context) -> Poll<()> {
        self.calls.retain_mut(|(range, call)| {
            let polled = call.poll_majority(cx);
            if matches!(polled, Poll::Ready(Err(_))) {
                self.unasked.push(range.clone());
            }
            polled.is_pending()
        });
        self.unasked.retain(|range| {
            let Poll::Ready(tiles) = cx.tile(range) else { return true };
            for tile in tiles {
                let call = ask(cx, &tile.view, &tile.range);
                self.calls.push((tile.range, call));
            }
            false
        });
        if self.calls.is_empty() && self.unasked.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }
}

fn ask(cx: &mut Context, view: &Arc<View>, range: &KeyRange) -> Call {
    let mut call = Call::everyone(cx, view, &range.start, Request::Sync);
    // Polling sets the call's timer, after which it asks again.
    _ = call.poll(cx);
    call
}
