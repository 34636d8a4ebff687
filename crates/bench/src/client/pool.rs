//! One thread's connections. Requests go to a random node among those that answer. A node that fails a
//! request gets no more until it has answered a probe, unless no node is any better.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::error::Error;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::join_all;
use rand::prelude::*;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Response, Status};
use torc_etcd_api::pb::kv_client::KvClient;
use torc_etcd_api::pb::{RangeRequest, RangeResponse, TxnRequest, TxnResponse};
use torc_tls::Connector;

use super::{Address, Endpoints};

const REFRESH_EVERY: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ANSWER_BYTES: usize = 256 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const RETRY_FOR: Duration = Duration::from_secs(60);

/// Why a request got no answer. A write that fails has an unknown outcome.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("no answer in time")]
    Timeout,
    #[error("the connection failed: {0}")]
    Connection(String),
    #[error("{:?}: {}", .0.code(), .0.message())]
    Status(Status),
}

impl Failure {
    pub fn kind(&self) -> String {
        match self {
            Self::Timeout => "Timeout".into(),
            Self::Connection(_) => "Connection".into(),
            Self::Status(status) => format!("{:?}", status.code()),
        }
    }

    fn blames_the_node(&self) -> bool {
        !matches!(self, Self::Status(status) if status.code() != Code::Unavailable)
    }
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        // Only a status made on this side of the connection has a cause.
        match std::iter::successors(status.source(), |&cause| cause.source()).last() {
            Some(cause) if cause.is::<tonic::TimeoutExpired>() => Self::Timeout,
            Some(cause) => Self::Connection(cause.to_string()),
            None => Self::Status(status),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Health {
    Answering,
    Avoided,
    Probing,
}

struct Node {
    address: Address,
    kv: KvClient<Channel>,
    health: Cell<Health>,
}

impl Node {
    fn new(address: Address, connector: &Connector) -> Self {
        let channel = connector.channel(&Endpoint::from(address.uri()).connect_timeout(PROBE_TIMEOUT));
        let kv = KvClient::new(channel).max_decoding_message_size(MAX_ANSWER_BYTES);
        Self { address, kv, health: Cell::new(Health::Avoided) }
    }

    async fn probe(self: Rc<Self>) {
        self.health.set(Health::Probing);
        let request = RangeRequest { key: "health".into(), ..Default::default() };
        let answered = matches!(timeout(PROBE_TIMEOUT, self.kv.clone().range(request)).await, Ok(Ok(_)));
        self.health.set(if answered { Health::Answering } else { Health::Avoided });
    }
}

pub struct Pool {
    nodes: RefCell<Vec<Rc<Node>>>,
    connector: Connector,
    timeout: Duration,
}

impl Pool {
    /// Connects to `endpoints`, and follows them for as long as the thread's runtime lives.
    pub async fn connect(
        endpoints: Endpoints,
        connector: Connector,
        timeout: Duration,
    ) -> anyhow::Result<Rc<Self>> {
        let pool = Rc::new(Self { nodes: RefCell::default(), connector, timeout });
        pool.adopt(endpoints.list()?);
        join_all(pool.avoided().into_iter().map(Node::probe)).await;
        spawn_local(pool.clone().follow(endpoints));
        Ok(pool)
    }

    /// Fails unless some node answers within the timeout, so that a wrong address is reported early.
    pub async fn expect_an_answer(&self) -> anyhow::Result<()> {
        let answered = async {
            while !self.nodes.borrow().iter().any(|node| node.health.get() == Health::Answering) {
                sleep(RETRY_PAUSE).await;
            }
        };
        timeout(self.timeout, answered).await.ok().context(
            "no endpoint answers; is the store running, and does it need --cacert, --cert and --key?",
        )
    }

    pub async fn range(&self, request: RangeRequest) -> Result<RangeResponse, Failure> {
        self.call(request, async |mut kv, request| kv.range(request).await).await
    }

    pub async fn txn(&self, request: TxnRequest) -> Result<TxnResponse, Failure> {
        self.call(request, async |mut kv, request| kv.txn(request).await).await
    }

    /// Repeats `attempt` until it is answered, or the store has been out of service for too long.
    pub async fn persist<T>(&self, attempt: impl AsyncFn(&Self) -> Result<T, Failure>) -> Result<T, Failure> {
        let give_up = Instant::now() + RETRY_FOR;
        loop {
            match attempt(self).await {
                Err(_) if Instant::now() < give_up => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    async fn call<Q, A>(
        &self,
        message: Q,
        method: impl AsyncFnOnce(KvClient<Channel>, Request<Q>) -> Result<Response<A>, Status>,
    ) -> Result<A, Failure> {
        let node = self.choose();
        let mut request = Request::new(message);
        request.set_timeout(self.timeout);
        let failure = match timeout(self.timeout, method(node.kv.clone(), request)).await {
            Ok(Ok(answer)) => return Ok(answer.into_inner()),
            Ok(Err(status)) => Failure::from(status),
            Err(_) => Failure::Timeout,
        };
        if failure.blames_the_node() && node.health.get() == Health::Answering {
            node.health.set(Health::Avoided);
        }
        Err(failure)
    }

    fn choose(&self) -> Rc<Node> {
        let nodes = self.nodes.borrow();
        let rng = &mut rand::rng();
        let answers = |node: &&Rc<Node>| node.health.get() == Health::Answering;
        let any = nodes.choose(rng).expect("a list of endpoints is never empty");
        Some(any).filter(answers).or_else(|| nodes.iter().filter(answers).choose(rng)).unwrap_or(any).clone()
    }

    async fn follow(self: Rc<Self>, endpoints: Endpoints) {
        loop {
            sleep(REFRESH_EVERY).await;
            // A file that is being rewritten may be unreadable for a moment.
            if let Ok(addresses) = endpoints.list() {
                self.adopt(addresses);
            }
            for node in self.avoided() {
                spawn_local(node.probe());
            }
        }
    }

    fn adopt(&self, addresses: Vec<Address>) {
        let mut nodes = self.nodes.borrow_mut();
        let known: HashMap<_, _> = nodes.drain(..).map(|node| (node.address.clone(), node)).collect();
        let node = |address| {
            known.get(&address).cloned().unwrap_or_else(|| Rc::new(Node::new(address, &self.connector)))
        };
        nodes.extend(addresses.into_iter().map(node));
    }

    fn avoided(&self) -> Vec<Rc<Node>> {
        self.nodes.borrow().iter().filter(|node| node.health.get() == Health::Avoided).cloned().collect()
    }
}
