//! Bounds the memory that clients can tie up in requests that are under way and answers that are unread.
//!
//! A connection may take more only while it holds less than is still free. So one can have half of the
//! budget, and however many try, they leave a newcomer as much as each of them has.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::http::request::Parts;
use bytes::Bytes;
use torc_protocol::refusals::RefusalReason;

const BUDGET_BYTES: usize = 512 << 20;
/// A connection that holds less than this is never refused.
const ASSURED_BYTES: usize = 32 << 10;
/// What a call takes without its headers and bodies. An answer of this size is paid for already.
const CALL_BYTES: usize = 2 << 10;
/// How long the whole of a request's body may take to arrive.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the node holds too much for this connection")]
pub struct Full;

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the request took too long to arrive")]
pub struct TooSlow;

/// The memory budget of one node.
#[derive(Default)]
pub struct Budget {
    held: Arc<AtomicUsize>,
    refusals: Arc<Refusals>,
}

/// Counts the calls that the budget has ended.
#[derive(Default)]
struct Refusals {
    full: AtomicU64,
    slow: AtomicU64,
}

impl Budget {
    pub fn open_account(&self) -> Account {
        Account(Arc::new(Sums {
            by_all: self.held.clone(),
            refusals: self.refusals.clone(),
            held: 0.into(),
            standing: 0.into(),
            settled: 0.into(),
        }))
    }

    /// How many calls have been refused here, of which the protocol knows nothing.
    pub fn refusals(&self) -> [(RefusalReason, u64); 2] {
        let Refusals { full, slow } = &*self.refusals;
        [(RefusalReason::ClientMemory, full.load(Relaxed)), (RefusalReason::SlowRequest, slow.load(Relaxed))]
    }
}

/// What one connection has taken from the [`Budget`].
#[derive(Clone)]
pub struct Account(Arc<Sums>);

struct Sums {
    by_all: Arc<AtomicUsize>,
    refusals: Arc<Refusals>,
    held: AtomicUsize,
    /// The part of `held` that streams keep for as long as they last.
    standing: AtomicUsize,
    settled: AtomicUsize,
}

impl Account {
    pub fn begin_call(&self, head: &Parts) -> Result<Charge, Full> {
        let headers = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
        let target = head.uri.path_and_query().map_or(0, |target| target.as_str().len());
        let mut charge = self.charge_nothing();
        charge.add(CALL_BYTES + target + headers.sum::<usize>()).map(|()| charge)
    }

    pub(crate) fn charge_nothing(&self) -> Charge {
        Charge { account: self.clone(), bytes: 0, standing: 0 }
    }

    /// Waits for a request's body, but no longer than it may hold its memory.
    pub(crate) async fn await_body<T>(&self, body: impl Future<Output = T>) -> Result<T, TooSlow> {
        tokio::time::timeout(BODY_TIMEOUT, body).await.map_err(|_| {
            self.0.refusals.slow.fetch_add(1, Relaxed);
            TooSlow
        })
    }

    /// Returns once the connection has held memory for all of `time_limit` without finishing a call.
    pub async fn stalls_for(&self, time_limit: Duration) {
        loop {
            let is_holding = self.0.held.load(Relaxed) > self.0.standing.load(Relaxed);
            let settled = self.0.settled.load(Relaxed);
            tokio::time::sleep(time_limit).await;
            if is_holding && self.0.settled.load(Relaxed) == settled {
                return;
            }
        }
    }
}

/// What one call has taken from its connection's [`Account`]. It is given back when this is dropped.
pub struct Charge {
    account: Account,
    bytes: usize,
    standing: usize,
}

impl Charge {
    /// Size alone is no reason to refuse, so even the largest answer can be given.
    pub fn add(&mut self, bytes: usize) -> Result<(), Full> {
        let Sums { by_all, held, refusals, .. } = &*self.account.0;
        if held.load(Relaxed) >= ASSURED_BYTES.max(BUDGET_BYTES.saturating_sub(by_all.load(Relaxed))) {
            refusals.full.fetch_add(1, Relaxed);
            return Err(Full);
        }
        by_all.fetch_add(bytes, Relaxed);
        held.fetch_add(bytes, Relaxed);
        self.bytes += bytes;
        Ok(())
    }

    /// For a stream, which may be silent for hours without having stalled.
    pub(crate) fn standing(mut self) -> Self {
        self.account.0.standing.fetch_add(self.bytes - self.standing, Relaxed);
        self.standing = self.bytes;
        self
    }

    /// Ties the charge to `answer`, so that it lasts until the last byte has been written.
    pub fn until_sent(mut self, answer: impl AsRef<[u8]> + Send + 'static) -> Result<Bytes, Full> {
        struct Unsent<A>(A, #[expect(dead_code, reason = "kept until it is dropped")] Charge);
        impl<A: AsRef<[u8]>> AsRef<[u8]> for Unsent<A> {
            fn as_ref(&self) -> &[u8] {
                self.0.as_ref()
            }
        }
        if answer.as_ref().len() > CALL_BYTES {
            self.add(answer.as_ref().len())?;
        }
        Ok(Bytes::from_owner(Unsent(answer, self)))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let Sums { by_all, held, standing, settled, .. } = &*self.account.0;
        by_all.fetch_sub(self.bytes, Relaxed);
        held.fetch_sub(self.bytes, Relaxed);
        standing.fetch_sub(self.standing, Relaxed);
        settled.fetch_add(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use axum::http::Request;
    use tokio::time::timeout;

    use super::*;

    fn call(account: &Account) -> Result<Charge, Full> {
        account.begin_call(&Request::new(()).into_parts().0)
    }

    fn hoard(account: &Account) -> Charge {
        let mut charge = call(account).unwrap();
        while charge.add(16 << 10).is_ok() {}
        charge
    }

    #[test]
    fn hoarders_leave_room_for_others_and_give_all_back() {
        let budget = Budget::default();
        let hoards: Vec<_> = (0..100).map(|_| hoard(&budget.open_account())).collect();
        assert_eq!(hoards[0].bytes >> 20, BUDGET_BYTES >> 21);
        assert!(budget.held.load(Relaxed) < BUDGET_BYTES + 100 * 2 * ASSURED_BYTES);

        assert!(budget.refusals().contains(&(RefusalReason::ClientMemory, 100)));

        let answer = call(&budget.open_account()).unwrap().until_sent(vec![0; 1 << 20]).unwrap();
        drop(hoards);
        assert!(budget.held.load(Relaxed) > answer.len());
        drop(answer);
        assert_eq!(budget.held.load(Relaxed), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_never_arrives_is_refused_and_counted() {
        let budget = Budget::default();
        assert!(budget.open_account().await_body(std::future::pending::<()>()).await.is_err());
        assert!(budget.refusals().contains(&(RefusalReason::SlowRequest, 1)));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_connection_that_holds_memory_can_stall() {
        let account = Budget::default().open_account();
        let stalls = async || timeout(10 * BODY_TIMEOUT, account.stalls_for(BODY_TIMEOUT)).await.is_ok();
        assert!(!stalls().await);
        let _stream = call(&account).unwrap().standing();
        assert!(!stalls().await);
        let _held = call(&account);
        assert!(stalls().await);
    }
}
