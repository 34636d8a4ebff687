//! Recoveries that are needless, mistaken or due to a real loss, and all that can befall their commands and signers.

use torc_protocol::era::{LossKind, Stage};

use super::{Action, Nemesis, site_of};
use crate::fault::Fault;
use crate::topology::Topology;
use crate::world::{CommandId, MachineId, Operator, Partition, World};

/// A recovery pauses the ring, so with more of them a run would test little else.
const MAX_RECOVERIES: u64 = 3;

#[derive(Clone, Copy, Debug)]
pub(super) enum Mishap {
    CommandKilled,
    SecondOperator,
    SignerKilled,
    SignerLost,
    /// To just before its seal.
    SignerRolledBack,
    PowerCut,
}

/// A mishap that waits for a command to reach a stage.
pub(super) struct Trap {
    command: CommandId,
    stage: Stage,
    mishap: Mishap,
}

impl Nemesis {
    pub(super) fn call_for_recovery(&mut self, world: &mut World, fault: Fault, victim: MachineId) -> bool {
        let so_far: u64 = Fault::RECOVERIES.iter().filter_map(|it| self.struck.get(it)).sum();
        if so_far >= MAX_RECOVERIES || world.era_of(victim).is_none() || !self.budget.has_no_old_disk(world) {
            return false;
        }
        let mut accepts = Some(LossKind::Everything);
        match fault {
            Fault::Disaster if !self.destroy_a_majority(world, victim) => return false,
            Fault::MistakenRecovery => self.cut_off_a_side(world, victim),
            Fault::Recovery if self.dice.chance(0.7) => accepts = None,
            _ => {}
        }
        let operator = Operator {
            accepts,
            trusts_old_disks: true,
            folders_were_moved: false,
            even_if_healthy: true,
            patience: self.dice.millis(700.0, 4e3),
        };
        self.plans.plan(world.now() + self.dice.millis(1.0, 3e3), Action::Recover(victim, operator));
        true
    }

    pub(super) fn recover(&mut self, world: &mut World, entrance: MachineId, operator: Operator) {
        if !world.is_in_ring(entrance) || !self.budget.has_no_old_disk(world) {
            return;
        }
        let command = world.begin_recovery(entrance, operator);
        while self.dice.chance(0.45) {
            use Mishap::*;
            let mishap = self.dice.one_of([
                CommandKilled,
                SecondOperator,
                SignerKilled,
                SignerLost,
                SignerRolledBack,
                PowerCut,
            ]);
            let stage =
                self.dice.one_of([Stage::Surveying, Stage::Sealing, Stage::Installing, Stage::Merging]);
            self.traps.push(Trap { command, stage, mishap });
        }
    }

    pub(super) fn spring_traps(&mut self, world: &World) {
        for trap in
            self.traps.extract_if(.., |trap| world.transcript(trap.command).stages.contains(&trap.stage))
        {
            self.plans
                .plan(world.now() + self.dice.millis(1.0, 400.0), Action::Befall(trap.command, trap.mishap));
        }
    }

    pub(super) fn befall(&mut self, world: &mut World, command: CommandId, mishap: Mishap) {
        let Some(victim) = self.dice.pick(&world.running()) else { return };
        let operator = world.operator_of(command);
        *self.mishaps.entry(format!("{mishap:?}")).or_default() += 1;
        match mishap {
            Mishap::CommandKilled => {
                world.kill_command(command);
                self.later(world, Action::Recover(victim, operator));
            }
            Mishap::SecondOperator => self.recover(world, victim, operator),
            Mishap::SignerKilled => self.crash(world, [victim].into()),
            Mishap::PowerCut => self.crash(world, world.running().into_iter().collect()),
            Mishap::SignerLost => _ = self.destroy_beyond_budget(world, &[victim]),
            Mishap::SignerRolledBack => {
                // If every disk of an era went back, no recovery could know that it loses that era's writes.
                let is_fellow = |id| id != victim && world.era_of(id) >= world.era_of(victim);
                let is_last_trace =
                    !self.budget.has_no_old_disk(world) && !world.machines().into_iter().any(is_fellow);
                if !is_last_trace
                    && let Some((node, copy)) = world.node_on(victim).zip(world.disk_before_seal(victim))
                {
                    world.exceed_budget();
                    self.budget.note_old_disk(world, node);
                    world.roll_back(victim, copy);
                    self.later(world, Action::Start(victim));
                }
            }
        }
    }

    fn cut_off_a_side(&mut self, world: &mut World, entrance: MachineId) {
        let mut side = site_of(world, entrance);
        if side.len() == world.machines_and_gateways().len() || self.dice.chance(0.5) {
            let share = self.dice.between(0.3, 0.9);
            side = world
                .machines_and_gateways()
                .into_iter()
                .filter(|&it| it == entrance || self.dice.chance(share))
                .collect();
        }
        world.partition(Some(Partition::Apart(side)));
        self.partitions += 1;
        self.plans.plan(world.now() + self.dice.millis(3e3, 20e3), Action::Mend(self.partitions));
    }

    fn destroy_a_majority(&mut self, world: &mut World, spared: MachineId) -> bool {
        let groups = Topology::of(world).groups;
        let under_repair = groups.iter().position(|group| !group.thin_machines().is_empty());
        let group = &groups[under_repair.unwrap_or_else(|| self.dice.among(0..=groups.len() - 1))];
        let mut members = self.dice.shuffled(group.machines());
        if under_repair.is_none() && self.dice.chance(0.5) {
            // It is to strike once thin members have these seats.
            self.crash(
                world,
                members.iter().take(members.len() / 2).filter_map(|&it| world.machine_at(it)).collect(),
            );
            self.plans
                .plan(world.now() + self.dice.millis(1e3, 4e3), Action::Inflict(Fault::Disaster, spared));
            return false;
        }
        members.sort_by_key(|member| group.thin_machines().contains(member));
        let count = self.dice.among(members.len() / 2 + 1..=members.len().max(1));
        let members = members.into_iter().filter_map(|it| world.machine_at(it));
        self.destroy_beyond_budget(world, &Vec::from_iter(members.filter(|&it| it != spared).take(count)))
    }

    /// Some disk must be left that knows of the ring, for the operator to begin with. It may be down for now.
    fn destroy_beyond_budget(&mut self, world: &mut World, victims: &[MachineId]) -> bool {
        let is_left = |id: MachineId| {
            !victims.contains(&id)
                && world.era_of(id) == world.latest_era()
                && world.node_from_disk(id).is_some_and(|node| node.ring_id().is_some())
        };
        if victims.is_empty() || !world.machines().into_iter().any(is_left) {
            return false;
        }
        world.exceed_budget();
        for &victim in victims {
            world.destroy(victim);
            self.plans
                .plan(world.now() + self.dice.millis(1.0, 2e3), Action::Add { site: world.site(victim) });
        }
        true
    }
}
