//! Whether a leaver's resignation as a witness has been heard well enough for it to wipe its disk.
//!
//! A run that ends with the leaver on its list of witnesses asks for it after a reboot, and no later news changes that list.
//! The leaver cannot wait for all the nodes that it witnesses, since some are dead for good. So it goes by their groups.

use std::collections::{BTreeMap, BTreeSet};

use crate::types::{NodeId, Peer};
use crate::wire::Reliance;

#[derive(Debug, Default)]
pub(super) struct ResignationAcks {
    /// The latest answer of each node.
    answers: BTreeMap<NodeId, ResignationAck>,
}

#[derive(Debug)]
struct ResignationAck {
    reliance: Reliance,
    groups: BTreeSet<Vec<Peer>>,
}

impl ResignationAcks {
    pub fn note_answer(&mut self, from: NodeId, reliance: Reliance, groups: BTreeSet<Vec<Peer>>) {
        self.answers.insert(from, ResignationAck { reliance, groups });
    }

    /// A roll call can do without the witnesses of a minority of a group's seats. Members that this node does not witness count
    /// towards that minority too, for their own witnesses may be leaving. The answers of spares alone show nothing,
    /// for the silent nodes may be all the members.
    pub fn is_granted(&self, witnessed: &[Peer], group_size: usize) -> bool {
        let askers = self.askers(witnessed);
        let is_at_risk = |member: &&Peer| self.reliance_of(member.id) != Some(Reliance::None);
        let can_start = |group: &Vec<Peer>| group.iter().filter(is_at_risk).count() <= group_size / 2;
        askers.is_empty() || self.groups().next().is_some() && self.groups_with(askers).all(can_start)
    }

    /// The members whose answers count, whether this node witnesses them or not.
    pub fn members_to_ask(&self, witnessed: &[Peer]) -> impl Iterator<Item = Peer> {
        self.groups_with(self.askers(witnessed)).flatten().copied()
    }

    /// The nodes that may ask for this one after a reboot.
    fn askers(&self, witnessed: &[Peer]) -> BTreeSet<NodeId> {
        let may_ask = |&node: &NodeId| self.reliance_of(node).is_none_or(|it| it == Reliance::OnLeaver);
        witnessed.iter().map(|peer| peer.id).filter(may_ask).collect()
    }

    fn reliance_of(&self, node: NodeId) -> Option<Reliance> {
        self.answers.get(&node).map(|answer| answer.reliance)
    }

    fn groups(&self) -> impl Iterator<Item = &Vec<Peer>> {
        self.answers.values().flat_map(|answer| &answer.groups)
    }

    fn groups_with(&self, nodes: BTreeSet<NodeId>) -> impl Iterator<Item = &Vec<Peer>> {
        self.groups().filter(move |group| group.iter().any(|member| nodes.contains(&member.id)))
    }
}
