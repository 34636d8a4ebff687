//! Watchers that follow the workload's keys through whichever nodes will have them, and record all that they are told.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::stream;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use torc_checker::{Creation, Notice, Span, Watch};
use torc_etcd_api::pb;
use torc_etcd_api::pb::watch_client::WatchClient;
use torc_etcd_api::pb::watch_request::RequestUnion;

use super::Load;
use torc_cluster::retry;

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A node that serves tells of progress sooner than this.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);
/// A watcher moves to another node after a random time of up to this.
const LONGEST_STAY: Duration = Duration::from_secs(30);
/// The drill's rings keep history for far longer, so a watch that was served this lately must not be cancelled.
const SURELY_KEPT: Duration = Duration::from_secs(120);

struct Watcher {
    load: Arc<Load>,
    span: Span,
    with_previous: bool,
    /// Whether it begins a new watch from now at each node, instead of resuming.
    is_fickle: bool,
    /// Its present watch, by its place in the record.
    watch: Option<usize>,
    last_served: Instant,
}

impl Load {
    /// Watches until the result is dropped. Two watchers want the same, so that their nodes can share a feed.
    pub fn start_watchers(self: &Arc<Self>) -> JoinSet<()> {
        let everything = self.workload.lock().span();
        let cells = self.cells();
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

    /// Waits until every watch that is still wanted has passed all the revisions that any client was given. Returns how
    /// many events all the watches have had.
    pub async fn await_watchers(&self, patience: Duration) -> Result<usize> {
        let revisions = |record: &super::Record| {
            record.history.iter().filter_map(|operation| operation.response()).map(|it| it.revision).max()
        };
        let last = revisions(&self.record.lock()).unwrap_or(0);
        retry(patience, RETRY_PAUSE, async || {
            let record = self.record.lock();
            for &index in &record.live_watches {
                let watch = &record.watches[index];
                ensure!(
                    watch.through() >= last,
                    "the watch of {} is stuck at {}",
                    watch.span,
                    watch.through()
                );
            }
            ensure!(!record.live_watches.is_empty(), "no watch was created");
            Ok(record.watches.iter().map(|watch| watch.events().count()).sum())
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
        let node = load.endpoints.lock().choose(&mut rand::rng()).copied().context("no node is running")?;
        let mut client = WatchClient::new(load.connect(node).await?).max_decoding_message_size(usize::MAX);
        let (key, range_end) = load.wire.span(&self.span);
        let create = pb::WatchCreateRequest {
            key,
            range_end,
            start_revision: self.watch.map_or(0, |watch| load.record.lock().watches[watch].through() + 1),
            prev_kv: self.with_previous,
            progress_notify: true,
            ..Default::default()
        };
        let began = load.now();
        let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
        let mut responses =
            timeout(LONGEST_SILENCE, client.watch(stream::iter([request]))).await??.into_inner();
        loop {
            let response =
                timeout(LONGEST_SILENCE, responses.message()).await??.context("the call has ended")?;
            let revision = response.header.map_or(0, |header| header.revision);
            if response.canceled {
                if self.last_served.elapsed() < SURELY_KEPT {
                    load.record.lock().early_cancellations.push(response.cancel_reason.clone());
                }
                self.give_up_watch();
            }
            ensure!(!response.canceled, "the watch was cancelled");
            let mut record = load.record.lock();
            match self.watch {
                None => {
                    let index = record.watches.len();
                    record.watches.push(Watch {
                        span: self.span.clone(),
                        after: revision,
                        creation: Some(Creation { began, ended: load.now() }),
                        with_previous: self.with_previous,
                        notices: Vec::new(),
                    });
                    record.live_watches.insert(index);
                    self.watch = Some(index);
                }
                Some(_) if response.created => continue,
                Some(watch) => {
                    let events = response.events.into_iter().map(|event| load.wire.event(event)).collect();
                    record.watches[watch].notices.push(Notice {
                        received: load.now(),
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
            self.load.record.lock().live_watches.remove(&watch);
        }
    }
}
