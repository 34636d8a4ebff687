//! Divides the keys of a backup into ranges that can be read side by side.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tokio::time::timeout;
use torc_node::backup_calls::{BORDERS, BordersQuery};
use torc_protocol::keys::{End, Key, KeyRange, MAX_KEY_BYTES};
use torc_protocol::reserved::{CLIENT_KEYS, escape_range, unescape};
use torc_topology::{ReplicaStatus, Segment, Topology};

use crate::caller::Caller;

/// A large ring has more segments than that. In a small one they are divided, so that every node has work to the end.
const RANGES_PER_NODE: u64 = 8;
const LEAST_BYTES: u64 = 4 << 20;
const QUESTIONS_AT_ONCE: usize = 64;
const TIMEOUT: Duration = Duration::from_secs(2);

/// They lie inside `range` and are in order, however out of date the topology is.
pub async fn borders(caller: &Caller, topology: &Topology, range: &KeyRange) -> Vec<Key> {
    let total = sizes(Some(topology), std::slice::from_ref(range))[0];
    let bytes = LEAST_BYTES.max(total / RANGES_PER_NODE / topology.nodes.len().max(1) as u64);
    borders_every(bytes, caller, topology, range).await
}

/// The same for ranges of about so many bytes. A segment of up to twice that stays whole.
pub async fn borders_every(bytes: u64, caller: &Caller, topology: &Topology, range: &KeyRange) -> Vec<Key> {
    let stored = escape_range(range);
    let segments = topology.segments.iter().filter(|segment| segment.range.overlaps(&stored));
    let borders_of = async |segment: &Segment| {
        let KeyRange { start, end } = segment.range.intersect(&stored);
        let end = end.key().map_or(End::Open, |end| End::Before(unescape(end.clone()).into()));
        let range = KeyRange { start: unescape(start).into(), end };
        ask_a_replica(caller, topology, segment, &BordersQuery { range, bytes }).await.unwrap_or_default()
    };
    let large = stream::iter(segments.filter(|segment| segment.bytes > 2 * bytes));
    let inside = large.map(borders_of).buffer_unordered(QUESTIONS_AT_ONCE).concat().await;
    in_order(range, inside.into_iter().map(Key::from).chain(of_segments(topology, range)))
}

pub fn of_segments(topology: &Topology, range: &KeyRange) -> Vec<Key> {
    let starts = topology.segments.iter().map(|segment| segment.range.start.clone());
    in_order(range, starts.filter(|start| CLIENT_KEYS.contains(start)).map(|start| unescape(start).into()))
}

/// A segment's border may be too long for a bound, and any key near it does as well.
fn in_order(range: &KeyRange, borders: impl Iterator<Item = Key>) -> Vec<Key> {
    let borders = borders.map(|border| Key::copy_from_slice(&border[..border.len().min(MAX_KEY_BYTES)]));
    BTreeSet::from_iter(borders).into_iter().filter(|border| range.is_divided_by(border)).collect()
}

async fn ask_a_replica(
    caller: &Caller,
    topology: &Topology,
    segment: &Segment,
    query: &BordersQuery,
) -> Option<Vec<Bytes>> {
    let in_reach =
        segment.with(ReplicaStatus::Voting).filter(|member| !topology.relayed.contains(&member.peer.id));
    let mut nodes = Vec::from_iter(in_reach.filter_map(|member| member.client));
    fastrand::shuffle(&mut nodes);
    for node in nodes {
        let answer = caller.0.post(node, BORDERS, "application/json", serde_json::to_vec(query).ok()?);
        if let Ok(Ok(borders)) = timeout(TIMEOUT, answer).await {
            return serde_json::from_slice(&borders).ok();
        }
    }
    None
}

/// A guess at the bytes in each of the `ranges`, which are in key order. Those that lie in one segment share it evenly.
pub fn sizes(topology: Option<&Topology>, ranges: &[KeyRange]) -> Vec<u64> {
    let ranges = Vec::from_iter(ranges.iter().map(escape_range));
    let mut sizes = vec![0; ranges.len()];
    for segment in topology.iter().flat_map(|topology| &topology.segments) {
        let first = ranges.partition_point(|range| !range.end.is_above(&segment.range.start));
        let count = ranges[first..].iter().take_while(|range| range.overlaps(&segment.range)).count();
        sizes[first..][..count].iter_mut().for_each(|size| *size += segment.bytes / count as u64);
    }
    sizes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn borders_that_are_longer_than_any_key_are_cut() {
        let borders = [700_000, 5000].map(|length| Key::from("x".repeat(length)));
        assert!(in_order(&KeyRange::ALL, borders.into_iter()) == [Key::from("x".repeat(MAX_KEY_BYTES))]);
    }
}
