//! The phases of a run: load or recall, traffic and audit. Each runs on several single-threaded runtimes
//! with connections of their own, which share nothing but the oracle and the tally.

mod audit;
mod counters;
mod jobs;
mod load;
mod observer;
mod progress;
mod recall;
mod traffic;
mod visitor;
mod watchers;

use std::num::NonZero;
use std::ops::Range;
use std::rc::Rc;
use std::thread;

use anyhow::Result;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::task::LocalSet;
use torc_etcd_api::pb::{KeyValue, RangeRequest};
use torc_tls::Connector;

use crate::Args;
use crate::client::{Failure, Pool};
pub use audit::audit;
pub use load::load;
pub use progress::Progress;
pub use recall::recall;
pub use traffic::{Offered, traffic};

const BULK_THREADS: usize = 4;
/// However large an empty ring is, its first writes all go to one group.
const MOST_BULK_REQUESTS: usize = 96;
const LEAST_BULK_REQUESTS: usize = 32;
const SCAN_PAGE_ENTRIES: i64 = 512;

pub fn expect_a_store(args: &Args) -> Result<()> {
    block_on(async { connect(args, 0, 1).await?.expect_an_answer().await })
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    if let Ok(micros) = std::env::var("GEN_REST") {
        let rest = std::time::Duration::from_micros(micros.parse()?);
        builder.event_interval(1024).on_thread_park(move || thread::sleep(rest));
    }
    let runtime = builder.enable_all().build()?;
    LocalSet::new().block_on(&runtime, work)
}

/// Runs `work` once on each of `threads` threads, and returns when all have finished.
fn on_threads(threads: usize, work: impl AsyncFn(usize) -> Result<()> + Sync) -> Result<()> {
    let work = &work;
    thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|index| scope.spawn(move || block_on(work(index)))).collect();
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

async fn connect(args: &Args, thread: usize, threads: usize) -> Result<Rc<Pool>> {
    connect_by(args.certificates.connector()?, args, thread, threads).await
}

async fn connect_by(connector: Connector, args: &Args, thread: usize, threads: usize) -> Result<Rc<Pool>> {
    let border = |thread| thread as f64 / threads as f64;
    Pool::connect(args.endpoints(), border(thread)..border(thread + 1), connector, args.timeout).await
}

/// Does `work` for every item, a bounded number at a time, and stops at the first error.
fn in_bulk<T: Sync>(
    args: &Args,
    label: &'static str,
    items: &[T],
    work: impl AsyncFn(&Pool, &T) -> Result<()> + Sync,
) -> Result<()> {
    if items.is_empty() {
        return Ok(());
    }
    let progress = Progress::new(label, items.len() as u64);
    let queue = Mutex::new(items.iter());
    let next = || queue.lock().next();
    let usual = (2 * args.endpoints().list()?.len()).clamp(LEAST_BULK_REQUESTS, MOST_BULK_REQUESTS);
    let requests = args.bulk_requests.map_or(usual, NonZero::get);
    let threads = BULK_THREADS.min(requests);
    on_threads(threads, async |thread| {
        let pool = connect(args, thread, threads).await?;
        let lane = async |_| {
            while let Some(item) = next() {
                work(&pool, item).await.inspect_err(|_| *queue.lock() = [].iter())?;
                progress.advance();
            }
            Ok(())
        };
        try_join_all((0..requests.div_ceil(threads)).map(lane)).await.map(drop)
    })
}

/// Every entry among `keys`, page by page.
async fn scan(pool: &Pool, keys: &Range<Vec<u8>>) -> Result<Vec<KeyValue>, Failure> {
    let (key, range_end) = (keys.start.clone().into(), keys.end.clone().into());
    let mut request = RangeRequest { key, range_end, limit: SCAN_PAGE_ENTRIES, ..Default::default() };
    let mut found = Vec::new();
    loop {
        let page = pool.persist(async |node| node.call(&request).await).await?;
        // A store that pages in circles is not followed; the entry that it repeats fails the audit.
        let last = page.kvs.last().filter(|last| page.more && last.key >= request.key);
        let next = last.map(|last| [&last.key[..], &[0]].concat());
        found.extend(page.kvs);
        match next {
            Some(key) => request.key = key.into(),
            None => return Ok(found),
        }
    }
}
