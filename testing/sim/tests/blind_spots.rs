//! Faults that random seeds once missed. With each fix undone, they must now find it, and for the right reason.

use std::iter::successors;

use rayon::prelude::*;
use torc_protocol::config::Bug;
use torc_sim::{Fault, Options, Trace, simulate};

/// Far more than any of them needs. The search ends at the first find.
const SEEDS: u64 = 2048;

fn assert_found(bug: Bug, fault: Fault, complaint: &str) {
    let options = Options { bug: Some(bug), faults: Some(vec![fault]), ..Options::default() };
    let shows_it = |seed| {
        let failure = simulate(seed, &options, Trace::Silent).failure;
        failure.is_some_and(|failure| failure.contains(complaint))
    };
    // A failing run is slow, so the blocks start small: a common bug is then not found by every thread at once.
    let blocks = successors(Some(0..2), |last| (last.end < SEEDS).then(|| last.end..SEEDS.min(4 * last.end)));
    let is_found = blocks.map(IntoParallelIterator::into_par_iter).any(|seeds| seeds.any(shows_it));
    assert!(is_found, "no seed fails with \"{complaint}\": torc-sim run --seeds {SEEDS}{options}");
}

#[test]
fn a_run_that_keeps_its_vote_while_its_twin_is_seated() {
    assert_found(Bug::VoteAfterAnotherRun, Fault::Twin, "has not caught up since its seat was another's");
}

#[test]
fn twins_that_fight_for_ever() {
    assert_found(Bug::IgnoreOtherRuns, Fault::Twin, "both run, and both claim");
}

#[test]
fn a_repair_that_every_restart_sets_back() {
    assert_found(Bug::RestartCopies, Fault::CrashLoop, "no repair of");
}

#[test]
fn a_member_that_keeps_restarting_and_stays() {
    assert_found(Bug::HideRestarts, Fault::CrashLoop, "keeps its seat");
}

#[test]
fn a_wall_clock_that_drags_the_ring() {
    assert_found(Bug::TrustWallClock, Fault::ClockJump, "the ring's time is");
}

#[test]
fn a_monotonic_clock_that_drags_the_ring() {
    assert_found(Bug::CountUnseenTime, Fault::ClockJump, "the ring's time is");
}

/// Every shortcut of watches has a story in `shortcuts/`. This shows that the seeds' own watchers are judged too.
#[test]
fn a_watch_that_passes_an_undecided_writer() {
    assert_found(Bug::ChangesIgnoreIntents, Fault::Delay, "SkippedEvent");
}

#[test]
fn a_guard_that_passes_a_deleted_key() {
    assert_found(Bug::GuardIgnoresTombstones, Fault::Delay, "has passed its guard");
}

#[test]
fn a_guard_that_passes_a_key_whose_tombstone_is_gone() {
    assert_found(Bug::GuardIgnoresCollection, Fault::Delay, "has passed its guard");
}

#[test]
fn a_stranded_participant_that_keeps_a_txn_record_open() {
    assert_found(Bug::NeverRetain, Fault::Stranding, "a transaction record stays open");
}

#[test]
fn a_killed_predecessor_that_no_longer_stands_in() {
    assert_found(Bug::DoubtKilledPredecessor, Fault::Survivors, "the survivors need an operator");
}

#[test]
fn a_killed_learner_that_cannot_be_seated_again() {
    assert_found(Bug::OnlyVotersChoose, Fault::Survivors, "the survivors need an operator");
}

#[test]
fn an_old_copy_that_passes_for_the_disk_of_its_run() {
    assert_found(Bug::TokenWithoutPosition, Fault::OldSurvivor, "\"zy\"");
}

#[test]
fn a_predecessor_that_stands_in_although_its_twin_had_the_seat() {
    assert_found(Bug::SpeakForAnotherRun, Fault::OldSurvivor, "\"zy\"");
}

#[test]
fn a_node_that_hears_another_era() {
    assert_found(Bug::CrossEras, Fault::MistakenRecovery, "broken invariant");
}

/// No answer need show it.
#[test]
fn members_that_merge_different_copies() {
    assert_found(Bug::MergeFromMajority, Fault::Disaster, "the copies differ");
}

#[test]
fn a_caller_that_joins_a_shared_read_late() {
    assert_found(Bug::JoinSharedReadLate, Fault::Delay, "wrong answer");
}

#[test]
fn a_kept_value_that_has_been_overwritten() {
    assert_found(Bug::NameValuesByKey, Fault::Delay, "wrong answer");
}

#[test]
fn a_kept_value_from_before_a_deletion() {
    assert_found(Bug::NameValuesByGeneration, Fault::Delay, "wrong answer");
}
