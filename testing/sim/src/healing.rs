//! The end of every run: the faults stop, and the ring must become whole and serve again.

use std::collections::BTreeMap;
use std::time::Duration;

use torc_checker::Outcome;
use torc_protocol::identity::NodeId;

use crate::clients::Clients;
use crate::spread::Spread;
use crate::survey::{EveryKey, Survey};
use crate::world::World;

/// How long a group must wait for a destroyed disk before an operator is called.
const OPERATOR_DELAY: Duration = Duration::from_secs(8);
/// With more wrong suspicions than this in each round of probes, pointers are never all right at once.
const TOLERABLE_SUSPICIONS: f64 = 0.5;

/// How long the ring gets for each thing that is demanded of it.
pub fn patience(world: &World) -> Duration {
    let tuning = &world.blueprint.tuning;
    let seconds = if tuning.suspect_rate > 0.01 { 600 } else { 120 };
    Duration::from_secs(seconds + world.blueprint.nodes as u64) + tuning.site_grace
}

#[derive(Default)]
pub struct Healing {
    /// The destroyed disks that some group is waiting for, and since when.
    awaited: BTreeMap<NodeId, Duration>,
    pub operator_calls: u64,
}

impl Healing {
    pub fn run(&mut self, world: &mut World, clients: &mut Clients) -> Result<(), String> {
        world.note(format_args!("=== the faults end"));
        world.calm_down();
        world.running().into_iter().for_each(|id| world.resume(id));

        let patience = patience(world);
        world.await_that(patience, |world| {
            self.tend(world);
            let leaver = world.running().into_iter().find(|&id| world.is_leaving(id));
            leaver.map_or(Ok(()), |id| Err(format!("endless leave: {id:?} has not stopped")))
        })?;
        let mut replicated = EveryKey::new();
        world.await_that(patience, |world| {
            let survey = self.tend(world);
            replicated.demand(&survey, |group| survey.demand_replicas(group, world.blueprint.replicas))
        })?;
        if world.blueprint.tuning.suspect_rate * world.running().len() as f64 <= TOLERABLE_SUSPICIONS {
            world.await_that(patience, |world| self.tend(world).demand_one_ring())?;
            let mut placed = EveryKey::new();
            world.await_that(patience, |world| {
                let (survey, best) = (self.tend(world), Spread::best(world));
                placed.demand(&survey, |group| best.demand_of(group, world))
            })?;
        }

        world.note(format_args!("=== the ring is whole; every kind of operation must succeed"));
        serve_every_kind(world, clients, patience)?;
        world.await_that(patience, |world| match world.open_calls() {
            0 => Survey::of(world).demand_no_leftovers(),
            open => Err(format!("{open} calls are still open")),
        })?;

        world.note(format_args!("=== the final read"));
        let mut readers = world.running().into_iter().cycle();
        world.await_that(patience, |world| {
            let via = readers.next().expect("a whole ring has nodes");
            match world.call(via, clients.final_read(), Duration::from_secs(30)) {
                Outcome::Answered(_) => Ok(()),
                Outcome::Refused | Outcome::Unknown => Err("the final read gets no answer".into()),
            }
        })
    }

    /// Does what the ring's keepers would: starts machines, replaces lost ones, and answers for lost disks.
    fn tend(&mut self, world: &mut World) -> Survey {
        world.machines().into_iter().for_each(|id| world.start(id));
        let staying = world.machines().into_iter().filter(|&id| !world.is_leaving(id)).count();
        (staying..world.blueprint.nodes).for_each(|_| _ = world.add_machine());
        for id in world.running() {
            if !world.is_in_ring(id) && world.has_only_dead_seeds(id) {
                world.crash(id);
                world.start(id);
            }
        }

        let survey = Survey::of(world);
        let awaited = survey.groups.iter().flat_map(|group| survey.awaited_in_vain(group, world));
        self.awaited = awaited.map(|disk| (disk, *self.awaited.get(&disk).unwrap_or(&world.now()))).collect();
        if self.awaited.values().any(|&since| world.now() >= since + OPERATOR_DELAY) {
            world.declare_lost(std::mem::take(&mut self.awaited).into_keys().collect());
            self.operator_calls += 1;
        }
        survey
    }
}

fn serve_every_kind(world: &mut World, clients: &mut Clients, patience: Duration) -> Result<(), String> {
    /// Rare kinds come up once in fifty calls, so by now they have had every chance.
    const MAX_CALLS: usize = 10_000;
    let (deadline, last_call) = (world.now() + patience, world.ended_calls().len() + MAX_CALLS);
    clients.start_afresh(world);
    while !clients.never_answered().is_empty() {
        if world.now() >= deadline || world.ended_calls().len() >= last_call {
            return Err(format!("no progress: never answered {:?}", clients.never_answered()));
        }
        world.step(clients.next_at().min(deadline));
        clients.act(world);
    }
    Ok(())
}
