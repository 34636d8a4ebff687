//! A node that is asked to leave must end soon if it cannot hand over, and may wipe its disk only if nobody will ask for it
//! (`journal/bugs/endless-leaves.md`, `journal/bugs/leavers-that-are-missed.md`).

use std::time::Duration;

use torc_checker::{Request, Span};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_protocol::era::Stage;
use torc_protocol::events::Event;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

use crate::revived::write_key;

/// A ring that has the key `first`, the members of its only group, and its spares.
pub fn ring_of(seed: u64, nodes: usize, tuning: Tuning) -> (Scenario, Vec<MachineId>, Vec<MachineId>) {
    let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(nodes, 5) }, tuning);
    write_key(&mut ring, MachineId(0), "first");
    let members = ring.settle().group_of("first").machines();
    let spares = ring.running().into_iter().filter(|node| !members.contains(node)).collect();
    (ring, members, spares)
}

fn is_seated(ring: &Scenario, node: MachineId) -> bool {
    ring.report(node).is_some_and(|report| !report.seats.is_empty())
}

/// Takes a fifth of a second. A few of these split a small segment.
fn append(ring: &mut Scenario, via: MachineId) {
    let serial = ring.now().as_millis();
    let request = Request::of([put(&format!("n{serial:08}"), format!("{serial:0400}"))]);
    ring.submit(via, serial as usize, request, SECOND);
    ring.run_for(SECOND / 5);
}

fn await_stop_under_load(ring: &mut Scenario, leavers: &[MachineId], time_limit: Duration) {
    let deadline = ring.now() + time_limit;
    while let Some(leaver) = leavers.iter().find(|leaver| ring.running().contains(leaver)) {
        assert!(ring.now() < deadline, "{leaver:?} still runs");
        append(ring, *leaver);
    }
}

/// After this a group needs an answer from every node that its view waits for.
fn assert_survives_power_cut(ring: &mut Scenario) {
    let kept = ring.machines();
    kept.iter().for_each(|&node| ring.crash(node));
    kept.iter().for_each(|&node| ring.start(node));
    ring.run_for(PROMISE);
    assert_eq!(read(ring, kept[0], Span::key("first")), ["first"]);
    ring.judge().unwrap();
}

/// Stops right after the turn in which a candidate asks the members to accept it for the seat of `leaver`.
fn propose(ring: &mut Scenario, leaver: MachineId) {
    ring.leave(leaver);
    run_until(ring, Event::SeatMoved);
}

/// Gives a ring whose seat has passed to a spare that cannot catch up, and that spare.
fn ring_with_learner(nodes: usize) -> (Scenario, MachineId) {
    let (mut ring, members, spares) = ring_of(1, nodes, Tuning::default());
    lose(&mut ring, |it| it.carries(RequestKind::SourceStatus));
    ring.leave(members[0]);
    let learner = |ring: &Scenario| spares.iter().copied().find(|&spare| is_seated(ring, spare));
    assert!(ring.step_until(PROMISE, |ring| learner(ring).is_some()));
    let learner = learner(&ring).unwrap();
    (ring, learner)
}

#[test]
fn a_candidate_that_leaves_after_it_was_accepted_is_not_missed() {
    let (mut ring, members, spares) = ring_of(1, 6, Tuning::default());
    propose(&mut ring, members[0]);
    ring.leave(spares[0]);
    ring.run_for(PROMISE);
    assert_survives_power_cut(&mut ring);
}

#[test]
fn a_candidate_remembers_its_proposal_after_a_power_cut() {
    for seed in 0..4 {
        let (mut ring, members, spares) = ring_of(seed, 6, Tuning::default());
        ring.hang_disk(spares[0], 3 * SECOND);
        propose(&mut ring, members[0]);
        ring.crash(spares[0]);
        ring.run_for(SECOND / 100);
        ring.start(spares[0]);
        ring.leave(spares[0]);
        ring.run_for(PROMISE);
        assert_survives_power_cut(&mut ring);
    }
}

