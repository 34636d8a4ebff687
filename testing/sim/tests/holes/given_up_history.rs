//! What was read from a group that an operator has given up must not be continued from the group that is left.

use torc_checker::{Outcome, Read, Request, Revision, Span, Step};
use torc_protocol::api::LEAP;
use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::config::Tuning;
use torc_protocol::era::RecoveryOutcome;
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

const SURVIVOR: MachineId = MachineId(0);
const MAJORITY: MachineId = MachineId(2);

/// The first two nodes miss a write, whose revision is given.
fn write_to_majority(miss: impl FnOnce(&mut Scenario)) -> (Scenario, Revision) {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    ring.settle();
    miss(&mut ring);
    let Outcome::Answered(answer) = ring.call(MachineId(4), Request::of([put("k", "lost")]), PROMISE) else {
        panic!("the majority does not serve")
    };
    (ring, answer.revision)
}

fn cut_off(ring: &mut Scenario) {
    lose(ring, |envelope| (envelope.from.0 < 2) != (envelope.to.0 < 2));
}

fn give_up(ring: &mut Scenario, first: usize, meanwhile: impl FnOnce(&mut Scenario)) {
    let doomed = ring.machines().split_off(first);
    doomed.iter().for_each(|&node| ring.destroy(node));
    ring.run_for(SECOND);
    heal(ring);
    meanwhile(ring);
    doomed.iter().for_each(|_| _ = ring.add_machine());
    ring.run_for(PROMISE);
    ring.recover(if first > 2 { LOSING_NOTHING } else { LOSING_RECENT_WRITES });
    ring.settle();
}

fn can_follow(ring: &mut Scenario, after: Revision) -> bool {
    let topic = Topic { range: KeyRange::new("a", "z"), with_previous: false, with_ranges: false };
    let position = FollowFrom::PromptlyAfter(Timestamp(after.cast_unsigned()));
    ring.follow_unrecorded(SURVIVOR, Follow { topic, position }, PROMISE);
    ring.run_for(PROMISE);
    ring.next_progress().is_some()
}

fn read_at(ring: &mut Scenario, revision: Option<Revision>) -> Option<Revision> {
    let read = Request::of([Step::Read(Read { revision, ..Read::of(Span::new("a", "z")) })]);
    let Outcome::Answered(answer) = ring.call(SURVIVOR, read, PROMISE) else { return None };
    Some(answer.revision)
}

#[test]
fn no_watch_and_no_paged_read_goes_on_from_a_majority_that_was_given_up() {
    let (mut ring, written) = write_to_majority(cut_off);
    give_up(&mut ring, 2, |_| {});
    assert_eq!(read(&mut ring, SURVIVOR, Span::key("k")).len(), 0);
    assert!(!can_follow(&mut ring, written), "a watcher goes on with a write that the ring lacks");
    assert_eq!(read_at(&mut ring, Some(written)), None, "a revision reads differently the second time");

    let present = read_at(&mut ring, None).unwrap();
    assert!(can_follow(&mut ring, present) && read_at(&mut ring, Some(present)).is_some());
}

/// A limit: for all that the survivors know, they have missed a write, as in the test above
/// (`journal/bugs/history-after-a-recovery.md`).
#[test]
#[should_panic(expected = "a recent revision has been compacted")]
fn a_revision_that_only_the_lost_majority_has_served_outlasts_the_recovery() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    write(&mut ring, SURVIVOR, |_| Request::of([put("k", "kept")]));
    ring.settle();
    cut_off(&mut ring);
    ring.run_for(PROMISE);
    let listing = Request::of([Step::Read(Read::of(Span::new("a", "z")))]);
    let Outcome::Answered(served) = ring.call(MAJORITY, listing, PROMISE) else {
        panic!("it does not serve")
    };
    give_up(&mut ring, 2, |_| {});
    assert!(read_at(&mut ring, Some(served.revision)).is_some(), "a recent revision has been compacted");
}

#[test]
fn a_held_revision_outlasts_a_recovery_that_may_lose_writes() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    write(&mut ring, SURVIVOR, |_| Request::of([put("k", "kept")]));
    let held = read_at(&mut ring, None).expect("the ring serves");
    ring.hold(SURVIVOR, held);
    ring.run_for(PROMISE);
    give_up(&mut ring, 2, |_| {});
    assert_eq!(read(&mut ring, SURVIVOR, Span::key("k")).len(), 1);
    assert!(read_at(&mut ring, Some(held)).is_some(), "a held revision has been compacted");
    ring.judge().unwrap();
}

