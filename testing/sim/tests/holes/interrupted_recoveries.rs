//! A recovery that loses nothing must stay one, whatever happens to its command or to one of its signers.

use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Revision, Span, Step};
use torc_protocol::api::LEAP;
use torc_protocol::config::{Bug, Tuning};
use torc_protocol::era::{self, Stage};
use torc_protocol::events::Event;
use torc_sim::scenes::{first_scene, scenes};
use torc_sim::script::*;
use torc_sim::{CommandId, Layout, MachineId, Scenario};

const STAGES: [Stage; 4] = [Stage::Surveying, Stage::Sealing, Stage::Installing, Stage::Merging];
/// A round trip between two sites takes up to 60 ms, so these fall before, among and after the answers.
const DELAYS_MS: [u32; 3] = [0, 25, 150];

/// A ring of two segments that has lost power, and of which one member of the first stays dark.
struct Blackout {
    ring: Scenario,
    /// The other members of the first segment.
    members: Vec<MachineId>,
    /// It is held, and older than the history.
    held: Revision,
}

impl Blackout {
    fn new(seed: u64) -> Self {
        let mut ring = Scenario::calm(seed, Layout::even(9, 5), small_and_forgetful());
        write(&mut ring, MachineId(0), filler);
        let Outcome::Answered(answer) = ring.call(MachineId(0), Request::of([put("a", "held")]), PROMISE)
        else {
            panic!("the ring does not serve")
        };
        ring.hold(MachineId(0), answer.revision);
        let mut members = ring.settle().group_of("a").machines();
        write(&mut ring, MachineId(0), |attempt| Request::of([put("a", format!("last {attempt}"))]));
        ring.running().into_iter().for_each(|node| ring.crash(node));
        ring.destroy(members.remove(0));
        ring.machines().into_iter().for_each(|node| ring.start(node));
        ring.run_for(PROMISE);
        assert_eq!(ring.call(members[0], Request::of([get("a")]), SECOND), Outcome::Refused);
        Self { ring, members, held: answer.revision }
    }

    /// Begins a recovery, and stops the world a while after it has reached a stage.
    fn until(seed: u64, stage: Stage, delay: Duration) -> (Self, CommandId) {
        println!("seed {seed}, {delay:?} into {stage:?}");
        let mut blackout = Self::new(seed);
        let command = blackout.ring.begin_recovery(blackout.members[0], LOSING_NOTHING);
        assert!(blackout.ring.step_until(PROMISE, |ring| ring.transcript(command).stages.contains(&stage)));
        blackout.ring.run_for(delay);
        (blackout, command)
    }

    fn await_end(&mut self, command: CommandId) -> era::RecoveryOutcome {
        assert!(self.ring.step_until(3 * PROMISE, |ring| ring.transcript(command).outcome.is_some()));
        self.ring.transcript(command).outcome.clone().expect("it has ended")
    }

    fn assert_nothing_is_lost(mut self) {
        let (ring, via) = (&mut self.ring, self.members[1]);
        assert_eq!(read(ring, via, Span::new("a", "z")).len(), 33);
        let past =
            Request::of([Step::Read(Read { revision: Some(self.held), ..Read::of(Span::new("a", "z")) })]);
        let deadline = ring.now() + PROMISE;
        let answer = ring.insist(via, deadline, |_| past.clone()).expect("a held revision is gone");
        assert_eq!(answer.answers[0].entries()[0].value, "held");
        let clock = ring.report(via).expect("it runs").clock.0.cast_signed();
        assert!(clock - self.held < (LEAP / 2).as_micros() as i64, "the ring's time has leapt");
        ring.readmit();
        ring.settle();
        ring.assert_equal_copies();
        ring.judge().unwrap();
    }
}

fn at_every_step(story: impl Fn(Blackout, CommandId)) {
    let steps = STAGES.into_iter().flat_map(|stage| DELAYS_MS.map(|delay| (stage, SECOND * delay / 1000)));
    for (seed, (stage, delay)) in (0..).zip(steps) {
        let (blackout, command) = Blackout::until(seed, stage, delay);
        story(blackout, command);
    }
}

#[test]
fn a_command_that_is_killed_is_finished_by_running_it_again() {
    at_every_step(|mut blackout, command| {
        blackout.ring.kill_command(command);
        blackout.ring.run_for(PROMISE);
        blackout.ring.try_to_recover(blackout.members[2], LOSING_NOTHING).expect("it ends");
        blackout.assert_nothing_is_lost();
    });
}

