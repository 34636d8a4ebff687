//! A segment loses its majority in the midst of commits, and so cannot confirm them. The anchors that still have a
//! majority must close those transaction records all the same, since one open record keeps all later ones from being
//! collected.

use std::collections::BTreeSet;
use std::time::Duration;

use torc_protocol::RequestKind;

use crate::clients::Clients;
use crate::dice::Dice;
use crate::healing;
use crate::topology::Topology;
use crate::world::{MachineId, Partition, World};

pub fn strand_a_participant(world: &mut World, clients: &mut Clients, dice: &mut Dice) -> Result<(), String> {
    world.note(format_args!("=== a segment loses its majority"));
    run_until_votes_are_sent(world, clients);
    let groups = Topology::of(world).groups;
    let group = &groups[dice.among(0..=groups.len() - 1)];
    let members = dice.shuffled(group.machines());
    let majority = members.iter().take(members.len() / 2 + 1);
    let cut_off: BTreeSet<_> = majority.filter_map(|&member| world.machine_at(member)).collect();
    world.partition(Some(Partition::Apart(cut_off.clone())));
    world.run_for(Duration::from_secs(1));
    world.await_that(healing::time_limit(world), |world| demand_closed_records(world, &cut_off))?;
    world.partition(None);
    Ok(())
}

/// Gives up after a few seconds, since the clients may write nothing for a while.
fn run_until_votes_are_sent(world: &mut World, clients: &mut Clients) {
    let deadline = world.now() + Duration::from_secs(3);
    while world.now() < deadline {
        if let Some(turn) = world.step(clients.next_at().min(deadline))
            && world.sent_in(&turn).any(|envelope| {
                [RequestKind::AcceptVotes, RequestKind::AcceptStamps, RequestKind::DirectVote]
                    .into_iter()
                    .any(|kind| envelope.carries(kind))
            })
        {
            return;
        }
        clients.act(world);
    }
}

fn demand_closed_records(world: &World, cut_off: &BTreeSet<MachineId>) -> Result<(), String> {
    let topology = Topology::of(world);
    for group in &topology.groups {
        let voters = topology.voters(group).into_iter().filter_map(|voter| world.machine_at(voter));
        let managers: Vec<_> = voters.filter(|voter| !cut_off.contains(voter)).collect();
        if 2 * managers.len() <= group.members.len() {
            continue;
        }
        for manager in managers {
            if world.anchors_of_open_txn_records(manager).iter().any(|anchor| group.range.contains(anchor)) {
                return Err(format!(
                    "a transaction record stays open on {manager:?} while {cut_off:?} are cut off: {group}"
                ));
            }
        }
    }
    Ok(())
}
