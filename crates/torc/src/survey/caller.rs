//! Calls to a node's operator routes. None of them waits long for a dead node.

use std::net::SocketAddr;
use std::time::Duration;

use reqwest::{Client, Result};
use torc_node::Loss;
use torc_protocol::report::Report;

const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Caller(Client);

impl Caller {
    pub fn new() -> Result<Self> {
        // Kept connections would cost a descriptor for every node of the ring.
        Client::builder().no_proxy().timeout(PATIENCE).pool_max_idle_per_host(0).build().map(Self)
    }

    pub async fn is_healthy(&self, node: SocketAddr) -> bool {
        self.0
            .get(format!("http://{node}/health"))
            .send()
            .await
            .is_ok_and(|reply| reply.status().is_success())
    }

    pub async fn report(&self, node: SocketAddr) -> Result<Report> {
        self.0.get(format!("http://{node}/node")).send().await?.error_for_status()?.json().await
    }

    pub async fn declare(&self, node: SocketAddr, loss: &Loss) -> Result<()> {
        self.0.post(format!("http://{node}/recover")).json(loss).send().await?.error_for_status().map(drop)
    }
}
