//! Admits clients' requests, has them wait a moment, or refuses them before anything is spent on them.
//!
//! Waiting helps with a burst, and with a client that keeps a fixed number of requests open. But once a request has
//! waited in vain, the ring is offered more than it will ever catch up on, and waiting would only make every answer
//! late.

use std::collections::VecDeque;
use std::time::Duration;

use super::client_request::ClientRequest;
use crate::io::{Io, RequestId};
use crate::quorum::{Context, Ended, Queued, Tracer};
use crate::read::Fetch;
use crate::types::trace::Stage;
use crate::types::{Instant, RefusalReason, Transaction};

const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// For this long after a request has waited in vain, any that finds no room is refused at once.
const FLOOD_LASTS: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct Arrival {
    request: RequestId,
    transaction: Transaction,
    arrived: Instant,
    deadline: Instant,
    waits_until: Instant,
}

/// The requests that have ended in this turn.
pub(crate) type Answers = Vec<Ended>;

#[derive(Default)]
pub(crate) struct Admitted {
    #[expect(clippy::vec_box, reason = "each goes on into a task of its own")]
    pub client_requests: Vec<Box<ClientRequest>>,
    pub fetches: Vec<Fetch>,
}

#[derive(Debug, Default)]
pub(crate) struct AdmissionQueue {
    waiting: VecDeque<Arrival>,
    flooded_until: Instant,
    /// When requests were last left waiting, and for what.
    last_held: Option<(Instant, Stage)>,
}

impl AdmissionQueue {
    pub fn next_due(&self, io: &Io) -> Instant {
        if io.clock.may_be_behind(io.now) {
            return self.waiting.iter().map(|arrival| arrival.deadline).min().unwrap_or(Instant::NEVER);
        }
        self.waiting.front().map_or(Instant::NEVER, |first| first.waits_until)
    }

    pub fn submit(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        transaction: Transaction,
        timeout: Duration,
        answers: &mut Answers,
    ) {
        cx.flow.stall_breaker.begin(cx.io.now, request);
        if cx.flow.stall_breaker.len() - answers.len() > cx.io.tuning.max_requests {
            return refuse(&mut cx.io, request, Queued::NOT_AT_ALL, RefusalReason::MaxRequests, answers);
        }
        let deadline = cx.io.now + timeout;
        let waits_until = cx.io.now + LONGEST_WAIT.min(timeout);
        self.waiting.push_back(Arrival { request, transaction, arrived: cx.io.now, deadline, waits_until });
    }

    /// Admits the requests for which there is room, and refuses those that cannot wait for it.
    pub fn admit(&mut self, cx: &mut Context, is_stopping: bool, answers: &mut Answers) -> Admitted {
        let mut admitted = Admitted::default();
        // With a clock that is behind, a read would get an old revision, and the managers would refuse a commit as
        // too late.
        if cx.io.clock.may_be_behind(cx.io.now) {
            self.last_held = Some((cx.io.now, Stage::Clock));
            self.refuse_expired(&mut cx.io, answers);
            return admitted;
        }
        while let Some(first) = self.waiting.front() {
            let open = cx.flow.stall_breaker.len() - answers.len() - self.waiting.len();
            let has_room = cx
                .flow
                .concurrency_limit
                .admits(cx.io.now, open.saturating_sub(cx.flow.stall_breaker.stuck()));
            let is_flooded = cx.io.now < self.flooded_until;
            let may_wait = cx.io.now < first.waits_until && !is_flooded;
            if !has_room && may_wait {
                self.last_held = Some((cx.io.now, Stage::AdmissionQueue));
                break;
            }
            let Some(arrival) = self.waiting.pop_front() else { break };
            let request = arrival.request;
            let queued = self.queued(cx.io.now, &arrival);
            if !has_room {
                if !is_flooded {
                    self.flooded_until = cx.io.now + FLOOD_LASTS;
                }
                refuse(&mut cx.io, request, queued, RefusalReason::ConcurrencyLimit, answers);
            } else if is_stopping {
                refuse(&mut cx.io, request, queued, RefusalReason::Stopping, answers);
            } else if let Err(reason) = admitted.add(cx, arrival, queued, open == 0) {
                refuse(&mut cx.io, request, queued, reason, answers);
            }
        }
        Fetch::coalesce(&mut cx.io, &mut admitted.fetches);
        admitted
    }

    /// A request that was never left waiting has only waited for the end of the turn in which it came.
    fn queued(&self, now: Instant, arrival: &Arrival) -> Queued {
        let stage = match self.last_held {
            Some((at, stage)) if at >= arrival.arrived => stage,
            _ => Stage::NodeBusy,
        };
        Queued { stage, time: now - arrival.arrived }
    }

    fn refuse_expired(&mut self, io: &mut Io, answers: &mut Answers) {
        for arrival in std::mem::take(&mut self.waiting) {
            if arrival.deadline <= io.now {
                let queued = self.queued(io.now, &arrival);
                refuse(io, arrival.request, queued, RefusalReason::Deadline, answers);
            } else {
                self.waiting.push_back(arrival);
            }
        }
    }
}

impl Admitted {
    /// Decides on a request for which the concurrency limit has room.
    fn add(
        &mut self,
        cx: &mut Context,
        arrival: Arrival,
        queued: Queued,
        is_alone: bool,
    ) -> Result<(), RefusalReason> {
        let Arrival { request, transaction, deadline, .. } = arrival;
        if cx.waits_for_stalled_segment(&transaction) {
            return Err(RefusalReason::StalledSegment);
        }
        match Fetch::of(cx.io.now, request, &transaction, deadline, queued) {
            None => {
                let admitted = ClientRequest::admit(cx, request, transaction, deadline, queued, is_alone)?;
                self.client_requests.push(Box::new(admitted));
            }
            Some(_) if !is_alone && cx.sheds(&transaction) => {
                return Err(RefusalReason::LoadShedding);
            }
            Some(fetch) => self.fetches.push(fetch),
        }
        Ok(())
    }
}

fn refuse(io: &mut Io, request: RequestId, queued: Queued, reason: RefusalReason, answers: &mut Answers) {
    answers.push(Tracer::refuse_queued(io, request, queued, reason));
}
