//! A proposal is chosen long after it was made, and seats a run whose disk has gone meanwhile (`journal/bugs/late-views.md`).

use torc_protocol::config::Tuning;
use torc_protocol::era::Stage;
use torc_protocol::report::WitnessVerdict;
use torc_protocol::{ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Envelope, Layout, MachineId, Scenario, Topology};

use super::revived::{keys, write_key};

fn ring_of(nodes: usize, replicas: u8) -> (Scenario, Vec<MachineId>) {
    let mut ring = Scenario::calm(1, Layout::even(nodes, replicas), Tuning::default());
    write_key(&mut ring, MachineId(0), "first");
    let members = ring.settle().group_of("first").machines();
    (ring, members)
}

pub fn epoch(ring: &Scenario) -> u64 {
    Topology::of(ring).group_of("first").epoch
}

/// Members accept proposals, but no proposer hears of it.
pub fn is_acceptance(envelope: &Envelope) -> bool {
    envelope.carries(ReplyKind::AcceptedView)
}

pub fn changes_a_view(envelope: &Envelope) -> bool {
    carries_any(envelope, &[RequestKind::PromiseView, RequestKind::AcceptView])
}

/// The ring must refuse, the command must say that old disks are why, and lose nothing when its operator does what it is told.
fn demand_refusal_and_recovery(mut ring: Scenario, via: MachineId) {
    ring.watch_ring_time();
    assert_eq!(keys(&mut ring, via), None);
    ring.assert_declined(LOSING_RECENT_WRITES);
    ring.recover(TRUSTING_OLD_DISKS);
    assert_eq!(keys(&mut ring, via).expect("it serves"), ["first", "second"]);
    ring.judge().unwrap();
}

/// The schedule of seed 1488, when it was found. Gives the member whose disk was never old.
fn seat_a_twin_that_is_gone(reboots: bool) -> (Scenario, MachineId) {
    let (mut ring, members) = ring_of(3, 3);
    let [first, honest, second] = members[..] else { panic!("there are three members") };
    let before = epoch(&ring);
    lose(&mut ring, is_acceptance);
    ring.pause(first);
    let copy = ring.copy_disk(first).expect("it has a disk");
    let twin = ring.start_copy_in_place(first, copy);
    ring.run_for(3 * SECOND);
    ring.destroy(twin);
    lose(&mut ring, changes_a_view);
    ring.resume(first);
    ring.run_for(PROMISE);
    let old_copy = ring.copy_disk(second).expect("it has a disk");
    write_key(&mut ring, honest, "second");
    assert_eq!(epoch(&ring), before);

    // A spare is offered the seat of a member that wants to leave, so somebody has to finish the twin's proposal.
    heal(&mut ring);
    ring.add_machine();
    ring.leave(second);
    assert!(ring.step_until(PROMISE, |ring| epoch(ring) > before));
    lose(&mut ring, changes_a_view);
    ring.run_for(SECOND);
    ring.roll_back(second, old_copy);
    if reboots {
        ring.crash(honest);
    }
    heal(&mut ring);
    members.iter().for_each(|&member| ring.start(member));
    (ring, honest)
}

#[test]
fn a_late_view_seats_a_twin_that_is_gone() {
    for reboots in [true, false] {
        let (mut ring, honest) = seat_a_twin_that_is_gone(reboots);
        ring.run_for(PROMISE);
        let seats = ring.running().into_iter().flat_map(|node| ring.report(node).expect("it runs").seats);
        assert_eq!(seats.filter_map(|seat| seat.witnesses).max(), Some(WitnessVerdict::Objection));
        demand_refusal_and_recovery(ring, honest);
    }
}

#[test]
#[should_panic(expected = "all faults have ended, but an operator is needed")]
fn a_late_view_needs_no_operator() {
    demand_service(true);
}

#[test]
#[should_panic(expected = "all faults have ended, but an operator is needed")]
fn a_late_view_needs_no_operator_if_the_honest_member_keeps_running() {
    demand_service(false);
}

fn demand_service(reboots: bool) {
    let (mut ring, honest) = seat_a_twin_that_is_gone(reboots);
    ring.run_for(6 * PROMISE);
    assert!(keys(&mut ring, honest).is_some(), "all faults have ended, but an operator is needed");
}

