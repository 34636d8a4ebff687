//! Finds the repairs that have taken so long that the ring should no longer be said to be mending itself.

use crate::concern::{Concern, Severity};
use crate::{ReplicaStatus, Segment, Topology, abridge};

/// A ring waits ten minutes for a site that is away, before it even begins to copy.
const PATIENCE_SECS: u64 = 15 * 60;
const PATIENCE_SECS_WITHOUT_MAJORITY: u64 = 2 * 60;
/// Copies get the time that they take on a line of about 10 Mbit/s.
const SLOWEST_BYTES_A_SECOND: u64 = 1 << 20;
/// A node copies no more than this at once, and such copies end together.
const MOST_BYTES_AT_ONCE: u64 = 2 << 30;

pub fn stalled_repairs(topology: &Topology) -> Option<Concern> {
    let is_short = |segment: &&Segment| segment.count(ReplicaStatus::Voting) < segment.members.len();
    let short = || topology.segments.iter().filter(is_short);
    let bytes = short().map(|segment| segment.bytes).fold(0, u64::saturating_add).min(MOST_BYTES_AT_ONCE);
    let is_stalled = |segment: &&Segment| {
        let patience = if segment.serves() { PATIENCE_SECS } else { PATIENCE_SECS_WITHOUT_MAJORITY };
        segment.stalled_secs > patience + bytes / SLOWEST_BYTES_A_SECOND
    };
    let minutes = short().filter(is_stalled).map(|segment| segment.stalled_secs / 60).max()?;
    let ranges = Vec::from_iter(short().filter(is_stalled).map(|segment| segment.range.clone()));
    let text = format!(
        "The repair of {} has not ended in {minutes} minutes. Look at the logs of their nodes, at the lines between \
         them, and at whether any node has room.",
        abridge::ranges(&ranges)
    );
    Some(Concern { severity: Severity::NeedsPerson, text })
}

#[cfg(test)]
mod tests {
    use torc_protocol::report::SeatReport;

    use crate::concern::Severity::{Mending, NeedsPerson, Well};
    use crate::fixtures::{node, seat, topology};

    #[test]
    fn a_ring_that_is_stuck_is_not_said_to_be_mending_for_ever() {
        let severity = |voters, stalled_secs, bytes| {
            let seat =
                |at| SeatReport { voting: at <= voters, stalled_secs, bytes, ..seat("", "", 1, [1, 2, 3]) };
            topology([1, 2, 3].map(|at| node(at, [seat(at)]))).verdict().severity
        };
        assert_eq!([severity(2, 600, 0), severity(2, 1000, 0)], [Mending, NeedsPerson]);
        assert_eq!([severity(2, 1000, 512 << 20), severity(2, 3600, u64::MAX)], [Mending, NeedsPerson]);
        assert_eq!([severity(1, 60, 0), severity(1, 180, 0)], [Mending, NeedsPerson]);
        assert_eq!(severity(3, 3600, 0), Well);
    }
}
