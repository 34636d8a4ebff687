//! Keeps a task running for each range of leases that the protocol has told this node to watch over.

use std::collections::BTreeMap;

use tokio::sync::watch;
use tokio::task::JoinHandle;
use torc_etcd_api::expire_leases;
use torc_protocol::keys::KeyRange;

use crate::driver::Handle;

pub async fn run(node: Handle, mut renewals: watch::Receiver<Vec<KeyRange>>) {
    let mut tasks: BTreeMap<KeyRange, JoinHandle<()>> = BTreeMap::new();
    while renewals.changed().await.is_ok() {
        let ranges = renewals.borrow_and_update().clone();
        for (_, task) in tasks.extract_if(.., |range, _| !ranges.contains(range)) {
            task.abort();
        }
        for range in ranges {
            tasks.entry(range.clone()).or_insert_with(|| tokio::spawn(expire_leases(node.clone(), range)));
        }
    }
}
