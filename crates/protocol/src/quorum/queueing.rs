//! Which calls have to stand in their segment's queue before they are sent, and which answers move that queue on.

use std::sync::Arc;
use std::time::Duration;

use super::call::Call;
use super::context::Context;
use crate::flow::CallKind;
use crate::types::Key;
use crate::wire::{Reply, Request, View};

/// A coordinator may repeat a step of a commit freely for this long. Admission bounds how many commits are so young.
pub(crate) const YOUNG_COMMIT: Duration = Duration::from_secs(2);

impl Call {
    /// Asks every member, once the segment's queue allows it. It is for work of which a node may have any amount.
    pub fn queued(cx: &mut Context, view: &Arc<View>, key: &Key, request: Request) -> Self {
        let mut call = Self::unsent(cx, view, key, view.peers().map(|peer| (peer, request.clone())));
        call.place = Some(cx.flow.call_queues.join(&cx.io, view, CallKind::Finishing, true));
        if call.has_left_queue(cx) {
            call.send_first(cx);
        }
        call.with_queued_repeats()
    }

    pub fn with_queued_repeats(mut self) -> Self {
        self.queues_repeats = true;
        self
    }

    /// Whether a call that is due may be sent. If not, it has a place in the queue.
    pub(super) fn has_left_queue(&mut self, cx: &mut Context) -> bool {
        if self.place.is_none() {
            let Some(kind) = self.kind().filter(|&kind| self.must_queue(cx, kind)) else { return true };
            self.place = Some(cx.flow.call_queues.join(&cx.io, self.view(), kind, false));
            self.queues_repeats |= kind != CallKind::New;
        }
        self.place.take_if(|place| place.is_called_up()).is_some()
    }

    /// Views, catch-ups and anti-entropy have none. They are what ends an outage, and a node has one job for each segment.
    fn kind(&self) -> Option<CallKind> {
        match &self.targets.first()?.request {
            Request::Decide { .. } if self.replies_taken >= self.view().majority() => {
                Some(CallKind::Confirming)
            }
            Request::Decide { .. }
            | Request::PromiseVotes { .. }
            | Request::AcceptVotes { .. }
            | Request::AcceptStamps(_)
            | Request::RetainCommit(_) => Some(CallKind::Finishing),
            request => request.is_new_work().then_some(CallKind::New),
        }
    }

    fn must_queue(&self, cx: &Context, kind: CallKind) -> bool {
        // On a full link the refusals are lost as well, so age has to count too.
        self.is_stuck(cx)
            || kind != CallKind::New && (self.queues_repeats || cx.io.now - self.began >= YOUNG_COMMIT)
    }

    /// To be called for each answer, after it has been stored.
    pub(super) fn move_queue_on(&mut self, cx: &mut Context, index: usize) {
        let kind = self.kind();
        self.replies_taken += 1;
        let Some(kind) = kind.filter(|_| !cx.flow.call_queues.is_unused()) else { return };
        let view = self.view();
        let is_success = match self.targets[index].answer().map(|it| &it.reply) {
            Some(Reply::TxnClosed(_)) => true,
            reply if kind == CallKind::Confirming => {
                self.queues_repeats
                    && !matches!(reply, Some(Reply::WritesMissing))
                    && self.answers().count() == view.majority()
            }
            _ => self.replies_taken == view.majority(),
        };
        if is_success {
            let is_overloaded = cx.is_overloaded(view) || !cx.backlog_in(view).is_zero();
            cx.flow.call_queues.note_success(view, kind, is_overloaded);
        }
    }
}
