//! What an operator sees and can do when witnesses keep a roll call from choosing a view.

use torc_protocol::config::Tuning;
use torc_protocol::identity::NodeId;
use torc_protocol::report::WitnessVerdict;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

use super::revived::{Past, keys, write_key};

fn verdict(ring: &Scenario, members: &[MachineId]) -> Option<WitnessVerdict> {
    members.iter().filter_map(|&member| ring.report(member)?.seats.first()?.witnesses).max()
}

fn ids(ring: &Scenario, machines: &[MachineId]) -> Vec<NodeId> {
    machines.iter().map(|&node| ring.report(node).expect("it runs").peer.id).collect()
}

/// A ring of six loses power, and its spare stays away. Gives the members and the spare.
fn without_the_only_spare() -> (Scenario, Vec<MachineId>, MachineId) {
    let past = Past::of(1, Layout::even(6, 5), Tuning::default());
    let spare = past.outsider();
    let Past { mut ring, members, .. } = past;
    let id = ids(&ring, &[spare]);
    ring.running().into_iter().for_each(|node| ring.crash(node));
    members.iter().for_each(|&member| ring.start(member));
    ring.run_for(6 * PROMISE);
    assert_eq!(keys(&mut ring, members[0]), None);
    assert_eq!(verdict(&ring, &members), Some(WitnessVerdict::Awaited));
    let awaited = &ring.report(members[0]).expect("it runs").seats[0].awaited_witnesses;
    assert_eq!(Vec::from_iter(awaited.iter().map(|(peer, _)| peer.id)), id);
    (ring, members, spare)
}

#[test]
fn the_wait_ends_when_the_witness_is_back() {
    let (mut ring, members, spare) = without_the_only_spare();
    ring.start(spare);
    assert_eq!(keys(&mut ring, members[0]).expect("it serves"), ["first"]);
}

#[test]
fn the_wait_ends_when_the_witness_is_declared_lost() {
    let (mut ring, members, _) = without_the_only_spare();
    ring.recover(LOSING_NOTHING);
    assert_eq!(keys(&mut ring, members[0]).expect("it serves"), ["first"]);
}

/// A majority of the present group is rolled back, which is beyond the promise, and used to go unnoticed.
#[test]
fn an_objection_yields_to_nothing_but_being_overruled() {
    let Past { mut ring, members, copies } = Past::of(1, Layout::even(9, 5), Tuning::default());
    write_key(&mut ring, members[0], "second");
    ring.run_for(2 * PROMISE);
    members.iter().zip(copies).for_each(|(&member, copy)| ring.roll_back(member, copy));
    members.iter().for_each(|&member| ring.start(member));
    ring.run_for(PROMISE);
    assert_eq!(verdict(&ring, &members), Some(WitnessVerdict::Objection));

    ring.assert_declined(LOSING_RECENT_WRITES);
    assert_eq!(keys(&mut ring, members[0]), None);
    // The disks remember it.
    ring.running().into_iter().for_each(|node| ring.crash(node));
    members.iter().for_each(|&member| ring.start(member));
    assert_eq!(keys(&mut ring, members[0]), None);
    assert_eq!(verdict(&ring, &members), Some(WitnessVerdict::Objection));

    ring.assert_declined(LOSING_RECENT_WRITES);
    ring.recover(TRUSTING_OLD_DISKS);
    assert_eq!(keys(&mut ring, members[0]).expect("it serves"), ["first"]);
}

/// A plan with fewer nodes than a majority would let one disk be a roll call by itself.
#[test]
fn a_lone_survivor_is_recovered_only_once_it_has_company() {
    let Past { mut ring, members, .. } = Past::of(1, Layout::even(5, 5), Tuning::default());
    members[1..].iter().for_each(|&node| ring.destroy(node));
    ring.run_for(PROMISE);
    ring.try_to_recover(members[0], LOSING_RECENT_WRITES).expect("it ends");
    ring.crash(members[0]);
    ring.start(members[0]);
    (0..4).for_each(|_| _ = ring.add_machine());
    assert_eq!(keys(&mut ring, members[0]), None);
    ring.recover(LOSING_RECENT_WRITES);
    assert_eq!(keys(&mut ring, members[0]).expect("it serves"), ["first"]);
}

/// With an empty folder the spare is a new node, which would confirm a former group just as well.
#[test]
fn a_spare_that_is_wiped_in_a_power_cut_is_still_awaited() {
    let (mut ring, members, spare) = without_the_only_spare();
    ring.wipe(spare);
    ring.start(spare);
    assert_eq!(keys(&mut ring, members[0]), None);
    ring.recover(LOSING_NOTHING);
    assert_eq!(keys(&mut ring, members[0]).expect("it serves"), ["first"]);
}

/// Otherwise `torc recover` could not tell that most of the ring is silent.
#[test]
fn a_node_that_is_restarted_behind_a_cut_still_reports_its_witnesses() {
    let mut ring = Scenario::calm(1, Layout::even(9, 5), Tuning::default());
    let members = ring.settle().group_of("first").machines();
    let spare = ring.running().into_iter().find(|node| !members.contains(node)).expect("there are spares");
    ring.run_for(PROMISE);
    lose(&mut ring, move |it| it.from == spare || it.to == spare);
    ring.crash(spare);
    ring.start(spare);
    ring.run_for(PROMISE);
    let witnesses = ring.report(spare).expect("it runs").witnesses;
    assert!(witnesses.len() > 4, "{witnesses:?}");
}
