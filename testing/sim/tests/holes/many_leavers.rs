//! Leavers that are each missed by only a few members must not strand a group between them (`journal/bugs/many-leavers.md`).

use torc_checker::Request;
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

use crate::revived::write_key;
use crate::stopping::{await_stop, ring_of};

/// A ring with its members and its spares. Most of the spares have been replaced, so the members have different witnesses.
fn aged_ring(seed: u64, nodes: usize) -> (Scenario, Vec<MachineId>, Vec<MachineId>) {
    let (mut ring, _, spares) = ring_of(seed, nodes, Tuning::default());
    for old in spares.chunks(nodes / 3).take(2) {
        for _ in old {
            ring.add_machine();
        }
        ring.run_for(PROMISE);
        leave(&mut ring, old);
    }
    ring.run_for(PROMISE);
    assert_eq!(ring.machines().len(), nodes, "a leaver has kept its disk in a healthy ring");
    let members = ring.settle().group_of("first").machines();
    let spares = ring.running().into_iter().filter(|node| !members.contains(node)).collect();
    (ring, members, spares)
}

fn leave(ring: &mut Scenario, leavers: &[MachineId]) {
    leavers.iter().for_each(|&node| ring.leave(node));
    await_stop(ring, leavers);
}

fn assert_serves_after_a_power_cut(ring: &mut Scenario) {
    let kept = ring.machines();
    kept.iter().for_each(|&node| ring.crash(node));
    heal(ring);
    kept.iter().for_each(|&node| ring.start(node));
    let deadline = ring.now() + 6 * PROMISE;
    let answer = ring.insist(kept[0], deadline, |_| Request::of([get("first")]));
    ring.judge().unwrap();
    assert!(answer.is_some(), "the members wait for witnesses that have left");
}

#[test]
fn spares_that_each_witness_a_few_of_the_stopped_members_keep_their_disks() {
    for (seed, down) in [(0, 3), (1, 4), (2, 3), (3, 4)] {
        let (mut ring, members, spares) = aged_ring(seed, 30);
        members[..down].iter().for_each(|&node| ring.crash(node));
        leave(&mut ring, &spares);
        assert_serves_after_a_power_cut(&mut ring);
    }
}

/// All but one of the members answer, and each needs only its own witnesses.
#[test]
fn spares_that_each_witness_a_few_of_the_members_in_a_roll_call_keep_their_disks() {
    for seed in 0..4 {
        let (mut ring, members, spares) = aged_ring(seed, 40);
        members.iter().for_each(|&node| ring.crash(node));
        members[1..].iter().for_each(|&node| ring.start(node));
        ring.run_for(PROMISE);
        leave(&mut ring, &spares);
        assert_serves_after_a_power_cut(&mut ring);
    }
}

/// In a ring of 80, a leaver has to ask members that are neither witnessed by it nor among its contacts.
#[test]
fn a_dead_minority_keeps_no_leaver_in_a_large_ring() {
    let (mut large, members, spares) = ring_of(1, 80, Tuning::default());
    large.run_for(PROMISE);
    for (mut ring, members, spares) in [aged_ring(1, 30), (large, members, spares)] {
        members[..2].iter().for_each(|&node| ring.crash(node));
        let leavers = &spares[..20];
        leave(&mut ring, leavers);
        assert!(!ring.machines().iter().any(|node| leavers.contains(node)), "a leaver has kept its disk");
    }
}

#[test]
fn a_dead_minority_keeps_no_leaver_after_a_rolling_restart() {
    let (mut ring, members, spares) = aged_ring(1, 30);
    for &member in &members {
        ring.kill(member);
        ring.start(member);
        ring.run_for(PROMISE);
    }
    members[..2].iter().for_each(|&node| ring.crash(node));
    leave(&mut ring, &spares[..10]);
    assert_eq!(ring.machines().len(), 20, "a leaver has kept its disk");
}

/// Each spare is missed by a minority, but four members miss one of them.
#[test]
fn two_spares_that_are_cut_off_from_different_members_are_not_missed() {
    let (mut ring, members, spares) = ring_of(1, 7, Tuning::default());
    ring.run_for(PROMISE);
    let cuts = [0, 1, 2, 3].map(|index| (spares[index / 2], members[index]));
    lose(&mut ring, move |it| cuts.contains(&(it.from, it.to)) || cuts.contains(&(it.to, it.from)));
    leave(&mut ring, &spares);
    assert_serves_after_a_power_cut(&mut ring);
}

#[test]
fn a_lone_leaver_gets_away_although_it_is_cut_off_from_two_members() {
    let (mut ring, members, spares) = ring_of(1, 7, Tuning::default());
    ring.run_for(PROMISE);
    let cuts = [0, 1].map(|index| (spares[0], members[index]));
    lose(&mut ring, move |it| cuts.contains(&(it.from, it.to)) || cuts.contains(&(it.to, it.from)));
    leave(&mut ring, &spares[..1]);
    assert_eq!(ring.machines().len(), 6, "the leaver has kept its disk");
}

/// A ring of 300 with many segments, the members of one group, and the spares.
fn large_ring(seed: u64) -> (Scenario, Vec<MachineId>, Vec<MachineId>) {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 512, max_segment_bytes: 512, ..Tuning::default() };
    let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(300, 3) }, tuning);
    write(&mut ring, MachineId(0), filler);
    write_key(&mut ring, MachineId(0), "first");
    ring.run_for(4 * PROMISE);
    let topology = ring.settle();
    let seated = Vec::from_iter(topology.groups.iter().flat_map(|group| group.machines()));
    let spares = Vec::from_iter(ring.running().into_iter().filter(|node| !seated.contains(node)));
    ring.run_for(PROMISE);
    (ring, topology.group_of("first").machines(), spares)
}

/// Each leaver has to hear of every range before it can tell that the dead had no seats.
#[test]
fn dead_spares_keep_no_leaver_in_a_ring_of_many_segments() {
    let (mut ring, _, spares) = large_ring(2);
    let (dead, leavers) = spares.split_at(spares.len() / 4);
    dead.iter().for_each(|&node| ring.destroy(node));
    ring.run_for(PROMISE);
    leave(&mut ring, &leavers[..20]);
    assert_eq!(ring.machines().len(), 280 - dead.len(), "a leaver has kept its disk");
}

/// Stops two of the three members of one group, has the spares `end`, and then cuts the power.
fn end_the_spares_of_a_large_ring(seed: u64, end: fn(&mut Scenario, MachineId)) {
    let (mut ring, members, spares) = large_ring(seed);
    members[..2].iter().for_each(|&node| ring.crash(node));
    spares.iter().for_each(|&spare| end(&mut ring, spare));
    await_stop(&mut ring, &spares);
    println!("seed {seed}: {} disks are kept", ring.machines().len());
    assert_serves_after_a_power_cut(&mut ring);
}

/// One member of the group still runs, but many leavers do not know it, and other groups let them go.
/// Chance picks the witnesses and the contacts, so only some seeds have that case.
#[test]
fn spares_that_know_no_running_member_of_a_group_are_not_missed() {
    (2..30).for_each(|seed| end_the_spares_of_a_large_ring(seed, |ring, spare| ring.leave(spare)));
}

#[test]
fn spares_that_only_stop_in_a_large_ring_are_not_missed() {
    end_the_spares_of_a_large_ring(2, |ring, spare| ring.crash(spare));
}
