//! What becomes of a waiter's key when one of the calls that share it is given up.

use std::time::Duration;

use etcd_client::{
    Client, Compare, CompareOp, Error, GetOptions, LeaseTimeToLiveOptions, LockOptions, PutOptions,
    SortOrder, SortTarget, Txn, TxnOp, TxnOpResponse,
};
use nix::sys::signal::Signal;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::leases::connect;
use crate::leases::locks::lock;
use crate::support::fleet::{Fleet, eventually};

/// Longer than a withdrawal waits for other calls to claim the key again.
const UNTIL_WITHDRAWN: Duration = Duration::from_secs(7);

/// How often a test looks at a key that is to stay. It is ample for a withdrawal on a busy machine.
const LOOKS: usize = 600;

type Call = JoinHandle<Result<Vec<u8>, Error>>;

/// A lock that is held, and the lease of a client that is going to wait for it.
struct Queue {
    fleet: Fleet,
    client: Client,
    held: Vec<u8>,
    lease: i64,
    key: String,
}

impl Queue {
    async fn new() -> Self {
        let fleet = Fleet::found(5).await;
        let mut client = connect(fleet.nodes[0].client).await;
        let holders = client.lease_grant(600, None).await.unwrap().id();
        let held = client.lock("job", Some(LockOptions::new().with_lease(holders))).await.unwrap();
        let lease = client.lease_grant(600, None).await.unwrap().id();
        Self { fleet, client, held: held.key().to_vec(), lease, key: format!("job/{lease:x}") }
    }

    /// Returns once the call has joined. Only a new value shows that of a later call, so it is a `Campaign`.
    async fn call(&mut self, node: usize) -> Call {
        let version = self.version().await;
        let mut client = connect(self.fleet.nodes[node].client).await;
        let lease = self.lease;
        let call = tokio::spawn(async move {
            if version == 0 {
                return lock(client, lease).await;
            }
            Ok(client.campaign("job", version.to_string(), lease).await?.leader().unwrap().key().to_vec())
        });
        self.await_version(version + 1).await;
        call
    }

    /// Of the waiter's key, or zero if it is absent. It lists the queue, as an onlooker does.
    async fn version(&mut self) -> i64 {
        self.version_in("job/", GetOptions::new().with_prefix()).await
    }

    async fn version_in(&mut self, start: &str, options: GetOptions) -> i64 {
        let read = async || self.client.get(start, Some(options.clone())).await.map_err(|it| it.to_string());
        let found = eventually(read).await;
        found.kvs().iter().find(|key| key.key() == self.key.as_bytes()).map_or(0, |key| key.version())
    }

    async fn assert_key_stays(&mut self, otherwise: &str) {
        for _ in 0..LOOKS {
            assert_ne!(self.version().await, 0, "{otherwise}");
            sleep(Duration::from_millis(100)).await;
        }
    }

    async fn await_version(&mut self, expected: i64) {
        eventually(async || match self.version().await {
            version if version == expected => Ok(()),
            version => Err(format!("the waiter's key has version {version}, and not {expected}")),
        })
        .await;
    }

    async fn unlock(&mut self) {
        eventually(async || self.client.unlock(&*self.held).await.map_err(|error| error.to_string())).await;
    }

    fn signal(&self, nodes: impl IntoIterator<Item = usize>, signal: Signal) {
        nodes.into_iter().for_each(|node| self.fleet.nodes[node].signal(signal));
    }
}

/// The call that puts the key last may be the one that the client sent first, and has given up.
#[tokio::test]
async fn a_call_keeps_its_place_when_a_later_one_with_its_lease_is_given_up() {
    let mut queue = Queue::new().await;
    let repeated = queue.call(0).await;
    queue.call(1).await.abort();
    sleep(UNTIL_WITHDRAWN).await;
    assert_eq!(queue.version().await, 2, "the waiter has lost its place");
    queue.unlock().await;
    assert_eq!(repeated.await.unwrap().unwrap(), queue.key.as_bytes());
}

#[tokio::test]
async fn a_late_withdrawal_leaves_the_key_of_a_holder() {
    let mut queue = Queue::new().await;
    let repeated = queue.call(0).await;
    let given_up = queue.call(1).await;
    // By now the second call has seen that somebody is ahead.
    sleep(Duration::from_millis(500)).await;
    queue.signal([1], Signal::SIGSTOP);
    given_up.abort();
    queue.unlock().await;
    repeated.await.unwrap().unwrap();
    queue.signal([1], Signal::SIGCONT);
    sleep(UNTIL_WITHDRAWN).await;
    assert_eq!(queue.version().await, 2, "the holder's key is gone");
}

