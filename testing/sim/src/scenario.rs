//! A calm ring for scripted tests, in which nothing goes wrong unless the script says so.
//!
//! The same arguments always build the same ring, so a test can return to one moment again and again.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use torc_checker::{Outcome, Request, Response};
use torc_protocol::config::Tuning;
use torc_protocol::packing::Packing;

use crate::dice::Dice;
use crate::healing::Healing;
use crate::run::{add_machines, await_founding};
use crate::topology::Topology;
use crate::world::{MachineId, RingSpec, Trace, World};

#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub nodes: usize,
    pub replicas: u8,
    /// Machines are dealt to sites in this pattern. The sites' round trips are 20, 40 and 60 ms.
    pub sites: &'static [u8],
    pub nodes_per_host: usize,
    /// How far apart clocks can stay, if a script starts some of them ahead.
    pub clock_lag: Duration,
}

impl Layout {
    /// Three equal sites, and a host for each node.
    pub fn even(nodes: usize, replicas: u8) -> Self {
        Self { nodes, replicas, sites: &[0, 1, 2], nodes_per_host: 1, clock_lag: Duration::ZERO }
    }
}

/// A [`World`] for a script. Its methods panic when the ring lets the script down.
pub struct Scenario(World);

impl Scenario {
    pub fn calm(seed: u64, layout: Layout, tuning: Tuning) -> Self {
        let mut ring = Self::deserted(seed, layout, tuning);
        add_machines(&mut ring);
        await_founding(&mut ring).unwrap_or_else(|complaint| panic!("{complaint}"));
        ring
    }

    /// Without any machine yet. The first that the script adds is the founder.
    pub fn deserted(seed: u64, layout: Layout, tuning: Tuning) -> Self {
        let Layout { nodes, replicas, sites, nodes_per_host, clock_lag } = layout;
        let spec = RingSpec {
            replicas,
            nodes,
            sites,
            nodes_per_host,
            clock_lag,
            site_latency: Duration::from_millis(10),
            clock_skew: Duration::ZERO,
            clock_drift: 0.0,
            has_wal: false,
            share_of_kills: 0.0,
            cold_share: 0.0,
            batching: 0.0,
            // A script's filler stands for data that does not compress. One that wants otherwise can `retune`.
            tuning: Tuning { packing: Packing::Never, ..tuning },
        };
        Self(World::new(spec, Dice::new(seed ^ (salt() << 32)), Trace::Silent))
    }

    /// Runs until every group is fully replicated and none has changed for a few seconds.
    pub fn settle(&mut self) -> Topology {
        let (mut groups, mut changed_at) = (Vec::new(), self.now());
        let settled = self.await_that(Duration::from_secs(300), |world| {
            let topology = Topology::of(world);
            let is_whole = |group| topology.demand_replicas(group, world.spec.replicas).is_ok();
            if topology.groups != groups || !topology.groups.iter().all(is_whole) {
                (groups, changed_at) = (topology.groups, world.now());
            }
            let is_still = world.now() >= changed_at + Duration::from_secs(5);
            is_still.then_some(()).ok_or_else(|| "the ring has not settled".into())
        });
        settled.unwrap_or_else(|complaint| panic!("{complaint}"));
        Topology::of(self)
    }

    /// Runs until a new machine has been let in, which takes longer if one of its seeds is dead.
    pub fn await_join(&mut self, id: MachineId) {
        assert!(self.step_until(Duration::from_secs(10), |ring| ring.is_in_ring(id)), "{id:?} does not join");
    }

    /// Calls the operator of the seeds, until every group is fully replicated.
    pub fn tend(&mut self, time_limit: Duration) -> Result<(), String> {
        let mut healing = Healing::default();
        self.await_that(time_limit, |world| {
            let topology = healing.tend(world);
            topology.groups.iter().try_for_each(|group| topology.demand_replicas(group, world.spec.replicas))
        })
    }

    /// Stops right after the turn that makes `is_done` true. Returns whether one did in time.
    pub fn step_until(&mut self, time_limit: Duration, is_done: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.now() + time_limit;
        while !is_done(self) && self.step(deadline).is_some() {}
        is_done(self)
    }

    /// Makes a new request for each attempt, since no value may be written twice, until one is answered.
    pub fn insist(
        &mut self,
        via: MachineId,
        deadline: Duration,
        mut request: impl FnMut(usize) -> Request,
    ) -> Option<Response> {
        let mut attempts = 0..;
        while self.now() < deadline {
            let timeout = (deadline - self.now()).min(Duration::from_secs(2));
            if let Outcome::Answered(response) = self.call(via, request(attempts.next()?), timeout) {
                return (self.now() <= deadline).then_some(response);
            }
            self.run_for(Duration::from_millis(20));
        }
        None
    }
}

/// `TORC_SIM_SALT=N` gives every story other dice. That finds the claims which hold only by the luck of their seed. It is off
/// because some stories then miss their scene. See journal/bugs/lucky-stories.md.
fn salt() -> u64 {
    std::env::var("TORC_SIM_SALT").map_or(0, |salt| salt.parse().expect("TORC_SIM_SALT should be a number"))
}

impl Deref for Scenario {
    type Target = World;
    fn deref(&self) -> &World {
        &self.0
    }
}

impl DerefMut for Scenario {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.0
    }
}
