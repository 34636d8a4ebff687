//! Settles what the nodes say about segments: for each key, the view with the highest epoch wins.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;

use serde::Serialize;
use torc_protocol::disputes::DisputeReport;
use torc_protocol::era::Coverage;
use torc_protocol::identity::{Location, NodeId, Peer};
use torc_protocol::keys::{End, Key, KeyRange};
use torc_protocol::report::{CoverReport, Report, SeatReport, WitnessVerdict};
use torc_protocol::time::Timestamp;

/// A node that is restarting, or behind a link that falters, is mostly back within so many seconds.
pub(crate) const PASSING_SILENCE: u64 = 10;
/// In so many seconds even a quiescent segment has sent two heartbeats.
pub(crate) const MISSED_HEARTBEATS: u64 = 5;

pub struct Segment {
    pub range: KeyRange,
    pub epoch: u64,
    /// The longest that a member has seen it short, with no progress in its repair or in those ahead of it.
    pub stalled_secs: u64,
    pub bytes: u64,
    pub members: Vec<Member>,
    /// The longest that one voter has not heard from another, in whole seconds. Without a majority, every member that
    /// answers counts as a voter here.
    pub silent_secs: u64,
    /// The former members whose seats the present ones have taken over.
    pub relieved: Vec<Peer>,
    /// Former members that do not answer, while the holder of their seat is not known to have caught up.
    pub missing_predecessors: Vec<Peer>,
    /// The last full member of each thin seat.
    pub holders: Vec<Peer>,
    /// Those of them that do not answer, while only a minority of the members' disks is left.
    pub missing_holders: Vec<Peer>,
    /// Set if only a minority of the members' disks is left, and no copy has all that the thin ones lack.
    pub lost_past: Option<LostPast>,
    /// Whether its members have found that too few of their disks are recent enough to restore it.
    pub is_outdated: bool,
    /// Whether witnesses know of later copies of so many of its members' disks that a later group may be serving it.
    pub is_refuted: bool,
    /// The witnesses that its restarted members are waiting for, and that do not answer.
    pub missing_witnesses: Vec<Peer>,
    /// Whether they have been waiting for a while for witnesses that do answer.
    pub has_unheard_witnesses: bool,
    /// The members that hold this very view. The others may be behind, or in a rival group.
    pub adherents: Vec<NodeId>,
    /// What those say of rival groups, if they have met any.
    pub disputes: Vec<DisputeReport>,
    /// The covers that have their roots here.
    pub covers: Vec<CoverReport>,
}

/// The writes above `kept_to` and up to `base` are on no disk that answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LostPast {
    /// Zero if there is no full copy at all.
    pub kept_to: Timestamp,
    pub base: Timestamp,
}

pub struct Member {
    pub peer: Peer,
    pub location: Location,
    /// Known only if it answered.
    pub client: Option<SocketAddr>,
    pub status: ReplicaStatus,
    /// How many members have lately told it that they vote, itself included. One that is cut off still says that it votes.
    pub hears: usize,
    /// The other members that it reaches only through a third node.
    pub detours: Vec<NodeId>,
    /// Whether it votes, or will again as soon as it has been seated.
    pub is_trusted: bool,
    /// Whether it answers, and the other disks have all that its seat was counted on for.
    pub is_vacated: bool,
    /// Whether it runs on a copy of the folder with which it was seated.
    pub is_copied: bool,
    /// Whether it does not answer, and has been silent for longer than a restart takes.
    pub is_gone: bool,
    /// Some of the keys that it has lost to damage on its disk, and has yet to fetch again.
    pub damaged: Vec<KeyRange>,
    /// This replica's traffic, in reads of one key.
    pub ops_per_second: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaStatus {
    /// It votes, and has all the data.
    Voting,
    /// It votes, but has only the recent writes.
    Thin,
    /// Its disk has caught up with the group before, but it does not vote now.
    Complete,
    Incomplete,
    Unreachable,
}

impl ReplicaStatus {
    pub fn votes(self) -> bool {
        matches!(self, Self::Voting | Self::Thin)
    }

