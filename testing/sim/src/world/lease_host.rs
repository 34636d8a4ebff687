//! Runs the futures of `torc-leases` within one simulated process, as a real node's runtime does.
//!
//! They are polled only during the process's turns, so they stop when it is paused and end when it crashes.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::future::{BoxFuture, RemoteHandle};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use torc_leases::{Backlog, Host, Settings, Spared, expire_leases};
use torc_protocol::api::{Answer, Refusal, Transaction, Upkeep};
use torc_protocol::config::Bug;
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::time::{Instant, Timestamp};
use torc_protocol::{Node, Output, RequestId};

use crate::dice::Dice;

/// The ids of the requests that are made from within a process begin here.
const FIRST_REQUEST: u64 = 1 << 50;

/// Makes a future once the process has got round to it.
pub(crate) type Job = Box<dyn FnOnce(LeaseHost) -> BoxFuture<'static, ()> + Send>;

#[derive(Clone)]
pub(crate) struct LeaseHost {
    state: Arc<Mutex<State>>,
    pub backlog: Backlog,
    settings: Settings,
    bug: Option<Bug>,
}

struct State {
    now: Instant,
    dice: Dice,
    serial: u64,
    unsent: Vec<(RequestId, Ask, Duration)>,
    unanswered: BTreeMap<RequestId, oneshot::Sender<Result<Answer, Refusal>>>,
    wanted_borders: Vec<(KeyRange, oneshot::Sender<Vec<Key>>)>,
    timers: BTreeMap<(Instant, u64), oneshot::Sender<()>>,
}

enum Ask {
    Transaction(Transaction),
    Upkeep(Upkeep),
    Compaction(Timestamp),
}

impl LeaseHost {
    pub async fn compact(&self, at: Timestamp, timeout: Duration) -> Result<Answer, Refusal> {
        self.ask(Ask::Compaction(at), timeout).await
    }

    async fn ask(&self, ask: Ask, timeout: Duration) -> Result<Answer, Refusal> {
        let (sender, answer) = oneshot::channel();
        {
            let mut state = self.state();
            state.serial += 1;
            let request = RequestId(FIRST_REQUEST + state.serial);
            state.unsent.push((request, ask, timeout));
            state.unanswered.insert(request, sender);
        }
        answer.await.expect("a node answers every request")
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the run")
    }
}

impl Host for LeaseHost {
    async fn execute(&self, transaction: Transaction, timeout: Duration) -> Result<Answer, Refusal> {
        self.ask(Ask::Transaction(transaction), timeout).await
    }

    async fn upkeep(&self, upkeep: Upkeep, timeout: Duration) -> Result<Answer, Refusal> {
        self.ask(Ask::Upkeep(upkeep), timeout).await
    }

    async fn borders(&self, range: KeyRange) -> Vec<Key> {
        let (sender, borders) = oneshot::channel();
        self.state().wanted_borders.push((range, sender));
        borders.await.expect("a node answers every request")
    }

    fn now(&self) -> Instant {
        self.state().now
    }

    async fn sleep(&self, span: Duration) {
        let (sender, timer) = oneshot::channel();
        {
            let mut state = self.state();
            state.serial += 1;
            let key = (state.now + span, state.serial);
            state.timers.insert(key, sender);
        }
        timer.await.expect("every timer fires");
    }

    fn random(&self) -> u64 {
        self.state().dice.seed()
    }

    fn settings(&self) -> Settings {
        self.settings
    }

    fn planted(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }
}

pub(super) struct LeaseRuntime {
    host: LeaseHost,
    futures: FuturesUnordered<BoxFuture<'static, ()>>,
    /// Dropping a handle ends the watch over that range.
    expiries: BTreeMap<KeyRange, RemoteHandle<()>>,
    is_woken: Arc<Flag>,
    /// Most runs have no calls on leases, and need no future that reports a backlog.
    has_had_calls: bool,
    /// Nor does a recovery need to search for their keys. This is set at the first call on any node.
    is_used: Arc<AtomicBool>,
    /// The ranges to watch over from then on, if they have changed.
    next_ranges: Option<Vec<KeyRange>>,
}

