//! The whole ring as no node can see it, pieced together from every node's report.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use torc_protocol::identity::{NodeId, Peer};
use torc_protocol::keys::{End, Key, KeyRange};
use torc_protocol::report::{Report, SeatReport, WitnessVerdict};

use crate::world::{MachineId, World};

/// A run of keys, and the newest view of it that any node knows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    pub range: KeyRange,
    pub epoch: u64,
    /// Empty if no node knows a view.
    pub members: Vec<Peer>,
    /// The arcs of the thin members, each with the seat's last full member.
    thin_seats: Vec<(u8, Peer)>,
    pub(crate) relieved: Vec<(u8, Peer)>,
}

impl fmt::Display for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} in epoch {} has {:?}", self.range, self.epoch, self.machines())
    }
}

impl Group {
    pub fn machines(&self) -> Vec<MachineId> {
        self.members.iter().map(|member| MachineId::at(member.address)).collect()
    }

    pub fn thin_machines(&self) -> Vec<MachineId> {
        self.thin_seats
            .iter()
            .map(|&(arc, _)| MachineId::at(self.members[usize::from(arc)].address))
            .collect()
    }

    /// For each seat, the last member that had a full copy. A failure is repaired only once this has changed.
    pub fn holders(&self) -> Vec<Peer> {
        let mut holders = self.members.clone();
        for &(arc, holder) in &self.thin_seats {
            holders[usize::from(arc)] = holder;
        }
        holders
    }

    pub fn holding_machines(&self) -> Vec<MachineId> {
        self.holders().iter().map(|holder| MachineId::at(holder.address)).collect()
    }

    pub(crate) fn names(&self, node: NodeId) -> bool {
        self.members.iter().any(|member| member.id == node)
    }
}

pub struct Topology {
    pub(crate) reports: BTreeMap<NodeId, Report>,
    /// In key order, and covering every key.
    pub groups: Vec<Group>,
}

impl Topology {
    /// As the running nodes tell it.
    pub fn of(world: &World) -> Self {
        Self::new(world.running().into_iter().filter_map(|id| world.report(id)))
    }

    pub(crate) fn new(reports: impl Iterator<Item = Report>) -> Self {
        // Twins report under one id, and either may be the only one to know a view.
        let reports: Vec<_> = reports.collect();
        let groups = newest_views(&reports.iter().flat_map(|report| &report.seats).collect::<Vec<_>>());
        let reports = reports.into_iter().map(|report| (report.peer.id, report)).collect();
        Self { reports, groups }
    }

    pub fn group_of(&self, key: &str) -> &Group {
        self.groups.iter().find(|group| group.range.contains(key.as_bytes())).expect("groups cover every key")
    }

    /// The machine that most nodes take to be the sequencer.
    pub fn sequencer(&self) -> Option<MachineId> {
        let named: Vec<_> = self.reports.values().filter_map(|report| report.sequencer).collect();
        let support = |peer: &&Peer| named.iter().filter(|other| other == peer).count();
        named.iter().max_by_key(support).map(|peer| MachineId::at(peer.address))
    }

    /// The node's own account of its place in the group, if it knows the present members.
    pub(crate) fn seat(&self, group: &Group, node: NodeId) -> Option<&SeatReport> {
        let knows_members = |seat: &SeatReport| seat.members.iter().map(|(peer, _)| peer).eq(&group.members);
        let mut seats = self.reports.get(&node)?.seats.iter();
        seats.find(|seat| seat.range.contains(&group.range.start) && knows_members(seat))
    }

    pub(crate) fn votes(&self, group: &Group, node: NodeId) -> bool {
        self.seat(group, node).is_some_and(|seat| seat.voting && seat.epoch == group.epoch)
    }

    pub(crate) fn is_complete(&self, group: &Group, node: NodeId) -> bool {
        self.seat(group, node).is_some_and(|seat| seat.complete)
    }

    /// Whether a majority can show that their disks have kept everything, and so can catch up from each other.
    pub(crate) fn trusts_most_of(&self, group: &Group) -> bool {
        let seats = group.members.iter().filter_map(|member| self.seat(group, member.id));
        2 * seats.filter(|seat| seat.trusted).count() > group.members.len()
    }

    /// The distinct machines that vote in the group's newest epoch.
    pub fn voters(&self, group: &Group) -> BTreeSet<MachineId> {
        let voting = group.members.iter().filter(|member| self.votes(group, member.id));
        voting.map(|member| MachineId::at(member.address)).collect()
    }

    pub fn demand_replicas(&self, group: &Group, replicas: u8) -> Result<(), String> {
        if !group.thin_seats.is_empty() {
            return Err(format!("short of copies: {group}, of which {:?} are thin", group.thin_machines()));
        }
        let voters = self.voters(group);
        let complaint = || format!("short of replicas: {group}, of which {voters:?} vote");
        (voters.len() == usize::from(replicas)).then_some(()).ok_or_else(complaint)
    }

