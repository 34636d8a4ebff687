//! A ring or an etcd, reached through whichever of its nodes answers.
//!
//! A call may be made many times over, so only those that are safe to repeat belong here.

use std::cell::Cell;
use std::error::Error;
use std::iter;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Response, Status};
use torc_etcd_api::pb::{self, kv_client::KvClient};
use torc_protocol::api::HOLD_LASTS;
use torc_survey::Survey;
use torc_tls::Connector;

/// A larger answer is refused unread, and asked for again in smaller pages.
pub const MAX_PAGE_BYTES: usize = 32 << 20;
/// Enough to spread the work and to outlast a day's churn.
const MOST_NODES: usize = 64;
const CALL_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const AVOIDED_FOR: Duration = Duration::from_secs(60);

struct Node {
    address: String,
    kv: KvClient<Channel>,
    /// The node with the earliest turn is asked next.
    turn: Cell<Instant>,
}

pub struct Store {
    nodes: Vec<Node>,
    /// How long a call is repeated. It is short until the first answer, so that a wrong address is reported soon.
    patience: Cell<Duration>,
}

impl Store {
    /// Takes at least one node, as its address and a way to it.
    pub fn new(nodes: Vec<(String, Channel)>) -> Self {
        let node = |(address, channel)| {
            let kv = KvClient::new(channel).max_decoding_message_size(MAX_PAGE_BYTES);
            Node { address, kv, turn: Cell::new(Instant::now()) }
        };
        Self { nodes: nodes.into_iter().map(node).collect(), patience: Cell::new(CALL_PATIENCE) }
    }

    pub fn of_ring(connector: &Connector, survey: &Survey) -> Result<Self> {
        let mut nodes = Vec::from_iter(survey.nodes.iter().filter(|node| !survey.is_cut_off(node)));
        ensure!(!nodes.is_empty(), "no node hears from any other; `torc status` says more");
        // Ids are random, so the first few are spread over hosts and sites.
        nodes.sort_by_key(|node| node.peer.id);
        let addresses = nodes.iter().take(MOST_NODES).map(|node| node.client_address.to_string());
        let reach = |address| {
            let channel = connector.channel(&Endpoint::from_shared(format!("http://{address}"))?);
            Ok((address, channel))
        };
        let nodes = addresses.map(reach).collect::<Result<_>>()?;
        Ok(Self { patience: Cell::new(HOLD_LASTS), ..Self::new(nodes) })
    }

    pub async fn range(&self, range: &pb::RangeRequest) -> Result<pb::RangeResponse, Status> {
        let call = async |node: &Node| node.kv.clone().range(with_deadline(range)).await;
        self.persist(call).await.map(Response::into_inner)
    }

    pub async fn txn(&self, txn: &pb::TxnRequest) -> Result<pb::TxnResponse, Status> {
        let call = async |node: &Node| node.kv.clone().txn(with_deadline(txn)).await;
        self.persist(call).await.map(Response::into_inner)
    }

    /// For calls outside etcd's API; `call` is given a node's address.
    pub async fn at_any_node(&self, call: impl AsyncFn(&str) -> Result<(), Status>) -> Result<(), Status> {
        self.persist(async |node| call(&node.address).await).await
    }

    async fn persist<T>(&self, call: impl AsyncFn(&Node) -> Result<T, Status>) -> Result<T, Status> {
        let began = Instant::now();
        loop {
            let node = self.nodes.iter().min_by_key(|node| node.turn.get()).expect("there is a node");
            node.turn.set(node.turn.get().max(Instant::now()));
            let outcome = timeout(CALL_PATIENCE, call(node)).await;
            let failure = match outcome.unwrap_or_else(|_| Err(Status::unavailable("no answer in time"))) {
                Ok(answer) => {
                    node.turn.set(Instant::now());
                    self.patience.set(HOLD_LASTS);
                    return Ok(answer);
                }
                Err(failure) => failure,
            };
            let patience = match failure.code() {
                // A node that has only just started says so before it has heard of the hold.
                _ if is_compacted(&failure) => CALL_PATIENCE / 4,
                Code::InvalidArgument | Code::OutOfRange | Code::Unimplemented => return Err(failure),
                Code::PermissionDenied | Code::Unauthenticated => return Err(failure),
                _ => self.patience.get(),
            };
            if began.elapsed() >= patience {
                let cause = iter::successors(failure.source(), |&cause| cause.source()).last();
                let why = cause.map_or(failure.message().to_owned(), ToString::to_string);
                return Err(Status::new(failure.code(), format!("{why} (at {})", node.address)));
            }
            node.turn.set(Instant::now() + AVOIDED_FOR);
            sleep(RETRY_PAUSE).await;
        }
    }
}

pub fn is_compacted(failure: &Status) -> bool {
    failure.code() == Code::OutOfRange && failure.message().contains("has been compacted")
}

fn with_deadline<M: Clone>(message: &M) -> Request<M> {
    let mut request = Request::new(message.clone());
    request.set_timeout(CALL_PATIENCE);
    request
}
