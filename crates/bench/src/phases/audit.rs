//! Reads all of the site's data back, and compares it with what the clients were told.
//!
//! An edit without an answer may have committed, or may yet. So its article is edited once more, which
//! either finds it there or makes its compare false for good. After that the data stands still.

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::seq::SliceRandom;

use super::counters::audit_counters;
use super::visitor::Visitor;
use super::{in_bulk, scan};
use crate::Args;
use crate::check::{Anomaly, Oracle};
use crate::client::Failure;
use crate::report::{Audit, Miss};

pub fn audit(args: &Args, oracle: &Oracle) -> Audit {
    let audit = Mutex::new(Audit::default());
    let outcome = settle_all(args, oracle, &audit)
        .and_then(|()| compare_all(args, oracle, &audit))
        .and_then(|()| audit_counters(args, &oracle.counters, &audit));
    audit.into_inner().concluded(outcome)
}

fn settle_all(args: &Args, oracle: &Oracle, audit: &Mutex<Audit>) -> Result<()> {
    let in_doubt: Vec<_> = oracle.site.articles().filter(|&article| oracle.is_in_doubt(article)).collect();
    audit.lock().articles_in_doubt = in_doubt.len();
    in_bulk(args, "settle", &in_doubt, async |pool, &article| {
        let anomaly = pool.persist(async |node| settle(Visitor::new(node, oracle), article).await).await;
        audit.lock().anomalies.extend(anomaly.context("cannot settle an unanswered edit")?);
        Ok(())
    })
}

async fn settle(visitor: Visitor<'_>, article: u32) -> Result<Option<Anomaly>, Failure> {
    while visitor.oracle.is_in_doubt(article) {
        match visitor.edit(article).await {
            Ok(_) => {}
            Err(Miss::Failed(failure)) => return Err(failure),
            Err(Miss::Wrong(anomaly)) => return Ok(Some(anomaly)),
        }
    }
    Ok(None)
}

fn compare_all(args: &Args, oracle: &Oracle, audit: &Mutex<Audit>) -> Result<()> {
    let mut stretches = match args.audit_percent {
        100 => oracle.stretches(),
        percent => oracle.sample(percent),
    };
    // In key order, all the reads in flight would go to the same few nodes.
    stretches.shuffle(&mut rand::rng());
    in_bulk(args, "audit", &stretches, async |pool, stretch| {
        let found = scan(pool, &stretch.keys).await.context("cannot read the data back")?;
        let anomalies = oracle.audit(stretch, &found);
        let mut audit = audit.lock();
        audit.keys += stretch.records.len();
        audit.anomalies.extend(anomalies);
        Ok(())
    })
}
