//! What a sealed node may still do, and on which disk a plan may be installed.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use torc_checker::{Outcome, Request, Span};
use torc_protocol::MessageKind;
use torc_protocol::config::Tuning;
use torc_protocol::era::{self, Era, Stage};
use torc_protocol::events::Event;
use torc_sim::scenes::first_scene;
use torc_sim::script::*;
use torc_sim::{CommandId, Envelope, Fate, Layout, MachineId, Scenario, Topology};

use super::late_views::changes_a_view;

const FORCED: Operator = Operator { even_if_healthy: true, ..LOSING_NOTHING };
const ENTRANCE: MachineId = MachineId(0);
const LAST: MachineId = MachineId(4);

fn ring_of_five() -> Scenario {
    seeded_ring_of_five(1)
}

fn seeded_ring_of_five(seed: u64) -> Scenario {
    let mut ring = Scenario::calm(seed, Layout::even(5, 5), Tuning::default());
    write(&mut ring, ENTRANCE, |_| Request::of([put("a", "kept")]));
    ring.settle();
    ring
}

pub(super) fn is_sealed(ring: &Scenario, node: MachineId) -> bool {
    ring.report(node).is_some_and(|report| report.era.seal.is_some())
}

fn run_to(ring: &mut Scenario, command: CommandId, stage: Stage) {
    assert!(ring.step_until(PROMISE, |ring| ring.transcript(command).stages.contains(&stage)));
}

fn assert_whole(mut ring: Scenario) {
    assert_eq!(read(&mut ring, ENTRANCE, Span::key("a")), ["a"]);
    ring.readmit();
    ring.settle();
    ring.assert_equal_copies();
    ring.judge().unwrap();
}

#[test]
fn a_sealed_minority_can_be_joined_and_then_recovered() {
    let mut ring = ring_of_five();
    let command = ring.begin_recovery(ENTRANCE, FORCED);
    assert!(ring.step_until(PROMISE, |ring| ring.machines().into_iter().all(|it| is_sealed(ring, it))));
    ring.kill_command(command);
    ring.run_for(SECOND);
    (2..5).for_each(|node| ring.destroy(MachineId(node)));
    let outcome = ring.try_to_recover(ENTRANCE, LOSING_RECENT_WRITES);
    assert_eq!(outcome, Some(era::RecoveryOutcome::Refused(era::Obstacle::TooFewNodes { needed: 1 })));
    (0..3).for_each(|_| _ = ring.add_machine());
    ring.run_for(PROMISE);
    ring.recover_via(ENTRANCE, LOSING_RECENT_WRITES);
    assert_whole(ring);
}

/// A limit: neither it nor any survivor has an address of the other.
#[test]
#[should_panic(expected = "the newcomer stays in the old era")]
fn a_newcomer_hears_of_the_next_era_although_all_that_it_knows_are_lost() {
    let mut ring = Scenario::calm(1, Layout::even(40, 3), Tuning::default());
    ring.settle();
    let (newcomer, acquaintances) = (ring.add_machine(), Rc::new(RefCell::new(BTreeSet::new())));
    let note_acquaintances = |ring: &mut Scenario, is_cut_off: bool| {
        let noted = acquaintances.clone();
        ring.intercept(move |it| {
            let is_its = it.from == newcomer || it.to == newcomer;
            noted
                .borrow_mut()
                .extend([it.from, it.to].into_iter().filter(|&node| is_its && node != newcomer));
            let may_be_gossip = !is_its && noted.borrow().contains(&it.from);
            if may_be_gossip || is_its && is_cut_off { Fate::Drop } else { Fate::Deliver }
        });
    };
    note_acquaintances(&mut ring, false);
    assert!(
        ring.step_until(PROMISE, |ring| ring.report(newcomer).is_some_and(|it| it.ring_config.is_some()))
    );
    note_acquaintances(&mut ring, true);
    let destroy_acquaintances = |ring: &mut Scenario| {
        for _ in 0..60 {
            let lost =
                Vec::from_iter(ring.running().into_iter().filter(|it| acquaintances.borrow().contains(it)));
            lost.into_iter().for_each(|node| ring.destroy(node));
            ring.run_for(SECOND);
        }
    };
    destroy_acquaintances(&mut ring);
    ring.recover(Operator { even_if_healthy: true, ..LOSING_EVERYTHING });
    // The simulator has restarted the signers with new seeds, and given some of them the newcomer.
    destroy_acquaintances(&mut ring);
    heal(&mut ring);
    let has_followed = |ring: &Scenario| ring.era_of(newcomer) == ring.latest_era();
    let is_unaided = ring.step_until(12 * PROMISE, has_followed);
    ring.crash(newcomer);
    ring.start(newcomer);
    assert!(ring.step_until(PROMISE, has_followed), "not even living seeds bring it back");
    assert!(is_unaided, "the newcomer stays in the old era");
}

