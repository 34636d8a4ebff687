//! Goes through the whole table in key order.

use std::ops::Range;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use torc_etcd_api::pb::request_op::Request;
use torc_etcd_api::pb::{DeleteRangeRequest, RangeRequest, RequestOp, TxnRequest};

use super::store::Store;
use super::table::Table;

const ITEMS_PER_WRITE: u64 = 500;
const AT_ONCE: usize = 8;
const ITEMS_PER_PAGE: u64 = 2000;

pub async fn import(store: &Store, table: Table) -> Result<()> {
    in_pieces("imported", table, ITEMS_PER_WRITE, async |items| {
        let puts = items.map(|item| RequestOp { request: Some(Request::RequestPut(table.put(item))) });
        let request = TxnRequest { success: puts.collect(), ..Default::default() };
        store.persist(async |mut node| node.txn(request.clone()).await).await.map(drop)
    })
    .await
}

pub async fn scan(store: &Store, table: Table) -> Result<()> {
    in_pieces("scanned", table, ITEMS_PER_PAGE, async |items| {
        let (range_end, limit) = (Table::key(table.items).into(), ITEMS_PER_PAGE as i64);
        let request = RangeRequest { range_end, limit, ..Table::get(items.start) };
        let page = store.persist(async |mut node| node.range(request.clone()).await).await?;
        table.check(items, &page.kvs)
    })
    .await
}

pub async fn delete(store: &Store, table: Table) -> Result<()> {
    in_pieces("deleted", table, ITEMS_PER_PAGE, async |items| {
        let read = RangeRequest { range_end: Table::key(items.end).into(), ..Table::get(items.start) };
        let request = DeleteRangeRequest {
            key: read.key.clone(),
            range_end: read.range_end.clone(),
            ..Default::default()
        };
        store.persist(async |mut node| node.delete_range(request.clone()).await).await?;
        let left = store.persist(async |mut node| node.range(read.clone()).await).await?;
        ensure!(left.kvs.is_empty(), "some of the deleted items {items:?} are still there");
        Ok(())
    })
    .await
}

async fn in_pieces(
    done: &str,
    table: Table,
    size: u64,
    work: impl AsyncFn(Range<u64>) -> Result<()>,
) -> Result<()> {
    let began = Instant::now();
    stream::iter(table.pieces(size)).map(|items| work(items)).buffered(AT_ONCE).try_collect::<()>().await?;
    let seconds = began.elapsed().as_secs_f64();
    println!("{done} {} items in {seconds:.1} s: {:.0} a second", table.items, table.items as f64 / seconds);
    Ok(())
}