#[tokio::test]
async fn a_repeated_lock_claims_the_key_without_writing_it() {
    let mut queue = Queue::new().await;
    let given_up = queue.call(1).await;
    queue.signal([1], Signal::SIGSTOP);
    given_up.abort();
    queue.unlock().await;
    eventually(async || lock(queue.client.clone(), queue.lease).await.map_err(|it| it.to_string())).await;
    queue.signal([1], Signal::SIGCONT);
    sleep(UNTIL_WITHDRAWN).await;
    assert_eq!(queue.version().await, 1, "the holder's key is gone, or was written again");
}

/// Go's mutex and election send such a transaction, and from then on look only at the keys ahead.
#[tokio::test]
async fn a_key_that_a_library_has_adopted_is_not_withdrawn() {
    let mut queue = Queue::new().await;
    let given_up = queue.call(1).await;
    let key = queue.key.clone();
    let create = TxnOp::put(&*key, "", Some(PutOptions::new().with_lease(queue.lease)));
    let recipe = Txn::new()
        .when([Compare::create_revision(&*key, CompareOp::Equal, 0)])
        .and_then([create])
        .or_else([TxnOp::get(&*key, None), TxnOp::get("job/", Some(GetOptions::new().with_prefix()))]);
    let adopted = queue.client.txn(recipe).await.unwrap();
    assert_eq!((adopted.succeeded(), adopted.op_responses().len()), (false, 2));
    given_up.abort();
    queue.call(2).await.abort();
    sleep(UNTIL_WITHDRAWN).await;
    assert_eq!(queue.version().await, 2, "the library's key is gone");
}

#[tokio::test]
async fn a_call_that_is_cancelled_during_a_long_outage_leaves_the_queue_afterwards() {
    let mut queue = Queue::new().await;
    let cancelled = queue.call(0).await;
    queue.signal(1..5, Signal::SIGSTOP);
    cancelled.abort();
    // Longer than one transaction is given.
    sleep(Duration::from_secs(12)).await;
    queue.signal(1..5, Signal::SIGCONT);
    // The node turns clients away until it has heard its peers again.
    let health = format!("http://{}/health", queue.fleet[0].client);
    eventually(async || reqwest::get(&health).await.unwrap().error_for_status().map_err(|it| it.to_string()))
        .await;
    queue.unlock().await;
    queue.await_version(0).await;
}

#[tokio::test]
async fn a_cancelled_call_leaves_the_queue_although_an_earlier_one_has_died_with_its_node() {
    let mut queue = Queue::new().await;
    let lost = queue.call(1).await;
    queue.fleet.kill([1]).await;
    assert!(lost.await.unwrap().is_err());
    queue.call(2).await.abort();
    queue.await_version(0).await;
}

/// The node cannot tell this call from one that has died with its node, as in the test above.
#[tokio::test]
#[should_panic(expected = "the waiter has lost its place")]
async fn a_call_that_is_cut_off_keeps_its_place_when_a_later_one_is_given_up() {
    let mut queue = Queue::new().await;
    let _waiting = queue.call(1).await;
    queue.signal([1], Signal::SIGSTOP);
    queue.call(2).await.abort();
    queue.assert_key_stays("the waiter has lost its place").await;
}

/// The recipe finds its key, and from then on looks only at the keys ahead. Its node hears late that the call which put
/// the key was given up.
#[tokio::test]
async fn a_key_that_a_recipe_has_only_read_is_not_withdrawn() {
    let mut queue = Queue::new().await;
    let given_up = queue.call(1).await;
    assert_eq!(queue.version_in(&queue.key.clone(), GetOptions::new()).await, 1);
    given_up.abort();
    queue.assert_key_stays("the recipe's key is gone").await;
}

#[tokio::test]
async fn a_key_that_a_recipe_has_read_in_a_transaction_is_not_withdrawn() {
    let mut queue = Queue::new().await;
    let given_up = queue.call(1).await;
    let nested = Txn::new().and_then([TxnOp::get("other", None), TxnOp::get(&*queue.key, None)]);
    queue.client.txn(Txn::new().and_then([TxnOp::txn(nested)])).await.unwrap();
    given_up.abort();
    sleep(UNTIL_WITHDRAWN).await;
    assert_eq!(queue.version().await, 1, "the recipe's key is gone");
}

