//! A client that makes one call at a time, and records every one that may have reached a node.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};
use tonic::transport::Channel;
use torc_checker::{Operation, Outcome, Request, Response};
use torc_etcd_api::pb::PutRequest;
use torc_etcd_api::pb::kv_client::KvClient;

use super::{Load, wire};
use torc_cluster::retry;

const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A client stays with a node for about this many calls, so that a paused one does not soon hold them all.
const STAY: u32 = 50;

pub struct Client {
    pub id: usize,
    load: Arc<Load>,
    connection: Option<KvClient<Channel>>,
}

impl Client {
    pub(super) fn new(id: usize, load: Arc<Load>) -> Self {
        Self { id, load, connection: None }
    }

    fn is_connected(&self) -> bool {
        self.connection.is_some()
    }

    pub async fn connect_to(&mut self, node: SocketAddr) {
        self.connection = self.load.connect(node).await.ok().map(KvClient::new);
    }

    /// Roams now and then, and whenever it has no connection.
    pub async fn wander(&mut self) {
        if !self.is_connected() || rand::random_ratio(1, STAY) {
            self.roam().await;
        }
    }

    /// Moves to any node that has a process, be it paused, cut off or just restarted.
    async fn roam(&mut self) {
        let node = self.load.endpoints.lock().choose(&mut rand::rng()).copied();
        if let Some(node) = node {
            self.connect_to(node).await;
        }
    }

    /// Sends nothing without a connection, and gives the connection up after an error.
    pub async fn call(&mut self, request: Request) -> Option<Operation> {
        let mut kv = self.connection.take()?;
        let began = self.load.now();
        // Stands if this call is abandoned.
        let mut operation =
            Operation { client: self.id, began, ended: began, request, outcome: Outcome::Unknown };
        let index = self.load.record_begun(operation.clone());
        let result = self.load.wire.call(&mut kv, &operation.request).await;
        operation.ended = self.load.now();
        match result {
            Ok(response) => (operation.outcome, self.connection) = (Outcome::Answered(response), Some(kv)),
            Err(status) => {
                if wire::is_refusal(&status) {
                    operation.outcome = Outcome::Refused;
                }
                self.load.record_error(format!("{:?}: {}", status.code(), status.message()));
            }
        }
        self.load.record_ended(index, operation.clone());
        Some(operation)
    }

    /// For a key that the checker does not judge.
    pub async fn put_unrecorded(&mut self, key: Bytes, value: Bytes) -> Result<()> {
        self.wander().await;
        let mut kv = self.connection.take().context("no connection")?;
        kv.put(wire::with_deadline(PutRequest { key, value, ..Default::default() })).await?;
        self.connection = Some(kv);
        Ok(())
    }

    /// Like [`insist`](Self::insist), but only this node will do.
    pub async fn insist_at(
        &mut self,
        node: SocketAddr,
        timeout: Duration,
        request: impl Fn() -> Request,
    ) -> Result<Response> {
        retry(timeout, RETRY_PAUSE, async || {
            self.connect_to(node).await;
            let operation = self.call(request()).await.with_context(|| format!("cannot reach {node}"))?;
            let response = operation.response().cloned();
            response.with_context(|| format!("{node} did not answer {}", operation.request))
        })
        .await
    }

    /// Tries node after node until one answers. Each try is a fresh `request`, since values are written only once.
    pub async fn insist(&mut self, deadline: Instant, request: impl Fn() -> Request) -> Result<Response> {
        loop {
            if !self.is_connected() {
                self.roam().await;
            }
            match self.call(request()).await.map(|operation| operation.outcome) {
                Some(Outcome::Answered(response)) => return Ok(response),
                _ if Instant::now() >= deadline => return Err(anyhow!("no node answered {}", request())),
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }
}
