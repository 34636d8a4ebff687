//! Compares the replicas of every key. A read asks only a majority, so it may never show that one of them differs.

use std::collections::BTreeSet;

use crate::healing::{Healing, time_limit};
use crate::topology::{EveryKey, Group, Topology};
use crate::world::World;

/// Once nothing is written any more, all the members of each group must come to have the same versions.
pub fn await_equal_copies(world: &mut World, healing: &mut Healing) -> Result<(), String> {
    let mut compared = EveryKey::new();
    world.await_that(time_limit(world), |world| {
        let topology = healing.tend(world);
        compared.demand(&topology, |group| topology.demand_equal_copies(group, world))
    })
}

impl Topology {
    /// Compares every version that all the members can still be asked for.
    pub fn demand_equal_copies(&self, group: &Group, world: &World) -> Result<(), String> {
        self.demand_replicas(group, world.spec.replicas)?;
        let machines = world.running().into_iter();
        let members = machines.filter(|&id| world.node_on(id).is_some_and(|node| group.names(node)));
        let members = Vec::from_iter(members.filter_map(|id| Some((id, world.node(id)?))));
        let since =
            members.iter().map(|(_, node)| node.history_gc_ts(&group.range)).max().unwrap_or_default();
        let mut copies =
            members.iter().map(|(id, node)| (id, BTreeSet::from_iter(node.versions(&group.range, since))));
        let (first, expected) = copies.next().expect("a whole group has members");
        copies.try_for_each(|(other, copy)| match expected.symmetric_difference(&copy).next() {
            Some(version @ (key, at, _)) => {
                let (owner, lacker) = if copy.contains(version) { (other, first) } else { (first, other) };
                Err(format!(
                    "the copies differ: {owner:?} has {key:?} at {at:?}, and {lacker:?} has not; {group}"
                ))
            }
            None => Ok(()),
        })
    }
}
