//! `torc backup`, `restore`, `import` and `delete-range`, between real processes.

mod backup;
mod bank;
mod delete_range;
mod folder;
mod follow;
mod import;
mod late_writes;
mod leases;
mod links;
mod merges;
mod model;
pub mod moves;
mod other_rings;
mod outages;
mod plumbing;
mod restore;
mod shared_loads;
mod slow_and_dead;
mod taps;
mod tunnels;
mod undo;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::process::{Output, Stdio};

use crate::support::client::{Client, everything};
use crate::support::fleet::eventually;
use bytes::Bytes;
use rand::distr::{Alphanumeric, SampleString};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use torc_etcd_api::pb::{RangeRequest, kv_client::KvClient};

type Contents = BTreeMap<Bytes, Bytes>;

/// At a revision, or now if that is zero.
async fn contents(endpoint: SocketAddr, revision: i64) -> Contents {
    let mut kv = KvClient::new(Client::new(endpoint).channel).max_decoding_message_size(usize::MAX);
    let read = RangeRequest { revision, ..everything() };
    let answer = eventually(async || kv.range(read.clone()).await.map_err(|error| error.to_string())).await;
    answer.into_inner().kvs.into_iter().map(|entry| (entry.key, entry.value)).collect()
}

fn command(endpoint: SocketAddr, arguments: &[&str]) -> Command {
    let mut command = Command::from(crate::support::torc());
    command.args(arguments).arg(format!("--endpoint={endpoint}")).kill_on_drop(true);
    command
}

/// Runs a command against a ring. Gives what it printed if it succeeds, and its complaint if not.
async fn run(endpoint: SocketAddr, arguments: &[&str]) -> Result<String, String> {
    run_with_input(endpoint, arguments, b"").await
}

async fn run_with_input(endpoint: SocketAddr, arguments: &[&str], input: &[u8]) -> Result<String, String> {
    let mut command = command(endpoint, arguments);
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    // A command that refuses does not read all of its input.
    let feed = async move { _ = stdin.write_all(input).await };
    let (output, ()) = tokio::join!(child.wait_with_output(), feed);
    let Output { status, stdout, stderr } = output.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if status.success() { Ok(text(stdout)) } else { Err(text(stderr)) }
}

/// The revision with which a backup's last words end.
fn revision_in(said: &str) -> i64 {
    said.trim_end_matches(".\n").rsplit(' ').next().unwrap().parse().unwrap()
}

/// Imports a key `k/NUMBER` for each of the `numbers`, with so many random letters.
async fn import(
    endpoint: SocketAddr,
    numbers: impl Iterator<Item = usize>,
    length: usize,
) -> Result<String, String> {
    run_with_input(endpoint, &["import", "-"], lines(numbers, length).as_bytes()).await
}

pub fn lines(numbers: impl Iterator<Item = usize>, length: usize) -> String {
    let value = || Alphanumeric.sample_string(&mut rand::rng(), length);
    numbers.map(|number| format!("{{\"key\":\"k/{number:06}\",\"value\":\"{}\"}}\n", value())).collect()
}
