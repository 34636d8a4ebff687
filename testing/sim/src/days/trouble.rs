//! What befalls the machines in the course of a day.

use std::time::Duration;

use torc_workload::{Day, Sickness, Victim, broken_pairs, weak_link_mbit};

use super::day::Setup;
use super::keys::SiteKey;
use crate::dice::Dice;
use crate::topology::Topology;
use crate::world::{Cut, MachineId, World};

/// Starts the day's fault, and returns the nodes that it strikes.
pub fn strike(world: &mut World, day: Day, setup: &Setup, dice: &mut Dice) -> Result<Vec<MachineId>, String> {
    if let Some(site) = day.lost_site() {
        let mut lost = world.endpoints();
        lost.retain(|&id| world.site(id) == site);
        world.cut_off(&lost, setup.outage(day));
        return Ok(lost);
    }
    if day == Day::WeakDonors {
        let weak = Vec::from_iter(world.running().into_iter().step_by(Day::WEAK_ONE_IN));
        let megabits = u64::from(weak_link_mbit(setup.rate(day), setup.nodes));
        weak.iter().for_each(|&id| world.limit_line(id, megabits * 1_000_000));
        return Ok(weak);
    }
    if let Some(sites) = day.broken_link() {
        world.cut(Cut::Sites(sites), setup.outage(day));
    } else if day == Day::BrokenPairs {
        let sequencer = Topology::of(world).sequencer().ok_or("the ring has no sequencer")?;
        let coordinators = if setup.gateways_at_a_site() > 0 { world.gateways() } else { world.running() };
        let pairs = broken_pairs(&world.running(), &coordinators, &tail(world), sequencer, dice.rng());
        world.cut(Cut::Pairs(pairs.into_iter().collect()), setup.outage(day));
    }
    world.endpoints().into_iter().for_each(|id| equip(world, day, id));
    let Some(sickness) = day.sickness() else { return Ok(Vec::new()) };
    let victim = if day.victim() == Victim::Sequencer {
        Topology::of(world).sequencer()
    } else {
        sick_node(world, day.victim() == Victim::TailReplica)
    };
    let host = world.location(victim.ok_or("the ring has no machine of the kind to strike")?);
    let sick: Vec<_> = world.running().into_iter().filter(|&id| world.location(id) == host).collect();
    for &id in &sick {
        match sickness {
            Sickness::SlowDisk => world.cap_disk(id, f64::from(setup.disk_operations) / sick.len() as f64),
            Sickness::PacketLoss => world.make_lossy(id, f64::from(Day::PACKET_LOSS_PERCENT) / 100.0),
            Sickness::Pause => world.pause(id),
            Sickness::PowerLoss => world.crash(id),
        }
    }
    if sickness == Sickness::PowerLoss {
        world.cut_off(&sick, setup.outage(day));
    }
    Ok(sick)
}

pub fn connect(world: &mut World, setup: &Setup, id: MachineId) {
    if let Some(megabits) = setup.links {
        world.deepen_lines(Duration::from_millis(setup.queue_ms));
        world.limit_line(id, megabits * 1_000_000);
    }
}

/// Gives a machine what all have on this day.
fn equip(world: &mut World, day: Day, id: MachineId) {
    if day == Day::PoorDisks && !world.is_gateway(id) {
        world.cap_disk(id, Day::POOR_DISK_OPERATIONS.into());
    } else if day == Day::LossEverywhere {
        world.make_lossy(id, f64::from(Day::LOSS_EVERYWHERE_PERCENT) / 100.0);
    }
}

/// Restarts every machine at once, and waits until every segment has a majority of voters again.
pub fn cut_power(world: &mut World) -> Result<(), String> {
    let machines = world.running();
    machines.iter().for_each(|&id| world.crash(id));
    world.close_connections();
    revive(world, &machines);
    world.await_that(Duration::from_secs(60), |world| {
        let topology = Topology::of(world);
        let serves = |group| 2 * topology.voters(group).len() > usize::from(world.spec.replicas);
        if topology.groups.iter().all(serves) { Ok(()) } else { Err("the ring does not serve again".into()) }
    })
}

/// Ends a pause or a loss of power. It does nothing to nodes that are running.
pub fn revive(world: &mut World, struck: &[MachineId]) {
    for &id in struck {
        world.resume(id);
        world.start(id);
    }
}

/// The replicas of the end of recent changes.
pub fn tail(world: &World) -> Vec<MachineId> {
    Topology::of(world).group_of(&SiteKey::recent(u32::MAX as usize).to_string()).machines()
}

/// A node on a machine that does or does not hold the end of recent changes. It is at the most central site that has
/// one, where it is among the nearest replicas for the most clients, and it is of middling load there.
fn sick_node(world: &World, holds_the_tail: bool) -> Option<MachineId> {
    let tail_hosts: Vec<_> = tail(world).iter().map(|&id| world.location(id)).collect();
    let mut candidates = world.running();
    candidates.retain(|&id| tail_hosts.contains(&world.location(id)) == holds_the_tail);
    let site = candidates.iter().map(|&id| world.site(id)).min()?;
    candidates.retain(|&id| world.site(id) == site);
    candidates.sort_by_cached_key(|&id| world.report(id).map(|report| report.ops_per_second));
    Some(candidates[candidates.len() / 2])
}

pub struct Replacement {
    /// A node that leaves gracefully, and whose clients are told so.
    pub leaver: Option<MachineId>,
    pub newcomer: MachineId,
}

/// Replaces a node other than the `spared` ones.
pub fn replace(
    world: &mut World,
    day: Day,
    is_graceful: bool,
    spared: &[MachineId],
    dice: &mut Dice,
) -> Option<Replacement> {
    let mut candidates = world.running();
    candidates.retain(|&id| !spared.contains(&id) && !world.is_leaving(id));
    let departing = dice.pick(&candidates)?;
    if is_graceful {
        world.leave(departing);
    } else {
        world.destroy(departing);
    }
    let newcomer = world.add_machine_at(world.site(departing));
    equip(world, day, newcomer);
    Some(Replacement { leaver: is_graceful.then_some(departing), newcomer })
}
