//! Offers the site's traffic, open-loop: operations arrive as a Poisson process that takes no notice of
//! how the store is doing, and each is timed from when it should have been sent.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io::{self, Write};
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use rand::prelude::*;
use rand_distr::Exp1;
use tokio::sync::{Barrier, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};
use torc_workload::{Mix, Operation, Page};

use super::counters::{poll_feeds, read_starts};
use super::jobs::Job;
use super::observer::observe;
use super::visitor::{Bookmark, Visitor};
use super::watchers::watch_site;
use super::{block_on, connect, on_threads};
use crate::Args;
use crate::check::Oracle;
use crate::client::{Node, Pool};
use crate::report::{Answer, Attempt, Cpu, JobReport, Miss, Tally, WatcherLog};

const BOOKMARKS_PER_THREAD: usize = 64;
/// Well within the history that a store keeps.
const BOOKMARK_LIFE: Duration = Duration::from_secs(30);
/// The shares of a run divide these among them, or their repeats would add to the overload that they time.
const FOLLOW_UPS_PER_THREAD: u32 = 32;
/// Or refusals that come at once would be most of the day's operations.
const LEAST_TIME_PER_NEWS_EDIT: Duration = Duration::from_millis(10);
const FOLLOW_UP_EVERY: Duration = Duration::from_millis(50);

pub struct Offered {
    pub tally: Arc<Tally>,
    pub cpu: Cpu,
    pub watchers: Vec<WatcherLog>,
    pub job: Option<JobReport>,
}

pub fn traffic(args: &Args, oracle: &Arc<Oracle>, mix: &Mix, rng: &mut impl Rng) -> Result<Offered> {
    let seeds: Vec<u64> = (0..args.threads()).map(|_| rng.random()).collect();
    let connected = Barrier::new(seeds.len());
    let shares = args.sharing.share.count();
    let job = Job::prepare(args, oracle);
    read_starts(args, &oracle.counters)?;
    let appointed = start_time(args)?.map(instant_of).transpose()?;
    let tally = OnceLock::new();
    let start_clock = || {
        let start = || appointed.unwrap_or_else(Instant::now) + args.warm_up;
        tally.get_or_init(|| Arc::new(Tally::new(start(), args.duration)))
    };
    let (finished, on_finished) = oneshot::channel::<()>();
    let (end_watching, has_ended) = watch::channel(false);

    thread::scope(|scope| {
        let observer = scope.spawn(|| block_on(observe(args, tally.wait(), on_finished)));
        let watchers = scope.spawn(|| watch_site(args, oracle, &has_ended));
        let job = job.map(|job| scope.spawn(|| job.run(tally.wait())));
        let offered = on_threads(seeds.len(), async |thread| {
            let pool = connect(args, thread, seeds.len()).await;
            connected.wait().await;
            let worker = Worker {
                tally: start_clock().clone(),
                pool: pool?,
                oracle: oracle.clone(),
                bookmarks: RefCell::default(),
                spare_follow_ups: Cell::new(FOLLOW_UPS_PER_THREAD.div_ceil(shares)),
                follow_up_every: FOLLOW_UP_EVERY * shares.div_ceil(FOLLOW_UPS_PER_THREAD),
            };
            let worker = Rc::new(worker);
            let offer = worker.clone().offer(args, mix, seeds.len(), SmallRng::seed_from_u64(seeds[thread]));
            if thread == 0 {
                let polls = poll_feeds(&worker.pool, &oracle.counters, &worker.tally);
                tokio::join!(offer, polls, worker.clone().edit_the_news(args, mix));
            } else {
                offer.await;
            }
            Ok(())
        });
        // Releases the observer even if no thread got as far as starting the clock.
        let tally = start_clock().clone();
        drop(finished);
        end_watching.send_replace(true);
        let cpu = observer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        let logs = watchers.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        let job =
            job.map(|job| job.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))).transpose()?;
        offered.map(|()| Offered { tally, cpu, watchers: logs, job })
    })
}

fn start_time(args: &Args) -> Result<Option<u32>> {
    if !args.sharing.await_start {
        return Ok(args.sharing.start_at);
    }
    writeln!(io::stdout(), "ready")?;
    let line = io::stdin().lines().next().context("the input ended before it gave the time to start")??;
    line.trim().parse().map(Some).with_context(|| format!("{line:?} is no time in seconds since 1970"))
}

