//! A picture of a whole ring, pieced together from its nodes, since none of them has one.
//!
//! The ring page, `torc status` and `torc recover` all judge by it, and differ only in how they reach a
//! node. The nodes answer at slightly different times, so whatever looks like a flaw gets a second look.

pub mod abridge;
mod absentees;
mod broken_links;
mod concern;
mod damage;
mod failed_copies;
mod failures;
#[cfg(any(test, feature = "fixtures"))]
pub mod fixtures;
mod holds;
mod invitations;
mod keyless;
mod lateness;
mod moves;
mod partition;
mod recoveries;
mod route;
mod second_look;
mod segments;
mod sites;
mod stalls;
mod traffic;
mod verdict;

use std::collections::{BTreeSet, HashSet};
use std::net::SocketAddr;

use tokio::task::{JoinSet, spawn_blocking};
use torc_protocol::era::Leaps;
use torc_protocol::identity::{Location, NodeId};
use torc_protocol::keys::KeyRange;
use torc_protocol::report::{ContactReport, Report};

pub use concern::{Concern, Severity};
pub use failures::Failures;
pub use holds::OldestHold;
pub use keyless::KEYLESS_REPORTS;
pub use moves::Move;
pub use partition::Silence;
pub use recoveries::UNKNOWN_CLIENT_ADDRESS;
pub use segments::{LostPast, Member, ReplicaStatus, Segment};
pub use sites::{Site, needs_own_site};
pub use traffic::{TrafficSample, client_ops_per_second};
pub use verdict::Verdict;

const CALLS_AT_ONCE: usize = 128;

pub struct Topology {
    /// The node at which it began.
    pub entrance: NodeId,
    /// The address at which a command reached that node. It need not be the one that the node advertises.
    pub endpoint: Option<String>,
    /// Why that node has failed its `/health`, if a command has asked. The reports do not show every overload.
    pub failed_check: Option<String>,
    /// The nodes that answered, in order of client address.
    pub nodes: Vec<Report>,
    /// The gateways that answered, in order of peer address. They are not among `nodes`, even if the entrance is one.
    pub gateways: Vec<Report>,
    /// Those among all these that answered only through the entrance, because their client port is out of reach.
    pub relayed: HashSet<NodeId>,
    /// The nodes that others know of, but that did not answer. Those that have left cleanly are not among them.
    pub silent: Vec<ContactReport>,
    /// The nodes that answered, but are in another era than the entrance. They are not among `nodes`.
    pub of_other_eras: Vec<Report>,
    /// In key order, and without overlaps.
    pub segments: Vec<Segment>,
    /// Groups that hold keys which `segments` gives to another group. In a sound ring there are none.
    pub rivals: Vec<Segment>,
    /// Key ranges that none of the nodes holds.
    pub uncovered: Vec<KeyRange>,
    /// The spans that recoveries have skipped. No report has them, so whoever shows ages sets them.
    pub leaps: Leaps,
    /// How many reports it took.
    pub reports: usize,
}

impl Topology {
    /// A [`Topology::glance`], and a second look at whatever seems a flaw.
    pub async fn take<Asking>(first: Report, ask: impl Fn(&ContactReport) -> Asking) -> Self
    where
        Asking: Future<Output = Option<Report>> + Send + 'static,
    {
        let first = second_look::await_contacts(first, &ask).await;
        Self::glance(first, &ask).await.look_again(ask).await
    }