#[test]
fn a_candidate_that_nobody_has_accepted_withdraws_and_gets_away() {
    let (mut ring, members, spares) = ring_of(1, 6, Tuning::default());
    lose(&mut ring, |it| it.carries(RequestKind::AcceptView));
    propose(&mut ring, members[0]);
    ring.kill(members[0]);
    ring.start(members[0]);
    ring.leave(spares[0]);
    ring.run_for(SECOND / 10);
    heal(&mut ring);
    ring.run_for(PROMISE);
    assert_eq!(ring.machines().len(), 5, "the candidate has kept its disk");
    assert_survives_power_cut(&mut ring);
}

#[test]
fn a_member_that_never_caught_up_waits_for_its_successor() {
    let (mut ring, learner) = ring_with_learner(7);
    ring.leave(learner);
    assert!(ring.step_until(PROMISE, |ring| !is_seated(ring, learner)));
    ring.run_for(PROMISE);
    ring.running().into_iter().for_each(|node| ring.crash(node));
    heal(&mut ring);
    assert_survives_power_cut(&mut ring);
}

#[test]
fn a_member_that_never_caught_up_gets_away_once_its_successor_has() {
    let (mut ring, learner) = ring_with_learner(7);
    ring.leave(learner);
    ring.run_for(2 * PROMISE);
    heal(&mut ring);
    ring.run_for(PROMISE);
    assert_eq!(ring.machines().len(), 5, "a leaver has kept its disk");
    assert_survives_power_cut(&mut ring);
}

/// The plan takes longer to be installed than one of its stand-ins would take to leave.
#[test]
fn a_stand_in_that_leaves_during_a_recovery_is_not_missed() {
    let (mut ring, members, spares) = ring_of(1, 8, Tuning::default());
    members[..3].iter().for_each(|&node| ring.destroy(node));
    ring.run_for(PROMISE);
    let command = ring.begin_recovery(members[4], LOSING_RECENT_WRITES);
    assert!(ring.step_until(PROMISE, |ring| ring.transcript(command).stages.contains(&Stage::Installing)));
    members[3..].iter().for_each(|&node| ring.hang_disk(node, 2 * SECOND));
    ring.leave(spares[0]);
    let deadline = ring.now() + 3 * PROMISE;
    let has_served = ring.insist(members[4], deadline, |_| Request::of([get("first")])).is_some();
    assert!(has_served, "the recovery waits for a stand-in that has left");
    assert_eq!(read(&mut ring, members[4], Span::key("first")), ["first"]);
}

#[test]
fn splits_do_not_keep_a_leaver_that_nobody_can_relieve() {
    let (mut ring, members, _) = ring_of(1, 5, small_and_forgetful());
    ring.leave(members[0]);
    await_stop_under_load(&mut ring, &members[..1], PROMISE);
    assert_eq!(ring.machines().len(), 5);
}

#[test]
fn a_former_member_does_not_wait_in_a_ring_where_nobody_stays() {
    let (mut ring, _) = ring_with_learner(6);
    let all = ring.running();
    all.iter().for_each(|&node| ring.leave(node));
    await_stop_under_load(&mut ring, &all, PROMISE);
    heal(&mut ring);
    assert_survives_power_cut(&mut ring);
}

#[test]
fn a_node_that_holds_out_stops_and_keeps_its_disk() {
    let (mut ring, members, _) = ring_of(1, 9, small_and_forgetful());
    write(&mut ring, members[0], filler);
    let members = ring.settle().group_of("first").machines();
    let (restored, other) = (members[0], members[4]);
    ring.ignore_invariants();
    // It holds out only if its last writes have been overwritten, and the history of that is gone.
    write(&mut ring, members[0], filler);
    ring.run_for(SECOND);
    ring.kill(restored);
    let snapshot = ring.snapshot(restored).expect("it has a disk");
    ring.start(restored);
    write(&mut ring, other, filler);
    ring.run_for(PROMISE);
    ring.kill(other);
    ring.start(other);
    ring.run_for(PROMISE);
    ring.restore_snapshot(restored, snapshot);
    ring.start(restored);
    ring.run_for(PROMISE);
    assert!(ring.report(restored).unwrap().seats.iter().any(|seat| seat.dispute.is_some()));
    // Its ring goes on giving it seats in other segments, and it follows their views after it has handed them back.
    for _ in 0..150 {
        append(&mut ring, restored);
    }
    ring.leave(restored);
    await_stop_under_load(&mut ring, &[restored], 6 * PROMISE);
    assert!(ring.machines().contains(&restored));
}

