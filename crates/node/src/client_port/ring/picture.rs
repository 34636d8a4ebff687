//! The topology, cut down to what the page draws. Ids are in hex, since they overflow JavaScript's numbers.

use std::time::Duration;

use serde_json::{Value, json};
use torc_protocol::keys::Key;
use torc_protocol::report::ClientTraffic;
use torc_topology::{Member, Move, Segment, Topology, abridge};

use super::nodes::{self, id};

/// `lifetime` is how long the node will serve this picture before it collects another.
pub fn of(topology: &Topology, lifetime: Duration) -> Value {
    json!({
        "entrance": id(topology.entrance),
        "replicas": topology.report_of_entrance().ring_config.map(|ring_config| ring_config.replicas),
        "lifetime_ms": lifetime.as_millis() as u64,
        "verdict": topology.verdict(),
        "traffic": topology.client_traffic(),
        "failures": topology.failures(),
        "site_figures": topology.sites(),
        "traffic_interval_secs": ClientTraffic::INTERVAL.as_secs(),
        "nodes": nodes::list(topology),
        "segments": Vec::from_iter(topology.segments.iter().map(segment)),
        "moves": Vec::from_iter(topology.moves().iter().map(movement)),
    })
}

/// Null if no reachable node holds the key.
pub fn whereabouts(topology: &Topology, key: &Key) -> Value {
    let Some(index) = topology.segment_at(key) else { return Value::Null };
    let Segment { range, members, .. } = &topology.segments[index];
    let replicas = (0..).zip(members).map(|(arc, member)| {
        let route = Vec::from_iter(topology.route(arc, key).into_iter().map(id));
        json!({ "node": id(member.peer.id), "status": member.status, "route": route })
    });
    json!({ "segment": index, "range": abridge::range(range), "replicas": Vec::from_iter(replicas) })
}

fn segment(segment: &Segment) -> Value {
    let seat = |member: &Member| (id(member.peer.id), member.status, member.ops_per_second);
    json!({
        "start": abridge::start(&segment.range),
        "bytes": segment.bytes,
        "seats": Vec::from_iter(segment.members.iter().map(seat)),
    })
}

fn movement(&Move { segment, arc, from, to, purpose }: &Move) -> Value {
    json!({ "segment": segment, "arc": arc, "from": id(from), "to": id(to), "purpose": purpose })
}