struct Flag(AtomicBool);

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

impl LeaseRuntime {
    pub fn new(seed: u64, settings: Settings, bug: Option<Bug>, is_used: Arc<AtomicBool>) -> Self {
        let state = State {
            now: Instant::default(),
            dice: Dice::new(seed),
            serial: 0,
            unsent: Vec::new(),
            unanswered: BTreeMap::new(),
            wanted_borders: Vec::new(),
            timers: BTreeMap::new(),
        };
        Self {
            host: LeaseHost {
                state: Arc::new(Mutex::new(state)),
                backlog: Backlog::default(),
                settings,
                bug,
            },
            futures: FuturesUnordered::new(),
            expiries: BTreeMap::new(),
            is_woken: Arc::new(Flag(false.into())),
            has_had_calls: false,
            is_used,
            next_ranges: None,
        }
    }

    pub fn spawn(&mut self, job: Job) {
        if !std::mem::replace(&mut self.has_had_calls, true) {
            let host = self.host.clone();
            self.futures.push(async move { host.backlog.keep_reporting(&host).await }.boxed());
        }
        self.futures.push(job(self.host.clone()));
    }

    /// Runs the futures as far as they can go, and hands the node what they ask of it.
    pub fn run(&mut self, now: Instant, node: &mut Node) {
        if self.futures.is_empty() {
            return;
        }
        let mut state = self.host.state();
        state.now = now;
        while let Some(timer) = state.timers.first_entry().filter(|timer| timer.key().0 <= now) {
            _ = timer.remove().send(());
        }
        drop(state);
        let waker = Waker::from(self.is_woken.clone());
        loop {
            let polled = self.futures.poll_next_unpin(&mut Context::from_waker(&waker));
            for (range, sender) in self.host.state().wanted_borders.drain(..) {
                _ = sender.send(node.borders(&range));
            }
            let was_woken = self.is_woken.0.swap(false, Relaxed);
            if polled != Poll::Ready(Some(())) && !was_woken {
                break;
            }
        }
        for (request, ask, timeout) in self.host.state().unsent.drain(..) {
            match ask {
                Ask::Transaction(transaction) => node.submit(now, request, transaction, timeout),
                Ask::Upkeep(upkeep) => node.submit_upkeep(now, request, upkeep, timeout),
                Ask::Compaction(at) => node.compact(now, request, at, timeout),
            }
        }
    }

    /// Takes the outputs that are meant for it.
    pub fn take_own(&mut self, outputs: &mut Vec<Output>) {
        let is_own = |output: &mut Output| match output {
            Output::Answer { request, .. } => request.0 >= FIRST_REQUEST,
            other => matches!(other, Output::Renewals(_)),
        };
        for output in outputs.extract_if(.., is_own) {
            match output {
                Output::Answer { request, result, .. } => {
                    let sender = self.host.state().unanswered.remove(&request);
                    _ = sender.expect("a request is answered once").send(result);
                }
                Output::Renewals(ranges) => self.next_ranges = Some(ranges),
                _ => unreachable!("no other output was taken"),
            }
            self.is_woken.0.store(true, Relaxed);
        }
        if let Some(ranges) = self.next_ranges.take_if(|_| self.is_used.load(Relaxed)) {
            self.watch_over(ranges);
            self.is_woken.0.store(true, Relaxed);
        }
    }

    pub fn next_wake(&self) -> Instant {
        if self.futures.is_empty() {
            return Instant::NEVER;
        }
        let state = self.host.state();
        if self.is_woken.0.load(Relaxed) {
            return state.now;
        }
        state.timers.keys().next().map_or(Instant::NEVER, |&(at, _)| at)
    }

    fn watch_over(&mut self, ranges: Vec<KeyRange>) {
        self.expiries.retain(|range, _| ranges.contains(range));
        for range in ranges {
            self.expiries.entry(range.clone()).or_insert_with(|| {
                let host = self.host.clone();
                let (future, handle) =
                    async move { expire_leases(&host, range, &Spared::default()).await }.remote_handle();
                self.futures.push(future.boxed());
                handle
            });
        }
    }
}
