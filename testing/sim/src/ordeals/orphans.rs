//! Promise 3: a coordinator dies in the midst of its commits, perhaps with other nodes and on slow disks. No group loses
//! its majority, so within ten seconds every lock that was held at that moment must have been released.

use std::collections::BTreeSet;
use std::time::Duration;

use torc_protocol::time::Timestamp;

use crate::clients::Clients;
use crate::dice::Dice;
use crate::script::{PROMISE, SECOND};
use crate::world::{MachineId, Turn, World};

pub fn orphan_some_commits(world: &mut World, clients: &mut Clients, dice: &mut Dice) -> Result<(), String> {
    let minority = usize::from(world.spec.replicas / 2);
    if minority == 0 {
        return Ok(());
    }
    world.note(format_args!("=== a coordinator dies, and its locks have ten seconds"));
    let sync_millis = dice.one_of([20.0, 100.0, 250.0, 500.0, 500.0]);
    let share_slowed = dice.one_of([0.0, 0.6, 1.0, 1.0]);
    for id in world.running().into_iter().filter(|_| dice.chance(share_slowed)) {
        // A sync is three operations.
        world.cap_disk(id, 3000.0 / sync_millis);
    }

    let mut released = Ok(());
    if let Some(turn) = run_until_a_coordinator_sends(world, clients, dice.millis(10.0, 3e3)) {
        world.crash_during(&turn, |_| dice.chance(0.8));
        let others = dice.shuffled(world.running());
        others.into_iter().take(dice.among(0..=minority - 1)).for_each(|id| world.crash(id));
        released = await_release(world);
    }
    for id in world.machines() {
        world.lift_disk_cap(id);
        world.start(id);
    }
    released
}

/// Gives up after a few seconds, since the clients may write nothing for a while.
fn run_until_a_coordinator_sends(
    world: &mut World,
    clients: &mut Clients,
    at_least: Duration,
) -> Option<Turn> {
    let earliest = world.now() + at_least;
    let mut deadline = earliest + 3 * SECOND;
    while world.now() < deadline {
        if let Some(turn) = world.step(clients.next_at().min(deadline))
            && world.now() >= earliest
            && turn.packets() > 0
            && world.is_coordinating_a_write(turn.machine)
        {
            if !has_a_doubted_member(world) {
                return Some(turn);
            }
            // That only puts the crash off.
            assert!(world.now() < earliest + 6 * PROMISE, "a member's disk has stayed in doubt for a minute");
            deadline = world.now() + 3 * SECOND;
        }
        clients.act(world);
    }
    None
}

/// A late view (`journal/bugs/late-views.md`) can put a member's disk in doubt after the faults have ended. Until it has
/// caught up it is one of its group's failures, and a further minority would take the majority.
fn has_a_doubted_member(world: &World) -> bool {
    let reports = world.running().into_iter().filter_map(|id| world.report(id));
    reports.flat_map(|report| report.seats).any(|seat| seat.complete && !seat.trusted)
}

fn await_release(world: &mut World) -> Result<(), String> {
    let deadline = world.now() + PROMISE;
    // The last prepares have to arrive first.
    world.run_for(SECOND / 4);
    let mut held = locks(world);
    while !held.is_empty() && world.now() < deadline {
        world.run_for(SECOND / 4);
        held = &held & &locks(world);
    }
    held.first().map_or(Ok(()), |(id, transaction)| {
        Err(format!("ten seconds after a coordinator's crash, {id:?} still has the locks of {transaction:?}"))
    })
}

fn locks(world: &World) -> BTreeSet<(MachineId, (Timestamp, u64))> {
    let nodes = world.running().into_iter().filter_map(|id| Some((id, world.node(id)?)));
    nodes.flat_map(|(id, node)| node.locking_transactions().into_iter().map(move |txn| (id, txn))).collect()
}
