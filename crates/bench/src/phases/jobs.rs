//! Bulk jobs beside the traffic. Each keeps a fixed number of requests in flight, and repeats those that fail.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use tokio::time::{sleep_until, timeout_at};
use torc_etcd_api::pb::request_op::Request;
use torc_etcd_api::pb::{PutRequest, RangeRequest, RequestOp, TxnRequest};
use torc_workload::{Listing, Record, Stamp};

use super::load::{BATCH_BYTES, BATCH_ENTRIES};
use super::visitor::Visitor;
use super::{block_on, connect, scan};
use crate::args::{self, Args};
use crate::check::{Flaw, Oracle};
use crate::client::Pool;
use crate::report::{JobReport, Tally};

const IMPORTERS: usize = 16;
/// So that a batch is never too large.
const LONGEST_IMPORTED_VALUE: usize = BATCH_BYTES / BATCH_ENTRIES;
const CRAWLERS: usize = 8;
const CRAWL_PAGE_ENTRIES: i64 = 256;

pub struct Job<'a> {
    args: &'a Args,
    oracle: &'a Oracle,
    /// What a crawl must find, in key order.
    expected: Vec<Record>,
    /// Beside the site's, and new for each run.
    import_prefix: String,
    done: RefCell<JobReport>,
}

impl<'a> Job<'a> {
    pub fn prepare(args: &'a Args, oracle: &'a Oracle) -> Option<Self> {
        let mut expected = if args.job? == args::Job::Crawl { oracle.records() } else { Vec::new() };
        // Bots purge the past meanwhile, and only its own process knows whether a link has been written.
        expected.retain(|record| !record.stamp.is_past() && !matches!(record.listing, Listing::Links(_)));
        let import_prefix =
            format!("{}.import-{:08x}/", oracle.site.prefix.trim_end_matches('/'), rand::random::<u32>());
        Some(Self { args, oracle, expected, import_prefix, done: RefCell::default() })
    }

    /// From the end of the warm-up to the end of the traffic.
    pub fn run(self, tally: &Tally) -> Result<JobReport> {
        block_on(async {
            let pool = connect(self.args, 0, 1).await?;
            sleep_until(tally.start.into()).await;
            match self.args.job {
                Some(args::Job::Crawl) => self.crawl(&pool, tally).await,
                _ => self.import(&pool, tally).await?,
            }
            Ok(self.done.take())
        })
    }

    fn count(&self, tally: &Tally, sizes: impl Iterator<Item = usize>) {
        let mut done = self.done.borrow_mut();
        for bytes in sizes.filter(|_| Instant::now() < tally.end) {
            (done.keys, done.bytes) = (done.keys + 1, done.bytes + bytes as u64);
        }
    }

    /// The crawlers begin at even distances, and each goes round the whole site.
    async fn crawl(&self, pool: &Pool, tally: &Tally) {
        let site = &self.oracle.site;
        let crawler = async |number| {
            let mut expected = &self.expected[number * self.expected.len() / CRAWLERS..];
            let Range { start, end } = site.key_range();
            let (key, range_end) = (site.key(expected[0]).into(), end.into());
            let mut request =
                RangeRequest { key, range_end, limit: CRAWL_PAGE_ENTRIES, ..Default::default() };
            loop {
                let page =
                    pool.persist(async |node| Visitor::new(node, self.oracle).range(request.clone()).await);
                let Ok((page, snapshot)) = page.await else { continue };
                match self.oracle.check_crawled(&request.key, expected, &page, snapshot) {
                    Ok(rest) => expected = rest,
                    Err(anomaly) => return tally.note_wrong(anomaly),
                }
                self.count(tally, page.kvs.iter().map(|entry| entry.key.len() + entry.value.len()));
                match page.kvs.last().filter(|_| page.more) {
                    Some(last) => request.key = [&last.key[..], &[0]].concat().into(),
                    None => (request.key, expected) = (start.clone().into(), &self.expected),
                }
            }
        };
        _ = timeout_at(tally.end.into(), join_all((0..CRAWLERS).map(crawler))).await;
    }

    async fn import(&self, pool: &Pool, tally: &Tally) -> Result<()> {
        let (next, written) = (Cell::new(0), RefCell::new(Vec::new()));
        let importer = async |_| loop {
            let batch = next.replace(next.get() + 1);
            let put = |put| RequestOp { request: Some(Request::RequestPut(put)) };
            let request = TxnRequest { success: self.batch(batch).map(put).collect(), ..Default::default() };
            while pool.persist(async |node| node.call(&request).await).await.is_err() {}
            written.borrow_mut().push(batch);
            self.count(tally, self.batch(batch).map(|put| put.key.len() + put.value.len()));
        };
        let importers =
            try_join_all((0..IMPORTERS).map(async |number| -> Result<()> { importer(number).await }));
        _ = timeout_at(tally.end.into(), importers).await;

        let next_written = || written.borrow_mut().pop();
        let reader = async |_| {
            while let Some(batch) = next_written() {
                let keys =
                    self.import_key(batch * BATCH_ENTRIES)..self.import_key((batch + 1) * BATCH_ENTRIES);
                let found = scan(pool, &keys).await.context("cannot read the import back")?;
                let found = found.into_iter().map(|entry| (entry.key, entry.value));
                if !found.eq(self.batch(batch).map(|put| (put.key, put.value))) {
                    tally.note_wrong(Flaw::Missing.at(&keys.start));
                }
            }
            Ok(())
        };
        try_join_all((0..IMPORTERS).map(reader)).await.map(drop)
    }

    /// Its values are the site's articles, again and again.
    fn batch(&self, number: usize) -> impl Iterator<Item = PutRequest> {
        let site = &self.oracle.site;
        (number * BATCH_ENTRIES..(number + 1) * BATCH_ENTRIES).map(move |item| {
            let stamp =
                Stamp::loaded((item % site.articles().len()) as u32, (item / site.articles().len()) as u32);
            let mut value = site.value(Record { listing: Listing::Articles, stamp });
            value.truncate(LONGEST_IMPORTED_VALUE);
            PutRequest { key: self.import_key(item).into(), value: value.into(), ..Default::default() }
        })
    }

    fn import_key(&self, item: usize) -> Vec<u8> {
        format!("{}{item:012x}", self.import_prefix).into_bytes()
    }
}
