//! Tells the members of a segment that is about to be recovered which of their keys have moved on.
//!
//! They may have missed a split, of which one half is lost and the other is served. They would recover both.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};
use torc_node::Loss;
use torc_protocol::identity::{NodeId, Peer};
use torc_topology::{Segment, Topology};

use super::{Args, POLL_INTERVAL};
use crate::caller::Caller;

pub(super) async fn tell_members(caller: &Caller, args: &Args, stuck: &[&Segment]) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs(args.wait_secs.into());
    loop {
        let topology = caller.topology(&args.entrance.endpoint).await?;
        let unaware = unaware_members(&topology, stuck);
        if unaware.is_empty() {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "some members do not hear that part of their keys has moved on; no data has been given up"
        );
        for (member, informant) in unaware {
            if let Some(member) = topology.client_port_of(member)
                && let Err(error) = caller.declare(&member, &Loss::MovedOn(informant)).await
            {
                eprintln!("could not tell {member}: {error}");
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Each member whose seat reaches into a later view, with each node that holds that view.
fn unaware_members(topology: &Topology, stuck: &[&Segment]) -> BTreeSet<(NodeId, Peer)> {
    let mut unaware = BTreeSet::new();
    for segment in stuck {
        for node in topology.nodes.iter().filter(|node| segment.adherents.contains(&node.peer.id)) {
            let seats = node.seats.iter().filter(|seat| seat.range.overlaps(&segment.range));
            for seat in seats.filter(|seat| seat.epoch == segment.epoch && seat.dispute.is_none()) {
                let is_later =
                    |other: &&Segment| other.epoch > seat.epoch && other.range.overlaps(&seat.range);
                for later in topology.segments.iter().filter(is_later) {
                    let informants = topology.nodes.iter().filter(|it| later.adherents.contains(&it.peer.id));
                    unaware.extend(informants.map(|informant| (node.peer.id, informant.peer)));
                }
            }
        }
    }
    unaware
}

#[cfg(test)]
mod tests {
    use torc_topology::fixtures::{node, seat, topology};

    use super::*;

    #[test]
    fn a_survivor_from_before_a_split_is_told_of_the_half_that_is_served() {
        let unaware = |end| {
            let later = |number| node(number, [seat("m", "z", 9, [4, 5, 6])]);
            let topology = topology([node(1, [seat("", end, 2, [1, 2, 3])]), later(4), later(5)]);
            unaware_members(&topology, &[&topology.segments[0]]).len()
        };
        assert_eq!([unaware("z"), unaware("m")], [2, 0]);
    }
}
