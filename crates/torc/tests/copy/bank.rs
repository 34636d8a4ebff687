//! Accounts whose number and total never change, while money moves and the accounts themselves do.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use torc_etcd_api::pb::compare::{CompareTarget, TargetUnion};
use torc_etcd_api::pb::{self, kv_client::KvClient};

use crate::copy::Contents;
use crate::support::client::{Client, Request, Transport, branch, everything, put, txn};
use crate::support::fleet::eventually;

const ACCOUNTS: usize = 1280;
const ACCOUNT_BYTES: usize = 8 << 10;

fn any_name() -> Bytes {
    format!("{:016x}", rand::random::<u64>()).into()
}

fn account(name: Bytes, balance: i64) -> Request {
    put(name, format!("{balance:<ACCOUNT_BYTES$}"))
}

fn balance(value: &[u8]) -> i64 {
    str::from_utf8(value).unwrap().trim_end().parse().unwrap()
}

pub async fn open(endpoint: SocketAddr) {
    let client = Client::new(endpoint);
    for _ in 0..ACCOUNTS / 32 {
        let request = txn((0..32).map(|_| account(any_name(), 0)));
        eventually(async || client.call(Transport::Grpc, &request).await.map_err(|it| it.message)).await;
    }
}

pub fn assert_balanced(contents: &Contents) {
    assert_eq!(contents.len(), ACCOUNTS);
    assert_eq!(contents.values().map(|value| balance(value)).sum::<i64>(), 0);
}

pub async fn keep_transferring(endpoint: SocketAddr) {
    let mut kv = KvClient::new(Client::new(endpoint).channel);
    loop {
        _ = transfer(&mut kv).await;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// The payer also gets a new name, anywhere in the key space.
async fn transfer(kv: &mut KvClient<tonic::transport::Channel>) -> Option<()> {
    let mut any_account = async || {
        let read = pb::RangeRequest { key: any_name(), limit: 1, ..everything() };
        kv.range(read).await.ok()?.into_inner().kvs.pop()
    };
    let (payer, payee) = (any_account().await?, any_account().await?);
    let amount = rand::random_range(1..1_000_000);
    let unchanged = |entry: &pb::KeyValue| pb::Compare {
        key: entry.key.clone(),
        target: CompareTarget::Mod.into(),
        target_union: Some(TargetUnion::ModRevision(entry.mod_revision)),
        ..Default::default()
    };
    let compare = vec![unchanged(&payer), unchanged(&payee)];
    let success = branch([
        Request::RequestDeleteRange(pb::DeleteRangeRequest { key: payer.key, ..Default::default() }),
        account(any_name(), balance(&payer.value) - amount),
        account(payee.key, balance(&payee.value) + amount),
    ]);
    kv.txn(pb::TxnRequest { compare, success, failure: Vec::new(), unchanged_since: 0 }).await.ok().map(drop)
}