fn instant_of(unix_time: u32) -> Result<Instant> {
    let wait = Duration::from_secs(unix_time.into()).checked_sub(UNIX_EPOCH.elapsed()?);
    Ok(Instant::now() + wait.context("--start-at had passed before the traffic was ready to start")?)
}

/// One thread's part of the traffic.
struct Worker {
    pool: Rc<Pool>,
    oracle: Arc<Oracle>,
    tally: Arc<Tally>,
    bookmarks: RefCell<VecDeque<Bookmark>>,
    spare_follow_ups: Cell<u32>,
    follow_up_every: Duration,
}

impl Worker {
    async fn offer(self: Rc<Self>, args: &Args, mix: &Mix, threads: usize, mut rng: SmallRng) {
        let max_in_flight = args.max_in_flight().div_ceil(threads);
        let mut in_flight = JoinSet::new();
        let mut due = self.tally.start - args.warm_up;
        loop {
            let elapsed = due.checked_duration_since(self.tally.start);
            let rate = args.own_rate(elapsed) / threads as f64;
            due += Duration::from_secs_f64(rng.sample::<f64, _>(Exp1) / rate);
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
            let (operation, node) =
                (mix.draw(&self.oracle.site, args.heat(self.tally.start, due), &mut rng), self.pool.choose());
            let attempt = Attempt { kind: operation.kind(), node: &node.address, due };
            self.tally.arrived(attempt);
            if in_flight.len() >= max_in_flight {
                self.tally.shed(attempt);
            } else {
                in_flight.spawn_local(self.clone().attempt(operation, node, due));
            }
        }
        in_flight.join_all().await;
    }

    /// One editor, who begins each edit when the last has ended.
    async fn edit_the_news(self: Rc<Self>, args: &Args, mix: &Mix) {
        sleep_until((self.tally.start - args.warm_up).into()).await;
        while args.habits.news
            && let due = Instant::now()
            && due < self.tally.end
        {
            if let Some(article) = args.heat(self.tally.start, due).and_then(|heat| mix.news_to_edit(heat)) {
                let (operation, node) = (Operation::Edit { article }, self.pool.choose());
                self.tally.arrived(Attempt { kind: operation.kind(), node: &node.address, due });
                self.clone().attempt(operation, node, due).await;
            }
            sleep_until((due + LEAST_TIME_PER_NEWS_EDIT).into()).await;
        }
    }

    async fn attempt(self: Rc<Self>, operation: Operation, node: Rc<Node>, due: Instant) {
        let attempt = Attempt { kind: operation.kind(), node: &node.address, due };
        let lag = due.elapsed();
        let visitor = Visitor::new(&node, &self.oracle);
        let outcome = self.perform(&operation, &visitor).await;
        self.tally.record(attempt, lag, &visitor.timings.take(), &outcome);
        if matches!(outcome, Err(Miss::Failed(_))) && self.spare_follow_ups.get() > 0 {
            self.spare_follow_ups.update(|spare| spare - 1);
            Box::pin(self.follow_up(&operation, attempt)).await;
            self.spare_follow_ups.update(|spare| spare + 1);
        }
    }

    /// Repeats an operation that has failed, and stays a miss, only to learn how long its keys are stalled.
    async fn follow_up(&self, operation: &Operation, attempt: Attempt<'_>) {
        while Instant::now() < self.tally.end {
            sleep(self.follow_up_every).await;
            let outcome = self.perform(operation, &Visitor::new(&self.pool.choose(), &self.oracle)).await;
            self.tally.followed_up(attempt, &outcome);
            if !matches!(outcome, Err(Miss::Failed(_))) {
                return;
            }
        }
    }

    async fn perform(&self, operation: &Operation, visitor: &Visitor<'_>) -> Result<Answer, Miss> {
        let (page, snapshot) = match operation {
            Operation::Read { article } => return visitor.read(*article).await.map(|_| Answer::Served),
            Operation::Edit { article } => return visitor.edit(*article).await,
            Operation::Append { article } => return visitor.append(*article).await,
            Operation::BotUpdate => return visitor.update_as_bot().await,
            Operation::Purge => return visitor.purge().await,
            Operation::Count(write) => return visitor.count(*write).await,
            Operation::Recent => (Page::RECENT, None),
            Operation::FirstPage(page) | Operation::BusyPage(page) => (page.clone(), None),
            Operation::LaterPage { otherwise } => match self.take_bookmark() {
                Some(Bookmark { page, snapshot }) => (page, Some(snapshot)),
                None => (otherwise.clone(), None),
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
