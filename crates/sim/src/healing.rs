//! The end of every run: the faults stop, and the ring must become whole and serve again.

use std::time::Duration;

use torc_checker::Outcome;

use crate::clients::Clients;
use crate::survey::{FullReplication, Group, Survey};
use crate::world::{Weather, World};

/// How long a group must look stuck before an operator is called.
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
    stuck_since: Option<Duration>,
    pub operator_calls: u64,
}

impl Healing {
    pub fn run(&mut self, world: &mut World, clients: &mut Clients) -> Result<(), String> {
        world.note(format_args!("=== the faults end"));
        world.weather = Weather::default();
        world.partition(None);
        world.running().into_iter().for_each(|id| world.resume(id));

        let patience = patience(world);
        world.await_that(patience, |world| {
            self.tend(world);
            let leaver = world.running().into_iter().find(|&id| world.is_leaving(id));
            leaver.map_or(Ok(()), |id| Err(format!("endless leave: {id:?} has not stopped")))
        })?;
        let mut replication = FullReplication::of(world);
        world.await_that(patience, |world| replication.demand(&self.tend(world)))?;
        if world.blueprint.tuning.suspect_rate * world.running().len() as f64 <= TOLERABLE_SUSPICIONS {
            world.await_that(patience, |world| self.tend(world).demand_one_ring())?;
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
        if !survey.groups.iter().any(|group| needs_operator(world, &survey, group)) {
            self.stuck_since = None;
        } else if world.now() >= *self.stuck_since.get_or_insert(world.now()) + OPERATOR_DELAY {
            world.declare_lost();
            self.operator_calls += 1;
            self.stuck_since = None;
        }
        survey
    }
}

/// A group without a voting majority must account for all its disks, and cannot know that one is gone.
/// Reports do not say whom an incomplete member relieves, so it may be any disk that was destroyed.
fn needs_operator(world: &World, survey: &Survey, group: &Group) -> bool {
    let misses_a_disk = group.members.iter().any(|member| !survey.is_complete(group, member.id));
    misses_a_disk && !world.destroyed().is_empty() && 2 * survey.voters(group).len() < group.members.len()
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