#[test]
fn a_ring_that_is_stopped_as_a_whole_ends_soon_and_comes_back() {
    for seed in 0..8 {
        let (mut ring, members, _) = ring_of(seed, 9, small_and_forgetful());
        write(&mut ring, members[0], filler);
        let all = ring.running();
        for &node in &all {
            ring.leave(node);
            ring.run_for(SECOND / 20 * (1 + seed as u32));
        }
        await_stop_under_load(&mut ring, &all, 2 * PROMISE);
        assert_survives_power_cut(&mut ring);
    }
}

/// The candidate copies from any member, so the leaver may see nothing of that.
#[test]
fn a_leaver_waits_for_a_long_copy() {
    for seed in 0..4 {
        let (mut ring, members, _) = ring_of(seed, 6, Tuning::default());
        for row in 0..60 {
            let value = |attempt| format!("{row} {attempt:01000}");
            write(&mut ring, members[0], |attempt| Request::of([put(&format!("m{row}"), value(attempt))]));
        }
        ring.retune(|tuning| (tuning.copy_bandwidth, tuning.chunk_bytes) = (1000, 1000));
        ring.leave(members[2]);
        ring.run_for(12 * PROMISE);
        assert_eq!(ring.machines().len(), 5, "in seed {seed} the leaver has kept its disk");
    }
}

#[test]
fn a_recovery_passes_over_a_spare_that_does_not_agree_to_stand_in() {
    for silent in 0..4 {
        let (mut ring, members, spares) = ring_of(1, 9, Tuning::default());
        members[..3].iter().for_each(|&node| ring.destroy(node));
        ring.run_for(PROMISE);
        ring.hang_disk(spares[silent], 6 * PROMISE);
        ring.begin_recovery(members[4], LOSING_RECENT_WRITES);
        let deadline = ring.now() + 2 * PROMISE;
        assert!(ring.insist(members[4], deadline, |_| Request::of([get("first")])).is_some());
    }
}

/// Has the spares leave while `down` of the members are stopped, and gives the number that have kept their disks.
fn spares_that_stay(seed: u64, nodes: usize, down: usize) -> usize {
    let (mut ring, members, spares) = ring_of(seed, nodes, Tuning::default());
    ring.run_for(PROMISE);
    members[..down].iter().for_each(|&node| ring.crash(node));
    spares.iter().for_each(|&spare| ring.leave(spare));
    await_stop(&mut ring, &spares);
    assert_survives_power_cut(&mut ring);
    ring.machines().len() - members.len()
}

pub fn await_stop(ring: &mut Scenario, leavers: &[MachineId]) {
    let have_stopped = |ring: &Scenario| !ring.running().iter().any(|node| leavers.contains(node));
    assert!(ring.step_until(PROMISE, have_stopped), "a leaver still runs");
}

/// In the larger rings, most of those that hear a spare resign are other spares.
#[test]
fn spares_that_leave_after_the_members_have_stopped_keep_their_disks() {
    for (seed, (nodes, down)) in (0..).zip([(6, 5), (7, 5), (13, 5), (6, 3), (7, 4)]) {
        assert_eq!(spares_that_stay(seed, nodes, down), nodes - 5);
    }
}

#[test]
fn a_spare_gets_away_once_a_majority_of_the_members_have_heard_it() {
    for down in 0..3 {
        assert_eq!(spares_that_stay(down as u64, 6, down), 0);
    }
}

