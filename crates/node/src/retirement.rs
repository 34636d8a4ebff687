//! The orders of `torc retire`, on their way from either port to the loop that runs the node.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use torc_protocol::identity::NodeId;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RetirementOrder {
    /// The address may have passed to another node since the operator looked.
    pub node: NodeId,
    /// Otherwise it is to stay after all.
    pub leaves: bool,
}

/// The answer for a node whose address is closed, or is another's by now.
pub const NODE_IS_GONE: &str = "it no longer runs at that address";

/// The error says why the node does not obey.
pub type Reply = Result<(), String>;
type Delivery = (RetirementOrder, oneshot::Sender<Reply>);

#[derive(Default)]
pub struct Retirement(OnceLock<mpsc::Sender<Delivery>>);

impl Retirement {
    pub fn listen(&self) -> mpsc::Receiver<Delivery> {
        let (sender, orders) = mpsc::channel(1);
        self.0.set(sender).expect("a run listens once");
        orders
    }

    pub async fn deliver(&self, order: RetirementOrder) -> Reply {
        let (sender, reply) = oneshot::channel();
        if let Some(orders) = self.0.get() {
            _ = orders.send((order, sender)).await;
        } else {
            drop(sender);
        }
        reply.await.unwrap_or_else(|_| Err("it is starting or stopping".into()))
    }
}
