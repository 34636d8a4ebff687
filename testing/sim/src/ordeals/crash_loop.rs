//! One member of a group is dead, and another keeps restarting, more often than a copy of the segment takes.
//! The dead one must be replaced all the same, and then the one that restarts.

use std::time::Duration;

use torc_checker::Request;
use torc_protocol::config::Tuning;
use torc_protocol::packing::Packing;

use crate::dice::Dice;
use crate::healing::{self, Healing};
use crate::nemesis::Budget;
use crate::script::put;
use crate::topology::{Group, Topology};
use crate::world::{MachineId, World};

/// Above all the keys of the workload.
const BALLAST: &str = "zz";
const BALLAST_ROWS: usize = 32;
const ROW_BYTES: usize = 1024;

pub fn repair_beside_a_crash_loop(
    world: &mut World,
    healing: &mut Healing,
    budget: &mut Budget,
    dice: &mut Dice,
) -> Result<(), String> {
    world.note(format_args!("=== a member keeps restarting"));
    let uptime = dice.millis(1.5e3, 3e3);
    let downtime = dice.millis(50.0, 3e3);
    let copy_time = (uptime + downtime).mul_f64(dice.between(1.5, 3.0));
    make_copies_slow(world, copy_time)?;

    let members = dice.shuffled(Topology::of(world).group_of(BALLAST).machines());
    let members: Vec<_> = members.into_iter().filter_map(|member| world.machine_at(member)).collect();
    let [looper, other, ..] = members[..] else { return Ok(()) };
    let other_node = world.node_on(other);
    let mut doomed = vec![(looper, world.node_on(looper))];
    // A group of three cannot do without two members, and would call the operator.
    if world.spec.replicas > 3 && other_node.is_some_and(|node| budget.spend(world, node)) {
        world.destroy(other);
        doomed.push((other, other_node));
    }
    // So that there is a steady node for each of their seats.
    for &(machine, _) in &doomed {
        world.add_machine_at(world.site(machine));
    }

    let deadline = world.now() + healing::time_limit(world) + world.spec.tuning.steady_after;
    loop {
        world.crash(looper);
        world.run_for(downtime);
        world.start(looper);
        world.run_for(uptime);
        let topology = healing.tend(world);
        let seated = doomed.iter().rev().find_map(|&(machine, node)| {
            let node = node?;
            let counts_on_it =
                |group: &&Group| group.names(node) || group.holders().iter().any(|holder| holder.id == node);
            Some((machine, topology.groups.iter().find(counts_on_it)?))
        });
        match seated {
            None => return Ok(()),
            Some((machine, group)) if world.now() >= deadline => {
                return Err(complaint(machine, looper, group));
            }
            // The node that was meant for its seat has taken another, and no site may be crowded for its sake.
            Some((machine, group)) if machine == looper && !has_node_to_spare(world, looper, group) => {
                world.add_machine_at(world.site(looper));
            }
            Some(_) => {}
        }
    }
}

/// Whether the looper's site has a machine without a seat in the group.
fn has_node_to_spare(world: &World, looper: MachineId, group: &Group) -> bool {
    let is_spare = |&machine: &MachineId| world.node_on(machine).is_none_or(|node| !group.names(node));
    world.running().iter().filter(|&&machine| world.site(machine) == world.site(looper)).any(is_spare)
}

fn complaint(seated: MachineId, looper: MachineId, group: impl std::fmt::Display) -> String {
    if seated == looper {
        format!("{looper:?} keeps restarting, and keeps its seat: {group}")
    } else {
        format!("no repair of {seated:?} while {looper:?} keeps restarting: {group}")
    }
}

/// Fills the last segment, and slows every node down until a copy of that takes `copy_time`.
fn make_copies_slow(world: &mut World, copy_time: Duration) -> Result<(), String> {
    let usual = Tuning::default();
    world.retune(|tuning| {
        tuning.suspect_rate = 0.0;
        tuning.min_segment_bytes = usual.min_segment_bytes;
        tuning.max_segment_bytes = usual.max_segment_bytes;
        tuning.light_work = usual.light_work;
        tuning.chunk_bytes = 2 * ROW_BYTES;
        // The ballast would shrink to next to nothing.
        tuning.packing = Packing::Never;
    });
    healing::insist(world, "a large write", |attempt| {
        let row = |row| put(&format!("{BALLAST}{row:02}"), format!("{attempt} {row:0ROW_BYTES$}"));
        Request::of((0..BALLAST_ROWS).map(row))
    })?;
    // The members that were not waited for get the rows at full speed.
    world.run_for(Duration::from_secs(2));
    let bandwidth = (BALLAST_ROWS * ROW_BYTES) as f64 / copy_time.as_secs_f64();
    world.retune(|tuning| tuning.copy_bandwidth = bandwidth as u64);
    Ok(())
}
