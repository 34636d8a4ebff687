//! What a client does for each kind of call that is timed. It has keys of its own, and checks every answer.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rand::prelude::*;
use torc_etcd_api::pb::compare::{CompareTarget, TargetUnion};
use torc_etcd_api::pb::range_request::{SortOrder, SortTarget};
use torc_etcd_api::pb::request_op::Request;
use torc_etcd_api::pb::response_op::Response;
use torc_etcd_api::{pb, prefix_range};
use torc_tls::Connector;

use super::caller::{Caller, Form, Watcher};
use crate::client::Address;

const KEYS_IN_RANGE: usize = 100;
const KEYS_IN_TRANSACTION: usize = 5;
const LEASE_SECONDS: i64 = 600;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
pub enum Kind {
    #[strum(to_string = "get")]
    Get,
    #[strum(to_string = "range of 100")]
    Range,
    #[strum(to_string = "put")]
    Put,
    #[strum(to_string = "compare-and-swap")]
    Swap,
    /// A transaction that compares one key and puts five
    #[strum(to_string = "five keys")]
    FiveKeys,
    /// From sending a put until a watcher at another endpoint has its event
    #[strum(to_string = "put to watch event")]
    Watch,
    /// Grant a lease, put a key with it, revoke it, and find the key gone
    #[strum(to_string = "lease cycle")]
    Lease,
    /// Lock and unlock as etcd's client libraries do
    #[strum(to_string = "lock and unlock")]
    Lock,
    /// The same through the Lock service
    #[strum(to_string = "Lock service")]
    LockService,
}

impl Kind {
    pub fn has_values(self) -> bool {
        !matches!(self, Self::Lock | Self::LockService)
    }
}

/// What one cell of the table is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Case {
    pub kind: Kind,
    pub form: Form,
    pub value_bytes: usize,
}

pub struct Client {
    case: Case,
    caller: Caller,
    watcher: Option<Watcher>,
    rng: SmallRng,
    /// All its keys begin with this one.
    key: Bytes,
    /// What it has stored before the timing began, in key order.
    stored: Vec<Bytes>,
    revision: i64,
    lease: i64,
}

impl Client {
    pub async fn prepare(connector: &Connector, [own, other]: [&Address; 2], case: Case) -> Result<Self> {
        let mut rng = SmallRng::seed_from_u64(rand::random());
        let key = Bytes::from(format!("torc-calls/{:016x}.", rng.random::<u64>()));
        let caller = Caller::open(connector, own, case.form).await?;
        let mut client =
            Self { case, caller, watcher: None, rng, key, stored: Vec::new(), revision: 0, lease: 0 };
        match case.kind {
            Kind::Get => client.store(1).await?,
            Kind::Range => client.store(KEYS_IN_RANGE).await?,
            Kind::Watch => {
                client.watcher = Some(Watcher::open(connector, other, case.form, &client.key(0)).await?)
            }
            Kind::Lock | Kind::LockService => client.lease = client.grant().await?,
            Kind::Put | Kind::Swap | Kind::FiveKeys | Kind::Lease => {}
        }
        Ok(client)
    }

    pub async fn step(&mut self) -> Result<()> {
        match self.case.kind {
            Kind::Get => {
                self.expect_stored(pb::RangeRequest { key: self.key(0), ..Default::default() }).await
            }
            Kind::Range => self.expect_stored(self.all_keys()).await,
            Kind::Put => self.put(0, 0).await.map(drop),
            Kind::Swap => self.swap(1).await,
            Kind::FiveKeys => self.swap(KEYS_IN_TRANSACTION).await,
            Kind::Watch => {
                let value = self.put(0, 0).await?;
                let events = self.watcher.as_mut().expect("it has been opened").next().await?.events;
                let values = events.iter().flat_map(|event| &event.kv).map(|entry| &entry.value);
                ensure!(values.eq([&value]), "wrong answer: the watcher has not had the put");
                Ok(())
            }
            Kind::Lease => {
                let id = self.grant().await?;
                self.put(0, id).await?;
                self.caller.call(pb::LeaseRevokeRequest { id }).await?;
                self.expect_stored(pb::RangeRequest { key: self.key(0), ..Default::default() }).await
            }
            Kind::Lock => self.lock_by_recipe().await,
            Kind::LockService => {
                let lock = pb::LockRequest { name: self.key.clone(), lease: self.lease };
                let key = self.caller.call(lock).await?.key;
                ensure!(key == self.waiters_key(), "wrong answer: the lock has another key");
                self.caller.call(pb::UnlockRequest { key }).await.map(drop)
            }
        }
    }