#[test]
fn a_signer_that_has_missed_the_plan_gets_it_from_its_group() {
    let mut ring = ring_of_five();
    let command = ring.begin_recovery(ENTRANCE, FORCED);
    assert!(ring.step_until(PROMISE, |ring| is_sealed(ring, LAST)));
    lose(&mut ring, |it| it.to == LAST && it.carries(MessageKind::EraOrder));
    run_to(&mut ring, command, Stage::Installing);
    ring.kill_command(command);
    ring.run_for(PROMISE);
    assert!(ring.era_of(LAST) > Some(Era::FIRST) && ring.era_of(LAST) == ring.era_of(ENTRANCE));
    assert_whole(ring);
}

#[test]
fn a_loss_that_shows_only_after_the_sealing_can_be_declined() {
    let (mut ring, command) = first_scene(|seed| {
        let mut ring = seeded_ring_of_five(seed);
        let command = ring.begin_recovery(ENTRANCE, FORCED);
        run_to(&mut ring, command, Stage::Sealing);
        lose(&mut ring, |it| it.to.0 >= 2 && it.carries(MessageKind::EraOrder));
        (0..2).for_each(|_| _ = ring.add_machine());
        // The orders to seal may have been on their way already.
        let has_signed = |ring: &Scenario| (2..5).any(|node| is_sealed(ring, MachineId(node)));
        (!ring.step_until(SECOND / 5, has_signed)).then_some((ring, command))
    });
    assert!(ring.step_until(PROMISE, |ring| ring.transcript(command).outcome.is_some()));
    assert!(ring.transcript(command).stages.contains(&Stage::Releasing));
    ring.run_for(PROMISE);
    assert!(
        ring.machines().into_iter().all(|it| !is_sealed(&ring, it) && ring.era_of(it) == Some(Era::FIRST))
    );
    assert!(matches!(ring.call(ENTRANCE, Request::of([put("b", "new")]), PROMISE), Outcome::Answered(_)));
    assert_whole(ring);
}

/// The plan counts on what the first disk had. The order to sign is repeated, since the first answer is late.
#[test]
fn an_older_disk_that_signs_the_same_seal_does_not_install_its_plan() {
    let mut ring = ring_of_five();
    let old = ring.copy_disk(LAST).expect("it has a disk");
    write(&mut ring, ENTRANCE, |_| Request::of([put("b", "later")]));
    let command = ring.begin_recovery(ENTRANCE, Operator { patience: PROMISE / 2, ..FORCED });
    run_to(&mut ring, command, Stage::Sealing);
    let is_answer = |it: &Envelope| it.from == LAST && it.carries(MessageKind::EraResponse);
    ring.intercept(move |it| if is_answer(it) { Fate::Hold } else { Fate::Deliver });
    ring.run_for(SECOND / 3);
    assert!(is_sealed(&ring, LAST));
    lose(&mut ring, is_answer);
    ring.roll_back(LAST, old);
    ring.start(LAST);
    assert!(ring.step_until(2 * SECOND, |ring| is_sealed(ring, LAST)));
    ring.release(|_| true);
    run_to(&mut ring, command, Stage::Installing);
    heal(&mut ring);
    assert!(ring.step_until(3 * PROMISE, |ring| ring.transcript(command).outcome.is_some()));
    assert!(ring.is_out(LAST), "it has installed a plan that was made from another disk");
    assert_whole(ring);
}