/// The schedule of seed 1846, when it was found.
#[test]
fn a_late_view_seats_a_spare_that_is_gone() {
    let (mut ring, members) = ring_of(6, 5);
    let [evicted, destroyed, rolled_back, rebooted, honest] = members[..] else { panic!("there are five") };
    let spare = ring.running().into_iter().find(|node| !members.contains(node)).expect("one is a spare");
    let before = epoch(&ring);
    lose(&mut ring, is_acceptance);
    ring.pause(evicted);
    ring.run_for(PROMISE);
    ring.destroy(spare);
    lose(&mut ring, changes_a_view);
    ring.resume(evicted);
    let old_copy = ring.copy_disk(rolled_back).expect("it has a disk");
    (0..3).for_each(|_| _ = ring.add_machine());
    write_key(&mut ring, honest, "second");
    ring.run_for(2 * PROMISE);
    assert_eq!(epoch(&ring), before);

    ring.destroy(destroyed);
    ring.roll_back(rolled_back, old_copy);
    ring.start(rolled_back);
    heal(&mut ring);
    assert!(ring.step_until(PROMISE, |ring| epoch(ring) > before));
    assert!(Topology::of(&ring).group_of("first").machines().contains(&spare));
    ring.crash(rebooted);
    ring.start(rebooted);
    ring.run_for(SECOND);
    demand_refusal_and_recovery(ring, honest);
}

/// The schedule of seed 263 with `--leases`, when it was found. Three of the five members that have served keep running.
/// Gives one of them.
fn seat_a_spare_that_was_rolled_back() -> (Scenario, MachineId) {
    let (mut ring, members) = ring_of(6, 5);
    let [evicted, destroyed, rolled_back, _, honest] = members[..] else { panic!("there are five") };
    let spare = ring.running().into_iter().find(|node| !members.contains(node)).expect("one is a spare");
    let copies = [spare, rolled_back].map(|node| (node, ring.copy_disk(node).expect("it has a disk")));
    let before = epoch(&ring);
    lose(&mut ring, is_acceptance);
    ring.pause(evicted);
    ring.run_for(PROMISE);
    lose(&mut ring, changes_a_view);
    ring.resume(evicted);
    write_key(&mut ring, honest, "second");
    ring.destroy(destroyed);
    for (node, copy) in copies {
        ring.roll_back(node, copy);
        ring.start(node);
    }
    ring.add_machine();
    ring.run_for(SECOND);
    assert_eq!(keys(&mut ring, honest).expect("three of five members serve"), ["first", "second"]);
    assert_eq!(epoch(&ring), before);

    heal(&mut ring);
    assert!(ring.step_until(PROMISE, |ring| epoch(ring) > before));
    ring.run_for(6 * PROMISE);
    (ring, honest)
}

#[test]
#[should_panic(expected = "all faults have ended, but an operator is needed")]
fn a_late_view_does_not_make_a_group_wait_for_a_lost_disk() {
    let (mut ring, honest) = seat_a_spare_that_was_rolled_back();
    assert!(keys(&mut ring, honest).is_some(), "all faults have ended, but an operator is needed");
}

#[test]
fn a_group_that_a_late_view_has_left_waiting_is_recovered_with_every_write() {
    let (mut ring, honest) = seat_a_spare_that_was_rolled_back();
    ring.recover(TRUSTING_OLD_DISKS);
    ring.tend(12 * PROMISE).unwrap();
    assert_eq!(keys(&mut ring, honest).expect("it serves"), ["first", "second"]);
    ring.judge().unwrap();
}

/// The schedule of seed 2433, when it was found. Three of the five members that have served are left, with all their data.
/// Gives one of them.
fn lose_most_of_a_late_view() -> (Scenario, MachineId) {
    let (mut ring, members) = ring_of(6, 5);
    let [evicted, first, second, rebooted, honest] = members[..] else { panic!("there are five") };
    let spare = ring.running().into_iter().find(|node| !members.contains(node)).expect("one is a spare");
    let before = epoch(&ring);
    lose(&mut ring, is_acceptance);
    ring.pause(evicted);
    ring.run_for(PROMISE);
    lose(&mut ring, changes_a_view);
    [spare, first, second].into_iter().for_each(|node| ring.destroy(node));
    ring.resume(evicted);
    ring.crash(rebooted);
    ring.start(rebooted);
    (0..3).for_each(|_| _ = ring.add_machine());
    ring.run_for(SECOND);
    assert_eq!(epoch(&ring), before);
    heal(&mut ring);
    (ring, honest)
}

