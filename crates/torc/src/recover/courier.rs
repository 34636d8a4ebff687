//! Takes a recovery's orders to the nodes.
//!
//! A node that the operator reaches but its peers do not would sign, and then hold up the merge. So orders go through
//! one node, the relay, and over the peer ports. Only the large ones, for which the ring is paused, go straight to a
//! node's client port, and only if that node has answered its last order.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use torc_node::ORDER_TIMEOUT;
use torc_protocol::era::{Order, Response};
use torc_protocol::identity::{NodeId, Peer};
use torc_tls::Forbidden;
use torc_topology::Topology;

use crate::caller::Caller;

const TIMEOUT: Duration = ORDER_TIMEOUT.saturating_add(Duration::from_secs(1));
/// A relayed order may have been lost on the peer port, or may be queueing behind hundreds of others.
const RELAY_AGAIN_AFTER: Duration = Duration::from_millis(1500);
const DIRECT_AT_ONCE: usize = 64;
const CHECK_RELAY_EVERY: Duration = Duration::from_millis(100);
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// Installing a plan restarts the relay too. Another may reach other nodes, so it takes over only after this long.
const RELAY_RESTART_TIME: Duration = Duration::from_secs(3);

pub struct Courier {
    caller: Caller,
    /// Those that the operator can reach.
    client_ports: HashMap<NodeId, String>,
    /// The first is in use. The others have been heard through it, so a recovery stays on one side of a partition.
    relays: VecDeque<NodeId>,
    relay_answered_at: Instant,
    /// The operator's own node, which is the relay whenever it answers.
    entrance: NodeId,
    /// The nodes that have answered their last order.
    heard: HashSet<NodeId>,
    /// The orders that are on their way, and when each may be sent again all the same.
    on_the_way: BTreeMap<(Option<Peer>, Vec<u8>), Option<Instant>>,
    direct_slots: Arc<Semaphore>,
    errands: JoinSet<Errand>,
}

enum Errand {
    Order { to: Option<Peer>, order: Vec<u8>, result: Result<Option<Box<Response>>> },
    RelayCheck { has_answered: bool },
}

impl Courier {
    pub fn new(caller: Caller, topology: &Topology) -> Self {
        let ids = topology.nodes_and_gateways().map(|node| node.peer.id);
        let mut courier = Self {
            caller,
            client_ports: ids.filter_map(|id| Some((id, topology.client_port_of(id)?))).collect(),
            relays: [topology.entrance].into(),
            relay_answered_at: Instant::now(),
            entrance: topology.entrance,
            heard: HashSet::new(),
            on_the_way: BTreeMap::new(),
            direct_slots: Semaphore::new(DIRECT_AT_ONCE).into(),
            errands: JoinSet::new(),
        };
        courier.check_relay();
        courier
    }

    /// Without `to`, the order is for the relay itself.
    pub fn send(&mut self, to: Option<Peer>, order: &Order, is_large: bool) {
        let (order, now) = (order.to_bytes(), Instant::now());
        if self.on_the_way.get(&(to, order.clone())).is_some_and(|again| again.is_none_or(|at| now < at)) {
            return;
        }
        let direct = to.filter(|peer| is_large && self.heard.contains(&peer.id));
        let direct = direct.and_then(|peer| self.client_ports.get(&peer.id));
        self.on_the_way.insert((to, order.clone()), direct.is_none().then_some(now + RELAY_AGAIN_AFTER));
        let slots = direct.map(|_| self.direct_slots.clone());
        let node = direct.unwrap_or(&self.client_ports[&self.relays[0]]).clone();
        let path = to.map_or("/recover".into(), |peer| format!("/recover/{}/{}", peer.id.0, peer.address));
        let caller = self.caller.clone();
        self.errands.spawn(async move {
            let call = async {
                let _slot = if let Some(slots) = &slots { Some(slots.acquire().await?) } else { None };
                let post = caller.0.post(&node, &path, "application/octet-stream", order.clone());
                Ok(Response::from_bytes(&timeout(TIMEOUT, post).await??).map(Box::new))
            };
            Errand::Order { result: call.await, to, order }
        });
    }

    /// Waits for a moment, and gives the responses that have come and the time that has passed. That is only the time in
    /// which the relay has worked, or one that hangs would make the whole ring seem silent.
    ///
    /// It fails only if the operator may not give orders.
    pub async fn collect(&mut self) -> Result<(Vec<Response>, Duration)> {
        let mut responses = Vec::new();
        loop {
            match self.errands.join_next().await.expect("the relay is always being checked")? {
                Errand::RelayCheck { has_answered } => {
                    if has_answered || self.relay_answered_at.elapsed() > RELAY_RESTART_TIME {
                        self.relays.rotate_left((!has_answered).into());
                        self.relay_answered_at = Instant::now();
                    }
                    self.check_relay();
                    return Ok((responses, if has_answered { CHECK_RELAY_EVERY } else { Duration::ZERO }));
                }
                Errand::Order { to, order, result } => {
                    self.on_the_way.remove(&(to, order));
                    match result {
                        Ok(Some(response)) => {
                            self.note_heard(response.peer().id);
                            responses.push(*response);
                        }
                        Err(error) if error.is::<Forbidden>() => return Err(error),
                        _ => self.heard.retain(|&id| to.is_none_or(|peer| peer.id != id)),
                    }
                }
            }
        }
    }

    fn note_heard(&mut self, node: NodeId) {
        if self.heard.insert(node) && self.client_ports.contains_key(&node) && !self.relays.contains(&node) {
            self.relays.push_back(node);
        }
        if let Some(place) =
            self.relays.iter().position(|&relay| relay == node).filter(|_| node == self.entrance)
        {
            self.relays.rotate_left(place);
        }
    }

    fn check_relay(&mut self) {
        let (caller, relay) = (self.caller.clone(), self.client_ports[&self.relays[0]].clone());
        self.errands.spawn(async move {
            let check = timeout(CHECK_TIMEOUT, caller.0.get(relay, "/version"));
            let (answer, ()) = tokio::join!(check, sleep(CHECK_RELAY_EVERY));
            Errand::RelayCheck { has_answered: matches!(answer, Ok(Ok(_))) }
        });
    }
}