/// Only a spare installs the plan of a command that then dies. The next command does not reach it, and begins another era.
#[test]
fn a_spare_does_not_stay_in_an_era_that_has_come_to_nothing() {
    let mut ring = ring_of_five();
    let spare = ring.add_machine();
    ring.run_for(PROMISE);
    let command = ring.begin_recovery(spare, FORCED);
    run_to(&mut ring, command, Stage::Installing);
    lose(&mut ring, move |it| it.from == spare);
    assert!(ring.step_until(PROMISE, |ring| ring.era_of(spare) > Some(Era::FIRST)));
    ring.kill_command(command);
    assert!(ring.report(spare).is_none_or(|report| report.seats.is_empty()));
    ring.recover_via(ENTRANCE, LOSING_NOTHING);
    heal(&mut ring);
    ring.run_for(6 * PROMISE);
    assert_eq!(ring.era_of(spare), ring.era_of(ENTRANCE), "it is stranded");
    assert_eq!(read(&mut ring, spare, Span::key("a")), ["a"]);
    assert_whole(ring);
}

/// The disk looks as if it had missed the last plan, but its range has served since that plan's leap.
#[test]
fn a_recovery_from_a_disk_that_was_copied_while_sealed_leaps_again() {
    let mut ring = Scenario::calm(1, Layout::even(12, 5), Tuning::default());
    write(&mut ring, ENTRANCE, |_| Request::of([put("a", "kept")]));
    let members = ring.settle().group_of("a").machines();
    ring.run_for(PROMISE);
    members[2..].iter().for_each(|&node| ring.destroy(node));
    ring.run_for(PROMISE);
    let command = ring.begin_recovery(members[0], LOSING_RECENT_WRITES);
    assert!(ring.step_until(PROMISE, |ring| ring.report_from_disk(members[1]).unwrap().era.seal.is_some()));
    let copy = ring.copy_disk(members[1]).expect("it has a disk");
    assert!(ring.step_until(PROMISE, |ring| ring.transcript(command).outcome.is_some()));
    let Outcome::Answered(lost) = ring.call(members[0], Request::of([put("b", "lost")]), PROMISE) else {
        panic!("the ring does not serve")
    };

    // No witness is left that could object to the copy.
    let group = Topology::of(&ring).group_of("a").machines();
    let joiners = Vec::from_iter((0..5).map(|_| ring.add_machine()));
    lose(&mut ring, |it| {
        it.carries(MessageKind::WitnessMilestone) || it.carries(MessageKind::SeatInvitation)
    });
    ring.run_for(2 * SECOND);
    ring.roll_back(members[1], copy);
    let others = ring.running().into_iter().filter(|node| group.contains(node) || !joiners.contains(node));
    Vec::from_iter(others).into_iter().for_each(|node| ring.destroy(node));
    heal(&mut ring);
    ring.start(members[1]);
    ring.run_for(PROMISE);
    ring.recover_via(members[1], TRUSTING_OLD_DISKS);
    assert_eq!(read(&mut ring, members[1], Span::new("a", "z")), ["a"]);
    let given_up_at = ring.report(members[1]).expect("it runs").seats[0].given_up_at;
    assert!(given_up_at.0.cast_signed() > lost.revision, "a write is lost, but the history goes on");
}