#[test]
fn the_command_repeats_by_itself_if_a_signer_is_lost() {
    at_every_step(|mut blackout, command| {
        blackout.ring.destroy(blackout.members[3]);
        assert!(matches!(blackout.await_end(command), era::RecoveryOutcome::Recovered { .. }));
        blackout.assert_nothing_is_lost();
    });
}

#[test]
fn a_signer_may_be_rebooted_at_any_step() {
    at_every_step(|mut blackout, command| {
        blackout.ring.crash(blackout.members[3]);
        blackout.ring.run_for(SECOND / 2);
        blackout.ring.start(blackout.members[3]);
        assert!(matches!(blackout.await_end(command), era::RecoveryOutcome::Recovered { .. }));
        blackout.assert_nothing_is_lost();
    });
}

/// A command that dies before it has sealed anybody leaves the ring as it was.
#[test]
fn the_nodes_finish_it_after_a_power_cut_at_any_step() {
    at_every_step(goes_on_after_a_power_cut);
}

#[test]
fn so_they_do_if_the_arbiter_has_the_slowest_disk() {
    for seed in 0..4 {
        let mut blackout = Blackout::new(seed);
        let (ring, arbiter) = (&mut blackout.ring, blackout.members[0]);
        ring.cap_disk(arbiter, 5.0);
        let command = ring.begin_recovery(arbiter, LOSING_NOTHING);
        assert!(ring.step_until(PROMISE, |ring| crate::seals::is_sealed(ring, blackout.members[1])));
        ring.run_for(SECOND / 50);
        ring.lift_disk_cap(arbiter);
        goes_on_after_a_power_cut(blackout, command);
    }
}

fn goes_on_after_a_power_cut(mut blackout: Blackout, command: CommandId) {
    let ring = &mut blackout.ring;
    ring.kill_command(command);
    let nodes = ring.running();
    nodes.iter().for_each(|&node| ring.crash(node));
    nodes.iter().for_each(|&node| ring.start(node));
    ring.run_for(9 * PROMISE);
    assert!(nodes.iter().all(|&node| !crate::seals::is_sealed(ring, node)), "the ring stays paused");
    if ring.latest_era() == Some(era::Era::FIRST) {
        ring.recover_via(blackout.members[0], LOSING_NOTHING);
    }
    blackout.assert_nothing_is_lost();
}

#[test]
fn a_signer_may_be_rolled_back_to_before_its_seal() {
    at_every_step(|mut blackout, command| {
        let Some(copy) = blackout.ring.disk_before_seal(blackout.members[3]) else { return };
        blackout.ring.roll_back(blackout.members[3], copy);
        blackout.ring.start(blackout.members[3]);
        assert!(matches!(blackout.await_end(command), era::RecoveryOutcome::Recovered { .. }));
        blackout.assert_nothing_is_lost();
    });
}

#[test]
fn two_operators_who_race_leave_one_ring_and_nobody_out() {
    at_every_step(|mut blackout, first| {
        let second = blackout.ring.begin_recovery(blackout.members[2], LOSING_NOTHING);
        let outcomes = [first, second].map(|command| blackout.await_end(command));
        assert!(
            outcomes.iter().any(|it| matches!(it, era::RecoveryOutcome::Recovered { .. })),
            "{outcomes:?}"
        );
        blackout.ring.run_for(PROMISE);
        let ring = &blackout.ring;
        assert!(
            ring.machines().into_iter().all(|it| !ring.is_out(it) && ring.era_of(it) == ring.latest_era())
        );
        blackout.assert_nothing_is_lost();
    });
}

/// One of three signers misses the plan, and is in reach of the two members that were given up. It must not help them to go on.
fn signer_among_the_silent(seed: u64, planted_bug: Option<Bug>) -> Option<Result<(), String>> {
    let mut ring = Scenario::calm(seed, Layout::even(8, 5), Tuning { planted_bug, ..Tuning::default() });
    ring.ignore_invariants();
    let members = ring.settle().group_of("k").machines();
    let cut_off = |ring: &mut Scenario, count: usize| {
        let side = members[..count].to_vec();
        lose(ring, move |it| side.contains(&it.from) != side.contains(&it.to));
    };
    cut_off(&mut ring, 3);
    let command = ring.begin_recovery(members[0], Operator { even_if_healthy: true, ..LOSING_NOTHING });
    assert!(ring.step_until(PROMISE, |ring| ring.transcript(command).stages.contains(&Stage::Installing)));
    ring.kill_command(command);
    cut_off(&mut ring, 2);
    ring.run_for(12 * PROMISE);
    // The plan may have been on its way already.
    if ring.era_of(members[2]) != ring.era_of(members[4]) {
        return None;
    }
    cut_off(&mut ring, 3);
    ring.run_for(PROMISE);
    ring.call(members[4], Request::of([put("k", "old era")]), PROMISE);
    read(&mut ring, members[0], Span::key("k"));
    Some(ring.judge())
}

