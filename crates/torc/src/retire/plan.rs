//! What it would mean for the ring to lose some nodes for good.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use indicatif::HumanBytes;
use torc_protocol::report::Report;
use torc_topology::{Member, Segment, Topology, abridge};

use super::choice::name_of;
use super::{Ids, nodes, stakes_in};

fn staying<'a>(topology: &'a Topology, chosen: &Ids) -> Vec<&'a Report> {
    let stays =
        |node: &&Report| !(chosen.contains(&node.peer.id) || node.leaving || topology.is_cut_off(node));
    topology.nodes.iter().filter(stays).collect()
}

/// Fails unless the other nodes can give every segment all its replicas.
pub fn check(topology: &Topology, chosen: &Ids) -> Result<()> {
    ensure!(
        topology.uncovered.is_empty() && topology.disputed().is_empty(),
        "some keys have no group, or two; see `torc status`"
    );
    let staying = staying(topology, chosen);
    let staying_ids = Ids::from_iter(staying.iter().map(|node| node.peer.id));
    check_links(topology, &staying, &staying_ids)?;
    let has_seat = |node: &Report, segment: &Segment| segment.members.iter().any(|it| it.peer == node.peer);
    let concerned = Vec::from_iter(topology.segments.iter().filter(|it| stakes_in(it, chosen) > 0));
    let mut needed = 0;
    for segment in &concerned {
        let (keys, replicas) = (abridge::range(&segment.range), segment.members.len());
        ensure!(segment.serves(), "there is no majority for {keys}; see `torc status`");
        ensure!(
            staying.len() >= replicas,
            "each key needs {replicas} nodes, and only {} would stay; add machines first",
            staying.len()
        );
        // The seats of the dead, and of other leavers, need nodes too.
        let vacant = segment.members.iter().filter(|it| !staying_ids.contains(&it.peer.id)).count();
        let has_room = |node: &&&Report| !node.is_full() && node.room_left() >= segment.bytes;
        let free = staying.iter().filter(has_room).filter(|node| !has_seat(node, segment)).count();
        ensure!(
            free >= vacant,
            "too few of the other nodes have room for {keys}; add machines or room first"
        );
        needed += vacant as u64 * segment.bytes;
    }
    // A node holds one replica of a segment at most, however much room it has.
    let can_take = |node: &&Report| {
        let lacking = concerned.iter().filter(|segment| !has_seat(node, segment));
        if node.is_full() { 0 } else { node.room_left().min(lacking.map(|segment| segment.bytes).sum()) }
    };
    let room: u64 = staying.iter().map(can_take).sum();
    ensure!(
        room >= needed,
        "{} would have to move, and the other nodes can take only {}; add machines or room first",
        HumanBytes(needed),
        HumanBytes(room)
    );
    Ok(())
}

/// Two sites that have lost each other need the third. A broken link here and there finds another way round.
fn check_links(topology: &Topology, staying: &[&Report], ids: &Ids) -> Result<()> {
    let links = topology.broken_links().into_iter().map(|ends| ends.map(|node| node.peer.id));
    let ends = Ids::from_iter(links.filter(|ends| ends.iter().all(|id| ids.contains(id))).flatten());
    let sites = BTreeSet::from_iter(staying.iter().map(|node| &node.location.site));
    let is_parted =
        |site| staying.iter().all(|node| node.location.site != site || ends.contains(&node.peer.id));
    ensure!(
        sites.len() > 2 || !sites.into_iter().cloned().any(is_parted),
        "the nodes that would stay reach each other only through third nodes; `torc status` names the broken links"
    );
    Ok(())
}

/// How many replicas the ring still counts on these nodes for, and their size.
pub fn load_of(topology: &Topology, ids: &Ids) -> (usize, u64) {
    topology.segments.iter().fold((0, 0), |(replicas, bytes), segment| {
        let stakes = stakes_in(segment, ids);
        (replicas + stakes, bytes + stakes as u64 * segment.bytes)
    })
}

pub fn describe(topology: &Topology, chosen: &Ids) -> String {
    let mut text = "These nodes will hand their data over, wipe their folders and stop:\n".to_owned();
    for node in nodes(topology, chosen) {
        text += &format!(
            "  {} at the site {:?}, with {}\n",
            name_of(node),
            node.location.site,
            HumanBytes(node.bytes)
        );
    }
    let staying = staying(topology, chosen);
    let sites = BTreeSet::from_iter(staying.iter().map(|node| &node.location.site)).len();
    text += &format!("The other {} will stay.\n", staying.len());
    if sites < topology.sites().len().min(3) {
        text += "They are at fewer than three sites, so the ring will not survive the loss of every site.\n";
    }
    text
}

