//! Reads the counters before and after the traffic, and polls their feeds.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;
use torc_etcd_api::pb::{KeyValue, RangeRequest};
use torc_workload::CounterWrite;

use super::{SCAN_PAGE_ENTRIES, in_bulk};
use crate::Args;
use crate::check::{Counter, Counters};
use crate::client::{Failure, Pool};
use crate::report::{Audit, Counted, Miss, Tally};

const POLL_EVERY: Duration = Duration::from_millis(100);

pub fn read_starts(args: &Args, counters: &Counters) -> Result<()> {
    in_bulk(args, "counters", &counters.all, async |pool, counter| {
        counter.start_from(&read(pool, counter).await.context("cannot read a counter")?);
        Ok(())
    })
}

/// Until the traffic ends.
pub async fn poll_feeds(pool: &Pool, counters: &Counters, tally: &Tally) {
    let poller = async |counter| {
        while Instant::now() < tally.end {
            if let Err(Miss::Wrong(anomaly)) = catch_up(pool, counter).await {
                return tally.note_wrong(anomaly);
            }
            sleep(POLL_EVERY).await;
        }
    };
    join_all(counters.all.iter().filter(|counter| counter.kind == CounterWrite::Next).map(poller)).await;
}

pub fn audit_counters(args: &Args, counters: &Counters, audit: &Mutex<Audit>) -> Result<()> {
    in_bulk(args, "counters", &counters.all, async |pool, counter| {
        let conclusion = async {
            let last = read(pool, counter).await?;
            if counter.kind == CounterWrite::Next {
                catch_up(pool, counter).await?;
            }
            Ok(counter.conclude(&last)?)
        };
        match conclusion.await {
            Ok(report) => {
                let mut audit = audit.lock();
                let counted = audit.counters.get_or_insert_with(|| Counted::of_share(args.sharing.share));
                counted.by_key.insert(counter.key.escape_ascii().to_string(), report);
            }
            Err(Miss::Wrong(anomaly)) => audit.lock().anomalies.extend([anomaly]),
            Err(Miss::Failed(failure)) => return Err(failure).context("cannot read a counter back"),
        }
        Ok(())
    })
}

async fn read(pool: &Pool, counter: &Counter) -> Result<KeyValue, Failure> {
    let request = RangeRequest { key: counter.key.clone(), ..Default::default() };
    Ok(pool.persist(async |node| node.call(&request).await).await?.kvs.pop().unwrap_or_default())
}

/// Each page is read as it is then, and through another node.
async fn catch_up(pool: &Pool, counter: &Counter) -> Result<(), Miss> {
    loop {
        let (request, reached) = counter.poll_request(SCAN_PAGE_ENTRIES);
        let page = pool.persist(async |node| node.call(&request).await).await?;
        counter.check_poll(&page, reached)?;
        if !page.more {
            return Ok(());
        }
    }
}