#[test]
fn a_signer_that_has_missed_the_plan_does_not_work_on() {
    first_scene(|seed| signer_among_the_silent(seed, None)).unwrap();
    let planted = scenes(|seed| signer_among_the_silent(seed, Some(Bug::WorkWhileSealed)));
    assert!(planted.take(20).any(|verdict| verdict.is_err()), "the story proves nothing");
}

/// Nobody is silent, so the seals arrive within a few round trips of the proposal.
fn recover_during(event: Event, segment_bytes: u64) {
    for (seed, delay) in (0..).zip([0, 20, 40, 60, 80, 100, 150, 200]) {
        let tuning =
            Tuning { min_segment_bytes: 1 << 20, max_segment_bytes: 1 << 20, ..small_and_forgetful() };
        let tuning = if event == Event::SegmentSplit { tuning } else { small_and_forgetful() };
        let mut ring = Scenario::calm(seed, Layout::even(5, 5), tuning);
        write(&mut ring, MachineId(0), filler);
        ring.settle();
        ring.retune(|tuning| {
            (tuning.min_segment_bytes, tuning.max_segment_bytes) = (segment_bytes, segment_bytes)
        });
        run_until(&mut ring, event);
        // Only the proposer and one other member hear how the change has ended.
        lose(&mut ring, move |it| crate::packets::spreads_views(it) && it.to.0 > seed as usize % 3);
        ring.run_for(SECOND * delay / 1000);
        let command = ring.begin_recovery(MachineId(0), Operator { even_if_healthy: true, ..LOSING_NOTHING });
        assert!(
            ring.step_until(PROMISE, |ring| ring.transcript(command).stages.contains(&Stage::Installing))
        );
        heal(&mut ring);
        assert_eq!(read(&mut ring, MachineId(1), Span::new("a", "z")).len(), 32);
        write(&mut ring, MachineId(2), |attempt| filler(100 + attempt));
        ring.settle();
        ring.assert_equal_copies();
        ring.judge().unwrap();
    }
}

#[test]
fn a_recovery_in_the_midst_of_a_split_loses_nothing() {
    recover_during(Event::SegmentSplit, 2048);
}

#[test]
fn a_recovery_in_the_midst_of_a_merge_loses_nothing() {
    recover_during(Event::SegmentsMerged, 1 << 20);
}

#[test]
fn a_command_that_finishes_a_lossy_recovery_tells_of_the_loss() {
    let mut ring = Scenario::calm(1, Layout::even(9, 5), Tuning::default());
    let members = ring.settle().group_of("a").machines();
    members[2..].iter().for_each(|&node| ring.destroy(node));
    ring.run_for(PROMISE);
    let command = ring.begin_recovery(members[0], LOSING_RECENT_WRITES);
    let newcomer = |ring: &Scenario| {
        let is_seated =
            |&node: &MachineId| ring.report_from_disk(node).is_some_and(|it| !it.seats.is_empty());
        ring.machines().into_iter().filter(|node| !members.contains(node)).find(is_seated)
    };
    assert!(ring.step_until(PROMISE, |ring| newcomer(ring).is_some()));
    ring.kill_command(command);
    let newcomer = newcomer(&ring).expect("there is one");
    ring.destroy(newcomer);
    ring.run_for(PROMISE);
    let losses = |ring: &mut Scenario, operator| match ring.try_to_recover(members[0], operator) {
        Some(era::RecoveryOutcome::Recovered { losses, .. }) => losses.len(),
        outcome => panic!("it has ended with {outcome:?}"),
    };
    assert_eq!(losses(&mut ring, LOSING_NOTHING), 1);
    assert_eq!(losses(&mut ring, Operator { even_if_healthy: true, ..LOSING_NOTHING }), 0);
}
