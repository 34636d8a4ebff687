//! Writes keys into a ring, many batches at a time.
//!
//! A key is only ever written on condition that it is absent. So a batch can be repeated after an unknown
//! outcome, a run can be repeated after an interruption, and neither can overwrite anything. A copy of a batch
//! that arrives very late can still add its keys again, if all of them have been deleted since.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::{Context, Result, anyhow, ensure};
use clap::value_parser;
use futures_util::{Stream, TryStreamExt, stream};
use indicatif::HumanCount;
use torc_bench::Progress;
use torc_etcd_api::pb::compare::{CompareTarget, TargetUnion};
use torc_etcd_api::pb::{self, request_op::Request, response_op::Response};
use torc_protocol::keys::KeyRange;

use super::pager::glance;
use super::store::Store;
use super::{Pair, Tally};
use crate::caller::Caller;
use crate::flags::Entrance;

const BATCH_KEYS: usize = 256;
const BATCH_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    entrance: Entrance,
    /// Accept a ring that is not empty: add the keys that it lacks, and leave those that it has
    #[arg(long)]
    missing_only: bool,
    /// How many transactions to have in flight
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = value_parser!(u8).range(1..))]
    parallel: u8,
}

pub struct Loader {
    ring: Store,
    parallel: usize,
}

impl Loader {
    pub async fn connect(args: &Args) -> Result<Self> {
        let caller = Caller::new(&args.entrance.certificates)?;
        let ring = Store::of_ring(&caller.0, &caller.survey(&args.entrance.endpoint).await?)?;
        ensure!(
            args.missing_only
                || glance(&ring, &KeyRange::ALL).await.context("cannot read the ring")?.keys == 0,
            "the ring is not empty, so nothing was written; --missing-only adds just the keys that it lacks"
        );
        Ok(Self { ring, parallel: args.parallel.into() })
    }

    /// Counts keys on `progress`, and prints what became of them.
    pub async fn load(&self, pages: impl Stream<Item = Result<Vec<Pair>>>, progress: Progress) -> Result<()> {
        let batches = pages.map_ok(|page| stream::iter(batches(page).map(anyhow::Ok))).try_flatten();
        let mut written = pin!(batches.map_ok(|batch| self.write(batch)).try_buffer_unordered(self.parallel));
        let (mut tally, mut differing) = (Tally::default(), 0);
        let stopped = "stopped with only a part of the keys in the ring";
        while let Some((batch, left)) = written.try_next().await.context(stopped)? {
            tally.add(&batch);
            differing += left;
            progress.show(tally.keys, tally.to_string());
        }
        drop(progress);
        println!("The ring has all {tally}.");
        if differing > 0 {
            println!("It had other values for {} of them, and has kept those.", HumanCount(differing));
        }
        Ok(())
    }

    /// Gives the batch back, with the number of its keys that have other values in the ring.
    async fn write(&self, batch: Vec<Pair>) -> Result<(Vec<Pair>, u64)> {
        let (mut missing, mut differing) = (batch.clone(), 0);
        while !missing.is_empty() {
            let answer = self.ring.txn(&put_if_absent(&missing)).await.map_err(|failure| {
                anyhow!("cannot write the batch from the key {:?}: {}", missing[0].key, failure.message())
            })?;
            if answer.succeeded {
                break;
            }
            let entries = answer.responses.into_iter().flat_map(|op| match op.response {
                Some(Response::ResponseRange(range)) => range.kvs,
                _ => Vec::new(),
            });
            let present: BTreeMap<_, _> = entries.map(|entry| (entry.key, entry.value)).collect();
            for pair in missing.extract_if(.., |pair| present.contains_key(&pair.key)) {
                differing += u64::from(present[&pair.key] != pair.value);
            }
        }
        Ok((batch, differing))
    }
}

fn batches(page: Vec<Pair>) -> impl Iterator<Item = Vec<Pair>> {
    let mut pairs = page.into_iter();
    std::iter::from_fn(move || {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while batch.len() < BATCH_KEYS
            && bytes < BATCH_BYTES
            && let Some(pair) = pairs.next()
        {
            bytes += pair.size();
            batch.push(pair);
        }
        (!batch.is_empty()).then_some(batch)
    })
}

/// Writes all of them, or else reads them.
fn put_if_absent(pairs: &[Pair]) -> pb::TxnRequest {
    let mut txn = pb::TxnRequest::default();
    for Pair { key, value } in pairs.iter().cloned() {
        txn.compare.push(pb::Compare {
            key: key.clone(),
            target: CompareTarget::Create.into(),
            target_union: Some(TargetUnion::CreateRevision(0)),
            ..Default::default()
        });
        let get = Request::RequestRange(pb::RangeRequest { key: key.clone(), ..Default::default() });
        let put = Request::RequestPut(pb::PutRequest { key, value, ..Default::default() });
        txn.success.push(pb::RequestOp { request: Some(put) });
        txn.failure.push(pb::RequestOp { request: Some(get) });
    }
    txn
}