/// A write was on three disks, of which two are lost and one is old. Only spares install the first plan, and so clear their rows
/// as witnesses.
fn recover_again_beside_an_old_disk(seed: u64, heals: bool) -> Option<era::RecoveryOutcome> {
    let mut ring = Scenario::calm(seed, Layout::even(12, 5), Tuning::default());
    ring.ignore_invariants();
    write(&mut ring, ENTRANCE, |_| Request::of([put("a", "kept")]));
    let members = ring.settle().group_of("a").machines();
    let (old, lost, unaware) = (members[0], [members[1], members[2]], [members[3], members[4]]);
    ring.run_for(PROMISE);
    let copy = ring.copy_disk(old).expect("it has a disk");
    lose(&mut ring, move |it| changes_a_view(it) || unaware.contains(&it.to) != unaware.contains(&it.from));
    write(&mut ring, old, |_| Request::of([put("b", "lost")]));
    ring.run_for(3 * PROMISE);
    lost.into_iter().for_each(|node| ring.destroy(node));
    ring.roll_back(old, copy);
    ring.run_for(SECOND);
    // The old disk does not hear the objections itself.
    let is_held_up =
        move |it: &Envelope| changes_a_view(it) || it.to == old && it.carries(MessageKind::WitnessAck);
    lose(&mut ring, is_held_up);
    ring.start(old);
    ring.run_for(PROMISE);

    let spare = ring.running().into_iter().rfind(|node| !members.contains(node)).expect("there are spares");
    let command = ring.begin_recovery(spare, TRUSTING_OLD_DISKS);
    assert!(ring.step_until(2 * PROMISE, |ring| ring.running().into_iter().all(|it| is_sealed(ring, it))));
    run_to(&mut ring, command, Stage::Installing);
    let spreads_plan = |it: &Envelope| carries_any(it, &[MessageKind::EraOrder, MessageKind::EraShare]);
    lose(&mut ring, move |it| is_held_up(it) || members.contains(&it.to) && spreads_plan(it));
    ring.run_for(2 * SECOND);
    ring.kill_command(command);
    let has_new_seat = |&node: &MachineId| {
        ring.era_of(node) > Some(Era::FIRST) && !ring.report_from_disk(node).unwrap().seats.is_empty()
    };
    let seated = Vec::from_iter(ring.running().into_iter().filter(has_new_seat));
    assert_eq!(seated.len(), 2);
    seated.into_iter().for_each(|node| ring.destroy(node));
    ring.run_for(SECOND);
    let members = [old, unaware[0], unaware[1]];
    lose(&mut ring, move |it| !heals && members.contains(&it.to) && it.carries(MessageKind::EraShare));
    ring.try_to_recover(unaware[0], LOSING_NOTHING)
}

/// Members that get the first plan during the survey finish the first recovery, whose loss has been accepted.
#[test]
fn a_second_command_declines_or_names_the_loss_while_the_first_plan_spreads() {
    for seed in 1..=10 {
        match recover_again_beside_an_old_disk(seed, true) {
            Some(era::RecoveryOutcome::Declined) => {}
            Some(era::RecoveryOutcome::Recovered { losses, .. })
                if losses.iter().any(|loss| loss.range.contains(b"b")) => {}
            other => panic!("a write is lost, but seed {seed} ends with {other:?}"),
        }
    }
}

#[test]
fn a_second_command_still_knows_that_a_disk_is_old() {
    let outcome = recover_again_beside_an_old_disk(1, false);
    assert_eq!(
        outcome,
        Some(era::RecoveryOutcome::Declined),
        "a write is lost, but it has said that nothing is"
    );
}