    /// Whether its disk is there, and has caught up with its seat at some time.
    pub fn has_caught_up(self) -> bool {
        self.votes() || self == Self::Complete
    }
}

impl Segment {
    pub fn majority(&self) -> usize {
        self.members.len() / 2 + 1
    }

    pub fn with(&self, status: ReplicaStatus) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.status == status)
    }

    pub fn count(&self, status: ReplicaStatus) -> usize {
        self.with(status).count()
    }

    pub fn voters(&self) -> usize {
        self.members.iter().filter(|member| member.status.votes()).count()
    }

    /// The nodes that do not answer, although their disks may be needed.
    pub fn missing(&self) -> impl Iterator<Item = Peer> {
        self.with(ReplicaStatus::Unreachable)
            .map(|member| member.peer)
            .chain(self.missing_predecessors.iter().copied())
    }

    /// Whether it would serve if those came back who have only just fallen silent.
    pub fn may_soon_serve(&self) -> bool {
        let gone = self.members.iter().filter(|member| member.is_gone).count();
        let returning = self.count(ReplicaStatus::Unreachable) - gone;
        let trusted = self.members.iter().filter(|member| member.is_trusted).count();
        gone + self.missing_predecessors.len() == 0 || trusted + returning >= self.majority()
    }

    /// Whether the disks that answer have every acknowledged write, unless one of them is an old copy.
    pub fn has_majority_of_disks(&self) -> bool {
        let disks = self.members.iter().filter(|member| member.status.has_caught_up() || member.is_vacated);
        disks.count() >= self.majority() && self.lost_past.is_none()
    }

    /// Whether both stand for the same view, or for parts of it.
    pub fn is_same_view(&self, other: &Segment) -> bool {
        self.epoch == other.epoch && self.range.overlaps(&other.range) && self.adherents == other.adherents
    }

    /// Whether some of its voters run, and yet do not hear each other.
    pub fn is_divided(&self) -> bool {
        self.silent_secs >= MISSED_HEARTBEATS
    }

    /// Whether it would have no majority of voters without the members that are `lost`. Any detour may lead through those, so
    /// one of the others must reach a majority directly.
    pub fn needs(&self, lost: impl Fn(&Member) -> bool) -> bool {
        let left =
            Vec::from_iter(self.members.iter().filter(|member| member.status.votes() && !lost(member)));
        let are_linked = |one: &Member, other: &Member| {
            !one.detours.contains(&other.peer.id) && !other.detours.contains(&one.peer.id)
        };
        left.iter().all(|hub| left.iter().filter(|other| are_linked(hub, other)).count() < self.majority())
    }

    /// A member that is cut off, or whose disk hangs, still says that it votes.
    pub fn hears_a_majority(&self) -> bool {
        self.members.iter().any(|member| member.hears >= self.majority())
    }

    pub fn serves(&self) -> bool {
        self.voters() >= self.majority()
    }
}

/// The segments, and the ranges that no view covers.
pub fn piece_together(nodes: &[Report]) -> (Vec<Segment>, Vec<KeyRange>) {
    let seats = || nodes.iter().flat_map(|node| &node.seats);
    let edges = seats().flat_map(|seat| [Some(&seat.range.start), seat.range.end.key()]).flatten();
    let borders = Vec::from_iter(edges.cloned().chain([Key::new()]).collect::<BTreeSet<_>>());

    // Each view claims the pieces that begin at the borders inside its range.
    let mut pieces: Vec<(&Key, Option<&SeatReport>)> = borders.iter().map(|border| (border, None)).collect();
    for seat in seats() {
        let first = borders.partition_point(|border| *border < seat.range.start);
        for (_, winner) in pieces[first..].iter_mut().take_while(|(start, _)| seat.range.contains(start)) {
            if winner.is_none_or(|other| (other.epoch, other.voting) < (seat.epoch, seat.voting)) {
                *winner = Some(seat);
            }
        }
    }
    pieces.dedup_by_key(|(_, winner)| winner.map(|view| (&view.range, view.epoch, view.digest)));

    let by_id: HashMap<_, _> = nodes.iter().map(|node| (node.peer.id, node)).collect();
    let ends = pieces.iter().skip(1).map(|(next, _)| End::Before(Key::clone(next))).chain([End::Open]);
    let (mut segments, mut uncovered) = (Vec::new(), Vec::new());
    for ((start, winner), end) in pieces.iter().zip(ends) {
        let range = KeyRange { start: Key::clone(start), end };
        match winner {
            Some(view) => segments.push(segment(range, view, &by_id)),
            None => uncovered.push(range),
        }
    }
    (segments, uncovered)
}

