//! A survey, cut down to what the page draws. Ids are in hex, since they overflow JavaScript's numbers.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::{Value, json};
use torc_protocol::identity::NodeId;
use torc_protocol::keys::Key;
use torc_protocol::report::Report;
use torc_survey::{Member, Move, Segment, Standing, Survey, abridge};

/// `rest` is how long it stays the newest.
pub fn of(survey: &Survey, rest: Duration) -> Value {
    let mut nodes = Vec::from_iter(&survey.nodes);
    nodes.sort_by_key(|node| node.place());
    let members = survey.segments.iter().flat_map(|segment| segment.with(Standing::Unreachable));
    let unreachable: BTreeMap<_, _> = members.map(|member| (member.peer.id, member)).collect();
    let nodes = nodes.into_iter().map(|it| node(survey, it)).chain(unreachable.into_values().map(absentee));
    json!({
        "entrance": id(survey.entrance),
        "replicas": survey.nodes[0].charter.map(|charter| charter.replicas),
        "rest_ms": rest.as_millis() as u64,
        "verdict": survey.verdict(),
        "nodes": Vec::from_iter(nodes),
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

fn node(survey: &Survey, node: &Report) -> Value {
    json!({
        "id": id(node.peer.id),
        "address": node.client_address,
        "site": node.location.site,
        "host": node.location.host,
        "place": node.position.as_ref().and_then(|(arc, key)| Some((arc, survey.segment_at(key)?))),
        "leaving": node.leaving,
        "bytes": node.bytes,
        "max_bytes": node.max_bytes,
        "ops": node.ops_per_second,
    })
}

fn absentee(Member { peer, location, .. }: &Member) -> Value {
    json!({
        "id": id(peer.id),
        "address": peer.address,
        "site": location.site,
        "host": location.host,
        "unreachable": true,
    })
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

fn id(node: NodeId) -> String {
    format!("{:016x}", node.0)
}
