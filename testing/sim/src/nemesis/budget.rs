//! Keeps the loss of disks within the promise: every group retains a majority of survivors.
//!
//! A survivor has synced a complete copy, and has been neither destroyed since nor rolled back since it
//! last began to vote. A group may have chosen a view that nobody has reported yet, and that view may
//! name any recent casualty. So each casualty counts against every group until it is made good in all.
//! A disk that an accepted proposal names counts as a member's, since that proposal may be chosen at any later time.
//! Two copies of one disk count as one that may be old, until one of them is gone and the other is made good.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torc_protocol::identity::NodeId;

use crate::topology::{Group, Topology};
use crate::world::{MachineId, World};

/// Even a casualty that no view names counts for this long, in case one is about to.
const MOURNING: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Budget {
    /// The victims that are not yet made good, and when each was struck.
    victims: BTreeMap<NodeId, Duration>,
}

impl Budget {
    /// Counts `victim` as a casualty, if the ring can bear that. Nobody can tell while a recovery is under way.
    pub fn spend(&mut self, world: &World, victim: NodeId) -> bool {
        if world.is_between_eras() {
            return false;
        }
        let machines = machines_of_the_ring(world);
        let on_disk = Topology::new(machines.iter().filter_map(|&id| world.report_from_disk(id)));
        let topology = Topology::new(machines.iter().filter_map(|&id| world.last_report(id)));
        let mut casualties = self.casualties(world, &topology);
        casualties.insert(victim);
        let bears_it = |group: &Group| {
            let others = group.members.iter().filter(|member| !casualties.contains(&member.id));
            let incomplete = others.filter(|member| !on_disk.is_complete(group, member.id)).count();
            2 * (casualties.len() + incomplete) < group.members.len()
        };
        let affordable = topology.groups.iter().all(bears_it);
        if affordable {
            self.victims.insert(victim, world.now());
        }
        affordable
    }

    /// A recovery gives up the silent disks whatever they are, so together with an old one they could exceed the promise.
    pub fn has_no_old_disk(&mut self, world: &World) -> bool {
        let topology =
            Topology::new(machines_of_the_ring(world).into_iter().filter_map(|id| world.last_report(id)));
        self.casualties(world, &topology).iter().all(|node| world.destroyed().contains_key(node))
    }

    pub fn note_old_disk(&mut self, world: &World, victim: NodeId) {
        self.victims.insert(victim, world.now());
    }

    fn casualties(&mut self, world: &World, topology: &Topology) -> BTreeSet<NodeId> {
        let proposed = world.casualties_in_proposals(topology);
        let is_missed = |node, since: Duration| {
            world.now() < since + MOURNING
                || proposed.contains(&node)
                || topology.groups.iter().any(|group| group.names(node) && !topology.votes(group, node))
        };
        self.victims.retain(|&node, &mut since| is_missed(node, since));

        // Disks also go after a graceful leave, and a view may come to name a disk that is long gone.
        let destroyed = world.destroyed().iter().filter(|&(&node, &since)| is_missed(node, since));
        let twins =
            world.twins().iter().filter(|pair| is_missed(pair.node, pair.parted_at.unwrap_or(world.now())));
        let struck = destroyed.chain(&self.victims).map(|(&node, _)| node);
        struck.chain(twins.map(|pair| pair.node)).chain(proposed.iter().copied()).collect()
    }
}

fn machines_of_the_ring(world: &World) -> Vec<MachineId> {
    world.machines().into_iter().filter(|&id| !world.is_out(id)).collect()
}
