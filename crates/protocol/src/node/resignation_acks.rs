//! Whether a leaver's resignation as a witness has been heard well enough for it to wipe its disk.
//!
//! A run that ends with the leaver on its list of witnesses asks for it after a reboot, and no later news changes that list.
//! The leaver cannot wait for all the nodes that it witnesses, since some are dead for good. So it goes by their groups.

use std::collections::{BTreeMap, BTreeSet};

use crate::quorum::Context;
use crate::types::{Direction, KeyRange, NodeId, Peer};
use crate::wire::{Reliance, ResignationAck};

const LOOKUPS_PER_TICK: usize = 64;

#[derive(Debug, Default)]
pub(super) struct ResignationAcks {
    /// The latest answer of each node.
    answers: BTreeMap<NodeId, ResignationAck>,
}

impl ResignationAcks {
    pub fn note_answer(&mut self, from: NodeId, ack: ResignationAck) {
        self.answers.insert(from, ack);
    }

    /// A roll call can do without the witnesses of a minority of a group's seats. Members that this node does not witness count
    /// towards that minority too, for their own witnesses may be leaving. Another leaver may have used that minority up,
    /// unless it is dead.
    pub fn is_granted(&self, witnessed: &[Peer], group_size: usize) -> bool {
        let askers = self.askers(witnessed);
        let is_at_risk = |member: &&Peer| self.reliance_of(member.id) != Some(Reliance::None);
        let can_start = |group: &Vec<Peer>| group.iter().filter(is_at_risk).count() <= group_size / 2;
        let has_missed_it = |node| askers.contains(node) && !self.answers.contains_key(node);
        !self.answers.values().flat_map(|answer| &answer.must_hear).any(has_missed_it)
            && self.unknown_ranges(&askers).is_empty()
            && self.groups_with(askers).all(can_start)
    }

    /// The members whose answers count, whether this node witnesses them or not.
    pub fn members_to_ask(&self, cx: &mut Context, witnessed: &[Peer]) -> BTreeSet<Peer> {
        let askers = self.askers(witnessed);
        let unknown = self.unknown_ranges(&askers);
        let mut members = BTreeSet::new();
        if !unknown.is_empty() {
            let views = &mut cx.peers.views;
            unknown.iter().take(LOOKUPS_PER_TICK).for_each(|range| views.look_up(cx.io.now, &range.start));
            let cached =
                unknown.iter().flat_map(|range| views.views_in(range)).flat_map(|view| &view.members);
            members.extend(cached.filter(|member| !member.is_lost()).map(|member| member.peer));
            // Those have other seats too, which is quicker than to look up every range.
            members.extend(self.groups().flatten());
            members.retain(|member| !self.answers.contains_key(&member.id) && member.id != cx.io.me.peer.id);
        }
        members.extend(self.groups_with(askers).flatten());
        members
    }

    /// Where a silent asker may have a seat that no answer shows: the ranges of which no member has answered.
    fn unknown_ranges(&self, askers: &BTreeSet<NodeId>) -> Vec<KeyRange> {
        if askers.iter().all(|node| self.answers.contains_key(node)) {
            return Vec::new();
        }
        let (mut unknown, mut rest) = (Vec::new(), KeyRange::ALL);
        for range in BTreeSet::from_iter(self.answers.values().flat_map(|answer| &answer.ranges)) {
            if rest.overlaps(range) {
                let (before, after) = rest.around(range, Direction::Ascending);
                unknown.push(before);
                rest = after;
            }
        }
        unknown.into_iter().chain([rest]).filter(|range| !range.is_empty()).collect()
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
