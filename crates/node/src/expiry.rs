//! Keeps a task running for each range of leases that the protocol has told this node to watch over, and one that
//! reports the renewals which wait here.

use std::collections::BTreeMap;

use tokio::sync::watch;
use tokio::task::JoinHandle;
use torc_etcd_api::{expire_leases, report_backlog};
use torc_protocol::keys::KeyRange;

use crate::driver::Handle;

pub async fn run(node: Handle, mut renewals: watch::Receiver<Vec<KeyRange>>) {
    tokio::spawn(report_backlog(node.clone()));
    let mut tasks: BTreeMap<KeyRange, JoinHandle<()>> = BTreeMap::new();
    while renewals.changed().await.is_ok() {
        let ranges = renewals.borrow_and_update().clone();
        for (_, task) in tasks.extract_if(.., |range, _| !ranges.contains(range)) {
            task.abort();
        }
        for range in ranges {
            tasks.entry(range.clone()).or_insert_with(|| tokio::spawn(watch_over(node.clone(), range)));
        }
    }
}

async fn watch_over(node: Handle, range: KeyRange) {
    expire_leases(node.clone(), range, &node.meters.spared_leases).await;
}
