//! A client that makes one call at a time, wanders among the nodes, and records each call.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::{Channel, Endpoint};
use torc_tls::Connector;

use super::{Recorder, wire};
use crate::record::{Call, Op, Outcome, Read, Reply, Request, Row, Span};

pub const DEADLINE: Duration = Duration::from_secs(3);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub struct Client {
    pub recorder: Arc<Recorder>,
    pub rng: SmallRng,
    /// If there are any, it calls only these nodes.
    only: Vec<SocketAddr>,
    connection: Option<(SocketAddr, Channel)>,
}

impl Client {
    pub(super) fn new(recorder: Arc<Recorder>) -> Self {
        let rng = SmallRng::seed_from_u64(recorder.seed ^ recorder.serial() << 32);
        Self { recorder, rng, only: Vec::new(), connection: None }
    }

    pub fn only_at(self, nodes: impl IntoIterator<Item = SocketAddr>) -> Self {
        Self { only: nodes.into_iter().collect(), connection: None, ..self }
    }

    /// Another client on the same connection.
    pub fn sibling(&self) -> Self {
        Self { only: self.only.clone(), connection: self.connection.clone(), ..self.recorder.client() }
    }

    pub async fn rest(&mut self, millis: Range<u64>) {
        sleep(Duration::from_millis(self.rng.random_range(millis))).await;
    }

    /// The next call goes to a node that is chosen anew.
    pub fn hang_up(&mut self) {
        self.connection = None;
    }

    /// To any node that has a process, be it paused, cut off or just restarted.
    pub async fn connect(&mut self) -> Option<(SocketAddr, Channel)> {
        if self.connection.is_none() || self.only.len() != 1 && self.rng.random_ratio(1, 40) {
            let nodes =
                if self.only.is_empty() { self.recorder.endpoints.lock().clone() } else { self.only.clone() };
            self.connection = match nodes.choose(&mut self.rng) {
                Some(node) => dial(&self.recorder.connector, *node).await.map(|channel| (*node, channel)),
                None => None,
            };
        }
        if self.connection.is_none() {
            sleep(RETRY_PAUSE).await;
        }
        self.connection.clone()
    }

    pub async fn call(&mut self, request: impl Into<Request>) -> Option<Reply> {
        self.call_within(DEADLINE, request).await.reply().cloned()
    }

    pub async fn call_within(&mut self, deadline: Duration, request: impl Into<Request>) -> Outcome {
        let request = request.into();
        let Some((node, channel)) = self.connect().await else {
            return Outcome::Refused("no connection".into());
        };
        // A client that a fault has aimed at some nodes stays on its connection.
        let is_json =
            self.only.is_empty() && !matches!(request, Request::Renew(_)) && self.rng.random_ratio(1, 5);
        let (gateway, node) =
            (is_json.then_some(node), format!("{node}{}", if is_json { " in JSON" } else { "" }));
        let began = self.recorder.now();
        // This stands if the call is abandoned.
        let outcome = Outcome::Unknown("abandoned".into());
        let call = Call { node, began, ended: began, request: request.clone(), outcome };
        let index = {
            let mut record = self.recorder.record();
            record.calls.push(call);
            record.calls.len() - 1
        };
        let outcome = wire::call(channel, gateway, &request, deadline).await;
        let ended = self.recorder.now();
        if let Some(call) = self.recorder.record().calls.get_mut(index) {
            (call.ended, call.outcome) = (ended, outcome.clone());
        }
        if outcome.reply().is_none() {
            self.hang_up();
        }
        outcome
    }

    /// Tries until a node answers. Each try is made anew, since a value is put only once.
    pub async fn insist<R: Into<Request>>(
        &mut self,
        patience: Duration,
        request: impl Fn(&Recorder) -> R,
    ) -> Result<Reply> {
        let deadline = Instant::now() + patience;
        loop {
            let (request, left) = (request(&self.recorder).into(), deadline - Instant::now());
            match self.call_within(left.min(4 * DEADLINE), request.clone()).await {
                Outcome::Answered(reply) => return Ok(reply),
                outcome if Instant::now() + RETRY_PAUSE >= deadline => {
                    let request = format!("{request:?}");
                    return Err(anyhow!(
                        "{:?} gave no answer in {patience:?} to {request:.200}: {outcome:?}",
                        self.only
                    ));
                }
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Reads a range in pages, all at the revision of the first.
    pub async fn scan(&mut self, patience: Duration, span: Span, limit: usize) -> Result<(Reply, Vec<Row>)> {
        let mut read = Read { span, limit, ..Read::default() };
        let first = self.insist(patience, |_| Op::Read(read.clone())).await?;
        let (mut rows, mut reply) = (Vec::new(), first.clone());
        loop {
            rows.extend(reply.rows().cloned());
            let Some(last) = rows.last().filter(|_| reply.pages.iter().any(|page| page.more)) else {
                return Ok((first, rows));
            };
            (read.span.start, read.revision) = (Span::key(&last.key).end, first.revision);
            reply = self.insist(patience, |_| Op::Read(read.clone())).await?;
        }
    }
}

async fn dial(connector: &Connector, node: SocketAddr) -> Option<Channel> {
    let endpoint = Endpoint::new(format!("http://{node}")).ok()?;
    timeout(CONNECT_TIMEOUT, connector.connect(&endpoint)).await.ok()?.ok()
}
