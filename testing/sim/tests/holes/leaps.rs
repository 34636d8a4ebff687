//! A recovery that gives writes up makes the ring's time leap. The other segments must not suffer from that.

use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Revision, Span, Step};
use torc_protocol::api::{HOLD_LASTS, LEAP};
use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::config::Tuning;
use torc_protocol::era::Stage;
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, World};

const DECADE: i64 = 10 * 365 * 24 * 3600;

fn divided(history: Duration) -> Scenario {
    let mut ring = Scenario::calm(1, Layout::even(9, 5), Tuning { history, ..small_and_forgetful() });
    write(&mut ring, MachineId(0), filler);
    ring.run_for(6 * PROMISE);
    ring
}

/// A ring in which one segment has lost three of its members, and that of the key `m31` has not.
struct Damaged {
    ring: Scenario,
    /// That key has been overwritten since.
    revision: Revision,
}

impl Damaged {
    fn with(history: Duration, wall_offset_secs: i64) -> Self {
        Self::of(divided(history), wall_offset_secs)
    }

    fn of(mut ring: Scenario, wall_offset_secs: i64) -> Self {
        let topology = ring.settle();
        let (first, last) = (topology.group_of("m00").machines(), topology.group_of("m31").machines());
        let mut doomed = first;
        doomed.sort_by_key(|node| last.contains(node));
        doomed.truncate(3);
        assert!(doomed.iter().any(|node| !last.contains(node)), "the groups are the same");
        ring.machines().into_iter().for_each(|node| ring.set_wall_clock(node, wall_offset_secs));
        let Outcome::Answered(answer) = ring.call(MachineId(0), Request::of([get("m31")]), PROMISE) else {
            panic!("the ring does not serve")
        };
        write(&mut ring, MachineId(0), |_| Request::of([put("m31", "later")]));
        doomed.iter().for_each(|&node| ring.destroy(node));
        ring.run_for(PROMISE);
        Self { ring, revision: answer.revision }
    }

    fn recover(&mut self) {
        self.ring.recover(LOSING_RECENT_WRITES);
        self.ring.settle();
        assert!(!self.can_read("m00"), "nothing was given up");
    }

    fn can_read(&mut self, key: &str) -> bool {
        let read = Step::Read(Read { revision: Some(self.revision), ..Read::of(Span::key(key)) });
        self.ring.running().into_iter().all(|via| {
            matches!(self.ring.call(via, Request::of([read.clone()]), PROMISE), Outcome::Answered(_))
        })
    }

    fn assert_has_history(&mut self) {
        assert!(self.can_read("m31"), "a healthy segment has lost its history");
        assert!(self.can_follow(), "a watch of a healthy segment cannot go on");
    }

    fn can_follow(&mut self) -> bool {
        let topic = Topic { range: KeyRange::new("m31", "z"), with_previous: true, with_ranges: false };
        let position = FollowFrom::PromptlyAfter(Timestamp(self.revision.cast_unsigned()));
        let via = self.ring.running()[0];
        self.ring.follow_unrecorded(via, Follow { topic, position }, PROMISE);
        self.ring.run_for(PROMISE);
        self.ring.next_progress().is_some()
    }
}

#[test]
fn a_healthy_segment_keeps_its_history_whatever_the_wall_clocks_show() {
    for wall_offset_secs in [-DECADE, 0, 100, DECADE] {
        let mut damaged = Damaged::with(30 * PROMISE, wall_offset_secs);
        damaged.recover();
        damaged.ring.run_for(12 * PROMISE);
        damaged.assert_has_history();
        damaged.ring.run_for(30 * PROMISE);
        assert!(!damaged.can_read("m31"), "the history never ends");
    }
}

#[test]
fn a_watch_of_a_healthy_segment_gets_across_a_leap() {
    let mut damaged = Damaged::with(30 * PROMISE, 0);
    damaged.recover();
    let Damaged { mut ring, revision } = damaged;
    let (via, mut after) = (ring.running()[0], Timestamp(revision.cast_unsigned()));
    write(&mut ring, via, |_| Request::of([put("m31", "latest")]));
    let present = ring.report(via).expect("it runs").clock;
    while after < present {
        let topic = Topic { range: KeyRange::new("m31", "z"), with_previous: false, with_ranges: false };
        ring.follow_unrecorded(via, Follow { topic, position: FollowFrom::PromptlyAfter(after) }, PROMISE);
        ring.run_for(SECOND);
        (_, after) = ring.next_progress().expect("the watch has been cancelled");
    }
}

