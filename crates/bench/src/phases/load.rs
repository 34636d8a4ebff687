//! Writes this share of the site's first state. A batch applies at most once, however often and however late it is
//! retried, so it can never overwrite an edit.

use anyhow::{Context, Result};
use rand::prelude::*;

use super::in_bulk;
use crate::Args;
use crate::check::Oracle;
use crate::requests::Requests;

/// Within what etcd takes unless told otherwise: 128 operations and 1.5 MiB.
pub const BATCH_ENTRIES: usize = 128;
pub const BATCH_BYTES: usize = 1 << 20;

pub fn load(args: &Args, oracle: &Oracle, rng: &mut impl Rng) -> Result<()> {
    let mut records = oracle.records();
    records.retain(|record| oracle.owns(record.stamp));
    let mut batches = oracle.site.batches(&records, BATCH_ENTRIES, BATCH_BYTES);
    // In key order, every batch in flight would land on the same few nodes.
    batches.shuffle(rng);
    in_bulk(args, "load", &batches, async |pool, batch| {
        // A false compare means that an earlier attempt got through.
        let request = oracle.site.write_request(batch, 0);
        pool.persist(async |node| node.call(&request).await).await.context("cannot load the site")?;
        Ok(())
    })
}
