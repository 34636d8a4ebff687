//! Machines that are too slow or too full for a while. A run has little data, so the limits are far below any real ones.

use torc_protocol::room::{Room, Space};

use super::{Action, Nemesis};
use crate::world::{MachineId, World};

impl Nemesis {
    pub(super) fn narrow_links(&mut self, world: &mut World, victim: MachineId) {
        let bits_a_second = self.dice.magnitude(30e3, 3e6) as u64;
        world.deepen_lines(self.dice.millis(40.0, 2e3));
        for victim in self.few_or_all(world, victim) {
            world.limit_line(victim, bits_a_second);
            self.later(world, Action::LiftLimits(victim));
        }
    }

    pub(super) fn narrow_disks(&mut self, world: &mut World, victim: MachineId) {
        let (operations, bytes) = (self.dice.magnitude(20.0, 1e3), self.dice.magnitude(5e3, 500e3) as u64);
        for victim in self.few_or_all(world, victim) {
            world.narrow_disk(victim, operations, bytes);
            self.later(world, Action::LiftLimits(victim));
        }
    }

    pub(super) fn fill_disks(&mut self, world: &mut World, victim: MachineId) {
        let space = self.dice.one_of([Space::Low, Space::Scarce, Space::Scarce, Space::Exhausted]);
        if self.dice.chance(0.3) {
            return world.set_room(victim, Room { spare: 0, space });
        }
        for victim in self.few_or_all(world, victim) {
            world.set_room(victim, Room { spare: 0, space });
            self.later(world, Action::MakeRoom(victim));
        }
    }

    pub(super) fn stall(&mut self, world: &World, victim: MachineId) {
        for victim in self.few_or_all(world, victim) {
            let mut at = world.now();
            for _ in 0..self.dice.among(1..=8) {
                at += self.dice.millis(10.0, 1e3);
                self.plans.plan(at, Action::Pause(victim));
                at += self.dice.millis(30.0, 250.0);
                self.plans.plan(at, Action::Resume(victim));
            }
        }
    }
}
