//! Finds the repairs that have taken so long that the ring should no longer be said to be mending itself.

use std::collections::BTreeSet;

use torc_protocol::report::{Purpose, Report};

use crate::concern::{Concern, Severity};
use crate::failed_copies::FailedCopies;
use crate::{ReplicaStatus, Segment, Topology, abridge};

/// A ring waits ten minutes for a site that is away, before it even begins to copy.
const PATIENCE_SECS: u64 = 15 * 60;
const PATIENCE_SECS_WITHOUT_MAJORITY: u64 = 2 * 60;
/// For a segment that has full copies on no more than a bare majority.
const PATIENCE_SECS_WHILE_WEAK: u64 = 60;
/// Copies get the time that they take on a line of about 10 Mbit/s.
const SLOWEST_BYTES_A_SECOND: u64 = 1 << 20;
/// A node copies no more than this at once, and such copies end together.
const MOST_BYTES_AT_ONCE: u64 = 2 << 30;

/// The stalled repairs, and the nodes that may be to blame.
pub fn stalled_repairs(topology: &Topology) -> impl Iterator<Item = Concern> {
    let failed = FailedCopies::of(topology);
    stalls(topology, &failed)
        .into_iter()
        .chain(failed.concerns(topology, topology.segments.iter().any(|it| is_short(&it))))
}

fn is_short(segment: &&Segment) -> bool {
    segment.count(ReplicaStatus::Voting) < segment.members.len()
}

/// Whether some seat, or its holder, is at a site of which no node answers.
fn waits_for_a_site(topology: &Topology) -> bool {
    let answering = BTreeSet::from_iter(topology.nodes.iter().map(|node| &node.location.site));
    topology.nodes.iter().flat_map(|node| &node.seats).any(|seat| {
        let formers = seat.former_locations.iter().map(|(_, location)| location);
        seat.members
            .iter()
            .map(|(_, location)| location)
            .chain(formers)
            .any(|it| !answering.contains(&it.site))
    })
}

fn stalls(topology: &Topology, failed: &FailedCopies) -> Option<Concern> {
    let short = || topology.segments.iter().filter(is_short);
    let bytes = short().map(|segment| segment.bytes).fold(0, u64::saturating_add).min(MOST_BYTES_AT_ONCE);
    let copying_secs = bytes / SLOWEST_BYTES_A_SECOND;
    let is_repairing = |node: &Report| {
        let is_catching_up = node.seats.iter().any(|seat| !seat.voting);
        (is_catching_up || node.copies.iter().any(|copy| copy.purpose == Purpose::Repair))
            && !failed.involve(node.peer.address)
    };
    let (is_under_way, waits_for_a_site) =
        (topology.nodes.iter().any(is_repairing), waits_for_a_site(topology));
    let is_stalled = |segment: &&Segment| {
        let is_weak = segment.count(ReplicaStatus::Voting) <= segment.majority() && !waits_for_a_site;
        let patience = match (segment.serves(), is_weak) {
            (false, _) => PATIENCE_SECS_WITHOUT_MAJORITY + copying_secs,
            (true, true) => PATIENCE_SECS_WHILE_WEAK + if is_under_way { copying_secs } else { 0 },
            (true, false) => PATIENCE_SECS + copying_secs,
        };
        segment.stalled_secs > patience
    };
    let minutes = short().filter(is_stalled).map(|segment| segment.stalled_secs / 60).max()?;
    let ranges = Vec::from_iter(short().filter(is_stalled).map(|segment| segment.range.clone()));
    let time = if minutes == 1 { "a minute".into() } else { format!("{minutes} minutes") };
    let text = format!(
        "The repair of {} has not ended in {time}. Look at the logs of their nodes, at the lines between \
         them, and at whether any node has room.",
        abridge::ranges(&ranges)
    );
    Some(Concern { severity: Severity::NeedsPerson, text })
}

#[cfg(test)]
mod tests {
    use torc_protocol::report::{CopyFailure, CopyReport, Purpose, SeatReport, UnreachablePeer};

    use crate::concern::Severity::{Mending, NeedsPerson, Well};
    use crate::fixtures::{node, seat, topology};

    /// A seat in a group of five.
    fn seat_of_five() -> SeatReport {
        let mut five = seat("", "", 1, [1, 2, 3]);
        five.members.extend(seat("", "", 1, [4, 5, 6]).members.into_iter().take(2));
        five
    }

    #[test]
    fn a_ring_that_is_stuck_is_not_said_to_be_mending_for_ever() {
        let severity = |voters, stalled_secs, bytes| {
            let seat = |at| SeatReport { voting: at <= voters, stalled_secs, bytes, ..seat_of_five() };
            let mut nodes = [1, 2, 3, 4, 5].map(|at| node(at, [seat(at)]));
            nodes.iter_mut().flat_map(|node| &mut node.ring_config).for_each(|ring| ring.replicas = 5);
            topology(nodes).verdict().severity
        };
        assert_eq!([severity(4, 600, 0), severity(4, 1000, 0)], [Mending, NeedsPerson]);
        assert_eq!([severity(4, 1000, 512 << 20), severity(4, 3600, u64::MAX)], [Mending, NeedsPerson]);
        assert_eq!([severity(3, 60, 0), severity(3, 61, 0)], [Mending, NeedsPerson]);
        assert_eq!([severity(2, 60, 0), severity(2, 180, 0)], [Mending, NeedsPerson]);
        assert_eq!(severity(5, 3600, 0), Well);
    }

    #[test]
    fn a_weak_range_gets_time_only_for_a_copy_that_is_not_known_to_fail() {
        let is_stalled = |is_copying: bool, is_failing: bool| {
            let seat = SeatReport { stalled_secs: 100, bytes: 512 << 20, ..seat_of_five() };
            let mut nodes = Vec::from([1, 2, 3].map(|at| node(at, [seat.clone()])));
            let mut spare = node(6, []);
            let copy = CopyReport { start: seat.range.start.clone(), arc: 4, purpose: Purpose::Repair };
            spare.copies.extend(is_copying.then_some(copy));
            let complaint =
                UnreachablePeer::for_copies(spare.peer.address, spare.location.clone(), CopyFailure::Stalls);
            nodes[0].vitals.unreachable_peers.extend(is_failing.then_some(complaint));
            nodes.push(spare);
            topology(nodes).verdict().concerns.iter().any(|it| it.text.contains("has not ended in a minute"))
        };
        assert_eq!(
            [is_stalled(false, false), is_stalled(true, false), is_stalled(true, true)],
            [true, false, true]
        );
    }
}
