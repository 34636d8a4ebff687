//! Which streams of renewals put off the end of every lease, in front of a make-believe ring on a paused clock.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use tokio::time::sleep;
use torc_protocol::api::{Answer, Effect, Entry, Operation, Outcome, Page, Transaction};
use torc_protocol::changes::{ChangeBatch, Follow, FollowError};
use torc_protocol::reserved::RENEWAL_BACKLOG;
use torc_protocol::time::Timestamp;

use crate::backend::{Backend, Executed, Identity, Overview};
use crate::keep_alive::{fresh_backlog, keep_alive};
use crate::memory::Budget;
use crate::pb::LeaseKeepAliveRequest;
use crate::rights::Rights;
use crate::streaming::Streaming;

/// A stream thus gets about 5,000 different leases renewed in a second.
const CALL_TAKES: Duration = Duration::from_millis(130);

/// Every lease exists with this TTL, or none if it is zero.
#[derive(Clone)]
struct Ring {
    ttl: u8,
    rights: Arc<Rights>,
    reports: Arc<AtomicUsize>,
}

impl Backend for Ring {
    async fn execute(&self, transaction: Transaction, _: Duration) -> Executed {
        sleep(CALL_TAKES).await;
        let (timestamp, mut effects) = (Timestamp(1000), Vec::new());
        for operation in &transaction.then {
            match operation {
                Operation::Put { key, .. } if key == RENEWAL_BACKLOG => {
                    _ = self.reports.fetch_add(1, Relaxed)
                }
                Operation::Read(read) => {
                    // A TTL and no owner, as a lease's row has them.
                    let (key, value) = (read.range.start.clone(), vec![self.ttl, 0].into());
                    let (created, modified, lease) = (timestamp, timestamp, Default::default());
                    let row = Entry { key, value, created, modified, generation: 1, lease };
                    let entries = Vec::from_iter((self.ttl > 0).then_some(row));
                    effects.push(Effect::Read(Page { entries, ..Page::default() }));
                }
                _ => {}
            }
        }
        Executed::untraced(Ok(Answer { timestamp, outcome: Outcome { conditions_held: true, effects } }))
    }

    async fn follow(&self, _: Follow, _: Duration) -> Result<Arc<ChangeBatch>, FollowError> {
        unreachable!("no test watches")
    }

    async fn compact(&self, _: Timestamp, _: Duration) -> Executed {
        unreachable!("no test compacts")
    }

    async fn compaction_above(&self, _: Timestamp) -> Option<Timestamp> {
        None
    }

    fn rights(&self) -> &Rights {
        &self.rights
    }

    fn identity(&self) -> Identity {
        Identity { ring: 1, node: 1, term: 1 }
    }

    async fn overview(&self) -> Overview {
        Overview::default()
    }
}

/// How often a backlog is reported if a client sends these at once, and pauses after every hundredth answer.
async fn reports(ttl: u8, ids: Vec<i64>, pause: Duration) -> usize {
    let _turn = fresh_backlog().await;
    let ring = Ring { ttl, rights: Rights::everything().into(), reports: Arc::default() };
    let (backend, account, expected) = (ring.clone(), Budget::default().open_account(), ids.len());
    let requests = stream::iter(ids).map(|id| Ok(LeaseKeepAliveRequest { id })).boxed();
    let mut answers = keep_alive(Streaming { backend, account, requires_leader: false, requests }).boxed();
    for number in 1..=expected {
        assert_eq!(answers.next().await.unwrap().unwrap().ttl, i64::from(ttl));
        if number % 100 == 0 && !pause.is_zero() {
            sleep(pause).await;
        }
    }
    assert!(answers.next().await.is_none());
    sleep(2 * CALL_TAKES).await;
    ring.reports.load(Relaxed)
}

fn passes(count: usize, leases: i64) -> Vec<i64> {
    Vec::from_iter(1..=leases).repeat(count)
}

#[tokio::test(start_paused = true)]
async fn renewals_that_wait_for_a_quarter_of_their_time_put_off_expiry() {
    assert!(reports(8, passes(1, 20_000), Duration::ZERO).await > 0);
}

#[tokio::test(start_paused = true)]
async fn so_do_those_that_wait_unread_beyond_a_full_queue() {
    assert!(reports(127, passes(1, 200_000), Duration::ZERO).await > 0);
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_renewals_that_are_in_no_danger_keeps_no_other_lease() {
    assert_eq!(reports(60, passes(1, 20_000), Duration::ZERO).await, 0);
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_client_that_renews_in_a_loop() {
    assert_eq!(reports(8, passes(200, 1000), Duration::ZERO).await, 0);
}

#[tokio::test(start_paused = true)]
async fn nor_one_that_names_leases_which_do_not_exist() {
    assert_eq!(reports(0, passes(1, 20_000), Duration::ZERO).await, 0);
}

#[tokio::test(start_paused = true)]
async fn nor_one_that_is_slow_to_read_its_answers() {
    assert_eq!(reports(8, passes(10, 3000), Duration::from_millis(100)).await, 0);
}
