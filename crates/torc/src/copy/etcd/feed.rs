//! etcd's changes, in order and without a gap, from whichever member answers.
//!
//! It watches all keys, even if only some are wanted. Each revision then has an event, so the events alone show how far it
//! has come. etcd's notices of progress could not, since those of 3.4 may overtake events.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures_util::{StreamExt, stream};
use tokio::time::timeout;
use tonic::{Request, Status, Streaming};
use torc_etcd_api::pb::{self, watch_client::WatchClient, watch_request::RequestUnion};

use crate::copy::pager::glance;
use crate::copy::selection::{EVERY_KEY, ZERO};
use crate::copy::store::Store;
use torc_protocol::keys::KeyRange;

/// A member that is cut off from the others keeps its watches open, and sends nothing. It doubles, since the link may be slow.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);
const ATTEMPTS: u32 = 6;

pub struct Feed<'a> {
    etcd: &'a Store,
    /// The events up to this revision have been given out.
    pub reached: i64,
    answers: Option<Streaming<pb::WatchResponse>>,
}

/// Every write that etcd has acknowledged is at or below it.
pub async fn present_revision(etcd: &Store, key: &[u8]) -> Result<i64> {
    Ok(glance(etcd, &KeyRange::single(key)).await.map_err(|why| anyhow!("cannot read etcd: {why}"))?.revision)
}

impl<'a> Feed<'a> {
    /// Fails at once if it may not watch.
    pub async fn open(etcd: &'a Store, after: i64) -> Result<Self> {
        let mut feed = Self { etcd, reached: after, answers: None };
        feed.answers = Some(feed.watch().await?);
        Ok(feed)
    }

    /// To be called only if etcd has a later revision. It gives whole revisions, or None if the next have been compacted.
    pub async fn next(&mut self) -> Result<Option<Vec<pb::Event>>> {
        let mut failures = 0;
        loop {
            let mut answers = match self.answers.take() {
                Some(answers) => answers,
                None => self.watch().await?,
            };
            match timeout(FIRST_PATIENCE * (1 << failures), answers.message()).await {
                Ok(Ok(Some(answer))) if answer.compact_revision != 0 => return Ok(None),
                Ok(Ok(Some(pb::WatchResponse { canceled: false, mut events, .. }))) => {
                    self.answers = Some(answers);
                    let revision = |event: &pb::Event| event.kv.as_ref().map_or(0, |kv| kv.mod_revision);
                    events.retain(|event| revision(event) > self.reached);
                    for revision in events.iter().map(revision) {
                        ensure!(
                            revision <= self.reached + 1,
                            "the source has skipped from revision {} to {revision}, which etcd never does",
                            self.reached
                        );
                        self.reached = revision;
                    }
                    return Ok(Some(events));
                }
                _ => failures += 1,
            }
            ensure!(failures < ATTEMPTS, "etcd does not send its changes after revision {}", self.reached);
        }
    }

    async fn watch(&self) -> Result<Streaming<pb::WatchResponse>> {
        // A watch that is refused does not say whether the token has expired. A read does, and gets a new one.
        present_revision(self.etcd, &EVERY_KEY.start)
            .await
            .map_err(|why| anyhow!("--follow needs the right to read all keys: {why}"))?;
        // It begins a revision early, since etcd drops the deletions of the very revision at which it is compacted.
        let create = pb::WatchCreateRequest {
            key: ZERO,
            range_end: ZERO,
            start_revision: self.reached,
            ..Default::default()
        };
        let create = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
        let opened = self.etcd.persist(async |member, _| {
            let mut client = WatchClient::new(member.channel()).max_decoding_message_size(usize::MAX);
            let request = Request::new(stream::iter([create.clone()]).chain(stream::pending()));
            let mut answers =
                self.etcd.login.call(member.channel(), request, async |it| client.watch(it).await).await?;
            let first = answers.message().await?.ok_or_else(|| Status::unavailable("the watch has ended"))?;
            if first.canceled {
                return Err(Status::permission_denied(first.cancel_reason));
            }
            self.etcd.check_ring(member, first.header).await.map(|()| answers)
        });
        opened.await.map_err(|failure| anyhow!("cannot watch all of etcd's keys: {}", failure.message()))
    }
}
