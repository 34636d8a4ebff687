//! A drill on a ring that already runs, and that somebody else strikes: it only records, under a fresh prefix.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::signal::ctrl_c;
use tokio::time::timeout;
use torc_checker::Operation;

use crate::args::Args;
use crate::course::{Ending, Record};
use crate::load::Load;

/// The shortest time without an acknowledged commit that is worth a line.
const SILENCE: Duration = Duration::from_secs(1);

pub async fn run(args: &Args, seed: u64) -> Result<Record> {
    let prefix = format!("torc-drill-{:08x}/", rand::random::<u32>());
    println!("Writing under {prefix}; Ctrl-C ends the recording early");
    let load = Load::new(
        args,
        seed,
        Arc::new(Mutex::new(args.endpoints.clone())),
        args.certificates.connector()?,
        prefix,
    );
    let mut clients = load.start(args);
    let mut watchers = load.start_watchers();
    let mut lease_clients = load.start_lease_clients();
    load.await_every_kind(args.patience).await.context("at the start")?;
    timeout(args.duration, ctrl_c()).await.unwrap_or(Ok(()))?;
    let recovery = load.await_every_kind(args.patience).await.context("at the end");
    clients.shutdown().await;
    lease_clients.shutdown().await;
    let final_read = load.read_everything(args.patience).await;
    let watched = load.await_watchers(args.patience).await;
    watchers.shutdown().await;
    let ending =
        Ending { recovery, final_read, watched, leases_ended: load.await_end_of_leases(args.patience).await };

    let load = load.take_record();
    let timeline = silences(&load.history);
    timeline.iter().for_each(|line| println!("{line}"));
    Ok(Record {
        load,
        timeline,
        struck: BTreeMap::new(),
        trials: Vec::new(),
        events: BTreeMap::new(),
        ending,
    })
}

/// All that clients can tell of the faults.
fn silences(history: &[Operation]) -> Vec<String> {
    let is_commit = |operation: &&Operation| operation.request.may_write() && operation.response().is_some();
    let mut commits: Vec<_> = history.iter().filter(is_commit).map(|operation| operation.ended).collect();
    commits.sort_unstable();
    let gaps =
        commits.windows(2).map(|pair| (pair[0] as f64 / 1e6, Duration::from_micros(pair[1] - pair[0])));
    gaps.filter(|(_, gap)| *gap >= SILENCE)
        .map(|(from, gap)| format!("{from:9.3} s  no commit for {gap:.1?}"))
        .collect()
}
