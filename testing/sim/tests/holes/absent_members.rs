//! One of five members is away, and no other node can take its seat.

use std::cell::RefCell;

use torc_checker::{Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, RequestKind};
use torc_sim::scenes::groups_apart;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

use crate::packets::spreads_writes;

const ABSENT: MachineId = MachineId(4);

fn long_after_a_delete() -> Scenario {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), small_and_forgetful());
    ring.settle();
    ring.kill(ABSENT);
    write(&mut ring, MachineId(0), |attempt| Request::of([put("k", attempt.to_string())]));
    write(&mut ring, MachineId(0), |_| Request::of([Step::Delete(Span::key("k"))]));
    ring.run_for(30 * PROMISE);
    ring
}

fn has_collected(ring: &Scenario) -> bool {
    [Event::TombstonesCollected, Event::DecisionsForgotten].iter().all(|&event| ring.events().get(event) > 0)
}

#[test]
fn garbage_is_collected_while_a_member_is_away_and_there_is_no_spare() {
    assert!(has_collected(&long_after_a_delete()), "tombstones and records pile up");
}

#[test]
fn garbage_is_collected_once_the_member_is_back_or_a_node_has_joined() {
    for comes_back in [true, false] {
        let mut ring = long_after_a_delete();
        if comes_back {
            ring.start(ABSENT);
        } else {
            ring.add_machine();
        }
        assert!(ring.step_until(12 * PROMISE, has_collected));
    }
}

/// The absent members have `gone`, which is then deleted and collected. They have missed `kept`.
fn collected_without(absent: &[MachineId], go_away: impl Fn(&mut Scenario, MachineId)) -> Scenario {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), small_and_forgetful());
    ring.settle();
    write(&mut ring, MachineId(0), |attempt| Request::of([put("gone", format!("gone {attempt}"))]));
    ring.run_for(PROMISE);
    absent.iter().for_each(|&member| go_away(&mut ring, member));
    write(&mut ring, MachineId(0), |_| Request::of([Step::Delete(Span::key("gone"))]));
    write(&mut ring, MachineId(0), |attempt| Request::of([put("kept", attempt.to_string())]));
    assert!(ring.step_until(12 * PROMISE, has_collected), "tombstones and records pile up");
    ring.run_for(PROMISE);
    ring
}

fn demand_the_right_keys(ring: &mut Scenario, via: MachineId) {
    assert_eq!(read(ring, via, Span::new("a", "z")), ["kept"]);
    write(ring, via, |attempt| Request::of([put("kept", format!("through {via:?} {attempt}"))]));
    ring.judge().unwrap();
}

/// The seat has no past, so the member counts towards the majority that it catches up from.
#[test]
fn members_whose_seats_were_vacated_make_a_majority_as_soon_as_they_are_back() {
    for absent in [&[ABSENT][..], &[ABSENT, MachineId(3)]] {
        let mut ring = collected_without(absent, |ring, member| ring.kill(member));
        ring.destroy(MachineId(0));
        ring.destroy(MachineId(1));
        absent.iter().for_each(|&member| ring.start(member));
        demand_the_right_keys(&mut ring, ABSENT);
    }
}

/// It has been a voter of its old view all along.
#[test]
fn a_member_that_was_only_cut_off_brings_no_deleted_key_back() {
    let mut ring = collected_without(&[ABSENT], |ring, member| {
        lose(ring, move |it| it.from == member || it.to == member)
    });
    ring.destroy(MachineId(0));
    ring.destroy(MachineId(1));
    heal(&mut ring);
    demand_the_right_keys(&mut ring, ABSENT);
}

#[test]
fn a_vacant_seat_outlasts_a_power_cut() {
    let mut ring = collected_without(&[ABSENT, MachineId(3)], |ring, member| ring.crash(member));
    (0..3).for_each(|member| ring.crash(MachineId(member)));
    (0..5).for_each(|member| ring.start(MachineId(member)));
    ring.settle();
    demand_the_right_keys(&mut ring, ABSENT);
}

