//! Accounts for a request's time while it runs.
//!
//! A request's task sleeps between the replies and timers that wake it. Each time that it goes to sleep it names the
//! stage that it is in, and the sleep is charged to that. This reads no clock, and allocates only for a finished trace.

use std::time::Duration;

use super::context::Context;
use crate::io::{Io, RequestId};
use crate::types::trace::{Stage, Trace};
use crate::types::{Answer, Instant, Refusal, RefusalReason};

/// A request whose answer is ready for the driver.
#[derive(Debug)]
pub(crate) struct Ended {
    pub request: RequestId,
    pub result: Result<Answer, Refusal>,
    pub trace: Option<Box<Trace>>,
}

/// The time before a request was admitted. It is kept apart, since requests that share a task have each their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Queued {
    pub stage: Stage,
    pub time: Duration,
}

impl Queued {
    pub const NOT_AT_ALL: Self = Self { stage: Stage::NodeBusy, time: Duration::ZERO };
}

#[derive(Debug)]
pub(crate) struct Tracer {
    trace: Trace,
    began: Instant,
    stage: Stage,
    charged_until: Instant,
    /// When the task asked to be woken at the latest.
    wake: Instant,
}

impl Tracer {
    pub fn new(now: Instant) -> Self {
        Self { trace: Trace::default(), began: now, stage: Stage::NodeBusy, charged_until: now, wake: now }
    }

    /// To be called first whenever the task runs.
    pub fn wake(&mut self, cx: &mut Context) {
        let now = cx.io.now;
        let due = self.wake.max(self.charged_until).min(now);
        self.trace.stages.add(self.stage, due - self.charged_until);
        if now > due {
            self.trace.stages.add(Stage::NodeBusy, now - due);
        }
        self.charged_until = now;
        cx.longest_wait = None;
    }

    /// To be called last, unless the request has ended.
    pub fn sleep(&mut self, cx: &mut Context, stage: Stage) {
        self.take_wait(cx);
        self.stage = stage;
        self.wake = cx.io.running.wake;
    }

    pub fn note_abort(&mut self, now: Instant) {
        self.trace.aborts += 1;
        self.trace.aborted_after = now - self.began;
    }

    /// Ends a request that has been answered, or that was itself at fault.
    pub fn end(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        queued: Queued,
        result: Result<Answer, Refusal>,
    ) -> Ended {
        if queued.time + (cx.io.now - self.began) < cx.io.tuning.trace_after {
            return Ended { request, result, trace: None };
        }
        self.take_wait(cx);
        Ended { request, result, trace: Some(self.finished(queued, None)) }
    }

    /// Ends a request that the ring could not serve, and counts that.
    pub fn refuse(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        queued: Queued,
        reason: RefusalReason,
    ) -> Ended {
        self.take_wait(cx);
        cx.io.count_refusal(reason);
        Ended { request, result: Err(reason.into()), trace: Some(self.finished(queued, Some(reason))) }
    }

    /// The same for a request that has not been admitted.
    pub fn refuse_queued(io: &mut Io, request: RequestId, queued: Queued, reason: RefusalReason) -> Ended {
        io.count_refusal(reason);
        Ended {
            request,
            result: Err(reason.into()),
            trace: Some(Self::new(io.now).finished(queued, Some(reason))),
        }
    }

    fn take_wait(&mut self, cx: &mut Context) {
        if let Some(wait) = cx.longest_wait.take()
            && self.trace.longest_wait.is_none_or(|(_, longest)| wait.duration > longest.duration)
        {
            self.trace.longest_wait = Some((self.stage, wait));
        }
    }

    fn finished(&self, queued: Queued, refusal: Option<RefusalReason>) -> Box<Trace> {
        let mut trace = Box::new(Trace { refusal, ..self.trace.clone() });
        trace.stages.add(queued.stage, queued.time);
        trace
    }
}