#[test]
fn a_late_view_does_not_make_a_recovery_end_the_history() {
    let (mut ring, honest) = lose_most_of_a_late_view();
    ring.run_for(PROMISE);
    ring.recover(LOSING_NOTHING);
    assert_eq!(keys(&mut ring, honest).expect("it serves"), ["first"]);
    let seats = ring.report(honest).expect("it runs").seats;
    assert!(seats.iter().all(|seat| seat.given_up_at.0 == 0), "the recovery has ended the history");
}

/// Lets the newcomer catch up from its predecessor and two members, and has those three serve a write that no other node
/// gets. Once they have been given up, no reader may go on from that write's revision.
fn demand_an_end_of_history(
    mut ring: Scenario,
    evicted: MachineId,
    doomed: [MachineId; 3],
    honest: MachineId,
) {
    let is_beyond = move |node| doomed.contains(&node) || node == evicted;
    lose(&mut ring, move |it| changes_a_view(it) || is_beyond(it.from) != is_beyond(it.to));
    (0..3).for_each(|_| _ = ring.add_machine());
    ring.run_for(PROMISE);
    write_key(&mut ring, doomed[1], "second");
    doomed.into_iter().for_each(|node| ring.destroy(node));
    ring.run_for(SECOND);
    heal(&mut ring);
    ring.run_for(PROMISE);
    ring.recover(LOSING_RECENT_WRITES);
    assert_eq!(keys(&mut ring, honest).expect("it serves"), ["first"]);
    let seats = ring.report(honest).expect("it runs").seats;
    assert!(seats.iter().all(|seat| seat.given_up_at.0 > 0), "a write is lost, but the history goes on");
}

/// The two members that are left make the same promises as in the story above.
#[test]
fn a_recovery_ends_the_history_if_the_newcomer_has_served_unseen() {
    let (mut ring, members) = ring_of(6, 5);
    let [evicted, first, second, _, honest] = members[..] else { panic!("there are five") };
    let spare = ring.running().into_iter().find(|node| !members.contains(node)).expect("one is a spare");
    let before = epoch(&ring);
    lose(&mut ring, |it| it.carries(RequestKind::SourceStatus));
    ring.pause(evicted);
    assert!(ring.step_until(PROMISE, |ring| epoch(ring) > before));
    ring.run_for(SECOND / 5);
    ring.resume(evicted);
    demand_an_end_of_history(ring, evicted, [spare, first, second], honest);
}

/// As in the story of seed 2433, but the others are only cut off. The seal keeps them from finishing the view.
#[test]
fn a_late_view_does_not_serve_after_a_recovery_that_has_kept_the_history() {
    let (mut ring, members) = ring_of(6, 5);
    let [evicted, first, second, rebooted, honest] = members[..] else { panic!("there are five") };
    let spare = ring.running().into_iter().find(|node| !members.contains(node)).expect("one is a spare");
    let doomed = [spare, first, second];
    lose(&mut ring, is_acceptance);
    ring.pause(evicted);
    ring.run_for(PROMISE);
    let is_cut = move |it: &Envelope| doomed.contains(&it.from) != doomed.contains(&it.to);
    lose(&mut ring, move |it| changes_a_view(it) || is_cut(it));
    ring.resume(evicted);
    ring.crash(rebooted);
    ring.start(rebooted);
    ring.run_for(SECOND);

    let command = ring.begin_recovery(honest, LOSING_NOTHING);
    assert!(ring.step_until(PROMISE, |ring| ring.transcript(command).stages.contains(&Stage::Installing)));
    lose(&mut ring, is_cut);
    assert_eq!(keys(&mut ring, honest).expect("it serves"), ["first"]);
    lose(&mut ring, move |it| is_cut(it) && it.to != evicted);
    ring.run_for(3 * PROMISE);
    assert!(doomed.iter().all(|&via| keys(&mut ring, via).is_none()), "the old era serves");
    ring.judge().unwrap();
}

