//! Offers the site's traffic, open-loop: operations arrive as a Poisson process that takes no notice of
//! how the store is doing, and each is timed from when it should have been sent.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::prelude::*;
use rand_distr::Exp;
use tokio::sync::{Barrier, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use super::visitor::{Bookmark, Visitor};
use super::{Progress, block_on, connect, on_threads};
use crate::Args;
use crate::check::Ledger;
use crate::client::{CpuMeter, Pool, own_cpu_time};
use crate::report::{Answer, CpuTime, Miss, Tally};
use crate::site::{Mix, Operation, Page};

const BOOKMARKS_PER_THREAD: usize = 64;
/// Well within the history that a store keeps.
const BOOKMARK_LIFE: Duration = Duration::from_secs(30);
const SAMPLE_CPU_EVERY: Duration = Duration::from_secs(2);
const SHOW_PROGRESS_EVERY: Duration = Duration::from_millis(250);

pub fn traffic(args: &Args, ledger: &Arc<Ledger>, rng: &mut impl Rng) -> Result<(Arc<Tally>, CpuTime)> {
    let mix = Mix::new(&ledger.site, rng);
    let seeds: Vec<u64> = (0..args.threads()).map(|_| rng.random()).collect();
    let connected = Barrier::new(seeds.len());
    let tally = OnceLock::new();
    let start_clock =
        || tally.get_or_init(|| Arc::new(Tally::new(Instant::now() + args.warm_up, args.duration)));
    let (finished, on_finished) = oneshot::channel::<()>();

    thread::scope(|scope| {
        let observer = scope.spawn(|| block_on(observe(args, tally.wait(), on_finished)));
        let offered = on_threads(seeds.len(), async |thread| {
            let pool = connect(args).await;
            connected.wait().await;
            let tally = start_clock().clone();
            let worker = Worker { pool: pool?, ledger: ledger.clone(), tally, bookmarks: RefCell::default() };
            Rc::new(worker).offer(args, &mix, SmallRng::seed_from_u64(seeds[thread])).await;
            Ok(())
        });
        // Releases the observer even if no thread got as far as starting the clock.
        let tally = start_clock().clone();
        drop(finished);
        let cpu = observer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        offered.map(|()| (tally, cpu))
    })
}

/// One thread's part of the traffic.
struct Worker {
    pool: Rc<Pool>,
    ledger: Arc<Ledger>,
    tally: Arc<Tally>,
    bookmarks: RefCell<VecDeque<Bookmark>>,
}

impl Worker {
    async fn offer(self: Rc<Self>, args: &Args, mix: &Mix, mut rng: SmallRng) {
        let threads = args.threads();
        let gaps = Exp::new(f64::from(args.rate) / threads as f64).expect("a positive rate");
        let max_in_flight = args.max_in_flight.get().div_ceil(threads);
        let mut in_flight = JoinSet::new();
        let mut due = self.tally.start - args.warm_up;
        loop {
            due += Duration::from_secs_f64(gaps.sample(&mut rng));
            if due >= self.tally.end {
                break;
            }
            if due > Instant::now() {
                sleep_until(due.into()).await;
            } else {
                // A thread that has fallen behind must still let its answers in.
                tokio::task::coop::consume_budget().await;
            }
            while let Some(done) = in_flight.try_join_next() {
                done.expect("an operation does not panic");
            }
            let operation = mix.draw(&self.ledger.site, &mut rng);
            let kind = operation.kind();
            self.tally.arrived(kind, due);
            if in_flight.len() >= max_in_flight {
                self.tally.shed(kind, due);
                continue;
            }
            let worker = self.clone();
            in_flight.spawn_local(async move {
                let lag = due.elapsed();
                let outcome = worker.perform(operation).await;
                worker.tally.record(kind, due, lag, outcome);
            });
        }
        in_flight.join_all().await;
    }

    async fn perform(&self, operation: Operation) -> Result<Answer, Miss> {
        let visitor = Visitor { pool: &self.pool, ledger: &self.ledger };
        let (page, snapshot) = match operation {
            Operation::Read { article } => return visitor.read(article).await.map(|_| Answer::Served),
            Operation::Edit { article } => return visitor.edit(article).await,
            Operation::Recent => (Page::RECENT, None),
            Operation::FirstPage(page) => (page, None),
            Operation::LaterPage { otherwise } => match self.take_bookmark() {
                Some(Bookmark { page, snapshot }) => (page, Some(snapshot)),
                None => (otherwise, None),
            },
        };
        if let Some(bookmark) = visitor.page(&page, snapshot).await? {
            self.keep_bookmark(bookmark);
        }
        Ok(Answer::Served)
    }

    fn keep_bookmark(&self, bookmark: Bookmark) {
        let mut bookmarks = self.bookmarks.borrow_mut();
        bookmarks.truncate(BOOKMARKS_PER_THREAD - 1);
        bookmarks.push_front(bookmark);
    }

    /// The oldest, since edits have had the most time to overtake its snapshot.
    fn take_bookmark(&self) -> Option<Bookmark> {
        let mut bookmarks = self.bookmarks.borrow_mut();
        std::iter::from_fn(|| bookmarks.pop_back())
            .find(|bookmark| bookmark.snapshot.sent.elapsed() < BOOKMARK_LIFE)
    }
}

/// Shows progress and measures CPU time, from the end of the warm-up until the traffic has `finished`.
async fn observe(args: &Args, tally: &Tally, finished: oneshot::Receiver<()>) -> Result<CpuTime> {
    let progress = Progress::new("traffic", (args.warm_up + args.duration).as_millis() as u64);
    let show = || progress.show((tally.start - args.warm_up).elapsed().as_millis() as u64, tally.status());
    let mut servers = CpuMeter::new(args.endpoints(), args.certificates.connector()?);
    let mut client_at_start = own_cpu_time();
    tokio::select! {
        _ = finished => {}
        () = async {
            loop {
                show();
                sleep(SHOW_PROGRESS_EVERY).await;
            }
        } => {}
        () = async {
            sleep_until(tally.start.into()).await;
            client_at_start = own_cpu_time();
            loop {
                servers.sample().await;
                sleep(SAMPLE_CPU_EVERY).await;
            }
        } => {}
    }
    show();
    let client_seconds = (own_cpu_time() - client_at_start).as_secs_f64();
    servers.sample().await;
    Ok(CpuTime { nodes: servers.nodes(), server_seconds: servers.seconds(), client_seconds })
}