/// Such a transaction cannot be run again, so it has to pin the key itself.
#[tokio::test]
async fn a_key_that_a_recipe_has_read_beside_a_write_is_not_withdrawn() {
    let mut queue = Queue::new().await;
    let given_up = queue.call(1).await;
    let nested = Txn::new().and_then([TxnOp::get(&*queue.key, None)]);
    let recipe = Txn::new()
        .when([Compare::version("absent", CompareOp::Greater, 0)])
        .or_else([TxnOp::put("worker", "here", None), TxnOp::txn(nested)]);
    let responses = queue.client.txn(recipe).await.unwrap().op_responses();
    let [TxnOpResponse::Put(_), TxnOpResponse::Txn(nested)] = &responses[..] else { panic!("{responses:?}") };
    assert!(matches!(&nested.op_responses()[..], [TxnOpResponse::Get(found)] if found.count() == 1));
    given_up.abort();
    sleep(UNTIL_WITHDRAWN).await;
    assert_eq!(queue.version().await, 1, "the recipe's key is gone");
}

#[tokio::test]
async fn a_key_that_is_read_and_deleted_at_once_leaves_its_lease() {
    let mut queue = Queue::new().await;
    let _waiting = queue.call(1).await;
    let read = TxnOp::txn(Txn::new().and_then([TxnOp::get(&*queue.key, None)]));
    queue.client.txn(Txn::new().and_then([TxnOp::delete(&*queue.key, None), read])).await.unwrap();
    let with_keys = Some(LeaseTimeToLiveOptions::new().with_keys());
    let lease = queue.client.lease_time_to_live(queue.lease, with_keys).await.unwrap();
    assert_eq!(lease.keys().len(), 0);
}

fn first_created() -> GetOptions {
    GetOptions::new().with_prefix().with_sort(SortTarget::Create, SortOrder::Ascend).with_limit(1)
}

fn get_first() -> TxnOp {
    TxnOp::get("job/", Some(first_created()))
}

/// Ends the holder's turn and asks who is next, while the node of that waiter has yet to hear that its call was given up.
async fn hand_over_to_cancelled_call(queue: &mut Queue, beside: TxnOp) {
    let given_up = queue.call(1).await;
    // By now the call has seen that somebody is ahead.
    sleep(Duration::from_millis(500)).await;
    queue.signal([1], Signal::SIGSTOP);
    given_up.abort();
    let recipe = Txn::new().and_then([beside, TxnOp::delete(&*queue.held, None), get_first()]);
    let send = async || queue.client.txn(recipe.clone()).await.map_err(|it| it.to_string());
    let responses = eventually(send).await.op_responses();
    let [_, _, TxnOpResponse::Get(first)] = &responses[..] else { panic!("{responses:?}") };
    assert_eq!(first.kvs()[0].key(), queue.key.as_bytes());
    queue.signal([1], Signal::SIGCONT);
}

#[tokio::test]
async fn a_key_that_has_been_shown_as_the_first_beside_a_write_is_not_withdrawn() {
    let mut queue = Queue::new().await;
    hand_over_to_cancelled_call(&mut queue, TxnOp::put("worker", "here", None)).await;
    sleep(UNTIL_WITHDRAWN).await;
    assert_eq!(queue.version().await, 1, "the first key is gone");
}

/// Has a transaction with a write ask for the first key within `filter`, which is given the revision of the holder's key. It
/// then gives the call up, and tells how many keys were shown.
async fn ask_with_filter(queue: &mut Queue, filter: fn(GetOptions, i64) -> GetOptions) -> usize {
    let given_up = queue.call(1).await;
    let held_at = queue.client.get(&*queue.held, None).await.unwrap().kvs()[0].create_revision();
    let first = TxnOp::get("job/", Some(filter(first_created(), held_at)));
    let recipe = Txn::new().and_then([TxnOp::put("worker", "here", None), first]);
    let send = async || queue.client.txn(recipe.clone()).await.map_err(|it| it.to_string());
    let responses = eventually(send).await.op_responses();
    let [_, TxnOpResponse::Get(first)] = &responses[..] else { panic!("{responses:?}") };
    assert!(first.kvs().iter().all(|shown| shown.key() == queue.key.as_bytes()));
    given_up.abort();
    first.kvs().len()
}

#[tokio::test]
async fn a_key_that_a_filter_has_shown_as_the_first_beside_a_write_is_not_withdrawn() {
    let mut queue = Queue::new().await;
    let after_the_holder = |first: GetOptions, held_at| first.with_min_create_revision(held_at + 1);
    assert_eq!(ask_with_filter(&mut queue, after_the_holder).await, 1);
    sleep(UNTIL_WITHDRAWN).await;
    assert_eq!(queue.version().await, 1, "the first key is gone");
}

