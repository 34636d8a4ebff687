//! Watchers that follow the site while the traffic runs, and note when they had got how far.
//!
//! The first watcher of each kind also has its events checked. The others read only the header of each response.

use std::collections::HashSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use parking_lot::Mutex;
use prost::Message;
use rand::prelude::*;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use torc_etcd_api::pb;
use torc_tls::Connector;
use torc_workload::{Listing, Stamp};

use super::on_threads;
use crate::Args;
use crate::check::{Flaw, Oracle};
use crate::client::{Address, Skimmed, WatchStream};
use crate::report::{Watched, WatcherLog};

const WATCHERS_PER_THREAD: usize = 100;
/// While the traffic runs, a node that is silent for this long is left for another.
const LONGEST_SILENCE: Duration = Duration::from_secs(2);
const CREATION_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// How long after the traffic a watcher may take to get the last edits. Those that it lacks then count as missed.
const GRACE: Duration = Duration::from_secs(5);

/// Watches until the traffic `has_ended`.
pub fn watch_site(
    args: &Args,
    oracle: &Oracle,
    has_ended: &watch::Receiver<bool>,
) -> Result<Vec<WatcherLog>> {
    let share = args.sharing.share;
    let counts = [(Watched::Recent, args.watch_recent), (Watched::Everything, args.watch_everything)];
    let mut kinds = Vec::new();
    for (watched, count) in counts {
        kinds.extend((0..share.of(0..count).len()).map(|number| (watched, number == 0)));
    }
    let threads = kinds.len().div_ceil(WATCHERS_PER_THREAD);
    let logs = Mutex::new(Vec::new());
    on_threads(threads, async |thread| {
        let connector = args.certificates.connector()?;
        let run = async |&(watched, is_checked): &(Watched, bool)| {
            let log = WatcherLog::new(watched);
            let seen = is_checked.then(HashSet::new);
            let mut watcher = Watcher { args, oracle, connector: &connector, log, seen };
            watcher.run(has_ended.clone()).await;
            watcher.finish()
        };
        let finished = join_all(kinds.iter().skip(thread).step_by(threads).map(run)).await;
        logs.lock().extend(finished);
        Ok(())
    })?;
    Ok(logs.into_inner())
}

struct Watcher<'a> {
    args: &'a Args,
    oracle: &'a Oracle,
    connector: &'a Connector,
    log: WatcherLog,
    /// If it is checked, the numbers of the edits that it has seen in recent changes.
    seen: Option<HashSet<u64>>,
}

impl Watcher<'_> {
    async fn run(&mut self, mut has_ended: watch::Receiver<bool>) {
        let follow = async {
            while self.log.cancellation.is_none() {
                if self.watch_at_any_node().await.is_err() {
                    sleep(RETRY_PAUSE).await;
                }
            }
        };
        let end = async {
            _ = has_ended.wait_for(|&has_ended| has_ended).await;
            sleep(GRACE).await;
        };
        tokio::select! {
            () = follow => {}
            () = end => {}
        }
    }

    /// Returns without an error only if the watch is cancelled.
    async fn watch_at_any_node(&mut self) -> Result<()> {
        let nodes = self.args.endpoints().list()?;
        let node = nodes.choose(&mut rand::rng()).context("there are no endpoints")?;
        let mut stream = timeout(CREATION_TIMEOUT, self.create(node)).await??;
        let mut is_resuming = Some(self.log.through()) > self.log.after;
        while self.log.cancellation.is_none() {
            let encoded = timeout(LONGEST_SILENCE, stream.next()).await??;
            if std::mem::take(&mut is_resuming) {
                self.log.reconnections += 1;
            }
            let revision = self.skim(&encoded)?;
            if self.seen.is_some() {
                self.check(&pb::WatchResponse::decode(encoded)?.events);
            }
            if self.log.cancellation.is_none() {
                self.log.note_progress(revision, Instant::now());
            }
        }
        Ok(())
    }

    async fn create(&mut self, node: &Address) -> Result<WatchStream> {
        let start_revision = self.log.after.map_or(0, |_| self.log.through() + 1);
        let mut stream = WatchStream::open(self.connector, node, &self.keys(), start_revision).await?;
        let revision = self.skim(&stream.next().await?)?;
        self.log.after.get_or_insert(revision);
        Ok(stream)
    }

    fn keys(&self) -> Range<Vec<u8>> {
        match self.log.watched {
            Watched::Recent => self.recent_changes(0),
            Watched::Everything => self.oracle.site.key_range(),
        }
    }

    fn recent_changes(&self, from: u64) -> Range<Vec<u8>> {
        let site = &self.oracle.site;
        site.key_at(Listing::Recent, from)..site.key_at(Listing::Recent, Listing::END)
    }

    /// Gives the response's revision.
    fn skim(&mut self, encoded: &[u8]) -> Result<i64> {
        let response = Skimmed::decode(encoded)?;
        if response.canceled {
            self.log.cancellation = Some(response.cancel_reason);
        }
        Ok(response.header.context("a response has no header")?.revision)
    }

    fn check(&mut self, events: &[pb::Event]) {
        let recent_changes = self.recent_changes(Stamp::PAST_END);
        let mut lowest = self.log.through() + 1;
        let Some(seen) = &mut self.seen else { return };
        for entry in events.iter().filter_map(|event| event.kv.as_ref()) {
            if entry.mod_revision < lowest {
                self.log.anomalies.push(Flaw::Misplaced.at(&entry.key));
            }
            lowest = entry.mod_revision;
            if recent_changes.start[..] <= entry.key[..] && entry.key[..] < recent_changes.end[..] {
                match self.oracle.site.recognize(Listing::Recent, &entry.key, &entry.value) {
                    Some(record) if seen.insert(record.stamp.edit) => {}
                    Some(_) => self.log.anomalies.push(Flaw::Misplaced.at(&entry.key)),
                    None => self.log.anomalies.push(Flaw::Corrupt.at(&entry.key)),
                }
            }
        }
    }

    fn finish(mut self) -> WatcherLog {
        if let (Some(seen), Some(after)) = (&self.seen, self.log.after) {
            let watched = after + 1..=self.log.through();
            for commit in self.oracle.known_commits() {
                if watched.contains(&commit.revision) && !seen.contains(&commit.stamp.edit) {
                    let key = self.oracle.site.key_at(Listing::Recent, commit.stamp.edit);
                    self.log.anomalies.push(Flaw::Missing.at(&key));
                }
            }
        }
        self.log
    }
}
