//! A proposal has been accepted, and its proposer goes away. One old disk must then need no operator
//! (`journal/bugs/unfinished-views.md`).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

use super::late_views::{changes_a_view, epoch, is_acceptance};
use super::revived::{keys, write_key};

const SEEDS: u64 = 8;

/// A ring whose members have accepted a proposal that its proposer cannot finish, those members, and that proposer.
type Setup = fn(u64) -> (Scenario, [MachineId; 3], MachineId);

fn ring_of(seed: u64, nodes: usize) -> (Scenario, [MachineId; 3]) {
    let mut ring = Scenario::calm(seed, Layout::even(nodes, 3), Tuning::default());
    write_key(&mut ring, MachineId(0), "first");
    let members = ring.settle().group_of("first").machines().try_into().expect("there are three members");
    (ring, members)
}

/// A spare asks for the seat of a member that is only paused.
fn stall_a_candidate(seed: u64) -> (Scenario, [MachineId; 3], MachineId) {
    let (mut ring, members) = ring_of(seed, 4);
    let candidate = ring.running().into_iter().find(|node| !members.contains(node)).expect("one is a spare");
    lose(&mut ring, is_acceptance);
    ring.pause(members[0]);
    ring.run_for(PROMISE);
    lose(&mut ring, changes_a_view);
    ring.resume(members[0]);
    let site = ring.site(candidate);
    ring.add_machine_at(site);
    (ring, members, candidate)
}

fn stall_and_reboot_a_candidate(seed: u64) -> (Scenario, [MachineId; 3], MachineId) {
    let (mut ring, members, candidate) = stall_a_candidate(seed);
    ring.crash(candidate);
    ring.start(candidate);
    ring.run_for(SECOND);
    (ring, members, candidate)
}

/// Gives the keys that can be read once the second member has started on a disk from before its last write.
fn roll_back_after(ring: &mut Scenario, members: [MachineId; 3], delay: Duration) -> Option<Vec<String>> {
    let old_copy = ring.copy_disk(members[1]).expect("it has a disk");
    write_key(ring, members[2], "second");
    heal(ring);
    ring.run_for(delay);
    ring.roll_back(members[1], old_copy);
    ring.start(members[1]);
    ring.run_for(PROMISE);
    keys(ring, members[2])
}

fn demand_service(ring: &mut Scenario, members: [MachineId; 3], delay: Duration) {
    assert_eq!(roll_back_after(ring, members, delay).expect("an operator is needed"), ["first", "second"]);
    ring.judge().unwrap();
}

/// Asks each candidate to leave, and lets no view change for the `stall`.
fn leavers(stall: Duration) -> impl Iterator<Item = (Scenario, [MachineId; 3], MachineId)> {
    let setups: [Setup; 2] = [stall_a_candidate, stall_and_reboot_a_candidate];
    (1..=SEEDS).flat_map(move |seed| setups.map(|setup| (seed, setup))).map(move |(seed, setup)| {
        let (mut ring, members, leaver) = setup(seed);
        let before = epoch(&ring);
        ring.leave(leaver);
        ring.run_for(stall);
        assert_eq!(epoch(&ring), before);
        (ring, members, leaver)
    })
}

/// The schedule of seed 55, when it was found.
#[test]
fn a_leaver_waits_for_its_unfinished_proposal() {
    for (mut ring, members, leaver) in leavers(PROMISE) {
        demand_service(&mut ring, members, Duration::ZERO);
        ring.run_for(6 * PROMISE);
        assert!(!ring.machines().contains(&leaver), "it has not got away");
    }
}

#[test]
fn a_leaver_that_gives_up_keeps_the_disk_which_its_group_may_need() {
    for (mut ring, members, leaver) in leavers(6 * PROMISE) {
        assert!(!ring.running().contains(&leaver) && ring.machines().contains(&leaver));
        roll_back_after(&mut ring, members, Duration::ZERO);
        ring.start(leaver);
        ring.run_for(PROMISE);
        assert_eq!(keys(&mut ring, members[2]).expect("an operator is needed"), ["first", "second"]);
        ring.judge().unwrap();
    }
}

#[test]
fn the_members_finish_the_proposal_of_a_leaver_that_has_given_up() {
    for (mut ring, members, _) in leavers(6 * PROMISE) {
        demand_service(&mut ring, members, 6 * PROMISE);
    }
}

/// The schedule of seed 167, when it was found, but with time between the two faults.
#[test]
fn the_members_finish_the_proposal_of_a_candidate_that_is_gone() {
    for seed in 1..=SEEDS {
        let (mut ring, members, candidate) = stall_a_candidate(seed);
        ring.destroy(candidate);
        demand_service(&mut ring, members, 6 * PROMISE);
    }
}

/// The members have just accepted, so their patience with a silent proposer has hardly begun.
#[test]
fn a_proposal_is_finished_as_soon_as_its_proposer_is_suspected() {
    for seed in 1..=SEEDS {
        let (mut ring, members) = ring_of(seed, 4);
        let candidate =
            ring.running().into_iter().find(|node| !members.contains(node)).expect("one is a spare");
        let (before, has_accepted) = (epoch(&ring), Rc::new(Cell::new(false)));
        let seen = has_accepted.clone();
        lose(&mut ring, move |envelope| {
            seen.set(seen.get() || is_acceptance(envelope));
            is_acceptance(envelope)
        });
        ring.pause(members[0]);
        assert!(ring.step_until(PROMISE, |_| has_accepted.get()));
        ring.resume(members[0]);
        ring.run_for(SECOND / 5);
        ring.destroy(candidate);
        heal(&mut ring);
        assert!(ring.step_until(5 * SECOND, |ring| epoch(ring) > before), "the proposal lies unfinished");
        ring.add_machine();
        demand_service(&mut ring, members, PROMISE);
    }
}

#[test]
fn the_members_finish_the_proposal_of_a_twin_that_is_gone() {
    for seed in 1..=SEEDS {
        let (mut ring, members) = ring_of(seed, 3);
        lose(&mut ring, is_acceptance);
        ring.pause(members[0]);
        let copy = ring.copy_disk(members[0]).expect("it has a disk");
        let twin = ring.start_copy_in_place(members[0], copy);
        ring.run_for(3 * SECOND);
        ring.destroy(twin);
        lose(&mut ring, changes_a_view);
        ring.resume(members[0]);
        demand_service(&mut ring, members, 6 * PROMISE);
    }
}