/// The survivors of each later recovery have resolved that revision.
#[test]
fn no_later_recovery_brings_back_a_revision_that_was_given_up() {
    let (mut ring, written) = write_to_majority(cut_off);
    for recoveries in 1..=10 {
        ring.hold(SURVIVOR, written);
        give_up(&mut ring, 2, |_| {});
        assert_eq!(read_at(&mut ring, Some(written)), None, "it is read after {recoveries} recoveries");
    }
}

#[test]
fn a_recovery_that_loses_nothing_keeps_the_history() {
    let (mut ring, written) = write_to_majority(cut_off);
    give_up(&mut ring, 3, |ring| {
        let survivors = ring.running();
        survivors.iter().for_each(|&node| ring.crash(node));
        survivors.iter().for_each(|&node| ring.start(node));
    });
    assert_eq!(read(&mut ring, SURVIVOR, Span::key("k")).len(), 1);
    assert!(can_follow(&mut ring, written) && read_at(&mut ring, Some(written)).is_some());
}

fn kill_for_a_minute(ring: &mut Scenario) {
    (0..2).for_each(|node| ring.kill(MachineId(node)));
    ring.run_for(6 * PROMISE);
}

fn start_again(ring: &mut Scenario) {
    (0..2).for_each(|node| ring.start(MachineId(node)));
}

/// The survivors have been down, so the ring's time goes back. It must not pass the watcher's revision a second time.
#[test]
fn no_watch_goes_on_from_a_revision_that_the_survivors_had_not_reached() {
    let (mut ring, written) = write_to_majority(kill_for_a_minute);
    give_up(&mut ring, 2, start_again);
    ring.run_for(6 * PROMISE);
    assert!(!can_follow(&mut ring, written), "a watcher goes on with a write that the ring lacks");
}

#[test]
fn no_watch_goes_on_although_the_survivors_were_down_and_the_wall_clocks_are_behind() {
    let (mut ring, written) = write_to_majority(kill_for_a_minute);
    give_up(&mut ring, 2, start_again_with_slow_clocks);
    ring.run_for(6 * PROMISE);
    assert!(!can_follow(&mut ring, written), "a watcher goes on with a write that the ring lacks");
    assert_eq!(read_at(&mut ring, Some(written)), None, "a revision reads differently the second time");
}

/// These outnumber the machines that are added later.
fn start_again_with_slow_clocks(ring: &mut Scenario) {
    start_again(ring);
    (0..3).for_each(|_| _ = ring.add_machine());
    ring.machines().into_iter().for_each(|node| ring.set_wall_clock(node, -3600));
}

#[test]
fn the_rings_time_leaps_only_once_for_many_segments() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), small_and_forgetful());
    write(&mut ring, SURVIVOR, filler);
    assert!(ring.settle().groups.len() > 1);
    let lead = |ring: &mut Scenario| read_at(ring, None).unwrap() - ring.now().as_micros() as Revision;
    let before = lead(&mut ring);
    kill_for_a_minute(&mut ring);
    give_up(&mut ring, 2, start_again);
    let leap = ring.era_of(SURVIVOR).expect("it is in the ring").leap();
    let gained = lead(&mut ring) - before - leap.as_micros() as Revision;
    assert!(
        gained.unsigned_abs() < 5_000_000,
        "the ring's time is {gained} µs more than a leap ahead of the wall clocks"
    );
}

fn serve_beyond_recovery(meanwhile: impl FnOnce(&mut Scenario)) {
    let (mut ring, _) = write_to_majority(cut_off);
    let majority = ring.machines().split_off(2);
    let side = majority.clone();
    lose(&mut ring, move |it| side.contains(&it.from) != side.contains(&it.to));
    majority.iter().for_each(|_| _ = ring.add_machine());
    ring.run_for(PROMISE);
    ring.recover(LOSING_RECENT_WRITES);
    ring.run_for(PROMISE);
    meanwhile(&mut ring);
    let Outcome::Answered(answer) = ring.call(MAJORITY, Request::of([put("k", "later")]), PROMISE) else {
        panic!("the majority does not serve")
    };
    majority.iter().for_each(|&node| ring.destroy(node));
    ring.run_for(PROMISE);
    assert_eq!(read(&mut ring, SURVIVOR, Span::key("k")).len(), 0);
    assert!(!can_follow(&mut ring, answer.revision), "a watcher goes on with a write that the ring lacks");
}

