//! A long life: several rounds of faults, with long absences, disks from any earlier round, and packets that arrive
//! rounds later. Where disks are destroyed nobody is rebooted, and so the ring must heal without an operator.

mod round;

use std::time::Duration;

use crate::clients::Clients;
use crate::dice::Dice;
use crate::healing::{self, Healing};
use crate::topology::{EveryKey, Topology};
use crate::world::{Fate, Weather, World};
use round::Round;

/// Long enough for a change of view that was under way to show.
const SETTLE: Duration = Duration::from_secs(4);

pub fn live(
    world: &mut World,
    clients: &mut Clients,
    healing: &mut Healing,
    weather: Weather,
    dice: &mut Dice,
) -> Result<(), String> {
    let mut backups = Vec::new();
    let echoes = dice.one_of([0.0, 0.002, 0.01]);
    let min_segment_bytes = world.spec.tuning.min_segment_bytes;
    for number in 0..dice.among(3..=7) {
        let destroys = dice.chance(0.5);
        world.note(format_args!("=== round {number} begins, and destroys disks: {destroys}"));
        world.weather = if dice.chance(0.5) { weather } else { Weather::default() };
        Round::new(dice.fork(), destroys, echoes, min_segment_bytes, &mut backups).play(world, clients);
        world.note(format_args!("=== the round ends"));
        heal(world, healing, destroys)?;
    }
    healing::await_no_leftovers(world)?;
    clients.skip_ended_calls(world);
    healing::insist(world, "the final read", |_| clients.final_read()).map(|_| ())
}

fn heal(world: &mut World, healing: &mut Healing, has_destroyed: bool) -> Result<(), String> {
    world.calm_down();
    world.intercept(|_| Fate::Deliver);
    world.running().into_iter().for_each(|id| world.resume(id));
    healing.part_twins(world)?;
    let mut tend = |world: &mut World| {
        if has_destroyed {
            healing::keep_machines_running(world);
            Topology::of(world)
        } else {
            healing.tend(world)
        }
    };
    let time_limit = 2 * healing::time_limit(world);
    world.await_that(time_limit, |world| {
        tend(world);
        healing::demand_no_leaver(world)
    })?;
    for _ in 0..2 {
        world.run_for(SETTLE);
        let mut replicated = EveryKey::new();
        world.await_that(time_limit, |world| {
            let topology = tend(world);
            replicated.demand(&topology, |group| topology.demand_replicas(group, world.spec.replicas))
        })?;
    }
    Ok(())
}