    /// Follows contacts from `first` until no new ones turn up. `ask` must not wait long for a dead node.
    pub async fn glance<Asking>(first: Report, ask: impl Fn(&ContactReport) -> Asking) -> Self
    where
        Asking: Future<Output = Option<Report>> + Send + 'static,
    {
        let ring_config = first.ring_config;
        let is_of_the_ring = |report: &Report| {
            report.ring_config.zip(ring_config).is_some_and(|(its, ours)| its.agrees_with(ours))
        };
        // A node that comes back empty may have kept one of its addresses and not the other.
        let mut known = HashSet::from([(first.peer.address, first.client_address)]);
        let mut gateways = HashSet::new();
        let mut newcomers = |report: &Report| -> Vec<_> {
            let is_new =
                |contact: &ContactReport| known.insert((contact.peer.address, contact.client_address));
            gateways.extend(report.gateways.iter().map(|gateway| gateway.peer.id));
            let named = report.contacts.iter().chain(&report.gateways).cloned();
            named.chain(recoveries::named_on_disk(report)).filter(is_new).collect()
        };

        let mut waiting = newcomers(&first);
        let (mut nodes, mut silent) = (vec![first], Vec::new());
        let mut calls = JoinSet::new();
        loop {
            let room = CALLS_AT_ONCE - calls.len();
            for contact in waiting.drain(waiting.len().saturating_sub(room)..) {
                let asking = ask(&contact);
                calls.spawn(async move { (contact, asking.await) });
            }
            let Some(call) = calls.join_next().await else { break };
            match call.expect("asking does not panic") {
                // An old address may have passed to another node, even of another ring.
                (asked, Some(report))
                    if is_of_the_ring(&report) && report.peer.address == asked.peer.address =>
                {
                    // A gateway may reach nodes that the ring does not.
                    if !report.is_gateway {
                        waiting.extend(newcomers(&report));
                    }
                    nodes.push(report);
                }
                (asked, _) if asked.client_address == UNKNOWN_CLIENT_ADDRESS => {}
                (asked, _) => silent.push(asked),
            }
        }
        // Nobody misses a gateway.
        silent.retain(|contact| !gateways.contains(&contact.peer.id));
        aside(|| Self::of(nodes, silent)).await
    }

    fn of(mut nodes: Vec<Report>, mut silent: Vec<ContactReport>) -> Self {
        let entrance = nodes[0].peer.id;
        let mut of_other_eras = recoveries::split_off_other_eras(&mut nodes);
        of_other_eras.retain(|node| !node.is_gateway);
        nodes.sort_by_key(|node| (node.client_address, node.peer));
        nodes.dedup_by_key(|node| node.peer);
        let mut gateways = Vec::from_iter(nodes.extract_if(.., |node| node.is_gateway));
        gateways.sort_by_key(|gateway| gateway.peer.address);
        silent.sort_by_key(|contact| (contact.client_address, contact.peer));
        let (segments, uncovered) = segments::piece_together(&nodes);
        let rivals = segments::find_rivals(&nodes, &segments);
        let reports = nodes.len() + gateways.len();
        let mut topology = Self {
            entrance,
            endpoint: None,
            failed_check: None,
            nodes,
            gateways,
            relayed: HashSet::new(),
            silent,
            of_other_eras,
            segments,
            rivals,
            uncovered,
            leaps: Leaps::default(),
            reports,
        };
        topology.forget_departed();
        topology
    }

    /// All that take clients' requests.
    pub fn nodes_and_gateways(&self) -> impl Iterator<Item = &Report> {
        self.nodes.iter().chain(&self.gateways)
    }

    pub fn report_of_entrance(&self) -> &Report {
        self.nodes_and_gateways().find(|it| it.peer.id == self.entrance).expect("the entrance has answered")
    }

    /// Whether `node` takes all of its contacts for dead, although some of them answered: it is behind a
    /// firewall, or has been revoked.
    pub fn is_cut_off(&self, node: &Report) -> bool {
        let answered = |contact: &ContactReport| self.nodes.iter().any(|other| other.peer == contact.peer);
        node.contacts.iter().all(|contact| contact.suspected) && node.contacts.iter().any(answered)
    }

    /// The client addresses of the nodes that keep restarting. Most of the time only others can say so.
    pub fn restarting(&self) -> BTreeSet<SocketAddr> {
        let contacts = self.nodes.iter().flat_map(|node| &node.contacts).filter(|it| it.keeps_restarting);
        let is_silent = |address: &SocketAddr| self.silent.iter().any(|it| it.client_address == *address);
        let down = contacts.map(|it| it.client_address).filter(is_silent);
        let up = self.nodes.iter().filter(|node| node.keeps_restarting).map(|node| node.client_address);
        up.chain(down).collect()
    }

