//! The three phases of a run: load, traffic and audit. Each runs on several single-threaded runtimes
//! with connections of their own, which share nothing but the ledger and the tally.

mod audit;
mod load;
mod progress;
mod traffic;
mod visitor;

use std::rc::Rc;
use std::thread;

use anyhow::Result;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::task::LocalSet;

use crate::Args;
use crate::client::Pool;
pub use audit::audit;
pub use load::load;
pub use progress::Progress;
pub use traffic::traffic;

const BULK_THREADS: usize = 4;
const BULK_REQUESTS_PER_THREAD: usize = 8;

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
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

async fn connect(args: &Args) -> Result<Rc<Pool>> {
    Pool::connect(args.endpoints(), args.certificates.connector()?, args.timeout).await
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
    on_threads(BULK_THREADS, async |_| {
        let pool = connect(args).await?;
        let lane = async |_| {
            while let Some(item) = next() {
                work(&pool, item).await.inspect_err(|_| *queue.lock() = [].iter())?;
                progress.advance();
            }
            Ok(())
        };
        try_join_all((0..BULK_REQUESTS_PER_THREAD).map(lane)).await.map(drop)
    })
}