/// The views that have lost to those of the `segments`, although a majority still votes in them, or a member does not give way.
///
/// Voters that the winner names as well do not count, since they may only be about to hear of it.
pub fn find_rivals(nodes: &[Report], segments: &[Segment]) -> Vec<Segment> {
    let mut dissent = BTreeMap::<_, Vec<_>>::new();
    for node in nodes {
        let is_member = |seat: &SeatReport| seat.members.iter().any(|(peer, _)| peer.id == node.peer.id);
        for seat in
            node.seats.iter().filter(|seat| (seat.voting || seat.dispute.is_some()) && is_member(seat))
        {
            let first = segments.partition_point(|winner| !winner.range.end.is_above(&seat.range.start));
            let mut winners =
                segments[first..].iter().take_while(|winner| winner.range.overlaps(&seat.range));
            let has_lost = |winner: &Segment| match seat.dispute {
                Some(_) => !winner.adherents.contains(&node.peer.id),
                None => winner.members.iter().all(|member| member.peer.id != node.peer.id),
            };
            if winners.any(has_lost) {
                let members = Vec::from_iter(seat.members.iter().map(|(peer, _)| peer.id));
                dissent.entry((&seat.range.start, seat.epoch, seat.digest, members)).or_default().push(seat);
            }
        }
    }
    let by_id: HashMap<_, _> = nodes.iter().map(|node| (node.peer.id, node)).collect();
    let stands = |seats: &Vec<&SeatReport>| {
        2 * seats.len() > seats[0].members.len() || seats.iter().any(|seat| seat.dispute.is_some())
    };
    let groups = dissent.into_values().filter(stands);
    groups.map(|seats| segment(seats[0].range.clone(), seats[0], &by_id)).collect()
}