/// The others have forgotten it by the time it is back, and a sealed node does not gossip.
#[test]
fn a_survey_finds_a_spare_that_has_missed_the_release_of_its_seal() {
    for others_restart in [false, true] {
        let mut ring = ring_of_five();
        let spare = ring.add_machine();
        ring.run_for(PROMISE);
        let command = ring.begin_recovery(ENTRANCE, FORCED);
        run_to(&mut ring, command, Stage::Sealing);
        (2..5).for_each(|member| ring.kill(MachineId(member)));
        assert!(ring.step_until(PROMISE, |ring| ring.report_from_disk(spare).unwrap().era.seal.is_some()));
        ring.run_for(SECOND / 10);
        ring.kill(spare);
        assert!(ring.step_until(3 * PROMISE, |ring| ring.transcript(command).outcome.is_some()));
        (2..5).for_each(|member| ring.start(MachineId(member)));
        ring.run_for(60 * PROMISE);
        assert!(!is_sealed(&ring, ENTRANCE));
        for member in (0..5).map(MachineId).filter(|_| others_restart) {
            ring.kill(member);
            ring.start(member);
        }
        lose(&mut ring, move |it| it.to == spare && it.carries(MessageKind::EraShare));
        ring.start(spare);
        ring.run_for(SECOND);
        assert!(is_sealed(&ring, spare));
        ring.recover_via(ENTRANCE, LOSING_NOTHING);
        assert_eq!(read(&mut ring, spare, Span::key("a")), ["a"]);
        assert_whole(ring);
    }
}

#[test]
fn the_nodes_call_off_or_finish_a_recovery_whose_command_has_died() {
    let mut eras = Vec::new();
    for turns in (0..600).step_by(25) {
        let mut ring = Scenario::calm(turns, Layout::even(12, 5), small_and_forgetful());
        write(&mut ring, ENTRANCE, filler);
        write(&mut ring, ENTRANCE, |_| Request::of([put("a", "kept")]));
        ring.settle();
        let command = ring.begin_recovery(ENTRANCE, FORCED);
        run_to(&mut ring, command, Stage::Sealing);
        let until = ring.now() + PROMISE;
        (0..turns).for_each(|_| _ = ring.step(until));
        ring.kill_command(command);
        ring.run_for(4 * PROMISE);
        assert!(
            ring.machines()
                .into_iter()
                .all(|it| !is_sealed(&ring, it) && ring.era_of(it) == ring.latest_era())
        );
        eras.push(ring.latest_era() == Some(Era::FIRST));
        assert_whole(ring);
    }
    assert!(eras.contains(&true) && eras.contains(&false), "{eras:?}");
}

#[test]
fn a_plan_that_comes_after_its_seal_was_called_off_is_installed_by_nobody() {
    let mut ring = ring_of_five();
    let command = ring.begin_recovery(ENTRANCE, Operator { patience: 10 * PROMISE, ..FORCED });
    run_to(&mut ring, command, Stage::Sealing);
    assert!(ring.step_until(PROMISE, |ring| ring.machines().into_iter().all(|it| is_sealed(ring, it))));
    let seal = ring.report(LAST).and_then(|it| it.era.seal);
    ring.suspend_command(command, 4 * PROMISE + 5 * SECOND);
    ring.run_for(4 * PROMISE);
    write(&mut ring, LAST, |_| Request::of([put("b", "meanwhile")]));
    assert!(ring.step_until(20 * PROMISE, |ring| ring.transcript(command).outcome.is_some()));
    assert!(ring.latest_era() > seal);
    assert_eq!(read(&mut ring, ENTRANCE, Span::key("b")), ["b"]);
    assert_whole(ring);
}

#[test]
fn a_sealed_node_that_is_told_to_leave_does_not_wait_for_ever() {
    for loses_deputy in [false, true] {
        let mut ring = ring_of_five();
        let command = ring.begin_recovery(ENTRANCE, FORCED);
        assert!(ring.step_until(PROMISE, |ring| is_sealed(ring, LAST)));
        ring.kill_command(command);
        ring.destroy(ENTRANCE);
        for node in ring.running().into_iter().filter(|_| loses_deputy) {
            ring.run_for(SECOND / 10);
            ring.kill(node);
            ring.start(node);
        }
        ring.leave(LAST);
        assert!(ring.step_until(7 * PROMISE, |ring| !ring.running().contains(&LAST)));
    }
}

fn break_link(ring: &mut Scenario) {
    lose(ring, |it| [it.from, it.to].iter().all(|end| [MachineId(3), LAST].contains(end)));
}

