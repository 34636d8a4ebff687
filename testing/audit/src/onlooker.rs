//! An audit of a ring that already runs, and that somebody else strikes.
//!
//! Only the checker's workload runs, under a fresh prefix, since the other clients compact the ring and write megabytes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::time::timeout;
use torc_checker::Operation;

use crate::args::Args;
use crate::course::interruption;
use crate::load::{Checked, Recorder};
use crate::record::{Record, SECOND};

pub async fn run(args: &Args, seed: u64) -> Result<Record> {
    let prefix = format!("torc-audit-{:08x}/", rand::random::<u32>());
    println!("Writing under {prefix}; Ctrl-C ends the recording early");
    let mut recorder = Recorder::new(Arc::new(Mutex::new(args.endpoints.clone())), seed, args.history_secs());
    recorder.connector = args.certificates.connector()?;
    let recorder = Arc::new(recorder);
    let checked = Checked::new(args, &recorder, prefix);
    let running = checked.start(args);
    let is_serving = checked.demand_every_kind(args.patience).await;
    if is_serving {
        timeout(args.duration, interruption()).await.unwrap_or(Ok(()))?;
        checked.demand_every_kind(args.patience).await;
    }
    checked.finish(running, is_serving.then_some(args.patience)).await;
    let record = std::mem::take(&mut *recorder.record());
    print_silences(&record.checked.history);
    Ok(record)
}

/// They are all that clients can tell of the faults.
fn print_silences(history: &[Operation]) {
    let is_commit = |operation: &&Operation| operation.request.may_write() && operation.response().is_some();
    let mut commits = Vec::from_iter(history.iter().filter(is_commit).map(|operation| operation.ended));
    commits.sort_unstable();
    for pair in commits.windows(2).filter(|pair| pair[1] - pair[0] >= SECOND) {
        let (from, gap) = (pair[0] as f64 / 1e6, Duration::from_micros(pair[1] - pair[0]));
        println!("{from:9.3} s  no commit for {gap:.1?}");
    }
}
