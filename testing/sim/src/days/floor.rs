//! An ideal read beside each of the site's reads, which shows how many could have been on time on these machines.
//!
//! It asks five random nodes at once, and is done when three have replied. It meets their stalls, their links' jitter and the
//! day's faults, but no queue, disk or writer.

use std::time::Duration;

use torc_workload::{Kind, ideal_group};

use crate::dice::Dice;
use crate::world::{MachineId, World};

pub struct Floor {
    dice: Dice,
    /// By site.
    nodes: [Vec<MachineId>; 3],
}

impl Floor {
    pub fn new(world: &World, seed: u64) -> Self {
        let mut floor = Self { dice: Dice::new(seed), nodes: Default::default() };
        floor.list_nodes(world);
        floor
    }

    /// A node that has departed since the last call is still asked.
    pub fn list_nodes(&mut self, world: &World) {
        self.nodes = Default::default();
        world.machines().into_iter().for_each(|id| self.nodes[usize::from(world.site(id))].push(id));
    }

    pub fn is_on_time(&mut self, world: &mut World, via: MachineId) -> bool {
        let group = ideal_group(&self.nodes, self.dice.rng());
        let is_in_time = |took: Duration| took <= Kind::Read.on_time_within();
        let replies = group.iter().filter(|&&id| world.ping(via, id, &mut self.dice).is_some_and(is_in_time));
        replies.count() > group.len() / 2
    }
}