    /// Where the command that collected this topology can call a node, if it can at all.
    pub fn client_port_of(&self, node: NodeId) -> Option<String> {
        if node == self.entrance && self.endpoint.is_some() {
            return self.endpoint.clone();
        }
        if self.relayed.contains(&node) {
            return None;
        }
        let report = self.nodes.iter().find(|report| report.peer.id == node)?;
        Some(report.client_address.to_string())
    }

    /// Where a node is or last was, if some view names it or some member waits for it.
    pub fn location_of(&self, node: NodeId) -> Option<&Location> {
        let members = self.segments.iter().flat_map(|it| &it.members).map(|it| (it.peer.id, &it.location));
        let seats = self.nodes.iter().flat_map(|it| &it.seats);
        let former = seats.flat_map(|seat| &seat.former_locations).map(|(id, location)| (*id, location));
        let seats = self.nodes.iter().flat_map(|it| &it.seats);
        let witnesses =
            seats.flat_map(|seat| &seat.awaited_witnesses).map(|(peer, location)| (peer.id, location));
        members.chain(former).chain(witnesses).find(|(id, _)| *id == node).map(|(_, location)| location)
    }

    /// Every group whose keys another group lays claim to, in key order.
    pub fn disputed(&self) -> Vec<&Segment> {
        let is_disputed = |segment: &&Segment| {
            let mut rivals = self.rivals.iter().filter(|rival| rival.range.overlaps(&segment.range));
            (!segment.disputes.is_empty() || rivals.clone().next().is_some())
                && !rivals.any(|rival| rival.is_same_view(segment))
        };
        let mut groups = Vec::from_iter(self.segments.iter().filter(is_disputed).chain(&self.rivals));
        groups.sort_by_key(|group| (&group.range.start, group.epoch));
        groups
    }

    /// The index of the segment that holds `key`.
    pub fn segment_at(&self, key: &[u8]) -> Option<usize> {
        let index = self.segments.partition_point(|segment| !segment.range.end.is_above(key));
        self.segments.get(index)?.range.contains(key).then_some(index)
    }
}

/// Piecing a large ring together takes milliseconds, which a node's own thread cannot spare.
async fn aside(work: impl FnOnce() -> Topology + Send + 'static) -> Topology {
    spawn_blocking(work).await.expect("piecing together does not panic")
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;
    use crate::fixtures::node;

    #[tokio::test]
    async fn reaches_nodes_that_the_first_does_not_know_and_names_the_silent() {
        let contact = |number| node(number, []).as_contact();
        let report = |number| Report { contacts: vec![contact(1), contact(number + 1)], ..node(number, []) };
        let answer = |port| (port <= 300).then(|| report(port));
        let topology = Topology::take(report(1), |asked| ready(answer(asked.peer.address.port()))).await;
        assert_eq!(topology.nodes.len(), 300);
        assert_eq!(Vec::from_iter(topology.silent.iter().map(|silent| silent.peer)), [contact(301).peer]);
    }

    #[tokio::test]
    async fn finds_a_node_once_although_its_peer_address_had_another_client_port_before() {
        let client_address = node(2, []).client_address;
        let contacts = [node(9, []).client_address, client_address]
            .map(|client_address| ContactReport { client_address, ..node(2, []).as_contact() });
        for is_asked_as_a_peer in [false, true] {
            let answers =
                |asked: &ContactReport| is_asked_as_a_peer || asked.client_address == client_address;
            let first = Report { contacts: contacts.to_vec(), ..node(1, []) };
            let topology = Topology::take(first, |asked| ready(answers(asked).then(|| node(2, [])))).await;
            assert_eq!(topology.nodes.len(), 2);
        }
    }
}