/// The later disks still exist here, on machines that cannot be reached.
#[test]
fn the_operator_overrules_nobody_while_a_later_disk_may_return() {
    let (mut ring, members) = ring_of(6, 3);
    let copies = Vec::from_iter(members.iter().map(|&member| ring.copy_disk(member).expect("it has a disk")));
    write_key(&mut ring, members[0], "second");
    ring.run_for(2 * PROMISE);
    members.iter().for_each(|&member| ring.pause(member));
    members.iter().zip(copies).for_each(|(&member, copy)| _ = ring.start_copy_in_place(member, copy));
    assert!(ring.tend(3 * PROMISE).is_err());
    let seats = ring.running().into_iter().flat_map(|node| ring.report(node).expect("it runs").seats);
    assert_eq!(seats.filter_map(|seat| seat.witnesses).max(), Some(WitnessVerdict::Objection));
}

/// The later disks are gone here too, but no late view excuses that.
#[test]
fn the_operator_overrules_nobody_for_a_view_that_was_chosen_in_time() {
    let (mut ring, members) = ring_of(6, 3);
    let copies = Vec::from_iter(members.iter().map(|&member| ring.copy_disk(member).expect("it has a disk")));
    write_key(&mut ring, members[0], "second");
    ring.run_for(3 * PROMISE);
    members[1..].iter().zip(&copies[1..]).for_each(|(&member, copy)| ring.roll_back(member, copy.clone()));
    assert!(ring.tend(3 * PROMISE).is_err());
    let seats = ring.running().into_iter().flat_map(|node| ring.report(node).expect("it runs").seats);
    assert_eq!(seats.filter_map(|seat| seat.witnesses).max(), Some(WitnessVerdict::Objection));
}

/// The candidate has its own disk throughout, but has been restarted many times when its proposal is finished.
#[test]
fn a_late_view_seats_a_run_from_before_a_crash_loop() {
    let (mut ring, members) = ring_of(4, 3);
    let [evicted, destroyed, rebooted] = members[..] else { panic!("there are three members") };
    let spare = ring.running().into_iter().find(|node| !members.contains(node)).expect("one is a spare");
    let before = epoch(&ring);
    lose(&mut ring, is_acceptance);
    ring.pause(evicted);
    ring.run_for(PROMISE);
    lose(&mut ring, changes_a_view);
    ring.resume(evicted);
    for _ in 0..30 {
        ring.crash(spare);
        ring.start(spare);
        ring.run_for(SECOND);
    }
    assert_eq!(epoch(&ring), before);

    ring.destroy(destroyed);
    ring.crash(rebooted);
    ring.start(rebooted);
    heal(&mut ring);
    ring.run_for(PROMISE);
    ring.recover(LOSING_NOTHING);
    ring.add_machine();
    assert_eq!(keys(&mut ring, rebooted).expect("an honest disk is taken for an old copy"), ["first"]);
}

/// The schedule of seed 2378, when it was found. The twin's view would take the vote from one of the two that are left.
#[test]
fn a_group_does_not_give_up_its_majority_to_suspend_a_member() {
    let tuning = Tuning { vacate_after: 2 * PROMISE, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(3, 3), tuning);
    write_key(&mut ring, MachineId(0), "first");
    let [first, honest, absent] = ring.settle().group_of("first").machines()[..] else {
        panic!("there are three")
    };
    let before = epoch(&ring);
    lose(&mut ring, is_acceptance);
    ring.pause(first);
    let copy = ring.copy_disk(first).expect("it has a disk");
    let twin = ring.start_copy_in_place(first, copy);
    ring.run_for(3 * SECOND);
    ring.destroy(twin);
    lose(&mut ring, changes_a_view);
    ring.resume(first);
    ring.run_for(PROMISE);
    heal(&mut ring);
    ring.kill(absent);
    write_key(&mut ring, honest, "second");
    assert_eq!(epoch(&ring), before);

    ring.run_for(6 * PROMISE);
    assert_eq!(keys(&mut ring, honest).expect("two of three members serve"), ["first", "second"]);
    ring.start(absent);
    ring.settle();
    assert_eq!(keys(&mut ring, absent).expect("it serves"), ["first", "second"]);
    ring.judge().unwrap();
}
