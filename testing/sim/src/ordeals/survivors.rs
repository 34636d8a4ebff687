//! A minority of a group is destroyed while its newcomers have not caught up, and the other nodes are killed at random.
//! No disk that is left is old, so every key must get a majority of voters again without an operator.

use std::time::Duration;

use torc_protocol::RequestKind;

use super::handoffs::{await_whole_ring, begin_afresh, evict, members_for};
use crate::clients::Clients;
use crate::dice::Dice;
use crate::healing::{self, Healing};
use crate::topology::{EveryKey, Topology};
use crate::world::{Fate, MachineId, World};

pub fn outlive_a_minority(
    world: &mut World,
    clients: &mut Clients,
    healing: &mut Healing,
    dice: &mut Dice,
) -> Result<(), String> {
    world.note(format_args!("=== a minority is destroyed, and the survivors are killed"));
    let minority = usize::from(world.spec.replicas / 2);
    begin_afresh(world, healing, dice.among(1..=2))?;
    let groups = Topology::of(world).groups;
    let key = groups[dice.among(0..=groups.len() - 1)].range.start.clone();
    let first_members = members_for(world, &key);

    // No learner can catch up now.
    world.intercept(|it| if it.carries(RequestKind::SourceStatus) { Fate::Drop } else { Fate::Deliver });
    for _ in 0..dice.among(0..=minority + 1) {
        let Some(member) = dice.pick(&members_for(world, &key)) else { break };
        evict(world, member, &key);
        world.start(member);
        run_under_load(world, clients, dice.millis(10.0, 2e3));
    }

    // It is worst if the members that never moved are lost.
    let mut doomed = dice.shuffled(members_for(world, &key));
    if dice.chance(0.7) {
        doomed.sort_by_key(|member| !first_members.contains(member));
    }
    for &machine in doomed.iter().take(minority) {
        world.destroy(machine);
        kill_some(world, clients, dice);
    }
    world.intercept(|_| Fate::Deliver);
    for _ in 0..dice.among(0..=3) {
        kill_some(world, clients, dice);
    }

    let mut served = EveryKey::new();
    world.await_that(healing::time_limit(world), |world| {
        let topology = Topology::of(world);
        served.demand(&topology, |group| {
            let voters = topology.voters(group);
            if voters.len() > minority {
                return Ok(());
            }
            Err(format!("the survivors need an operator: {group}, of which {voters:?} vote"))
        })
    })?;
    await_whole_ring(world, healing)
}

fn kill_some(world: &mut World, clients: &mut Clients, dice: &mut Dice) {
    let share = dice.one_of([0.0, 0.2, 0.5, 1.0]);
    let mut victims: Vec<MachineId> = world.running();
    victims.retain(|_| dice.chance(share));
    for &victim in &victims {
        world.kill(victim);
    }
    run_under_load(world, clients, dice.millis(1.0, 300.0));
    for victim in victims {
        world.start(victim);
    }
    run_under_load(world, clients, dice.millis(1.0, 1e3));
}

fn run_under_load(world: &mut World, clients: &mut Clients, span: Duration) {
    let end = world.now() + span;
    while world.now() < end {
        world.step(end.min(clients.next_at()));
        clients.act(world);
    }
}