/// The other side of a partition has lost this segment's majority, and has been recovered with a leap of another length.
#[test]
fn a_healthy_segment_answers_for_no_revision_that_its_ring_has_skipped() {
    let mut damaged = Damaged::with(30 * PROMISE, 0);
    damaged.recover();
    damaged.assert_has_history();
    let present = damaged.ring.report(damaged.ring.running()[0]).expect("it runs").clock;
    for foreign in [Timestamp(damaged.revision.cast_unsigned()) + LEAP, present - Duration::from_hours(1)] {
        damaged.revision = foreign.0.cast_signed();
        assert!(!damaged.can_follow(), "a watcher goes on from the other side's revision");
        assert!(!damaged.can_read("m31"), "a paged read goes on at the other side's revision");
    }
}

#[test]
fn a_hold_of_a_healthy_segment_outlasts_a_leap() {
    let mut damaged = Damaged::with(3 * PROMISE, DECADE);
    let via = damaged.ring.running()[0];
    damaged.ring.hold(via, damaged.revision);
    damaged.recover();
    damaged.ring.run_for(HOLD_LASTS / 2);
    damaged.assert_has_history();
}

/// The deleted values are collected soon after the recovery, which leaves both segments tiny.
#[test]
fn a_healthy_segment_does_not_lose_its_history_to_a_merge_with_a_recovered_one() {
    let mut ring = divided(60 * PROMISE);
    write(&mut ring, MachineId(0), |_| Request::of([Step::Delete(Span::new("m00", "m31"))]));
    ring.run_for(55 * PROMISE);
    let mut damaged = Damaged::of(ring, 0);
    damaged.recover();
    (0..3).for_each(|_| _ = damaged.ring.add_machine());
    damaged.ring.run_for(45 * PROMISE);
    damaged.assert_has_history();
    damaged.ring.run_for(45 * PROMISE);
    assert_eq!(damaged.ring.settle().groups.len(), 1, "the segments never merge");
}

fn answer(ring: &mut Scenario, via: MachineId, step: Step) -> Option<Revision> {
    match ring.call(via, Request::of([step]), PROMISE) {
        Outcome::Answered(answer) => Some(answer.revision),
        _ => None,
    }
}

/// While a member is away, the managers' floors follow the clock, although nothing is written and no ceiling is logged.
#[test]
fn a_segment_is_written_after_a_restart_that_has_undone_a_leap() {
    for stop in [World::kill, World::crash] {
        let mut ring = Scenario::calm(1, Layout::even(5, 5), always_relaying());
        ring.ignore_invariants();
        ring.kill(MachineId(4));
        write(&mut ring, MachineId(0), |attempt| Request::of([put("k", attempt.to_string())]));
        ring.run_for(PROMISE / 2);
        ring.force_clock(MachineId(0), LEAP);
        ring.run_for(2 * SECOND);
        ring.running().into_iter().for_each(|node| stop(&mut ring, node));
        ring.machines().into_iter().for_each(|node| ring.start(node));
        ring.run_for(PROMISE);
        assert!(answer(&mut ring, MachineId(0), put("k", "later")).is_some(), "the segment takes no writes");
    }
}

