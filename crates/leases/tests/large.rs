//! How a lease with many long keys is ended, on a ring that gets through only so many bytes a second.

use std::collections::BTreeSet;
use std::slice;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::FutureExt;
use torc_leases::{Call, Error, Host};
use torc_protocol::api::{
    Answer, Detail, Effect, Entry, LeaseId, Operation, Outcome, Page, Read, Refusal, Transaction, Upkeep,
};
use torc_protocol::keys::{Key, KeyRange, Value};
use torc_protocol::reserved::{CLIENT_KEYS, RENEWALS};
use torc_protocol::time::{Instant, Timestamp};

const LEASE: LeaseId = LeaseId(1);
const BYTES_PER_MICROSECOND: usize = 8;
const MAX_COMMIT_BYTES: usize = 24 << 20;

/// Has only the rows of one closed lease, and a key for each attachment.
struct SlowRing(Mutex<State>);

struct State {
    rows: BTreeSet<Key>,
    now: Instant,
    commits: usize,
    claims: usize,
}

impl SlowRing {
    fn with_keys(count: usize, length: usize) -> Self {
        let closed = [RENEWALS, &[0; 8], &LEASE.0.to_be_bytes()].concat().into();
        let attachments = (0..count).map(|number| LEASE.attachment(format!("{number:0length$}").as_bytes()));
        let rows = attachments.chain([closed]).collect();
        Self(Mutex::new(State { rows, now: Instant::default(), commits: 0, claims: 0 }))
    }

    /// Any call that finds the lease closed deletes its keys. Returns the number of commits that have deleted any.
    fn end_lease(self) -> usize {
        let find = || Call::new(&self, Duration::from_secs(10)).find(LEASE).now_or_never().unwrap();
        assert!((0..20).any(|_| matches!(find(), Err(Error::NotFound { .. }))), "the lease never ends");
        let state = self.0.into_inner().unwrap();
        assert_eq!(state.rows.len(), 0);
        state.commits
    }
}

impl State {
    fn read(&self, read: &Read) -> Page {
        let (created, modified) = (Timestamp(1), Timestamp(1));
        // This is a closed lease's time left, and means nothing in the other rows.
        let value = Value::from_static(&[0, 0]);
        let entry = |key: &Key| {
            let (key, value) = (key.clone(), value.clone());
            Entry { key, value, created, modified, generation: 1, lease: LEASE }
        };
        let attached = read.range.only_key().filter(|key| self.rows.contains(&LEASE.attachment(key)));
        let rows = self.rows.range(read.range.start.clone()..).take_while(|key| read.range.contains(key));
        let mut rows = rows.chain(attached);
        if read.detail == Detail::Count {
            return Page { count: rows.count() as u64, ..Page::default() };
        }
        let entries = rows.by_ref().take(read.limit.unwrap_or(usize::MAX)).map(entry).collect();
        Page { entries, more: rows.next().is_some(), count: 0 }
    }
}

impl Host for SlowRing {
    async fn execute(&self, transaction: Transaction, timeout: Duration) -> Result<Answer, Refusal> {
        let mut state = self.0.lock().unwrap();
        let (mut effects, mut doomed, mut bytes) = (Vec::new(), Vec::new(), 0);
        let weigh = |page: &Page| page.entries.iter().map(|entry| entry.key.len() + 23).sum::<usize>();
        for operation in &transaction.then {
            match operation {
                Operation::Read(read) => {
                    let page = state.read(read);
                    bytes += weigh(&page);
                    effects.push(Effect::Read(page));
                }
                Operation::Delete { range } if !CLIENT_KEYS.covers(range) => {
                    let page = state.read(&Read::of(range.clone()));
                    // A commit reads and writes both the row and the key that it stands for.
                    bytes += 4 * weigh(&page);
                    doomed.extend(page.entries);
                }
                Operation::Put { .. } => state.claims += 1,
                _ => {}
            }
        }
        let needed = Duration::from_micros((bytes / BYTES_PER_MICROSECOND) as u64);
        state.now = state.now + needed.min(timeout);
        if needed > timeout {
            return Err(Refusal::Unavailable);
        }
        if !doomed.is_empty() && bytes > MAX_COMMIT_BYTES {
            return Err(Refusal::TooLarge);
        }
        state.commits += usize::from(doomed.iter().any(|row| LEASE.attachments().contains(&row.key)));
        doomed.iter().for_each(|entry| _ = state.rows.remove(&entry.key));
        Ok(Answer { timestamp: Timestamp(2), outcome: Outcome { conditions_held: true, effects } })
    }

    async fn upkeep(&self, upkeep: Upkeep, _: Duration) -> Result<Answer, Refusal> {
        assert!(
            matches!(upkeep, Upkeep::AskGivenUp(_) | Upkeep::AskLost(_) | Upkeep::Shield { .. }),
            "only clients call"
        );
        Ok(Answer::empty_at(Timestamp::ZERO))
    }

    fn now(&self) -> Instant {
        self.0.lock().unwrap().now
    }

    async fn sleep(&self, span: Duration) {
        let mut state = self.0.lock().unwrap();
        state.now = state.now + span;
    }

    fn random(&self) -> u64 {
        0
    }
}

/// No put can make such a lease, but an earlier version may have stored one.
#[test]
fn a_lease_with_thousands_of_long_keys_ends() {
    assert!(SlowRing::with_keys(5000, 4000).end_lease() > 1);
}

#[test]
fn a_hasty_call_leaves_a_large_lease_to_others() {
    let ring = SlowRing::with_keys(8000, 100);
    let found = Call::new(&ring, Duration::from_millis(300)).find(LEASE).now_or_never().unwrap();
    assert_eq!(found.unwrap_err(), Refusal::Unavailable.into());
    let put = Operation::Update { key: "k".into(), value: None, lease: Some(LEASE) }.into();
    let refusal = Call::new(&ring, Duration::from_secs(10)).refusal_for_missing_lease(&put).now_or_never();
    assert_eq!(refusal, Some(Refusal::Unavailable));
    assert_eq!(ring.0.into_inner().unwrap().claims, 0);
}

/// A client sees only the keys of its prefixes, which need not be the first.
#[test]
fn a_closed_lease_is_listed_for_those_who_may_read_one_of_its_keys() {
    let ring = SlowRing::with_keys(10, 1);
    for (keys, listed) in [(KeyRange::new("5", "6"), 1), (KeyRange::new("a", "b"), 0), (KeyRange::ALL, 1)] {
        let call = Call::new(&ring, Duration::from_secs(10));
        let (leases, _) = call.list(&[keys.clone(), keys.clone()]).now_or_never().unwrap().unwrap();
        assert_eq!(leases.iter().filter(|lease| lease.is_owned_by(slice::from_ref(&keys))).count(), listed);
    }
}

/// An open bug of the leases that an earlier version has stored: they exceed what one commit may carry.
#[test]
#[should_panic(expected = "the keys go in several transactions")]
fn thousands_of_long_keys_go_together() {
    assert!(SlowRing::with_keys(5000, 4000).end_lease() == 1, "the keys go in several transactions");
}

#[test]
fn the_keys_go_together_up_to_the_stated_limit() {
    assert_eq!(SlowRing::with_keys(10_000, 500).end_lease(), 1);
    assert_eq!(SlowRing::with_keys(1000, 4000).end_lease(), 1);
    assert_eq!(SlowRing::with_keys(10_001, 10).end_lease(), 2);
}
