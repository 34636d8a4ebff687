//! Lets clients' requests in, has them wait a moment, or refuses them before anything is spent on them.
//!
//! Waiting serves a burst, and a client that keeps a fixed number of requests open. But once it has been in
//! vain, the ring is offered more than it will ever catch up on, and waiting would only make every answer late.

use std::collections::VecDeque;
use std::time::Duration;

use super::Node;
use super::tasks::Task;
use crate::api::Transaction;
use crate::client::{Fetch, Operation};
use crate::refusals::RefusalReason;
use crate::runtime::{Context, RequestId};
use crate::time::Instant;

const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// For this long after a wait in vain, whoever finds no room is refused at once.
const FLOOD_LASTS: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct Arrival {
    request: RequestId,
    transaction: Transaction,
    deadline: Instant,
    waits_until: Instant,
}

enum Admitted {
    Fetch(Fetch),
    Operation(Box<Operation>),
}

#[derive(Debug, Default)]
pub(super) struct Lobby {
    waiting: VecDeque<Arrival>,
    flooded_until: Instant,
}

impl Lobby {
    pub fn next_due(&self, cx: &Context) -> Instant {
        if cx.clock.may_be_behind(cx.now) {
            return self.waiting.iter().map(|arrival| arrival.deadline).min().unwrap_or(Instant::NEVER);
        }
        self.waiting.front().map_or(Instant::NEVER, |first| first.waits_until)
    }
}

impl Node {
    pub fn submit(&mut self, now: Instant, request: RequestId, transaction: Transaction, timeout: Duration) {
        self.cx.now = now;
        self.cx.pressure.note_input(now);
        self.cx.backlog.begin(now, request);
        if self.cx.backlog.len() - self.answers.len() > self.cx.tuning.max_requests {
            return self.refuse(request, RefusalReason::MaxRequests);
        }
        let deadline = now + timeout;
        let waits_until = now + LONGEST_WAIT.min(timeout);
        self.lobby.waiting.push_back(Arrival { request, transaction, deadline, waits_until });
    }

    /// Runs at the end of a turn, so that readers of one key who came in it can share their work.
    pub(super) fn let_requests_in(&mut self) {
        // A read would be given a revision from long ago, and a commit would come too late for its managers.
        if self.cx.clock.may_be_behind(self.cx.now) {
            return self.refuse_expired();
        }
        let mut fetches = Vec::new();
        while let Some(first) = self.lobby.waiting.front() {
            let cx = &mut self.cx;
            let open = cx.backlog.len() - self.answers.len() - self.lobby.waiting.len();
            let has_room = cx.admission.admits(cx.now, open.saturating_sub(cx.backlog.stuck()));
            let is_flooded = cx.now < self.lobby.flooded_until;
            let may_wait = cx.now < first.waits_until && !is_flooded;
            if !has_room && may_wait {
                break;
            }
            let Some(arrival) = self.lobby.waiting.pop_front() else { break };
            let request = arrival.request;
            if !has_room {
                if !is_flooded {
                    self.lobby.flooded_until = cx.now + FLOOD_LASTS;
                }
                self.refuse(request, RefusalReason::ConcurrencyLimit);
                continue;
            }
            match self.admit(arrival, open == 0) {
                Ok(Admitted::Fetch(fetch)) => fetches.push(fetch),
                Ok(Admitted::Operation(operation)) => _ = self.tasks.spawn(Task::Operation(operation)),
                Err(reason) => self.refuse(request, reason),
            }
        }
        Fetch::share(&mut self.cx, &mut fetches);
        for fetch in fetches {
            self.tasks.spawn(Task::Fetch(fetch));
        }
    }

    /// Decides on a request for which the concurrency limit has room.
    fn admit(&mut self, arrival: Arrival, is_alone: bool) -> Result<Admitted, RefusalReason> {
        let Arrival { request, transaction, deadline, .. } = arrival;
        let cx = &mut self.cx;
        if self.farewell_beats > 1 || cx.is_stopping {
            return Err(RefusalReason::Stopping);
        }
        if cx.is_backed_up(transaction.ranges()) {
            return Err(RefusalReason::StalledSegment);
        }
        let Some(fetch) = Fetch::of(request, &transaction, deadline) else {
            let operation = Operation::admit(cx, request, transaction, deadline, is_alone)?;
            return Ok(Admitted::Operation(Box::new(operation)));
        };
        if !is_alone && cx.sheds(transaction.ranges()) {
            return Err(RefusalReason::LoadShedding);
        }
        Ok(Admitted::Fetch(fetch))
    }

    fn refuse_expired(&mut self) {
        for arrival in std::mem::take(&mut self.lobby.waiting) {
            if arrival.deadline <= self.cx.now {
                self.refuse(arrival.request, RefusalReason::Deadline);
            } else {
                self.lobby.waiting.push_back(arrival);
            }
        }
    }

    fn refuse(&mut self, request: RequestId, reason: RefusalReason) {
        self.cx.count_refusal(reason);
        self.answers.push((request, Err(reason.into())));
    }
}
