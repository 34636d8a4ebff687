//! Tells a change of view from a flaw.
//!
//! A change takes a few round trips, and members that are asked on either side of it disagree about the epoch, so it can
//! look as if few of them voted. Where a member answers but does not seem to vote, the group is therefore asked again.
//! Only a flaw that is there every time is reported, and what has once been seen whole is not looked at again.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use tokio::time::sleep;
use torc_protocol::identity::NodeId;
use torc_protocol::keys::KeyRange;
use torc_protocol::report::{ContactReport, Report, SeatReport};

use crate::segments::{find_rivals, piece_together};
use crate::{CALLS_AT_ONCE, ReplicaStatus, Topology, aside};

/// Together they outlast a handoff between distant sites, including the learner's catch-up.
const PAUSES: [Duration; 4] = [
    Duration::from_millis(50),
    Duration::from_millis(150),
    Duration::from_millis(300),
    Duration::from_millis(500),
];

/// A member that has only just started knows no other node yet, and from there the rest of the ring would seem lost.
pub(crate) async fn await_contacts<Asking>(
    mut entrance: Report,
    ask: impl Fn(&ContactReport) -> Asking,
) -> Report
where
    Asking: Future<Output = Option<Report>>,
{
    for pause in PAUSES {
        let is_member = !entrance.seats.is_empty() || !entrance.former_copies.is_empty();
        if !is_member || !entrance.contacts.is_empty() {
            break;
        }
        sleep(pause).await;
        if let Some(report) = ask(&entrance.as_contact()).await.filter(|report| report.peer == entrance.peer)
        {
            entrance = report;
        }
    }
    entrance
}

impl Topology {
    pub(crate) async fn look_again<Asking>(mut self, ask: impl Fn(&ContactReport) -> Asking) -> Self
    where
        Asking: Future<Output = Option<Report>>,
    {
        for pause in PAUSES {
            let doubts = self.doubts();
            if doubts.is_empty() {
                break;
            }
            sleep(pause).await;
            self.reports += doubts.len();
            let questions = self.nodes.iter_mut().filter_map(|node| {
                let ranges = doubts.get(&node.peer.id)?;
                let asking = ask(&node.as_contact());
                Some(refresh(node, ranges, asking))
            });
            stream::iter(Vec::from_iter(questions)).buffer_unordered(CALLS_AT_ONCE).count().await;
            self = aside(|| {
                (self.segments, self.uncovered) = piece_together(&self.nodes);
                self.rivals = find_rivals(&self.nodes, &self.segments);
                self
            })
            .await;
        }
        self
    }

    /// Whom to ask again, and about which keys.
    fn doubts(&self) -> HashMap<NodeId, Vec<KeyRange>> {
        let mut doubts = HashMap::<_, Vec<_>>::new();
        for segment in &self.segments {
            let reachable = || segment.members.iter().filter(|it| it.status != ReplicaStatus::Unreachable);
            if segment.is_divided() || reachable().any(|member| !member.status.votes()) {
                reachable().for_each(|it| doubts.entry(it.peer.id).or_default().push(segment.range.clone()));
            }
        }
        for rival in &self.rivals {
            rival
                .members
                .iter()
                .for_each(|it| doubts.entry(it.peer.id).or_default().push(rival.range.clone()));
        }
        doubts
    }
}

/// Takes only the seats in `ranges` from the new report: its other seats may be in the middle of changes of their own.
async fn refresh(node: &mut Report, ranges: &[KeyRange], asking: impl Future<Output = Option<Report>>) {
    let Some(report) = asking.await.filter(|report| report.peer == node.peer) else { return };
    let is_in_doubt = |seat: &SeatReport| ranges.iter().any(|range| range.overlaps(&seat.range));
    node.seats.retain(|seat| !is_in_doubt(seat));
    node.seats.extend(report.seats.into_iter().filter(is_in_doubt));
    node.former_copies = report.former_copies;
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;
    use crate::fixtures::{node, seat, topology};

    /// A member of both halves of the key space.
    fn member(number: u16, [lower, upper]: [u64; 2]) -> Report {
        node(number, [seat("", "m", lower, [1, 2, 3]), seat("m", "", upper, [1, 2, 3])])
    }

    /// The voters in each half, when the members say that they are in these epochs, at first and from then on.
    async fn voters(first: [[u64; 2]; 3], later: [[u64; 2]; 3]) -> Vec<usize> {
        let at = |epochs: [[u64; 2]; 3], number: u16| member(number, epochs[usize::from(number) - 1]);
        let ask = |contact: &ContactReport| ready(Some(at(later, contact.peer.address.port())));
        let topology = topology([1, 2, 3].map(|number| at(first, number))).look_again(ask).await;
        topology.segments.iter().map(|segment| segment.count(ReplicaStatus::Voting)).collect()
    }

    #[tokio::test]
    async fn a_change_that_was_caught_half_way_is_no_flaw_and_nor_is_the_next_one_elsewhere() {
        assert_eq!(voters([[1, 1], [1, 1], [2, 1]], [[2, 1], [2, 1], [2, 2]]).await, [3, 3]);
    }

    #[tokio::test]
    async fn a_member_that_has_only_just_started_gets_time_to_meet_the_others() {
        let contacts = Vec::from([1, 2, 3].map(|number| node(number, []).as_contact()));
        let ask = |contact: &ContactReport| {
            ready(Some(Report { contacts: contacts.clone(), ..member(contact.peer.address.port(), [1, 1]) }))
        };
        assert_eq!(Topology::take(member(1, [1, 1]), ask).await.nodes.len(), 3);
    }

    #[tokio::test]
    async fn members_that_stay_behind_are_a_flaw() {
        let stuck = [[1, 1], [1, 1], [2, 1]];
        assert_eq!(voters(stuck, stuck).await, [1, 3]);
    }
}
