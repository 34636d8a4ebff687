//! Reads the first or the last page of the table again and again, and reports how long that takes.

use std::time::{Duration, Instant};

use anyhow::Result;
use clap::value_parser;
use futures_util::future::try_join_all;
use torc_etcd_api::pb::RangeRequest;
use torc_etcd_api::pb::range_request::SortOrder;

use super::store::Store;
use super::table::Table;

const PAGE: u64 = 50;

#[derive(Debug, clap::Args)]
pub struct Args {
    end: End,
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u64).range(1..=1_000_000))]
    seconds: u64,
    /// Each has one request under way at a time
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    readers: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum End {
    First,
    Newest,
}

pub async fn read(store: &Store, table: Table, &Args { end, seconds, readers }: &Args) -> Result<()> {
    let until = Instant::now() + Duration::from_secs(seconds);
    let outcomes = try_join_all((0..readers).map(|_| read_until(store, table, end, until))).await?.concat();
    let mut latencies: Vec<Duration> = outcomes.iter().flatten().copied().collect();
    latencies.sort();
    let refused = outcomes.len() - latencies.len();
    let micros =
        |percent: usize| latencies.get(latencies.len() * percent / 100).map_or(0, Duration::as_micros);
    println!("{} pages, {refused} refused, p50 {} µs, p99 {} µs", latencies.len(), micros(50), micros(99));
    Ok(())
}

/// Returns how long each page took, if it was answered.
async fn read_until(store: &Store, table: Table, end: End, until: Instant) -> Result<Vec<Option<Duration>>> {
    let mut request =
        RangeRequest { range_end: Table::key(table.items).into(), limit: PAGE as i64, ..Table::get(0) };
    let mut items = 0..PAGE.min(table.items);
    if end == End::Newest {
        request.set_sort_order(SortOrder::Descend);
        items = table.items.saturating_sub(PAGE)..table.items;
    }
    let mut outcomes = Vec::new();
    while Instant::now() < until {
        let began = Instant::now();
        let Ok(answer) = store.any().range(request.clone()).await else {
            outcomes.push(None);
            continue;
        };
        outcomes.push(Some(began.elapsed()));
        let mut rows = answer.into_inner().kvs;
        if end == End::Newest {
            rows.reverse();
        }
        table.check(items.clone(), &rows)?;
    }
    Ok(outcomes)
}