#[test]
fn a_spare_that_is_cut_off_while_it_leaves_keeps_its_disk() {
    let (mut ring, _, spares) = ring_of(1, 6, Tuning::default());
    ring.run_for(PROMISE);
    let spare = spares[0];
    lose(&mut ring, move |it| (it.from == spare) != (it.to == spare));
    ring.leave(spare);
    await_stop(&mut ring, &spares);
    heal(&mut ring);
    ring.run_for(6 * PROMISE);
    assert_survives_power_cut(&mut ring);
}

#[test]
fn a_resignation_counts_only_when_it_is_on_the_members_disks() {
    let (mut ring, members, spares) = ring_of(1, 6, Tuning::default());
    ring.run_for(PROMISE);
    members.iter().for_each(|&node| ring.hang_disk(node, PROMISE));
    ring.leave(spares[0]);
    await_stop(&mut ring, &spares);
    assert_survives_power_cut(&mut ring);
}

/// Their seats name earlier runs, and those keep the witnesses that they had.
#[test]
fn a_spare_is_not_released_by_members_that_wait_for_a_roll_call() {
    let (mut ring, members, spares) = ring_of(1, 6, Tuning::default());
    ring.run_for(PROMISE);
    members.iter().for_each(|&node| ring.crash(node));
    members[1..].iter().for_each(|&node| ring.start(node));
    ring.run_for(PROMISE);
    ring.leave(spares[0]);
    await_stop(&mut ring, &spares);
    assert_survives_power_cut(&mut ring);
}

/// A witness keeps its rows for good, so most of them may be those of nodes that will never answer.
#[test]
fn dead_spares_do_not_keep_a_leaver() {
    for nodes in [16, 80] {
        let (mut ring, _, spares) = ring_of(1, nodes, Tuning::default());
        ring.run_for(PROMISE);
        let (dead, leavers) = spares.split_at(9);
        dead.iter().for_each(|&node| ring.destroy(node));
        ring.run_for(3 * PROMISE);
        for &leaver in leavers.iter().take(10) {
            ring.leave(leaver);
            await_stop(&mut ring, &[leaver]);
            assert!(!ring.machines().contains(&leaver), "one of {nodes} has kept its disk");
        }
    }
}

/// Stops all the members of one group while another serves, has the spares `end`, and then cuts the power.
fn end_spares_while_one_group_is_stopped(end: fn(&mut Scenario, MachineId)) {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 2048, max_segment_bytes: 2048, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(15, 3) }, tuning);
    write(&mut ring, MachineId(0), filler);
    write_key(&mut ring, MachineId(0), "first");
    ring.run_for(PROMISE);
    let topology = ring.settle();
    let [stopped, other] = ["first", "z"].map(|key| topology.group_of(key).machines());
    assert!(other.iter().filter(|node| stopped.contains(node)).count() < 2, "one group should go on");
    let spares = Vec::from_iter(ring.running().into_iter().filter(|&node| !is_seated(&ring, node)));
    ring.run_for(PROMISE);
    stopped.iter().for_each(|&node| ring.crash(node));
    spares.iter().for_each(|&spare| end(&mut ring, spare));
    await_stop(&mut ring, &spares);
    let kept = ring.machines();
    kept.iter().for_each(|&node| ring.crash(node));
    kept.iter().for_each(|&node| ring.start(node));
    let deadline = ring.now() + 6 * PROMISE;
    let answer = ring.insist(stopped[0], deadline, |_| Request::of([get("first")]));
    ring.judge().unwrap();
    assert!(answer.is_some(), "a group waits for witnesses that have left");
}

/// The spares hear only from the group that still runs, and that one lets them go.
#[test]
fn spares_that_leave_while_one_whole_group_is_stopped_are_not_missed() {
    end_spares_while_one_group_is_stopped(|ring, spare| ring.leave(spare));
}

#[test]
fn spares_that_only_stop_while_one_whole_group_is_stopped_are_not_missed() {
    end_spares_while_one_group_is_stopped(|ring, spare| ring.crash(spare));
}