    /// The destroyed disks that the restart rule makes a group wait for. It needs none while a majority
    /// has kept its vote. Otherwise it needs every member's, and the predecessors' of one that is incomplete or gone.
    /// Once those have answered, it needs most of their witnesses.
    pub(crate) fn awaited_in_vain(&self, group: &Group, world: &World) -> Vec<NodeId> {
        let seats_of = |member: &Peer| {
            let seats = self.reports.get(&member.id).into_iter().flat_map(|report| &report.seats);
            seats.filter(|seat| seat.range.contains(&group.range.start))
        };
        let voting = group.members.iter().filter(|member| seats_of(member).any(|seat| seat.voting));
        if 2 * voting.count() > group.members.len() {
            return Vec::new();
        }
        let is_destroyed = |node: &NodeId| world.destroyed().contains_key(node);
        let members = group.members.iter().map(|member| member.id);
        let is_doubtful = |node| is_destroyed(&node) || !self.is_complete(group, node);
        let needed =
            group.relieved.iter().filter(|(arc, _)| is_doubtful(group.members[usize::from(*arc)].id));
        let predecessors = needed.map(|(_, peer)| peer.id);
        let seats = group.members.iter().flat_map(seats_of);
        let is_waiting = seats.clone().any(|seat| seat.witnesses == Some(WitnessVerdict::Awaited));
        let witnesses = seats.flat_map(|seat| &seat.awaited_witnesses).filter(|_| is_waiting);
        members.chain(predecessors).chain(witnesses.map(|(peer, _)| peer.id)).filter(is_destroyed).collect()
    }

    /// Every node must point first at the next one by position; spares come first, by id.
    pub(crate) fn demand_one_ring(&self) -> Result<(), String> {
        let mut ring: Vec<_> = self.reports.values().collect();
        ring.sort_by_key(|report| (&report.position, report.peer.id));
        let name = |report: &Report| format!("{:?}:{:?}", MachineId::at(report.peer.address), report.peer.id);
        let mut neighbours = ring.iter().zip(ring.iter().cycle().skip(1));
        neighbours.try_for_each(|(node, next)| match node.pointers.first() {
            Some(&successor) if successor == next.peer.id => Ok(()),
            other => Err(format!("not one ring: {} points at {other:?}, not at {}", name(node), name(next))),
        })
    }

    pub(crate) fn demand_no_leftovers(&self) -> Result<(), String> {
        self.reports.values().try_for_each(|report| match (report.intents, report.open_txn_records + report.retained_commits) {
(0, 0) => Ok(()),
(intents, records) => {
let machine = MachineId::at(report.peer.address);
                Err(format!("leftovers: {machine:?} has {intents} intents and {records} open transaction records or retained commits"))
            }
        })
    }
}

/// Cuts the keys at every seat's bounds, and gives each piece the highest epoch that covers it.
fn newest_views(seats: &[&SeatReport]) -> Vec<Group> {
    let bounds = seats.iter().flat_map(|seat| [Some(&seat.range.start), seat.range.end.key()]).flatten();
    let mut newest: BTreeMap<Key, Option<&SeatReport>> =
        bounds.cloned().chain([Key::new()]).map(|start| (start, None)).collect();
    for &seat in seats {
        for (_, best) in newest.range_mut::<Key, _>(seat.range.bounds()) {
            if best.is_none_or(|best| best.epoch < seat.epoch) {
                *best = Some(seat);
            }
        }
    }
    let ends = newest.keys().skip(1).cloned().map(End::Before).chain([End::Open]);
    let group = |((start, seat), end): ((&Key, &Option<&SeatReport>), End)| Group {
        range: KeyRange { start: start.clone(), end },
        epoch: seat.map_or(0, |seat| seat.epoch),
        members: seat.iter().flat_map(|seat| &seat.members).map(|(peer, _)| *peer).collect(),
        thin_seats: seat.map(|seat| seat.thin_seats.clone()).unwrap_or_default(),
        relieved: seat.map(|seat| seat.relieved.clone()).unwrap_or_default(),
    };
    newest.iter().zip(ends).map(group).collect()
}

/// Waits for every key to be seen in a group that meets some demand. They need not all do so at once,
/// since a large or suspicious ring always has some handoff under way.
pub(crate) struct EveryKey {
    unseen: Vec<KeyRange>,
}

impl EveryKey {
    pub fn new() -> Self {
        Self { unseen: vec![KeyRange::ALL] }
    }

    pub fn demand(
        &mut self,
        topology: &Topology,
        demand: impl Fn(&Group) -> Result<(), String>,
    ) -> Result<(), String> {
        let unseen =
            topology.groups.iter().filter(|group| self.unseen.iter().any(|it| it.overlaps(&group.range)));
        let short: Vec<_> = unseen.filter_map(|group| Some((group, demand(group).err()?))).collect();
        let pieces =
            short.iter().flat_map(|(group, _)| self.unseen.iter().map(|it| it.intersect(&group.range)));
        self.unseen = pieces.filter(|piece| !piece.is_empty()).collect();
        short.into_iter().next().map_or(Ok(()), |(_, complaint)| Err(complaint))
    }
}
