//! The nodes' client ports. Each request goes to one at random.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use tonic::transport::{Channel, Endpoint};
use tonic::{Response, Status};
use torc_etcd_api::pb::kv_client::KvClient;
use torc_tls::Connector;

const TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const RETRY_FOR: Duration = Duration::from_secs(120);

pub type Node = KvClient<Channel>;

pub struct Store(Vec<Node>);

impl Store {
    pub fn connect(endpoints: &Path, connector: &Connector) -> Result<Self> {
        let text = std::fs::read_to_string(endpoints)
            .with_context(|| format!("cannot read {}", endpoints.display()))?;
        let node = |address| {
            let endpoint = Endpoint::new(format!("http://{address}"))
                .with_context(|| format!("bad address {address}"))?;
            Ok(Node::new(connector.channel(&endpoint.timeout(TIMEOUT))).max_decoding_message_size(usize::MAX))
        };
        let nodes: Vec<Node> = text.split_whitespace().map(node).collect::<Result<_>>()?;
        ensure!(!nodes.is_empty(), "there are no endpoints");
        Ok(Self(nodes))
    }

    pub fn nodes(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn any(&self) -> Node {
        self.0[rand::rng().random_range(..self.0.len())].clone()
    }

    /// Repeats `attempt` until it is answered, or the store has been out of service for too long.
    pub async fn persist<T>(&self, attempt: impl AsyncFn(Node) -> Result<Response<T>, Status>) -> Result<T> {
        let give_up = Instant::now() + RETRY_FOR;
        loop {
            match attempt(self.any()).await {
                Err(_) if Instant::now() < give_up => tokio::time::sleep(RETRY_PAUSE).await,
                outcome => return Ok(outcome?.into_inner()),
            }
        }
    }
}
