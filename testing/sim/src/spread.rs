//! How well a group is spread over sites and hosts, against the best that the running machines allow.

use std::collections::{BTreeMap, BTreeSet};

use crate::topology::Group;
use crate::world::{MachineId, World};

/// The machines and the distinct hosts at each site.
fn census(world: &World, machines: Vec<MachineId>) -> Vec<(usize, usize)> {
    let mut sites: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for location in machines.into_iter().map(|id| world.location(id)) {
        sites.entry(location.site).or_default().push(location.host);
    }
    sites.values().map(|hosts| (hosts.len(), BTreeSet::from_iter(hosts).len())).collect()
}

/// Better is greater, and sites come before hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spread {
    /// The replicas, not counting those at one site beyond what the group can afford to lose.
    uncrowded: usize,
    hosts: usize,
}

impl Spread {
    pub fn best(world: &World) -> Self {
        let replicas = usize::from(world.spec.replicas);
        let (slack, sites) = (replicas / 2, census(world, world.running()));
        let uncrowded: usize = sites.iter().map(|&(machines, _)| machines.min(slack)).sum();
        let hosts: usize = sites.iter().map(|&(_, hosts)| hosts.min(slack)).sum();
        // Replicas that crowd a site wherever they go may as well have a host of their own.
        let further_hosts: usize = sites.iter().map(|&(_, hosts)| hosts.saturating_sub(slack)).sum();
        let hosts = hosts + further_hosts.min(replicas.saturating_sub(uncrowded));
        Self { uncrowded: uncrowded.min(replicas), hosts: hosts.min(replicas) }
    }

    pub fn demand_of(self, group: &Group, world: &World) -> Result<(), String> {
        let (slack, sites) = (group.members.len() / 2, census(world, group.machines()));
        let actual = Self {
            uncrowded: sites.iter().map(|&(machines, _)| machines.min(slack)).sum(),
            hosts: sites.iter().map(|&(_, hosts)| hosts).sum(),
        };
        (actual >= self)
            .then_some(())
            .ok_or_else(|| format!("badly placed: {group}, {actual:?} and not {self:?}"))
    }
}