#[test]
fn nothing_is_sealed_while_two_signers_do_not_reach_each_other() {
    let mut ring = ring_of_five();
    break_link(&mut ring);
    let outcome = ring.try_to_recover(ENTRANCE, FORCED);
    let Some(era::RecoveryOutcome::Refused(era::Obstacle::BrokenLinks(pairs))) = outcome else {
        panic!("it has ended with {outcome:?}")
    };
    let mut ends = Vec::from_iter(pairs.concat().iter().map(|peer| MachineId::at(peer.address)));
    ends.sort();
    assert_eq!((ends, ring.latest_era()), (vec![MachineId(3), LAST], Some(Era::FIRST)));
    assert_eq!(read(&mut ring, ENTRANCE, Span::key("a")), ["a"]);
}

/// Whichever of the others is the deputy, it is killed or destroyed at some step before the plan is out.
#[test]
fn a_recovery_goes_on_if_its_deputy_fails() {
    for (victim, turns) in (1..5).flat_map(|node| (0..60).step_by(5).map(move |it| (MachineId(node), it))) {
        let mut ring = ring_of_five();
        let command = ring.begin_recovery(ENTRANCE, FORCED);
        run_to(&mut ring, command, Stage::Sealing);
        let until = ring.now() + PROMISE;
        (0..turns).for_each(|_| _ = ring.step(until));
        if turns % 2 == 0 {
            ring.kill(victim)
        } else {
            ring.wipe(victim)
        }
        ring.start(victim);
        assert!(ring.step_until(3 * PROMISE, |ring| ring.transcript(command).outcome.is_some()));
        assert!(matches!(ring.transcript(command).outcome, Some(era::RecoveryOutcome::Recovered { .. })));
        assert_whole(ring);
    }
}

/// The command and all nodes lose power once those are sealed, and all but the `dark` ones boot again.
pub(super) fn cut_power_while_sealed(ring: &mut Scenario, operator: Operator, dark: &[MachineId]) {
    let nodes = ring.running();
    let command = ring.begin_recovery(nodes[0], operator);
    assert!(ring.step_until(PROMISE, |ring| nodes.iter().all(|&it| is_sealed(ring, it))));
    ring.kill_command(command);
    ring.run_for(SECOND);
    nodes.iter().for_each(|&node| ring.crash(node));
    nodes.iter().filter(|it| !dark.contains(it)).for_each(|&node| ring.start(node));
    ring.run_for(SECOND);
}

#[test]
fn the_nodes_finish_a_recovery_that_a_power_cut_has_ended() {
    for (seed, lost, operator) in
        (1..=4).flat_map(|seed| [(seed, 0, FORCED), (seed, 3, LOSING_RECENT_WRITES)])
    {
        let mut ring = seeded_ring_of_five(seed);
        ring.run_for(PROMISE);
        (0..lost).for_each(|index| ring.destroy(MachineId(2 + index)));
        (0..lost).for_each(|_| _ = ring.add_machine());
        ring.run_for(PROMISE);
        cut_power_while_sealed(&mut ring, operator, &[]);
        let has_gone_on = |ring: &Scenario| ring.running().into_iter().all(|it| !is_sealed(ring, it));
        assert!(ring.step_until(12 * PROMISE, has_gone_on), "the ring stays paused");
        ring.run_for(PROMISE);
        assert_whole(ring);
    }
}

/// An open bug: the dark node may have the plan, and nobody has agreed to put it out.
#[test]
#[should_panic(expected = "the ring stays paused")]
fn a_ring_goes_on_although_a_power_cut_has_ended_its_recovery_and_one_node() {
    let mut ring = ring_of_five();
    cut_power_while_sealed(&mut ring, FORCED, &[LAST]);
    assert!(ring.step_until(18 * PROMISE, |ring| !is_sealed(ring, ENTRANCE)), "the ring stays paused");
}