/// As many of `ids` as no segment needs for its majority, even without those that are `about_to_stop`, and at least one.
pub fn may_restart_together(topology: &Topology, ids: &Ids, about_to_stop: &Ids) -> Ids {
    let mut round = Ids::new();
    for &id in ids {
        round.insert(id);
        let is_away = |member: &Member| [&round, about_to_stop].iter().any(|it| it.contains(&member.peer.id));
        let is_needed = |it: &Segment| it.serves() && it.needs(is_away);
        if topology.segments.iter().any(is_needed) {
            round.remove(&id);
        }
    }
    if round.is_empty() { ids.iter().copied().take(1).collect() } else { round }
}

#[cfg(test)]
mod tests {
    use torc_protocol::identity::NodeId;
    use torc_protocol::report::SeatReport;
    use torc_topology::fixtures::{node, seat, topology};

    use super::*;

    fn ids(numbers: &[u64]) -> Ids {
        numbers.iter().copied().map(NodeId).collect()
    }

    /// It has both segments, of 100 bytes each.
    fn member(number: u16) -> Report {
        let seats = [seat("", "m", 1, [1, 2, 3]), seat("m", "", 1, [1, 2, 3])];
        node(number, seats.map(|seat| SeatReport { bytes: 100, ..seat }))
    }

    fn spare(number: u16, room: u64) -> Report {
        Report { max_bytes: Some(room), ..node(number, []) }
    }

    fn refusal<const N: usize>(nodes: [Report; N], chosen: &[u64]) -> String {
        check(&topology(nodes), &ids(chosen)).err().map(|error| error.to_string()).unwrap_or_default()
    }

    #[test]
    fn the_dead_and_those_that_are_leaving_do_not_count_as_staying() {
        assert_eq!(refusal([member(1), member(2), member(3), spare(4, 200)], &[1]), "");
        assert!(
            refusal([member(1), member(2), member(3), spare(4, 200)], &[1, 4]).contains("only 2 would stay")
        );
        assert!(refusal([member(1), member(2), spare(4, 200)], &[1]).contains("only 2 would stay"));
        let leaver = Report { leaving: true, ..member(3) };
        assert!(refusal([member(1), member(2), leaver, spare(4, 200)], &[1]).contains("only 2 would stay"));
        assert!(
            refusal([member(1), spare(4, 200), spare(5, 200), spare(6, 200)], &[1]).contains("no majority")
        );
    }

    #[test]
    fn room_counts_only_where_a_replica_can_go() {
        let with = |first, second, chosen| {
            refusal([member(1), member(2), member(3), spare(4, first), spare(5, second)], chosen)
        };
        assert_eq!(with(100, 100, &[1]), "");
        assert!(with(99, 99, &[1]).contains("too few of the other nodes have room"));
        assert!(with(150, 0, &[1]).contains("can take only 150 B"));
        assert!(with(9000, 100, &[1, 2]).contains("can take only 300 B"));
    }

    /// An open bug: only the dead successor could say that it had caught up, and so that the leaver was free to go.
    #[test]
    #[should_panic(expected = "it waits for a node that has left")]
    fn a_node_that_has_left_is_not_awaited_after_its_successor_has_died() {
        let seat = SeatReport { relieved: vec![(2, node(6, []).peer)], ..seat("", "", 1, [1, 2, 3]) };
        let member = |number| node(number, [seat.clone()]);
        assert_eq!(load_of(&topology([1, 2, 3].map(member)), &ids(&[6])).0, 0);
        let (replicas, _) = load_of(&topology([1, 2].map(member)), &ids(&[6]));
        assert_eq!(replicas, 0, "it waits for a node that has left");
    }

    #[test]
    fn a_round_of_restarts_leaves_each_segment_a_majority() {
        let ring = topology([member(1), member(2), member(3), spare(4, 0)]);
        assert_eq!(may_restart_together(&ring, &ids(&[1, 2, 4]), &ids(&[])), ids(&[1, 4]));
        assert_eq!(
            may_restart_together(&topology([member(1), member(2)]), &ids(&[1, 2]), &ids(&[])),
            ids(&[1])
        );
    }

    #[test]
    fn a_round_of_restarts_leaves_room_for_a_node_that_is_about_to_be_stopped() {
        let members = Vec::from_iter((1..=5).map(|number| node(number, [])).map(|it| (it.peer, it.location)));
        let seat = SeatReport { members, ..seat("", "", 1, [1, 2, 3]) };
        let ring = topology([1, 2, 3, 4, 5].map(|number| node(number, [seat.clone()])));
        assert_eq!(may_restart_together(&ring, &ids(&[1, 2]), &ids(&[])), ids(&[1, 2]));
        assert_eq!(may_restart_together(&ring, &ids(&[1, 2]), &ids(&[5])), ids(&[1]));
    }
}