#[test]
fn no_watch_goes_on_from_a_majority_that_has_served_beyond_its_recovery() {
    serve_beyond_recovery(|_| {});
}

#[test]
fn no_watch_goes_on_from_a_majority_whose_time_has_leapt_as_well() {
    serve_beyond_recovery(|ring| {
        ring.force_clock(MAJORITY, LEAP);
        ring.run_for(SECOND);
    });
}

/// A limit: by a rare chance the two groups give out the same revisions, and a watcher sends nothing else.
#[test]
#[should_panic(expected = "a watcher goes on with a write that the ring lacks")]
fn no_watch_goes_on_from_a_majority_whose_time_has_leapt_just_as_far() {
    serve_beyond_recovery(|ring| {
        let leap = ring.era_of(SURVIVOR).expect("it is in the ring").leap();
        ring.force_clock(MAJORITY, leap);
        ring.run_for(SECOND);
    });
}

#[test]
fn a_later_recovery_does_not_list_the_losses_of_a_finished_one() {
    let (mut ring, _) = write_to_majority(cut_off);
    give_up(&mut ring, 2, |_| {});
    let outcome = ring.try_to_recover(SURVIVOR, Operator { even_if_healthy: true, ..LOSING_NOTHING });
    assert!(
        matches!(&outcome, Some(RecoveryOutcome::Recovered { losses, .. }) if losses.is_empty()),
        "{outcome:?}"
    );
}

/// Nodes of two releases that share no wire version drop each other's packets. Gives the old nodes, which run again.
fn recover_without_an_old_release() -> (Scenario, Vec<MachineId>) {
    let (mut ring, _) = write_to_majority(|ring| {
        lose(ring, |it| (2..5).contains(&it.from.0) != (2..5).contains(&it.to.0));
    });
    let old = ring.machines().split_off(2);
    old.iter().for_each(|&node| ring.kill(node));
    old.iter().for_each(|_| _ = ring.add_machine());
    ring.run_for(PROMISE);
    ring.recover(LOSING_RECENT_WRITES);
    old.iter().for_each(|&node| ring.start(node));
    ring.run_for(3 * PROMISE);
    (ring, old)
}

fn assert_majority_refuses(ring: &mut Scenario) {
    let outcome = ring.call(MAJORITY, Request::of([put("k", "later")]), PROMISE);
    assert!(!matches!(outcome, Outcome::Answered(_)), "a node that is out has acknowledged a write");
}

/// A limit of the binaries before wire version 19, which read no era in a hello (`journal/bugs/old-binaries-after-a-recovery.md`).
#[test]
#[should_panic(expected = "a node that is out has acknowledged a write")]
fn nodes_that_are_out_stop_although_they_understand_no_packet_of_the_ring() {
    assert_majority_refuses(&mut recover_without_an_old_release().0);
}

#[test]
fn nodes_that_are_out_stop_for_good_once_they_have_heard_a_hello_of_the_ring() {
    let (mut ring, old) = recover_without_an_old_release();
    for &node in &old {
        ring.say_hello(node, SURVIVOR);
        ring.say_hello(SURVIVOR, node);
    }
    ring.run_for(SECOND);
    assert!(old.iter().all(|&node| ring.is_out(node)) && !ring.is_out(SURVIVOR));
    old.iter().for_each(|&node| ring.start(node));
    ring.run_for(3 * PROMISE);
    assert_majority_refuses(&mut ring);
}

/// The side that is to lose may be recovered only to save its writes.
#[test]
fn a_hello_from_the_other_side_of_two_recoveries_stops_nobody() {
    let (mut ring, _) = recover_without_an_old_release();
    ring.recover_via(MAJORITY, Operator { even_if_healthy: true, ..LOSING_NOTHING });
    assert_ne!(ring.era_of(SURVIVOR), ring.era_of(MAJORITY));
    ring.say_hello(SURVIVOR, MAJORITY);
    ring.say_hello(MAJORITY, SURVIVOR);
    ring.run_for(SECOND);
    assert!(!ring.is_out(SURVIVOR) && !ring.is_out(MAJORITY));
}
