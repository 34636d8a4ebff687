//! The page's entry for each node, with all that is wrong with it.

use std::collections::{BTreeMap, HashSet};
use std::net::SocketAddr;

use serde::Serialize;
use torc_protocol::identity::{Location, NodeId};
use torc_protocol::report::{DiskSpace, Report};
use torc_topology::{ReplicaStatus, Topology, client_ops_per_second};

pub fn id(node: NodeId) -> String {
    format!("{:016x}", node.0)
}

#[derive(Serialize)]
pub struct Node<'a> {
    id: String,
    /// The peer address, which is the one that every node's donor knows.
    address: SocketAddr,
    #[serde(flatten)]
    location: Location,
    /// The worst first. A healthy node has none.
    conditions: Vec<Condition>,
    /// Absent for a node that did not answer.
    figures: Option<Figures<'a>>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum Condition {
    /// It does not answer, and some segment counts on it.
    Down,
    /// It does not answer, and the ring does without it.
    Gone,
    /// It runs, but peers cannot connect to it.
    Unreachable,
    KeepsRestarting,
    Sick,
    DiskNearlyFull,
    WrongClock,
    CatchingUp,
    Leaving,
}

#[derive(Serialize)]
struct Figures<'a> {
    client_address: SocketAddr,
    release: &'a str,
    /// The arc and the segment at which its stretch begins. A spare has none.
    place: Option<(u8, usize)>,
    is_gateway: bool,
    bytes: u64,
    max_bytes: Option<u64>,
    disk_free_bytes: Option<u64>,
    clock_offset_ms: i64,
    client_ops: f64,
}

/// Those that answered come first, in the order of the ring.
pub fn list(topology: &Topology) -> Vec<Node<'_>> {
    let mut reports = Vec::from_iter(&topology.nodes);
    reports.sort_by_key(|report| report.place());
    reports.extend(&topology.gateways);
    let mut nodes = Vec::from_iter(reports.into_iter().map(|report| present(topology, report)));
    nodes.extend(absentees(topology));

    for peer in topology.unreachable() {
        let is_it = |node: &&mut Node| node.address == peer.address && node.location == peer.location;
        match nodes.iter_mut().find(is_it) {
            Some(node) => node.conditions.insert(0, Condition::Unreachable),
            // It has never been in the ring, so nobody knows its id.
            None => nodes.push(absent(String::new(), peer.address, &peer.location, Condition::Unreachable)),
        }
    }
    nodes
}

fn present<'a>(topology: &Topology, report: &'a Report) -> Node<'a> {
    let mut conditions = Vec::new();
    for (condition, is_present) in [
        (Condition::KeepsRestarting, report.keeps_restarting),
        (Condition::Sick, report.sick.is_some()),
        (Condition::DiskNearlyFull, report.vitals.disk.is_some_and(DiskSpace::is_nearly_full)),
        (Condition::WrongClock, report.has_wrong_clock()),
        (Condition::CatchingUp, report.seats.iter().any(|seat| !seat.voting)),
        (Condition::Leaving, report.leaving),
    ] {
        if is_present {
            conditions.push(condition);
        }
    }
    let figures = Figures {
        client_address: report.client_address,
        release: &report.release,
        place: report.position.as_ref().and_then(|(arc, key)| Some((*arc, topology.segment_at(key)?))),
        is_gateway: report.is_gateway,
        bytes: report.bytes,
        max_bytes: report.max_bytes,
        disk_free_bytes: report.vitals.disk.map(|disk| disk.free),
        clock_offset_ms: report.clock_offset_ms,
        client_ops: client_ops_per_second(report),
    };
    Node {
        id: id(report.peer.id),
        address: report.peer.address,
        location: report.location.clone(),
        conditions,
        figures: Some(figures),
    }
}

fn absentees(topology: &Topology) -> Vec<Node<'static>> {
    let answered: HashSet<NodeId> = topology.nodes.iter().map(|report| report.peer.id).collect();
    let mut absentees = BTreeMap::new();
    for contact in topology.silent.iter().filter(|contact| !answered.contains(&contact.peer.id)) {
        absentees.insert(contact.peer.id, (contact.peer.address, &contact.location, Condition::Gone));
    }
    for member in topology.segments.iter().flat_map(|segment| segment.with(ReplicaStatus::Unreachable)) {
        absentees.insert(member.peer.id, (member.peer.address, &member.location, Condition::Down));
    }
    let entry = |(node, (address, location, condition))| absent(id(node), address, location, condition);
    absentees.into_iter().map(entry).collect()
}

fn absent(id: String, address: SocketAddr, location: &Location, condition: Condition) -> Node<'static> {
    Node { id, address, location: location.clone(), conditions: vec![condition], figures: None }
}
