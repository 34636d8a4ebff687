//! The nodes that a long command calls in turn. It avoids those that fail, and learns of others to take their place.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::{Channel, Endpoint};
use torc_etcd_api::pb::cluster_client::ClusterClient;
use torc_etcd_api::pb::kv_client::KvClient;
use torc_etcd_api::pb::lease_client::LeaseClient;
use torc_etcd_api::pb::{MemberListRequest, MemberListResponse, ResponseHeader};
use torc_tls::{Connector, is_https};
use torc_topology::Topology;

use crate::caller::{Caller, ring_of};
use crate::flags;

/// A larger answer is refused unread, and asked for again in smaller pages.
pub const MAX_PAGE_BYTES: usize = 32 << 20;

/// Enough to spread the work.
const MOST_NODES: usize = 64;
const AVOIDED_FOR: Duration = Duration::from_secs(60);
/// Each call to a silent node takes ten seconds. This is longer than a round of a whole site's nodes takes then.
const SILENT_AVOIDED_FOR: Duration = Duration::from_secs(600);
const LIST_TIMEOUT: Duration = Duration::from_secs(2);
const BETWEEN_SEARCHES: Duration = Duration::from_secs(3);
/// While no node fails. All that are known may be retired together, and then none is left to ask.
const BETWEEN_CALM_SEARCHES: Duration = Duration::from_secs(10);

pub struct Node {
    pub address: String,
    connect: Box<dyn Fn() -> Channel>,
    channels: RefCell<Channels>,
    /// Among those with the fewest calls, the node with the earliest time is asked next.
    turn: Cell<Instant>,
    /// None if it has answered since.
    failed_at: Cell<Option<Instant>>,
}

struct Channels {
    main: Channel,
    /// A renewal must not wait behind megabytes of writes.
    leases: Channel,
    made_at: Instant,
}

impl Channels {
    fn new(connect: impl Fn() -> Channel) -> Self {
        Self { main: connect(), leases: connect(), made_at: Instant::now() }
    }
}

impl Node {
    fn new(address: String, connect: impl Fn() -> Channel + 'static) -> Rc<Self> {
        Rc::new(Self {
            address,
            channels: Channels::new(&connect).into(),
            connect: Box::new(connect),
            turn: Cell::new(Instant::now()),
            failed_at: Cell::new(None),
        })
    }

    fn reach(connector: &Connector, address: String) -> Result<Rc<Self>> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))?.connect_timeout(LIST_TIMEOUT);
        let connector = connector.clone();
        Ok(Self::new(address, move || connector.channel(&endpoint)))
    }

    pub fn channel(&self) -> Channel {
        self.channels.borrow().main.clone()
    }

    pub fn kv(&self) -> KvClient<Channel> {
        KvClient::new(self.channel()).max_decoding_message_size(MAX_PAGE_BYTES)
    }

    pub fn lease(&self) -> LeaseClient<Channel> {
        LeaseClient::new(self.channels.borrow().leases.clone())
    }

    /// Its ring and era, and the client URLs that it knows of.
    async fn members(&self) -> Option<(ResponseHeader, Vec<String>)> {
        let mut cluster = ClusterClient::new(self.channel());
        let mut request = tonic::Request::new(MemberListRequest::default());
        request.metadata_mut().insert(torc_etcd_api::ALL_MEMBERS, "true".parse().ok()?);
        let answer = timeout(LIST_TIMEOUT, cluster.member_list(request)).await;
        let MemberListResponse { header, members } = answer.ok()?.ok()?.into_inner();
        Some((header?, members.into_iter().flat_map(|member| member.client_ur_ls).collect()))
    }
}

pub struct Nodes {
    /// Never empty.
    known: RefCell<Vec<Rc<Node>>>,
    /// None for etcd, whose members are only those that were named.
    connector: Option<Connector>,
    /// The last list of members, with its ring and era.
    listed: RefCell<(ResponseHeader, Vec<String>)>,
    wants_search: Cell<bool>,
    last_search: Cell<Instant>,
}

impl Nodes {
    pub fn fixed(members: Vec<(String, Endpoint)>) -> Self {
        let known = members
            .into_iter()
            .map(|(address, endpoint)| Node::new(address, move || endpoint.connect_lazy()));
        Self::new(known.collect(), None)
    }

