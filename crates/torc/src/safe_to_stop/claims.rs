//! Of several people who ask at the same moment about members of one segment, at most one may be told to go ahead.
//!
//! Each first makes a claim at the node that is to be stopped, and then looks for claims at that node's neighbours. Of
//! any two, at least one sees the other's claim, and gives way. A node with a claim takes no voter's seat, so two that
//! were no neighbours when they looked do not become so.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join_all};
use tokio::time::timeout;
use torc_node::{ClaimOrder, STOP_CLAIM, STOP_CLAIM_LASTS};
use torc_protocol::identity::NodeId;
use torc_protocol::report::Report;
use torc_topology::Topology;

use crate::caller::Caller;

const TIMEOUT: Duration = Duration::from_secs(3);

pub struct Claims<'a> {
    caller: &'a Caller,
    topology: &'a Topology,
    stopping: &'a [NodeId],
}

impl<'a> Claims<'a> {
    pub fn new(caller: &'a Caller, topology: &'a Topology, stopping: &'a [NodeId]) -> Self {
        Self { caller, topology, stopping }
    }

    fn own_nodes(&self) -> impl Iterator<Item = &'a Report> {
        self.topology.nodes.iter().filter(|node| self.stopping.contains(&node.peer.id))
    }

    /// The other members of their segments.
    fn neighbours(&self) -> impl Iterator<Item = &'a Report> {
        let groups = self.topology.segments.iter().map(|segment| segment.members.iter().map(|it| it.peer.id));
        let is_stopping = |id: &NodeId| self.stopping.contains(id);
        let concerned = groups.filter(|group| group.clone().any(|id| is_stopping(&id))).flatten();
        let others = BTreeSet::from_iter(concerned.filter(|id| !is_stopping(id)));
        self.topology.nodes.iter().filter(move |node| others.contains(&node.peer.id))
    }

    pub async fn ensure_no_rival(&self) -> Result<()> {
        let look = async |node: &Report| {
            ensure!(
                !self.tell(node, ClaimOrder::Look).await?,
                "{} at {} holds some of the same keys, and is about to be stopped. Its turn ends when it has \
                 restarted, or after {} seconds",
                node.location.host,
                node.client_address,
                STOP_CLAIM_LASTS.as_secs()
            );
            Ok(())
        };
        try_join_all(self.neighbours().map(look)).await.map(drop)
    }

    /// The neighbours that have a claim, or do not say.
    pub async fn rivals(&self) -> BTreeSet<NodeId> {
        let look = async |node: &Report| {
            self.tell(node, ClaimOrder::Look).await.unwrap_or(true).then_some(node.peer.id)
        };
        join_all(self.neighbours().map(look)).await.into_iter().flatten().collect()
    }

    pub async fn make(&self, question: u64) -> Result<()> {
        let answers =
            join_all(self.own_nodes().map(|node| self.tell(node, ClaimOrder::Make(question)))).await;
        answers.into_iter().try_for_each(|answer| answer.map(drop))
    }

    /// A claim that this misses lapses by itself.
    pub async fn withdraw(&self, question: u64) {
        join_all(self.own_nodes().map(|node| self.tell(node, ClaimOrder::Withdraw(question)))).await;
    }

    async fn tell(&self, node: &Report, order: ClaimOrder) -> Result<bool> {
        let port = self.topology.client_port_of(node.peer.id).or(self.topology.endpoint.clone());
        let path = format!("{STOP_CLAIM}{}", node.peer.address);
        let call = async {
            let body = serde_json::to_vec(&order)?;
            let post = self.caller.0.post(port.expect("it has an entrance"), &path, "application/json", body);
            anyhow::Ok(serde_json::from_slice(&timeout(TIMEOUT, post).await??)?)
        };
        call.await.with_context(|| format!("cannot agree on a turn with {}", node.location.host))
    }
}