fn segment(range: KeyRange, view: &SeatReport, nodes: &HashMap<NodeId, &Report>) -> Segment {
    let seats = view.members.iter().filter_map(|(peer, _)| nodes.get(&peer.id)).flat_map(|node| &node.seats);
    let is_of_view = |seat: &SeatReport| {
        (seat.epoch, seat.digest) == (view.epoch, view.digest) && seat.range.overlaps(&range)
    };
    let accounts = Vec::from_iter(seats.filter(|seat| is_of_view(seat)));
    let member = |(arc, (peer, location)): (usize, &(Peer, Location))| {
        let silence = accounts.iter().filter_map(|seat| seat.silent_secs.get(arc)).max();
        let node = nodes.get(&peer.id);
        let mut status = node.map_or(ReplicaStatus::Unreachable, |node| status(node, &range, view));
        if status == ReplicaStatus::Voting
            && view.thin_seats.iter().any(|(thin, _)| usize::from(*thin) == arc)
        {
            status = ReplicaStatus::Thin;
        }
        let seat = node.and_then(|node| node.seats.iter().find(|seat| seat.range.covers(&range)));
        Member {
            peer: *peer,
            location: location.clone(),
            client: node.map(|node| node.client_address),
            status,
            hears: seat.map_or(0, |seat| seat.healthy),
            detours: (node.iter().flat_map(|node| &node.detours).map(|&(to, _)| to))
                .filter(|&to| view.members.iter().any(|(peer, _)| peer.id == to))
                .collect(),
            is_trusted: status.votes() || seat.is_some_and(|seat| seat.trusted),
            damaged: seat
                .iter()
                .flat_map(|seat| &seat.damaged)
                .filter(|it| it.overlaps(&range))
                .cloned()
                .collect(),
            is_vacated: seat.is_some_and(|seat| seat.vacated),
            is_copied: seat.is_some_and(|seat| seat.copied),
            is_gone: node.is_none() && silence.is_none_or(|&secs| secs >= PASSING_SILENCE),
            ops_per_second: seat.map_or(0, |seat| seat.ops_per_second),
        }
    };
    let members: Vec<_> = view.members.iter().enumerate().map(member).collect();
    // Nobody can say of an unreachable member whether it ever caught up.
    let is_doubtful =
        |member: &Member| matches!(member.status, ReplicaStatus::Incomplete | ReplicaStatus::Unreachable);
    let needed =
        view.relieved.iter().filter(|(arc, _)| members.get(usize::from(*arc)).is_some_and(is_doubtful));
    let missing_predecessors =
        needed.map(|&(_, peer)| peer).filter(|peer| !nodes.contains_key(&peer.id)).collect();
    let holders = Vec::from_iter(view.thin_seats.iter().map(|&(_, holder)| holder));
    let mut missing_holders = Vec::new();
    let mut lost_past = None;
    if 2 * members.iter().filter(|member| member.status.has_caught_up()).count() < members.len() {
        missing_holders.extend(holders.iter().filter(|holder| !nodes.contains_key(&holder.id)));
        lost_past = find_lost_past(&range, view, nodes);
    }
    let awaited = accounts.iter().flat_map(|seat| &seat.awaited_witnesses).map(|&(peer, _)| peer);
    let missing_witnesses = BTreeSet::from_iter(awaited.filter(|peer| !nodes.contains_key(&peer.id)));
    let own_seat = |peer: &Peer| {
        let mut seats = nodes.get(&peer.id)?.seats.iter();
        Some((peer.id, seats.find(|seat| is_of_view(seat) && seat.members == view.members)?))
    };
    let adherents = Vec::from_iter(view.members.iter().filter_map(|(peer, _)| own_seat(peer)));
    // After a power cut nobody votes, and they have to hear each other before they can.
    let serves = 2 * members.iter().filter(|member| member.status.votes()).count() > members.len();
    let counts =
        |status: ReplicaStatus| if serves { status.votes() } else { status != ReplicaStatus::Unreachable };
    let silences = adherents.iter().filter(|(_, seat)| seat.voting || !serves).flat_map(|(_, seat)| {
        seat.silent_secs
            .iter()
            .zip(&members)
            .filter(|(_, member)| counts(member.status))
            .map(|(&secs, _)| secs)
    });
    let has_long_awaited = |seat: &&SeatReport| {
        seat.witnesses == Some(WitnessVerdict::Awaited) && seat.stalled_secs >= PASSING_SILENCE
    };
    Segment {
        has_unheard_witnesses: missing_witnesses.is_empty() && accounts.iter().any(has_long_awaited),
        silent_secs: silences.max().unwrap_or(0),
        disputes: adherents.iter().filter_map(|(_, seat)| seat.dispute.clone()).collect(),
        adherents: adherents.iter().map(|&(node, _)| node).collect(),
        is_refuted: accounts.iter().any(|seat| seat.witnesses == Some(WitnessVerdict::Objection)),
        missing_witnesses: missing_witnesses.into_iter().collect(),
        holders,
        missing_holders,
        lost_past,
        is_outdated: accounts.iter().any(|seat| seat.outdated),
        range,
        covers: view.covers.clone(),
        epoch: view.epoch,
        stalled_secs: accounts.iter().map(|seat| seat.stalled_secs).max().unwrap_or(0),
        bytes: view.bytes,
        members,
        relieved: view.relieved.iter().map(|&(_, peer)| peer).collect(),
        missing_predecessors,
    }
}