    /// Deletes its keys and its lease.
    pub async fn tidy_up(mut self) -> Result<()> {
        if self.lease != 0 {
            self.caller.call(pb::LeaseRevokeRequest { id: self.lease }).await?;
        }
        let pb::RangeRequest { key, range_end, .. } = self.all_keys();
        self.caller.call(pb::DeleteRangeRequest { key, range_end, ..Default::default() }).await.map(drop)
    }

    fn key(&self, number: usize) -> Bytes {
        [&self.key[..], format!("/{number:03}").as_bytes()].concat().into()
    }

    fn waiters_key(&self) -> Bytes {
        [&self.key[..], format!("/{:x}", self.lease).as_bytes()].concat().into()
    }

    fn all_keys(&self) -> pb::RangeRequest {
        let range = prefix_range(&[&self.key[..], b"/"].concat());
        let range_end = range.end.key().cloned().expect("the prefix ends in a slash").into();
        pb::RangeRequest { key: range.start.into(), range_end, ..Default::default() }
    }

    /// Each value is new, and cannot be compressed.
    fn new_put(&mut self, number: usize, lease: i64) -> pb::PutRequest {
        let mut value = vec![0; self.case.value_bytes];
        self.rng.fill(&mut value[..]);
        pb::PutRequest { key: self.key(number), value: value.into(), lease, ..Default::default() }
    }

    async fn put(&mut self, number: usize, lease: i64) -> Result<Bytes> {
        let put = self.new_put(number, lease);
        let value = put.value.clone();
        self.caller.call(put).await.map(|_| value)
    }

    async fn store(&mut self, keys: usize) -> Result<()> {
        for number in 0..keys {
            let value = self.put(number, 0).await?;
            self.stored.push(value);
        }
        Ok(())
    }

    async fn expect_stored(&mut self, read: pb::RangeRequest) -> Result<()> {
        let entries = self.caller.call(read).await?.kvs;
        let values = entries.iter().map(|entry| &entry.value);
        ensure!(values.eq(&self.stored), "wrong answer: a read does not show what is stored");
        Ok(())
    }

    async fn grant(&mut self) -> Result<i64> {
        Ok(self.caller.call(pb::LeaseGrantRequest { ttl: LEASE_SECONDS, id: 0 }).await?.id)
    }

    async fn swap(&mut self, keys: usize) -> Result<()> {
        let unchanged = equal(self.key(0), CompareTarget::Mod, TargetUnion::ModRevision(self.revision));
        let success =
            (0..keys).map(|number| operation(Request::RequestPut(self.new_put(number, 0)))).collect();
        let answer = self
            .caller
            .call(pb::TxnRequest { compare: vec![unchanged], success, ..Default::default() })
            .await?;
        ensure!(answer.succeeded, "wrong answer: a key that nobody else writes has changed");
        self.revision = answer.header.context("an answer has no header")?.revision;
        Ok(())
    }

    /// Creates its key unless that exists, asks who is first in the queue, and deletes the key.
    async fn lock_by_recipe(&mut self) -> Result<()> {
        let key = self.waiters_key();
        let first = operation(Request::RequestRange(pb::RangeRequest {
            limit: 1,
            sort_target: SortTarget::Create.into(),
            sort_order: SortOrder::Ascend.into(),
            ..self.all_keys()
        }));
        let join = pb::PutRequest { key: key.clone(), lease: self.lease, ..Default::default() };
        let look = pb::RangeRequest { key: key.clone(), ..Default::default() };
        let lock = pb::TxnRequest {
            compare: vec![equal(key.clone(), CompareTarget::Create, TargetUnion::CreateRevision(0))],
            success: vec![operation(Request::RequestPut(join)), first.clone()],
            failure: vec![operation(Request::RequestRange(look)), first],
            ..Default::default()
        };
        let last = self.caller.call(lock).await?.responses.pop().and_then(|it| it.response);
        let is_first = matches!(last, Some(Response::ResponseRange(page)) if page.kvs.iter().map(|it| &it.key).eq([&key]));
        ensure!(is_first, "wrong answer: a lock that nobody else wants is not free");
        let deleted = self.caller.call(pb::DeleteRangeRequest { key, ..Default::default() }).await?.deleted;
        ensure!(deleted == 1, "wrong answer: the holder's key was gone");
        Ok(())
    }
}

fn equal(key: Bytes, target: CompareTarget, operand: TargetUnion) -> pb::Compare {
    pb::Compare { key, target: target.into(), target_union: Some(operand), ..Default::default() }
}

fn operation(request: Request) -> pb::RequestOp {
    pb::RequestOp { request: Some(request) }
}
