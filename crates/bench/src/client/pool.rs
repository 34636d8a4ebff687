//! One thread's connections. Each thread sends to its own part of the nodes, so that its requests to one
//! node can share a packet, and all nodes get the same load. A node that fails a request gets no more
//! until it has answered a probe, and a silent one until it speaks, unless no node is any better.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::join_all;
use rand::prelude::*;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use torc_bulk::{falls_silent, first_of};
use torc_tls::Connector;

use super::{Address, Endpoints, Failure, Node};

const REFRESH_EVERY: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const RETRY_FOR: Duration = Duration::from_secs(60);
const OTHERS_ASKED: usize = 3;

pub struct Pool {
    nodes: RefCell<Vec<Rc<Node>>>,
    /// This thread's part of the list, which runs from 0 to 1.
    part: Range<f64>,
    connector: Connector,
    timeout: Duration,
}

impl Pool {
    /// Connects to `endpoints`, and follows them for as long as the thread's runtime lives.
    pub async fn connect(
        endpoints: Endpoints,
        part: Range<f64>,
        connector: Connector,
        timeout: Duration,
    ) -> anyhow::Result<Rc<Self>> {
        let pool = Rc::new(Self { nodes: RefCell::default(), part, connector, timeout });
        pool.adopt(endpoints.list()?);
        join_all(pool.probes()).await;
        spawn_local(pool.clone().follow(endpoints));
        Ok(pool)
    }

    /// Fails unless some node answers within the timeout, so that a wrong address is reported early.
    pub async fn expect_an_answer(&self) -> anyhow::Result<()> {
        let answered = async {
            while !self.choose().answers() {
                sleep(RETRY_PAUSE).await;
            }
        };
        timeout(self.timeout, answered).await.ok().context(
            "no endpoint answers; is the store running, and does it need --cacert, --cert and --key?",
        )
    }

    pub fn choose(&self) -> Rc<Node> {
        let nodes = self.nodes.borrow();
        let rng = &mut rand::rng();
        let place = rng.random_range(self.part.clone()) * nodes.len() as f64;
        let own = &nodes[(place as usize).min(nodes.len() - 1)];
        let answers = |node: &&Rc<Node>| node.answers();
        Some(own).filter(answers).or_else(|| nodes.iter().filter(answers).choose(rng)).unwrap_or(own).clone()
    }

    /// Repeats `attempt` until it is answered, or the store has been out of service for too long.
    pub async fn persist<T, E>(&self, attempt: impl AsyncFn(&Node) -> Result<T, E>) -> Result<T, E> {
        let give_up = Instant::now() + RETRY_FOR.max(2 * self.timeout);
        loop {
            match attempt(&self.choose()).await {
                Err(_) if Instant::now() < give_up => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    /// Like [`Pool::persist`], for attempts that may take minutes. One is given up as soon as its node seems dead.
    pub async fn persist_at_length<T, E: From<Failure>>(
        &self,
        attempt: impl AsyncFn(&Node) -> Result<T, E>,
    ) -> Result<T, E> {
        let watched = async |node: &Node| {
            tokio::select! {
                outcome = attempt(node) => return outcome,
                () = self.falls_silent(node) => node.note_failure(),
            }
            Err(Failure::Connection("the node is silent".into()).into())
        };
        self.persist(watched).await
    }

    async fn falls_silent(&self, node: &Node) {
        let other = async || {
            let others = self.nodes.borrow().clone().into_iter().filter(|it| it.address != node.address);
            let some = others.filter(|it| it.answers()).sample(&mut rand::rng(), OTHERS_ASKED);
            first_of(some.iter().map(|it| it.await_sign_of_life(&self.connector))).await;
        };
        falls_silent(async || node.await_sign_of_life(&self.connector).await, other).await;
    }

    async fn follow(self: Rc<Self>, endpoints: Endpoints) {
        loop {
            sleep(REFRESH_EVERY).await;
            // A file that is being rewritten may be unreadable for a moment.
            if let Ok(addresses) = endpoints.list() {
                self.adopt(addresses);
            }
            for probe in self.probes() {
                spawn_local(probe);
            }
        }
    }

    fn adopt(&self, addresses: Vec<Address>) {
        let mut nodes = self.nodes.borrow_mut();
        let known: HashMap<_, _> = nodes.drain(..).map(|node| (node.address.clone(), node)).collect();
        let node = |address| {
            known.get(&address).cloned().unwrap_or_else(|| Rc::new(Node::new(address, self.timeout)))
        };
        nodes.extend(addresses.into_iter().map(node));
    }

    fn probes(&self) -> Vec<impl Future<Output = ()> + use<>> {
        let nodes = self.nodes.borrow();
        let failed = nodes.iter().filter(|node| node.needs_a_probe());
        failed.map(|node| node.clone().probe(self.connector.clone())).collect()
    }
}