/// The member has leapt while it was cut off, and has outlived the hold of that leap. It hears its group before that hears it.
#[test]
fn a_member_that_has_leapt_alone_does_not_end_its_groups_history() {
    let tuning = Tuning { history: 6 * PROMISE, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    let (member, other) = (MachineId(4), MachineId(0));
    ring.ignore_invariants();
    write(&mut ring, other, |attempt| Request::of([put("k", attempt.to_string())]));
    lose(&mut ring, move |it| (it.from == member) != (it.to == member));
    ring.run_for(PROMISE);
    ring.force_clock(member, LEAP);
    let revision = answer(&mut ring, other, put("k", "read")).expect("the majority serves");
    answer(&mut ring, other, put("k", "later")).expect("the majority serves");
    lose(&mut ring, move |it| it.from == member && it.to != member);
    ring.run_for(PROMISE);
    heal(&mut ring);
    ring.run_for(PROMISE);
    let read = Step::Read(Read { revision: Some(revision), ..Read::of(Span::key("k")) });
    for via in ring.running() {
        assert!(answer(&mut ring, via, read.clone()).is_some(), "the history has ended early at {via:?}");
        let topic = Topic { range: KeyRange::new("a", "z"), with_previous: true, with_ranges: false };
        let position = FollowFrom::PromptlyAfter(Timestamp(revision.cast_unsigned()));
        ring.follow_unrecorded(via, Follow { topic, position }, PROMISE);
        ring.run_for(SECOND);
        assert!(ring.next_progress().is_some(), "a watch cannot go on at {via:?}");
    }
}

#[test]
fn a_power_cut_in_the_midst_of_a_leap_ends_no_other_history() {
    for millis in (0..40).map(|it| it * 15) {
        let mut damaged = Damaged::with(30 * PROMISE, 0);
        let entrance = damaged.ring.running()[0];
        let command = damaged.ring.begin_recovery(entrance, LOSING_RECENT_WRITES);
        assert!(
            damaged
                .ring
                .step_until(PROMISE, |ring| ring.transcript(command).stages.contains(&Stage::Installing))
        );
        damaged.ring.run_for(SECOND * millis / 1000);
        damaged.ring.kill_command(command);
        let running = damaged.ring.running();
        running.iter().for_each(|&node| damaged.ring.crash(node));
        running.iter().for_each(|&node| damaged.ring.start(node));
        damaged.ring.run_for(PROMISE);
        damaged.ring.try_to_recover(entrance, LOSING_RECENT_WRITES).expect("it ends");
        damaged.ring.settle();
        assert!(!damaged.can_read("m00"), "nothing was given up");
        damaged.assert_has_history();
    }
}

fn clock(ring: &Scenario) -> Timestamp {
    ring.running().into_iter().filter_map(|node| Some(ring.report(node)?.clock)).max().expect("some run")
}

#[test]
fn a_recovery_that_loses_nothing_does_not_leap_then_or_later() {
    let mut ring = Scenario::calm(1, Layout::even(9, 5), Tuning::default());
    let before = answer(&mut ring, MachineId(0), put("k", "before")).expect("the ring serves");
    let group = ring.settle().group_of("k").machines();
    ring.running().into_iter().for_each(|node| ring.crash(node));
    group[..2].iter().for_each(|&node| ring.destroy(node));
    let others = ring.machines().into_iter().filter(|node| !group[..2].contains(node));
    others.for_each(|node| ring.start(node));
    ring.run_for(PROMISE);
    assert_eq!(answer(&mut ring, group[2], get("k")), None, "no operator is needed");
    ring.recover(LOSING_NOTHING);
    ring.settle();
    for &gone in &group[2..4] {
        ring.destroy(gone);
        ring.run_for(3 * PROMISE);
        ring.settle();
    }
    assert!(clock(&ring) < Timestamp(before.cast_unsigned()) + LEAP / 2, "the ring's time has leapt");
}

/// Looks after every event, since a node's health log and its metrics may read its report at any moment.
fn assert_offsets_stay_true(ring: &mut Scenario, wrong: MachineId, its_offset_secs: i64) {
    let deadline = ring.now() + PROMISE;
    while ring.step(deadline).is_some() {
        for node in ring.running() {
            let true_ms = if node == wrong { its_offset_secs * 1000 } else { 0 };
            let offset_ms = ring.report(node).expect("it runs").clock_offset_ms;
            assert!(
                offset_ms.abs_diff(true_ms) < 1000,
                "{node:?} says that its clock is off by {offset_ms} ms"
            );
        }
    }
}

#[test]
fn no_wall_clock_is_blamed_for_a_jump_of_the_rings_time() {
    for (jump, offset_secs) in [(LEAP, 0), (LEAP, -3600), (2 * PROMISE, 0), (2 * PROMISE, -3600)] {
        let mut ring = Scenario::calm(1, Layout::even(7, 5), Tuning::default());
        let (wrong, paused) = (MachineId(0), [5, 6].map(MachineId));
        ring.ignore_invariants();
        ring.set_wall_clock(wrong, offset_secs);
        ring.run_for(PROMISE);
        paused.iter().for_each(|&node| ring.pause(node));
        ring.force_clock(MachineId(1), jump);
        assert_offsets_stay_true(&mut ring, wrong, offset_secs);
        paused.iter().for_each(|&node| ring.resume(node));
        assert_offsets_stay_true(&mut ring, wrong, offset_secs);

        ring.set_wall_clock(paused[0], 60);
        ring.run_for(PROMISE);
        let offset_ms = ring.report(paused[0]).expect("it runs").clock_offset_ms;
        assert!(offset_ms.abs_diff(60_000) < 1000, "a clock that goes wrong afterwards is not noticed");
    }
}