    /// Also gives the id of the `entrances`' ring, if that is known. They are called too, since through a tunnel they may be the only way in.
    pub async fn of_ring(
        connector: Connector,
        entrances: &[String],
        topology: Option<&Topology>,
    ) -> Result<(Self, Option<u64>)> {
        let (mut addresses, ring) = match entrances {
            [_] => (entrances.to_vec(), topology.and_then(|it| ring_of(it.report_of_entrance()))),
            _ => of_one_ring(&connector, entrances).await.map(|(addresses, ring)| (addresses, Some(ring)))?,
        };
        if let Some(topology) = topology {
            let mut nodes = Vec::from_iter(topology.nodes.iter().filter(|node| !topology.is_cut_off(node)));
            // Nobody has tried where the entrance's own address leads from here.
            nodes.retain(|node| {
                !topology.relayed.contains(&node.peer.id) && node.peer.id != topology.entrance
            });
            // Ids are random, so the first few are spread over hosts and sites.
            nodes.sort_by_key(|node| node.peer.id);
            addresses.extend(nodes.iter().take(MOST_NODES).map(|node| node.client_address.to_string()));
        }
        addresses.sort();
        addresses.dedup();
        let known = addresses.into_iter().map(|address| Node::reach(&connector, address));
        let nodes = Self::new(known.collect::<Result<_>>()?, Some(connector));
        // In an outage every node may seem cut off.
        nodes.wants_search.set(topology.is_none_or(|it| it.nodes.iter().all(|node| it.is_cut_off(node))));
        Ok((nodes, ring))
    }

    #[cfg(test)]
    pub fn at(addresses: impl Iterator<Item = String>) -> Self {
        let connector = torc_tls::Flags::default().connector().unwrap();
        let known = addresses.map(|address| Node::reach(&connector, address).unwrap());
        Self::new(known.collect(), Some(connector))
    }

    fn new(known: Vec<Rc<Node>>, connector: Option<Connector>) -> Self {
        let last_search = Cell::new(Instant::now() - BETWEEN_SEARCHES);
        let (listed, wants_search) = Default::default();
        Self { known: RefCell::new(known), connector, listed, wants_search, last_search }
    }

    /// None for etcd.
    pub fn caller(&self) -> Option<Caller> {
        self.connector.clone().map(Caller)
    }

    /// Those that have not failed come first.
    pub fn addresses(&self) -> Vec<String> {
        let mut known = self.known.borrow().clone();
        known.sort_by_key(|node| node.failed_at.get().is_some());
        known.iter().map(|node| node.address.clone()).collect()
    }

    pub fn choose(&self) -> Rc<Node> {
        let known = self.known.borrow();
        // Each call holds its node. In plain turns, all calls would end up waiting at the slowest.
        let due = known.iter().filter(|node| node.turn.get() <= Instant::now());
        let due = due.min_by_key(|node| (Rc::strong_count(node), node.turn.get()));
        let node =
            due.or_else(|| known.iter().min_by_key(|node| node.failed_at.get())).expect("there is a node");
        node.turn.set(node.turn.get().max(Instant::now()));
        node.clone()
    }

    pub fn has_failed(&self, node: &Node) {
        node.turn.set(Instant::now() + AVOIDED_FOR);
        node.failed_at.set(Some(Instant::now()));
        self.wants_search.set(true);
    }

    /// After a call that was `attempted` then has timed out. Whatever has silenced its connection, such as a router that has
    /// restarted, may have silenced all that are as old. The calls that are under way keep theirs.
    pub fn redial(&self, attempted: Instant) {
        for node in self.known.borrow().iter().filter(|node| node.channels.borrow().made_at <= attempted) {
            node.channels.replace(Channels::new(&node.connect));
        }
    }

    pub fn is_silent(&self, node: &Node) {
        self.has_failed(node);
        node.turn.set(Instant::now() + SILENT_AVOIDED_FOR);
    }

    /// A few that have not failed, from both ends and the middle of the list, so that they are hardly all at one site.
    pub fn some_others(&self, node: &Node) -> BTreeSet<String> {
        let known = self.known.borrow();
        let others = Vec::from_iter(
            known.iter().filter(|it| it.failed_at.get().is_none() && it.address != node.address),
        );
        let some = [others.first(), others.get(others.len() / 2), others.last()];
        some.into_iter().flatten().map(|other| other.address.clone()).collect()
    }

