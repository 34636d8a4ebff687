//! The requests for changes that are under way.
//!
//! A batch is only lent to its follower. One whose client has stopped reading does not come for it, and would otherwise
//! keep a batch in memory for each of its watches.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use torc_protocol::RequestId;
use torc_protocol::changes::{ChangeBatch, FollowError};
use torc_protocol::time::Instant;

const MAX_WAITING: usize = 1 << 18;
const LENT_FOR: Duration = Duration::from_secs(1);
const MAX_LENT_BYTES: usize = 64 << 20;
/// A batch of no more than this is given for good. Otherwise a quiet watch could starve beside a busy one that is read slowly.
const GIVEN_BYTES: usize = 1 << 10;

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
    lent: VecDeque<Lent>,
    lent_bytes: usize,
    /// The batch that was lent last. Its bytes count for the last of the followers that get it in a row.
    last_batch: Weak<ChangeBatch>,
}

struct Lent {
    loan: Loan,
    since: Instant,
    bytes: usize,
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
        let is_given = |batch: &ChangeBatch| {
            size_of_val(&batch.changes[..]) <= GIVEN_BYTES && batch.weight() <= GIVEN_BYTES
        };
        let batch = result.as_ref().ok().filter(|batch| !is_given(batch)).cloned();
        let loan = Loan(Arc::new(Mutex::new(Some(result))));
        if reply.send(loan.clone()).is_ok()
            && let Some(batch) = batch
        {
            let bytes = match self.lent.back_mut() {
                Some(last) if self.last_batch.as_ptr() == Arc::as_ptr(&batch) => {
                    std::mem::take(&mut last.bytes)
                }
                _ => {
                    let bytes = batch.weight();
                    self.lent_bytes += bytes;
                    bytes
                }
            };
            self.last_batch = Arc::downgrade(&batch);
            self.lent.push_back(Lent { loan, since: now, bytes });
        }
    }

    /// The latest loan keeps its whole time, however large it is.
    pub fn recall_loans(&mut self, now: Instant) {
        let latest_bytes = self.lent.back().map_or(0, |latest| latest.bytes);
        while let Some(oldest) = self.lent.pop_front_if(|oldest| {
            now - oldest.since > LENT_FOR || self.lent_bytes - latest_bytes > MAX_LENT_BYTES
        }) {
            self.lent_bytes -= oldest.bytes;
            drop(oldest.loan.take());
        }
    }
}

#[cfg(test)]
mod tests {
    use torc_protocol::api::Entry;
    use torc_protocol::changes::KeyChange;
    use torc_protocol::keys::Value;
    use torc_protocol::time::Timestamp;

    use super::*;

    fn batch_of(value: &Value) -> Arc<ChangeBatch> {
        let (at, value, lease) = (Timestamp(1), value.clone(), Default::default());
        let entry = Entry { key: "k".into(), value, created: at, modified: at, generation: 1, lease };
        let changes = vec![KeyChange { entry, previous: None, end: None }];
        Arc::new(ChangeBatch::new(Timestamp::ZERO, at, changes))
    }

    /// Lends each batch in a turn of its own, to a follower that does not come for it until the last has been lent.
    fn count_kept(batches: impl Iterator<Item = Arc<ChangeBatch>>, then: Duration) -> usize {
        let (mut followers, now) = (Followers::default(), Instant::default());
        let mut loans = Vec::new();
        for (request, batch) in (0..).map(RequestId).zip(batches) {
            let (reply, mut lent) = oneshot::channel();
            assert!(followers.expect(request, reply));
            followers.deliver(now, request, Ok(batch));
            followers.recall_loans(now);
            loans.push(lent.try_recv().unwrap());
        }
        followers.recall_loans(now + then);
        loans.into_iter().filter_map(|loan| loan.take().ok()).count()
    }

    #[test]
    fn batches_that_nobody_comes_for_keep_to_their_budget() {
        let value = Value::from(vec![0; MAX_LENT_BYTES / 64]);
        assert_eq!(count_kept((0..1000).map(|_| batch_of(&value)), Duration::ZERO), 64);
        assert_eq!(count_kept((0..1000).map(|_| batch_of(&value)), 2 * LENT_FOR), 0);
    }

    #[test]
    fn a_tiny_batch_waits_for_its_follower() {
        assert_eq!(count_kept((0..10).map(|_| batch_of(&Value::new())), 2 * LENT_FOR), 10);
    }

    #[test]
    fn a_batch_counts_once_for_all_who_share_it() {
        let batch = batch_of(&vec![0; MAX_LENT_BYTES / 64].into());
        assert_eq!(count_kept((0..1000).map(|_| batch.clone()), Duration::ZERO), 1000);
    }
}
