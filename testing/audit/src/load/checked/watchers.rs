//! Watchers that follow the workload's keys through whichever nodes will have them, and record all that they are told.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::stream;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use torc_checker::{Creation, Notice, Operation, Span, Watch};
use torc_cluster::retry;
use torc_etcd_api::pb;
use torc_etcd_api::pb::watch_client::WatchClient;
use torc_etcd_api::pb::watch_request::RequestUnion;

use super::{Checked, RETRY_PAUSE};

/// A node that serves tells of progress sooner than this.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);
/// A watcher moves to another node after a random time of up to this.
const LONGEST_STAY: Duration = Duration::from_secs(30);

struct Watcher {
    load: Arc<Checked>,
    span: Span,
    with_previous: bool,
    /// Whether it begins a new watch from now at each node, instead of resuming.
    is_fickle: bool,
    /// Its present watch, by its place in the record.
    watch: Option<usize>,
    last_served: Instant,
}

impl Checked {
    /// Watches until the result is dropped. Two watchers want the same, so that their nodes can share a feed.
    pub fn start_watchers(self: &Arc<Self>) -> JoinSet<()> {
        let everything = self.workload.lock().span();
        let cells = &self.wire.fences;
        let all_cells = Span::new(&cells[0], format!("{}\0", cells[cells.len() - 1]));
        let kinds = [
            (everything.clone(), true, false),
            (everything, true, false),
            (Span::key(&cells[0]), false, false),
            (all_cells, false, true),
        ];
        let start = |(span, with_previous, is_fickle)| {
            let last_served = Instant::now();
            Watcher { load: self.clone(), span, with_previous, is_fickle, watch: None, last_served }.run()
        };
        kinds.into_iter().map(start).collect()
    }

    /// Waits until every watch that is still wanted has passed all the revisions that any client was given.
    pub(super) async fn await_watchers(&self, patience: Duration) -> Result<()> {
        let revision = |operation: &Operation| Some(operation.response()?.revision);
        let last = self.recorder.record().checked.history.iter().filter_map(revision).max().unwrap_or(0);
        retry(patience, RETRY_PAUSE, async || {
            let live = self.live_watches.lock().clone();
            ensure!(!live.is_empty(), "no watch was created");
            for index in live {
                let watch = &self.recorder.record().checked.watches[index];
                ensure!(
                    watch.through() >= last,
                    "the watch of {} is stuck at {}",
                    watch.span,
                    watch.through()
                );
            }
            Ok(())
        })
        .await
    }
}

impl Watcher {
    async fn run(mut self) {
        loop {
            let stay = LONGEST_STAY.mul_f64(rand::random());
            if let Ok(Err(_)) = timeout(stay, self.watch_at_any_node()).await {
                sleep(RETRY_PAUSE).await;
            }
            if self.is_fickle {
                self.give_up_watch();
            }
        }
    }

    /// Ends only with an error.
    async fn watch_at_any_node(&mut self) -> Result<()> {
        let load = self.load.clone();
        let (_, channel) = load.recorder.client().connect().await.context("no node can be reached")?;
        let mut client = WatchClient::new(channel).max_decoding_message_size(usize::MAX);
        let (key, range_end) = load.wire.span(&self.span);
        let create = pb::WatchCreateRequest {
            key,
            range_end,
            start_revision: self
                .watch
                .map_or(0, |watch| load.recorder.record().checked.watches[watch].through() + 1),
            prev_kv: self.with_previous,
            progress_notify: true,
            ..Default::default()
        };
        let began = load.recorder.now();
        let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
        let mut responses =
            timeout(LONGEST_SILENCE, client.watch(stream::iter([request]))).await??.into_inner();
        loop {
            let response =
                timeout(LONGEST_SILENCE, responses.message()).await??.context("the call has ended")?;
            let revision = response.header.map_or(0, |header| header.revision);
            if response.canceled {
                // This leaves most of the history for the watch to have been behind.
                let surely_kept = Duration::from_secs(load.recorder.record().history_secs) * 2 / 5;
                let (what, is_stale) =
                    ("a watch that keeps up goes on", self.last_served.elapsed() >= surely_kept);
                load.recorder.demand_that(&[42], what, is_stale, &response.cancel_reason);
                self.give_up_watch();
            }
            ensure!(!response.canceled, "the watch was cancelled");
            let record = &mut load.recorder.record().checked;
            match self.watch {
                None => {
                    let index = record.watches.len();
                    record.watches.push(Watch {
                        span: self.span.clone(),
                        after: revision,
                        creation: Some(Creation { began, ended: load.recorder.now() }),
                        with_previous: self.with_previous,
                        notices: Vec::new(),
                    });
                    load.live_watches.lock().insert(index);
                    self.watch = Some(index);
                }
                Some(_) if response.created => continue,
                Some(watch) => {
                    let events = response.events.into_iter().map(|event| load.wire.event(event)).collect();
                    record.watches[watch].notices.push(Notice {
                        received: load.recorder.now(),
                        through: revision,
                        events,
                    });
                }
            }
            self.last_served = Instant::now();
        }
    }

    fn give_up_watch(&mut self) {
        if let Some(watch) = self.watch.take() {
            self.load.live_watches.lock().remove(&watch);
        }
    }
}