#[test]
fn a_node_that_joins_takes_a_vacant_seat() {
    let mut ring = collected_without(&[ABSENT], |ring, member| ring.destroy(member));
    let newcomer = ring.add_machine();
    ring.settle();
    ring.destroy(MachineId(0));
    ring.destroy(MachineId(1));
    demand_the_right_keys(&mut ring, newcomer);
}

/// Only the absent member and two that are about to be lost have the write, and the other two cannot fetch it.
#[test]
fn no_seat_is_vacated_before_the_others_have_what_it_was_counted_on_for() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), small_and_forgetful());
    ring.settle();
    lose(&mut ring, |it| [MachineId(2), MachineId(3)].contains(&it.to) && spreads_writes(it));
    write(&mut ring, MachineId(0), |attempt| Request::of([put("kept", attempt.to_string())]));
    ring.run_for(SECOND);
    ring.kill(ABSENT);
    ring.run_for(12 * PROMISE);
    assert_eq!(ring.events().get(Event::DecisionsForgotten), 0, "the seat has been vacated");
    ring.destroy(MachineId(0));
    ring.destroy(MachineId(1));
    heal(&mut ring);
    ring.start(ABSENT);
    demand_the_right_keys(&mut ring, ABSENT);
}

/// Otherwise `torc status` would call for a person for as long as the copy takes.
#[test]
fn a_member_that_is_copying_for_a_vacated_seat_reports_that_it_needs_no_help() {
    let mut ring = collected_without(&[ABSENT], |ring, member| ring.kill(member));
    (0..2).for_each(|member| ring.destroy(MachineId(member)));
    lose(&mut ring, |it| it.to != ABSENT && it.carries(RequestKind::Pull));
    ring.start(ABSENT);
    ring.run_for(PROMISE);
    let seats = ring.report(ABSENT).unwrap().seats;
    assert!(seats.iter().all(|seat| !seat.voting && seat.vacated && seat.trusted), "{seats:?}");
}

#[test]
fn three_disks_lose_nothing_although_two_are_of_vacant_seats() {
    let mut ring = collected_without(&[ABSENT, MachineId(3)], |ring, member| ring.crash(member));
    ring.crash(MachineId(2));
    (0..2).for_each(|member| ring.destroy(MachineId(member)));
    (2..5).for_each(|member| ring.start(MachineId(member)));
    ring.run_for(PROMISE);
    ring.recover(LOSING_NOTHING);
    ring.run_for(PROMISE);
    demand_the_right_keys(&mut ring, ABSENT);
}

/// Four of the five disks have the deleted key, and lack the other.
#[test]
fn two_old_disks_beside_two_vacant_seats_bring_no_deleted_key_back() {
    let old_disks = RefCell::new(Vec::new());
    let mut ring = collected_without(&[ABSENT, MachineId(3)], |ring, member| {
        old_disks.replace([0, 1].map(|member| ring.copy_disk(MachineId(member)).unwrap()).to_vec());
        ring.crash(member);
    });
    (0..3).for_each(|member| ring.crash(MachineId(member)));
    (0..).zip(old_disks.take()).for_each(|(member, disk)| ring.roll_back(MachineId(member), disk));
    (0..5).for_each(|member| ring.start(MachineId(member)));
    ring.settle();
    ring.destroy(MachineId(2));
    demand_the_right_keys(&mut ring, ABSENT);
}

