//! `torc backup`, `restore` and `import`, between real processes.

mod backup;
mod bank;
mod import;
mod restore;
#[path = "../support/mod.rs"]
mod support;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::process::Output;

use bytes::Bytes;
use support::client::{Client, everything};
use support::fleet::eventually;
use torc_etcd_api::pb::{RangeRequest, kv_client::KvClient};

type Contents = BTreeMap<Bytes, Bytes>;

/// At a revision, or now if that is zero.
async fn contents(endpoint: SocketAddr, revision: i64) -> Contents {
    let mut kv = KvClient::new(Client::new(endpoint).channel).max_decoding_message_size(usize::MAX);
    let read = RangeRequest { revision, ..everything() };
    let answer = eventually(async || kv.range(read.clone()).await.map_err(|error| error.to_string())).await;
    answer.into_inner().kvs.into_iter().map(|entry| (entry.key, entry.value)).collect()
}

/// Runs a command against a ring. Gives what it printed if it succeeds, and its complaint if not.
async fn run(endpoint: SocketAddr, arguments: &[&str]) -> Result<String, String> {
    let mut command = tokio::process::Command::from(support::torc());
    command.args(arguments).arg(format!("--endpoint={endpoint}")).kill_on_drop(true);
    let Output { status, stdout, stderr } = command.output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if status.success() { Ok(text(stdout)) } else { Err(text(stderr)) }
}
