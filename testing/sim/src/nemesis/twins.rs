//! A copy of a disk starts while the original's process still exists.

use torc_protocol::identity::NodeId;

use super::{Action, Nemesis, back_up};
use crate::fault::Fault;
use crate::world::{Image, MachineId, Partition, World};

impl Nemesis {
    /// Copies a disk, and starts the copy at once or when it has grown old.
    pub(super) fn clone_disk(&mut self, world: &mut World, original: MachineId) {
        let Some((node, copy)) = back_up(world, original) else { return };
        if self.dice.chance(0.5) {
            self.start_twin(world, original, node, *copy);
        } else {
            self.later(world, Action::StartTwin { original, node, copy });
        }
    }

    pub(super) fn start_twin(&mut self, world: &mut World, original: MachineId, node: NodeId, copy: Image) {
        let is_single = world.node_on(original) == Some(node) && world.twin_of(original).is_none();
        if !is_single || !self.budget.spend(world, node) {
            return;
        }
        self.count(Fault::Twin);
        let twin = if self.dice.chance(0.3) {
            world.start_copy_in_place(original, copy)
        } else {
            world.start_copy(original, copy)
        };

        // Mostly long enough for the twin to take the seats and vote.
        let reunion = world.now() + self.dice.millis(500.0, 8e3);
        let mishap = reunion - self.dice.millis(1.0, 400.0);
        match self.dice.among(1..=3) {
            1 => {
                world.pause(original);
                self.plans.plan(reunion, Action::Resume(original));
            }
            2 => {
                world.partition(Some(Partition::Apart([original].into())));
                self.partitions += 1;
                self.plans.plan(reunion, Action::Mend(self.partitions));
            }
            _ => {}
        }
        let victim = self.dice.one_of([twin, twin, twin, original]);
        match self.dice.among(1..=4) {
            1 => _ = self.plans.plan(mishap, Action::DestroyTwin(victim)),
            2 => _ = self.plans.plan(mishap, Action::Crash([victim].into())),
            3 => _ = self.plans.plan(mishap, Action::Inflict(Fault::Pause, victim)),
            _ => {}
        }
        // An address that the two share goes back and forth.
        self.plans.plan(reunion, Action::ClaimAddress(original));
        for machine in [twin, original] {
            let at = reunion + self.dice.millis(500.0, 20e3);
            self.plans.plan(at, Action::ClaimAddress(machine));
        }
    }
}