/// So to call the seal off would not spare the operator the command.
#[test]
fn that_ring_would_wait_without_a_recovery_too() {
    let mut ring = ring_of_five();
    ring.running().into_iter().for_each(|node| ring.crash(node));
    (0..LAST.0).for_each(|node| ring.start(MachineId(node)));
    ring.run_for(18 * PROMISE);
    assert_eq!(ring.call(ENTRANCE, Request::of([get("a")]), PROMISE), Outcome::Refused);
}

/// The arbiter and one more have installed the plan. The arbiter comes back from before that, and the other stays dark at first.
#[test]
fn they_do_not_call_off_a_seal_whose_plan_a_dark_node_has() {
    let mut ring = ring_of_five();
    let command = ring.begin_recovery(ENTRANCE, FORCED);
    assert!(ring.step_until(PROMISE, |ring| ring.machines().into_iter().all(|it| is_sealed(ring, it))));
    ring.run_for(SECOND / 50);
    let before = ring.copy_disk(ENTRANCE).expect("it has a disk");
    run_to(&mut ring, command, Stage::Installing);
    lose(&mut ring, |it| ![ENTRANCE, LAST].contains(&it.to));
    assert!(ring.step_until(PROMISE, |ring| ring.era_of(LAST) > Some(Era::FIRST)));
    ring.kill_command(command);
    ring.running().into_iter().for_each(|node| ring.crash(node));
    ring.roll_back(ENTRANCE, before);
    ring.run_for(SECOND);
    heal(&mut ring);
    (0..LAST.0).for_each(|node| ring.start(MachineId(node)));
    ring.run_for(12 * PROMISE);
    ring.start(LAST);
    ring.run_for(12 * PROMISE);
    assert!(ring.machines().into_iter().all(|it| !ring.is_out(it)), "signers are put out");
    assert_whole(ring);
}

#[test]
fn they_put_out_no_node_that_the_operator_has_not_given_up() {
    let mut ring = ring_of_five();
    cut_power_while_sealed(&mut ring, FORCED, &[LAST]);
    assert!(!ring.step_until(18 * PROMISE, |ring| !is_sealed(ring, ENTRANCE)));
    ring.start(LAST);
    ring.run_for(12 * PROMISE);
    assert!(!ring.is_out(LAST));
    assert_whole(ring);
}

#[test]
fn the_nodes_call_off_a_recovery_whose_arbiter_has_died_with_its_command() {
    let mut ring = ring_of_five();
    let command = ring.begin_recovery(ENTRANCE, FORCED);
    assert!(ring.step_until(PROMISE, |ring| ring.machines().into_iter().all(|it| is_sealed(ring, it))));
    ring.kill_command(command);
    ring.destroy(ENTRANCE);
    assert!(ring.step_until(12 * PROMISE, |ring| !is_sealed(ring, LAST)), "the ring stays paused");
}

#[test]
fn a_range_serves_although_links_between_its_members_break_during_a_recovery() {
    let mut ring = ring_of_five();
    let command = ring.begin_recovery(ENTRANCE, FORCED);
    run_to(&mut ring, command, Stage::Sealing);
    lose(&mut ring, |it| it.from != ENTRANCE && it.to != ENTRANCE && it.from.0 % 2 != it.to.0 % 2);
    run_to(&mut ring, command, Stage::Merging);
    assert_eq!(read(&mut ring, ENTRANCE, Span::key("a")), ["a"]);
    ring.run_for(PROMISE);
    heal(&mut ring);
    assert_eq!(read(&mut ring, ENTRANCE, Span::key("a")), ["a"]);
    ring.readmit();
    ring.settle();
    ring.assert_equal_copies();
    ring.run_for(PROMISE);
    let detoured = ring.events().get(Event::Detoured);
    assert!(detoured > 0);
    ring.run_for(PROMISE);
    assert_eq!(ring.events().get(Event::Detoured), detoured, "the detours outlast the broken links");
    assert_whole(ring);
}
