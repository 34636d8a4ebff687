//! What the ordeals of survivors share: a ring without a past that could excuse it, and handoffs that stop halfway.

use std::time::Duration;

use crate::healing::{self, Healing};
use crate::topology::{EveryKey, Topology};
use crate::world::{MachineId, World};

/// Makes every group choose a new view and become whole. A view that was proposed during the faults could otherwise
/// still be chosen, and it might name a node that is long gone.
pub fn begin_afresh(world: &mut World, healing: &mut Healing, spares: usize) -> Result<(), String> {
    world.retune(|tuning| tuning.suspect_rate = 0.0);
    for machine in world.machines() {
        world.kill(machine);
    }
    for _ in 0..spares {
        world.add_machine();
    }
    await_whole_ring(world, healing)
}

pub fn await_whole_ring(world: &mut World, healing: &mut Healing) -> Result<(), String> {
    let mut replicated = EveryKey::new();
    world.await_that(healing::time_limit(world), |world| {
        let topology = healing.tend(world);
        replicated.demand(&topology, |group| topology.demand_replicas(group, world.spec.replicas))
    })
}

pub fn members_for(world: &World, key: &[u8]) -> Vec<MachineId> {
    let groups = Topology::of(world).groups;
    let group = groups.iter().find(|group| group.range.contains(key)).expect("groups cover every key");
    group.machines().into_iter().filter_map(|member| world.machine_at(member)).collect()
}

/// Kills a member, and waits for a while until another node has its seat for `key`.
pub fn evict(world: &mut World, member: MachineId, key: &[u8]) {
    world.kill(member);
    let patience = 2 * world.spec.tuning.repair_after + Duration::from_secs(8);
    let deadline = world.now() + patience;
    while world.now() < deadline && members_for(world, key).contains(&member) {
        world.run_for(Duration::from_millis(250));
    }
}
