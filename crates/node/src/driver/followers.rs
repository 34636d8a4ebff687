//! The requests for changes that are under way.
//!
//! A batch is only lent to its follower. One whose client has stopped reading does not come for it, and would otherwise
//! keep a batch in memory for each of its watches.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use torc_protocol::RequestId;
use torc_protocol::changes::{ChangeBatch, FollowError};
use torc_protocol::time::Instant;

const MAX_WAITING: usize = 1 << 18;
const LENT_FOR: Duration = Duration::from_secs(1);

type Followed = Result<Arc<ChangeBatch>, FollowError>;

#[derive(Clone)]
pub struct Loan(Arc<Mutex<Option<Followed>>>);

impl Loan {
    /// A follower that comes too late has to ask again.
    pub fn take(self) -> Followed {
        self.0.lock().take().unwrap_or(Err(FollowError::Overloaded))
    }
}

#[derive(Default)]
pub struct Followers {
    waiting: HashMap<RequestId, oneshot::Sender<Loan>>,
    lent: VecDeque<(Instant, Loan)>,
}

impl Followers {
    /// Returns whether there is room for it.
    pub fn expect(&mut self, request: RequestId, reply: oneshot::Sender<Loan>) -> bool {
        let has_room = self.waiting.len() < MAX_WAITING;
        if has_room {
            self.waiting.insert(request, reply);
        }
        has_room
    }

    pub fn deliver(&mut self, now: Instant, request: RequestId, result: Followed) {
        let reply = self.waiting.remove(&request).expect("each request is answered once");
        let loan = Loan(Arc::new(Mutex::new(Some(result))));
        if reply.send(loan.clone()).is_ok() {
            self.lent.push_back((now, loan));
        }
    }

    pub fn recall_loans(&mut self, now: Instant) {
        while let Some((_, loan)) = self.lent.pop_front_if(|(since, _)| now - *since > LENT_FOR) {
            drop(loan.take());
        }
    }
}