    /// Asks over a new connection, since the node's own may be full of a large message. etcd's members are not asked.
    pub async fn await_sign_of_life(&self, address: &str) {
        let Some(connector) = &self.connector else { return };
        while let Ok(anew) = Node::reach(connector, address.to_owned())
            && anew.members().await.is_none()
        {
            sleep(LIST_TIMEOUT / 4).await;
        }
    }

    /// Now and then, and soon after another node has failed, this one is asked whom it knows.
    pub async fn has_answered(&self, node: &Node) {
        node.turn.set(Instant::now());
        node.failed_at.set(None);
        let pause = if self.wants_search.get() { BETWEEN_SEARCHES } else { BETWEEN_CALM_SEARCHES };
        let has_use = self.wants_search.get() || self.known.borrow().len() < MOST_NODES;
        if has_use && self.last_search.get().elapsed() >= pause {
            self.wants_search.set(false);
            self.last_search.set(Instant::now());
            self.search(node).await;
        }
    }

    /// Members that were too slow to answer when they were listed may be the only ones left.
    pub async fn search_if_all_have_failed(&self) {
        let have_failed = self.known.borrow().iter().all(|node| node.failed_at.get().is_some());
        if have_failed && self.last_search.get().elapsed() >= BETWEEN_SEARCHES {
            self.last_search.set(Instant::now());
            self.adopt_listed().await;
        }
    }

    async fn search(&self, informant: &Node) {
        if self.connector.is_none() {
            return;
        }
        let Some(listed) = informant.members().await else { return self.wants_search.set(true) };
        self.listed.replace(listed);
        self.adopt_listed().await;
    }

    async fn adopt_listed(&self) {
        let Some(connector) = &self.connector else { return };
        let (ours, mut urls) = self.listed.borrow().clone();
        // A gateway may take plain clients for a ring with TLS.
        urls.retain(|url| connector.scheme() == "https" || !is_https(url));
        let addresses = urls.iter().filter_map(|url| flags::endpoint(url).ok());
        let addresses = Vec::from_iter(addresses.filter(|address| !self.knows(address)));
        let vet = async |address| {
            let node = Node::reach(connector, address).ok()?;
            // It may be dead, and its address may even have passed to a node of another ring.
            let (its, _) = node.members().await?;
            ((its.cluster_id, its.raft_term) == (ours.cluster_id, ours.raft_term)).then_some(node)
        };
        for newcomer in join_all(addresses.into_iter().take(MOST_NODES).map(vet)).await.into_iter().flatten()
        {
            self.adopt(newcomer);
        }
    }

    fn knows(&self, address: &str) -> bool {
        self.known.borrow().iter().any(|node| node.address == address)
    }

    fn adopt(&self, newcomer: Rc<Node>) {
        if self.knows(&newcomer.address) {
            return;
        }
        let mut known = self.known.borrow_mut();
        if known.len() < MOST_NODES {
            known.push(newcomer);
        } else if let Some(failed) = known.iter_mut().find(|node| node.failed_at.get().is_some()) {
            *failed = newcomer;
        }
    }
}

/// Those of several `entrances` that answer. A command that spread its calls over two rings would damage both.
async fn of_one_ring(connector: &Connector, entrances: &[String]) -> Result<(Vec<String>, u64)> {
    let ask = async |address: &String| {
        let (header, _) = Node::reach(connector, address.clone()).ok()?.members().await?;
        // A node that has not reached its ring yet has no id to give.
        (header.cluster_id != 0).then(|| (address.clone(), header))
    };
    let answers = Vec::from_iter(join_all(entrances.iter().map(ask)).await.into_iter().flatten());
    let newest = answers.iter().rev().max_by_key(|(_, header)| header.raft_term);
    let (first, ours) = newest.context("none of the endpoints answers for a ring")?;
    for (other, its) in &answers {
        ensure!(its.cluster_id == ours.cluster_id, "{first} and {other} are nodes of different rings");
        ensure!(
            its.raft_term == ours.raft_term
                || Caller(connector.clone())
                    .terms_before(first, ours.raft_term)
                    .await?
                    .contains(&its.raft_term),
            "{first} and {other} are nodes of different rings, which two recoveries have made of one"
        );
    }
    Ok((answers.iter().map(|(address, _)| address.clone()).collect(), ours.cluster_id))
}