#[test]
fn a_seat_still_has_no_past_if_its_member_is_replaced_before_it_has_caught_up() {
    let mut ring = collected_without(&[ABSENT], |ring, member| ring.kill(member));
    lose(&mut ring, |it| it.carries(RequestKind::SourceStatus));
    ring.start(ABSENT);
    run_until(&mut ring, Event::ViewChosen);
    ring.run_for(SECOND);
    ring.kill(ABSENT);
    let newcomer = ring.add_machine();
    let is_seated = |ring: &Scenario| Topology::of(ring).group_of("kept").machines().contains(&newcomer);
    assert!(ring.step_until(6 * PROMISE, is_seated));
    ring.start(ABSENT);
    ring.run_for(SECOND / 10);
    ring.destroy(MachineId(0));
    ring.destroy(MachineId(1));
    heal(&mut ring);
    demand_the_right_keys(&mut ring, newcomer);
}

/// The steward suspends the member, which the others let vote again at once.
#[test]
fn a_member_that_only_the_steward_cannot_hear_is_not_suspended_over_and_over() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), small_and_forgetful());
    let members = ring.settle().group_of("k").machines();
    let ends = [members[0], members[4]];
    lose(&mut ring, move |it| it.from != it.to && ends.contains(&it.from) && ends.contains(&it.to));
    write(&mut ring, members[1], |attempt| Request::of([put("k", attempt.to_string())]));
    let before = ring.events().get(Event::ViewChosen);
    ring.run_for(12 * PROMISE);
    let views = ring.events().get(Event::ViewChosen) - before;
    assert!(views <= 8, "{views} views have been chosen in two minutes");
}

/// Heartbeats for another view do not count, so a member can seem to send none while views change quickly.
#[test]
fn a_member_that_is_heard_keeps_its_vote_although_its_heartbeats_are_missed() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), small_and_forgetful());
    let members = ring.settle().group_of("k").machines();
    let quiet = members[4];
    lose(&mut ring, move |it| it.from == quiet && it.to != quiet && it.carries(MessageKind::Heartbeats));
    let before = ring.events().get(Event::ViewChosen);
    for second in 0..120 {
        write(&mut ring, quiet, |attempt| Request::of([put("k", format!("{second} {attempt}"))]));
        ring.run_for(SECOND);
        assert_eq!(ring.events().get(Event::ViewChosen), before, "it is suspended after {second} s");
    }
    members[..2].iter().for_each(|&member| ring.crash(member));
    write(&mut ring, quiet, |attempt| Request::of([put("k", format!("last {attempt}"))]));
    ring.judge().unwrap();
}

/// The member falls silent at some moment of a commit, and is back at some step of losing its seat's past.
#[test]
fn a_member_may_return_at_any_step_with_a_commit_that_it_left_half_done() {
    for round in 0..24 {
        let mut ring = Scenario::calm(round.into(), Layout::even(5, 5), small_and_forgetful());
        write(&mut ring, MachineId(0), filler);
        ring.run_for(PROMISE);
        ring.settle();
        lose(&mut ring, |it| [MachineId(2), MachineId(3)].contains(&it.to) && it.from == ABSENT);
        ring.submit(ABSENT, 1, Request::of([put("a", "one half"), put("z", "the other")]), PROMISE);
        ring.run_for(SECOND / 1000 * (1 + round % 6));
        lose(&mut ring, |it| it.from == ABSENT || it.to == ABSENT);
        run_until(&mut ring, Event::ViewChosen);
        match round / 6 {
            0 => {}
            1 => ring.run_for(SECOND),
            2 => run_until(&mut ring, Event::SeatVacated),
            _ => ring.run_for(2 * PROMISE),
        }
        (0..2).for_each(|member| ring.destroy(MachineId(member)));
        heal(&mut ring);
        let [a, z] = ["a", "z"].map(|key| read(&mut ring, ABSENT, Span::key(key)).len());
        assert_eq!(a, z, "half of the commit shows in round {round}");
        ring.judge().unwrap();
    }
}

