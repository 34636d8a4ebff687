//! A survey, cut down to what the page draws. Ids are in hex, since they overflow JavaScript's numbers.

use std::time::Duration;

use serde_json::{Value, json};
use torc_protocol::identity::NodeId;
use torc_protocol::keys::Key;
use torc_protocol::report::ClientTraffic;
use torc_survey::{Member, Move, Segment, Survey, abridge};

use super::nodes;

/// `rest` is how long it stays the newest.
pub fn of(survey: &Survey, rest: Duration) -> Value {
    json!({
        "entrance": id(survey.entrance),
        "replicas": survey.nodes[0].ring_config.map(|ring_config| ring_config.replicas),
        "rest_ms": rest.as_millis() as u64,
        "verdict": survey.verdict(),
        "traffic": survey.client_traffic(),
        "traffic_interval_secs": ClientTraffic::INTERVAL.as_secs(),
        "nodes": nodes::list(survey),
        "segments": Vec::from_iter(survey.segments.iter().map(segment)),
        "moves": Vec::from_iter(survey.moves().iter().map(movement)),
    })
}

/// Null if no reachable node holds the key.
pub fn whereabouts(survey: &Survey, key: &Key) -> Value {
    let Some(index) = survey.segment_at(key) else { return Value::Null };
    let Segment { range, members, .. } = &survey.segments[index];
    let replicas = (0..).zip(members).map(|(arc, member)| {
        let route = Vec::from_iter(survey.route(arc, key).into_iter().map(id));
        json!({ "node": id(member.peer.id), "standing": member.standing, "route": route })
    });
    json!({ "segment": index, "range": abridge::range(range), "replicas": Vec::from_iter(replicas) })
}

fn segment(segment: &Segment) -> Value {
    let seat = |member: &Member| (id(member.peer.id), member.standing, member.ops_per_second);
    json!({
        "start": abridge::start(&segment.range),
        "bytes": segment.bytes,
        "seats": Vec::from_iter(segment.members.iter().map(seat)),
    })
}

fn movement(&Move { segment, arc, from, to, purpose }: &Move) -> Value {
    json!({ "segment": segment, "arc": arc, "from": id(from), "to": id(to), "purpose": purpose })
}

pub fn id(node: NodeId) -> String {
    format!("{:016x}", node.0)
}