fn find_lost_past(range: &KeyRange, view: &SeatReport, nodes: &HashMap<NodeId, &Report>) -> Option<LostPast> {
    let base = view.bases.iter().map(|&(_, base)| base).max()?;
    let members = view.members.iter().map(|(peer, _)| peer);
    let former = view.relieved.iter().chain(&view.thin_seats).map(|(_, peer)| peer);
    let mut copies = Vec::new();
    for node in members.chain(former).filter_map(|peer| nodes.get(&peer.id)) {
        let seats = node.seats.iter().filter(|seat| seat.range.covers(range));
        copies.extend(seats.map(|seat| coverage(node.peer.id, seat)));
        let former = node.former_copies.iter().filter(|copy| copy.range.covers(range));
        copies.extend(former.map(|copy| Coverage::Full { resolved_ts: copy.resolved_ts }));
    }
    let kept_to = Coverage::kept_to(copies);
    (kept_to < base).then_some(LostPast { kept_to, base })
}

fn coverage(node: NodeId, seat: &SeatReport) -> Coverage {
    let is_own = |arc: u8| seat.members.get(usize::from(arc)).is_some_and(|(peer, _)| peer.id == node);
    match seat.bases.iter().find(|&&(arc, _)| is_own(arc)).zip(seat.thin_cursor) {
        Some((&(_, base), cursor)) => Coverage::Thin { base, cursor },
        None => Coverage::Full { resolved_ts: seat.resolved_ts },
    }
}

fn status(node: &Report, range: &KeyRange, view: &SeatReport) -> ReplicaStatus {
    let seats = || node.seats.iter().filter(|seat| seat.range.covers(range));
    if seats().any(|seat| seat.voting && (seat.epoch, seat.digest) == (view.epoch, view.digest)) {
        ReplicaStatus::Voting
    } else if seats().any(|seat| seat.complete) {
        ReplicaStatus::Complete
    } else {
        ReplicaStatus::Incomplete
    }
}

#[cfg(test)]
mod tests {
    use torc_protocol::report::FormerCopy;

    use super::ReplicaStatus::*;
    use super::*;
    use crate::fixtures::{node, seat, thin_seat, topology};

    #[test]
    fn a_holder_must_reach_the_base_of_the_thin_member_that_is_left() {
        let lost_past = |survivor, cursor| {
            let bases = vec![(1, Timestamp(200)), (2, Timestamp(100))];
            let copy = FormerCopy { range: KeyRange::ALL, resolved_ts: Timestamp(150) };
            let thin = node(
                survivor,
                [SeatReport { bases, thin_cursor: Some(Timestamp(cursor)), ..thin_seat([1, 2, 3], 2, 6) }],
            );
            topology([thin, Report { former_copies: vec![copy], ..node(6, []) }]).segments[0].lost_past
        };
        assert_eq!(lost_past(2, 300), Some(LostPast { kept_to: Timestamp(150), base: Timestamp(200) }));
        assert_eq!(lost_past(3, 300), None);
        assert_eq!(lost_past(3, 160), Some(LostPast { kept_to: Timestamp(160), base: Timestamp(200) }));
    }

    #[test]
    fn a_newer_view_hides_only_the_keys_that_it_covers() {
        let topology = topology([
            node(1, [seat("", "t", 4, [1, 2, 3])]),
            node(2, [seat("", "m", 5, [1, 2, 4])]),
            node(4, []),
        ]);
        let found: Vec<_> =
            topology.segments.iter().map(|it| format!("{:?} {}", it.range, it.epoch)).collect();
        assert_eq!(found, ["[..m) 5", "[m..t) 4"]);
        assert_eq!(format!("{:?}", topology.uncovered), "[[t..)]");

        let statuses =
            |index: usize| Vec::from_iter(topology.segments[index].members.iter().map(|it| it.status));
        assert_eq!(statuses(0), [Complete, Voting, Incomplete]);
        assert_eq!(statuses(1), [Voting, Incomplete, Unreachable]);
    }
}
