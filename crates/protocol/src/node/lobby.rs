//! Lets clients' requests in, has them wait a moment, or refuses them before anything is spent on them.
//!
//! Waiting serves a burst, and a client that keeps a fixed number of requests open. But once it has been in
//! vain, the ring is offered more than it will ever catch up on, and waiting would only make every answer late.

use std::collections::VecDeque;
use std::time::Duration;

use super::Node;
use super::tasks::Task;
use crate::api::{Refusal, Transaction};
use crate::client::{Fetch, Operation};
use crate::runtime::RequestId;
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

#[derive(Debug, Default)]
pub(super) struct Lobby {
    waiting: VecDeque<Arrival>,
    flooded_until: Instant,
}

impl Lobby {
    pub fn next_due(&self) -> Instant {
        self.waiting.front().map_or(Instant::NEVER, |first| first.waits_until)
    }
}

impl Node {
    pub fn submit(&mut self, now: Instant, request: RequestId, transaction: Transaction, timeout: Duration) {
        self.cx.now = now;
        self.cx.pressure.note_input(now);
        self.cx.backlog.begin(now, request);
        if self.cx.backlog.len() - self.answers.len() > self.cx.tuning.max_requests {
            return self.answers.push((request, Err(Refusal::Overloaded)));
        }
        let (deadline, waits_until) = (now + timeout, now + LONGEST_WAIT.min(timeout));
        self.lobby.waiting.push_back(Arrival { request, transaction, deadline, waits_until });
    }

    /// Runs at the end of a turn, so that readers of one key who came in it can share their work.
    pub(super) fn let_requests_in(&mut self) {
        let Self { cx, lobby, answers, tasks, .. } = self;
        let mut fetches = Vec::new();
        while let Some(first) = lobby.waiting.front() {
            let open = cx.backlog.len() - answers.len() - lobby.waiting.len();
            let has_room = cx.admission.admits(cx.now, open.saturating_sub(cx.backlog.stuck()));
            let is_flooded = cx.now < lobby.flooded_until;
            let may_wait = cx.now < first.waits_until && !is_flooded;
            let Some(Arrival { request, transaction, deadline, .. }) =
                lobby.waiting.pop_front_if(|_| has_room || !may_wait)
            else {
                break;
            };
            if !has_room && !is_flooded {
                lobby.flooded_until = cx.now + FLOOD_LASTS;
            }
            if !has_room {
                answers.push((request, Err(Refusal::Overloaded)));
            } else if self.farewell_beats > 1 || cx.is_stopping || cx.is_backed_up(transaction.ranges()) {
                // A node that is cut off must not pass for a busy one, or its clients would stay.
                answers.push((request, Err(Refusal::Unavailable)));
            } else if let Some(fetch) = Fetch::of(request, &transaction, deadline) {
                match open > 0 && cx.sheds(transaction.ranges()) {
                    true => answers.push((request, Err(Refusal::Overloaded))),
                    false => fetches.push(fetch),
                }
            } else {
                match Operation::admit(cx, request, transaction, deadline, open == 0) {
                    Ok(operation) => _ = tasks.spawn(Task::Operation(Box::new(operation))),
                    Err(refusal) => answers.push((request, Err(refusal))),
                }
            }
        }
        Fetch::share(cx, &mut fetches);
        fetches.into_iter().for_each(|fetch| _ = tasks.spawn(Task::Fetch(fetch)));
    }
}