#[tokio::test]
async fn a_cancelled_call_leaves_the_queue_if_the_filters_have_hidden_its_key() {
    let mut queue = Queue::new().await;
    let nobody = |first: GetOptions, held_at| {
        first.with_min_create_revision(held_at + 1).with_max_mod_revision(held_at)
    };
    assert_eq!(ask_with_filter(&mut queue, nobody).await, 0);
    queue.await_version(0).await;
}

/// Every library's waiter asks for the first key as it joins, and would be blocked by it for good.
#[tokio::test]
async fn a_cancelled_call_leaves_the_queue_although_a_joiner_has_seen_it_first() {
    let mut queue = Queue::new().await;
    let lease = queue.client.lease_grant(600, None).await.unwrap().id();
    let join = TxnOp::put(format!("job/{lease:x}"), "", Some(PutOptions::new().with_lease(lease)));
    hand_over_to_cancelled_call(&mut queue, join).await;
    queue.await_version(0).await;
}

/// The same requests may also come from a recipe that has both leases, and goes on with whichever key is first.
#[tokio::test]
#[should_panic(expected = "the first key is gone")]
async fn a_key_that_a_joiner_has_seen_first_is_not_withdrawn() {
    let mut queue = Queue::new().await;
    let lease = queue.client.lease_grant(600, None).await.unwrap().id();
    let join = TxnOp::put(format!("job/{lease:x}"), "", Some(PutOptions::new().with_lease(lease)));
    hand_over_to_cancelled_call(&mut queue, join).await;
    queue.assert_key_stays("the first key is gone").await;
}

/// Go's `ResumeElection` goes on with the key that `Leader` has shown.
#[tokio::test]
async fn a_key_that_has_been_shown_as_the_leaders_is_not_withdrawn() {
    let mut queue = Queue::new().await;
    let given_up = queue.call(1).await;
    // By now the call has seen that somebody is ahead.
    sleep(Duration::from_millis(500)).await;
    queue.signal([1], Signal::SIGSTOP);
    given_up.abort();
    queue.unlock().await;
    let leader = eventually(async || queue.client.leader("job").await.map_err(|it| it.to_string())).await;
    assert_eq!(leader.kv().unwrap().key(), queue.key.as_bytes());
    queue.signal([1], Signal::SIGCONT);
    sleep(UNTIL_WITHDRAWN).await;
    assert_eq!(queue.version().await, 1, "the leader's key is gone");
}

/// A library's waiter asks for the last key ahead of its own, and anybody may ask who leads, or read the past.
#[tokio::test]
async fn a_cancelled_call_leaves_the_queue_although_others_have_seen_its_key() {
    let mut queue = Queue::new().await;
    let cancelled = queue.call(1).await;
    let last =
        GetOptions::new().with_prefix().with_sort(SortTarget::Create, SortOrder::Descend).with_limit(1);
    assert_eq!(queue.version_in("job/", last).await, 1);
    let revision = queue.client.leader("job").await.unwrap().header().unwrap().revision();
    assert_eq!(queue.version_in(&queue.key.clone(), GetOptions::new().with_revision(revision)).await, 1);
    cancelled.abort();
    queue.await_version(0).await;
}

/// The same requests as in the test above may also come from a recipe that looks for its own key in the whole queue.
#[tokio::test]
#[should_panic(expected = "the recipe's key is gone")]
async fn a_key_that_a_recipe_has_found_in_a_listing_is_not_withdrawn() {
    let mut queue = Queue::new().await;
    let given_up = queue.call(1).await;
    assert_eq!(queue.version().await, 1);
    given_up.abort();
    queue.assert_key_stays("the recipe's key is gone").await;
}

/// The node cannot tell this client from the recipe in `a_key_that_a_recipe_has_only_read_is_not_withdrawn`.
#[tokio::test]
#[should_panic(expected = "the cancelled call is still in the queue")]
async fn a_cancelled_call_leaves_the_queue_although_its_key_was_asked_for_by_name() {
    let mut queue = Queue::new().await;
    let cancelled = queue.call(1).await;
    assert_eq!(queue.version_in(&queue.key.clone(), GetOptions::new()).await, 1);
    cancelled.abort();
    sleep(UNTIL_WITHDRAWN).await;
    assert_eq!(queue.version().await, 0, "the cancelled call is still in the queue");
}
