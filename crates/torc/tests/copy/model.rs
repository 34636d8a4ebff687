//! Random writers that keep an exact record of what they commit, so that the data at any revision is known
//! without asking the ring.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::timeout;
use torc_etcd_api::pb;
use torc_etcd_api::pb::compare::{CompareTarget, TargetUnion};

use crate::copy::Contents;
use crate::support::TIMEOUT;
use crate::support::client::{Client, Request, Transport, branch, entries_of, put, revision_of};
use crate::support::fleet::eventually;

const KEYS_PER_PREFIX: u32 = 6000;
const WRITERS: usize = 3;
const WRITES_PER_TRANSACTION: usize = 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// The new value of each key that was written; none if it was deleted.
type Writes = BTreeMap<Bytes, Option<Bytes>>;

#[derive(Clone, Default)]
pub struct Model(Arc<Mutex<Vec<(i64, Writes)>>>);

impl Model {
    /// It is complete only for writers that have been stopped.
    pub fn at(&self, revision: i64) -> Contents {
        let mut commits = self.0.lock().unwrap().clone();
        commits.retain(|(committed_at, _)| *committed_at <= revision);
        commits.sort_by_key(|(committed_at, _)| *committed_at);
        let mut contents = Contents::new();
        for (key, value) in commits.into_iter().flat_map(|(_, writes)| writes) {
            match value {
                Some(value) => contents.insert(key, value),
                None => contents.remove(&key),
            };
        }
        contents
    }

    pub fn last_revision(&self) -> i64 {
        self.0.lock().unwrap().iter().map(|&(revision, _)| revision).max().unwrap()
    }

    pub fn first_revision_after(&self, after: i64) -> i64 {
        self.0.lock().unwrap().iter().map(|&(revision, _)| revision).filter(|&it| it > after).min().unwrap()
    }

    pub async fn await_more_commits(&self, more: usize) {
        let commits = || self.0.lock().unwrap().len();
        let goal = commits() + more;
        eventually(async || (commits() >= goal).then_some(()).ok_or("the writers are stuck".into())).await;
    }

    /// Each of their transactions puts and deletes keys under all of the `prefixes`.
    pub fn start_writers(&self, nodes: &[SocketAddr], prefixes: &'static [&'static str]) -> Writers {
        let must_stop = Arc::new(AtomicBool::new(false));
        let mut tasks = JoinSet::new();
        for _ in 0..WRITERS {
            let clients = nodes.iter().copied().map(Client::new).collect();
            tasks.spawn(self.clone().keep_writing(clients, prefixes, must_stop.clone()));
        }
        Writers { must_stop, tasks }
    }

    async fn keep_writing(self, clients: Vec<Client>, prefixes: &[&str], must_stop: Arc<AtomicBool>) {
        let guard = Bytes::from(format!("writer/{:016x}", rand::random::<u64>()));
        let mut revision = 0;
        while !must_stop.load(Ordering::Relaxed) {
            let mut writes = random_writes(prefixes);
            writes.insert(guard.clone(), Some(Bytes::new()));
            revision = commit_once(&clients, &guard, revision, &writes).await;
            self.0.lock().unwrap().push((revision, writes));
        }
    }
}

pub struct Writers {
    must_stop: Arc<AtomicBool>,
    tasks: JoinSet<()>,
}

impl Writers {
    /// Returns once the outcome of each of their transactions is known.
    pub async fn stop(self) {
        self.must_stop.store(true, Ordering::Relaxed);
        self.tasks.join_all().await;
    }
}

fn random_writes(prefixes: &[&str]) -> Writes {
    let mut writes = Writes::new();
    for _ in 0..WRITES_PER_TRANSACTION {
        let prefix = prefixes.choose(&mut rand::rng()).unwrap();
        // The bare prefix is a key too, and lies right on the border of a range.
        let key = match rand::random_range(0..KEYS_PER_PREFIX) {
            0..30 => (*prefix).to_owned(),
            number => format!("{prefix}{number}"),
        };
        let value = Bytes::from_iter(rand::random_iter().take(rand::random_range(0..4000)));
        writes.insert(key.into(), rand::random_bool(0.8).then_some(value));
    }
    writes
}

/// Repeats the transaction until it is answered, and gives its revision. Nobody else writes the `guard`.
async fn commit_once(clients: &[Client], guard: &Bytes, guard_revision: i64, writes: &Writes) -> i64 {
    let unchanged = pb::Compare {
        key: guard.clone(),
        target: CompareTarget::Mod.into(),
        target_union: Some(TargetUnion::ModRevision(guard_revision)),
        ..Default::default()
    };
    let write = |(key, value)| match value {
        Some(value) => put(key, value),
        None => Request::RequestDeleteRange(pb::DeleteRangeRequest { key, ..Default::default() }),
    };
    let read_guard = Request::RequestRange(pb::RangeRequest { key: guard.clone(), ..Default::default() });
    let txn = Request::RequestTxn(pb::TxnRequest {
        compare: vec![unchanged],
        success: branch(writes.clone().into_iter().map(write)),
        failure: branch([read_guard]),
        unchanged_since: 0,
    });
    let began = Instant::now();
    loop {
        assert!(began.elapsed() < TIMEOUT, "a write was never answered");
        let client = &clients[rand::random_range(0..clients.len())];
        let Ok(Ok(answer)) = timeout(CALL_TIMEOUT, client.call(Transport::Grpc, &txn)).await else {
            continue;
        };
        if answer["succeeded"] == true {
            return revision_of(&answer);
        }
        return entries_of(&answer["responses"][0]["response_range"])[0].mod_revision;
    }
}