/// Otherwise `torc recover` would count the successor's empty disk, and say that nothing is lost.
#[test]
fn the_successor_of_a_member_that_has_voted_again_does_not_report_a_vacated_seat() {
    let mut ring = collected_without(&[ABSENT], |ring, member| ring.kill(member));
    ring.start(ABSENT);
    ring.settle();
    write(&mut ring, ABSENT, |attempt| Request::of([put("kept", format!("again {attempt}"))]));
    lose(&mut ring, |it| it.carries(RequestKind::SourceStatus));
    ring.destroy(ABSENT);
    let newcomer = ring.add_machine();
    let is_seated = |ring: &Scenario| Topology::of(ring).group_of("kept").machines().contains(&newcomer);
    assert!(ring.step_until(6 * PROMISE, is_seated));
    ring.run_for(SECOND);
    let seats = ring.report(newcomer).unwrap().seats;
    assert!(!seats.is_empty() && seats.iter().all(|seat| !seat.vacated), "{seats:?}");
}

/// Whether the tombstone of a key that is deleted now goes within three times the wait for an absent member.
fn collects_a_tombstone(ring: &mut Scenario, via: MachineId) -> bool {
    write(ring, via, |attempt| Request::of([put("a", attempt.to_string())]));
    write(ring, via, |_| Request::of([Step::Delete(Span::key("a"))]));
    ring.step_until(15 * PROMISE, has_collected)
}

/// An open bug: a thin seat holds up tombstones, and no other is vacated beside it. Its copy takes five minutes here.
#[test]
#[should_panic(expected = "the garbage waits for the copy")]
fn garbage_is_collected_while_a_member_is_away_and_another_seat_is_thin() {
    let tuning = Tuning {
        history: 4 * SECOND,
        max_lateness: 2 * SECOND,
        copy_bandwidth: 2000,
        chunk_bytes: 4 << 10,
        sample_bytes: 1 << 10,
        ..Tuning::default()
    };
    let mut ring = Scenario::calm(1, Layout::even(6, 5), tuning);
    let members = ring.settle().group_of("a").machines();
    for batch in 0..12 {
        let row = |attempt, n| put(&format!("m{batch}/{n}"), format!("{attempt} {batch} {n:01000}"));
        write(&mut ring, members[0], |attempt| Request::of((0..50).map(|n| row(attempt, n))));
    }
    ring.run_for(3 * PROMISE);
    ring.destroy(members[4]);
    run_until(&mut ring, Event::ThinSeated);
    ring.run_for(PROMISE);
    ring.kill(members[3]);
    let is_in_time = collects_a_tombstone(&mut ring, members[0]);
    assert_eq!(Topology::of(&ring).group_of("a").thin_machines().len(), 1, "the copy should be under way");
    assert!(ring.step_until(90 * PROMISE, has_collected), "it is not even collected afterwards");
    assert!(is_in_time, "the garbage waits for the copy");
}

/// An open bug: only the lost range knows how the commits have ended. Their intents hold up tombstones and the vacancy.
#[test]
#[should_panic(expected = "the garbage waits for the lost range")]
fn garbage_is_collected_while_a_member_is_away_and_a_commit_is_in_doubt() {
    let tuning = Tuning { min_segment_bytes: 256, max_direct_writes: 0, ..small_and_forgetful() };
    let (mut ring, [healthy, _], coordinator) = groups_apart(1, tuning);
    read(&mut ring, coordinator, Span::new("a", "zz"));
    lose(&mut ring, |it| it.carries(RequestKind::AcceptVotes));
    // The coordinator draws each anchor, and one in the lost range is enough.
    for client in 1..=12 {
        let halves = ["a", "z"].map(|side| put(&format!("{side}{client}"), format!("{side} {client}")));
        ring.submit(coordinator, client, Request::of(halves), PROMISE);
    }
    ring.run_for(SECOND / 3);
    let others = ring.running().into_iter().filter(|node| !healthy[..2].contains(node));
    others.for_each(|node| ring.kill(node));
    heal(&mut ring);
    assert!(collects_a_tombstone(&mut ring, healthy[0]), "the garbage waits for the lost range");
}
