//! One story for each shortcut that is known to give wrong answers. The checker must find a wrong
//! answer in it when that shortcut is planted, and none when it is not.

mod commits;
mod counts;
mod covers;
mod damage;
mod direct;
mod disks;
mod drops;
mod guards;
mod learning;
mod pages;
mod passing;
mod snapshots;
mod stage;
mod stamps;
mod thin;
mod views;
mod watches;

use rayon::prelude::*;
use strum::VariantArray;
use torc_protocol::config::Bug;

use stage::{Casting, Stage};

/// A story depends a little on who is nearest and on what shares a packet, so it is told several times.
const TELLINGS: u64 = 8;
/// Some stories expose their bug only in one casting of twenty. The search ends at the first that does.
const MOST_TELLINGS: u64 = 240;

/// The bugs without a story are left to random seeds, in `tests/blind_spots.rs` and `tests/leases.rs`.
fn story(bug: Bug) -> Option<fn(Casting) -> Stage> {
    Some(match bug {
        Bug::CountAcrossEpochs => views::five_become_six,
        Bug::CatchUpFromOne => views::the_first_source_missed_the_write,
        Bug::TrustOneRound => snapshots::a_write_falls_between_two_segments_replies,
        Bug::ReadWithoutFence => snapshots::a_later_write_has_a_lower_timestamp,
        Bug::FenceIgnoresPending | Bug::FenceTimestampFromProposals => {
            snapshots::an_acknowledged_writer_is_still_pending
        }
        Bug::FenceReopens => snapshots::a_duplicate_lets_a_writer_through_the_fence,
        Bug::StampBeforeLocks => stamps::the_last_lock_comes_after_the_cut,
        Bug::CutByReadersClock => stamps::the_readers_clock_is_behind_the_stamp,
        Bug::CutCoversEverySequencer => stamps::the_new_sequencers_clock_is_behind,
        Bug::SilenceMeansAborted => stamps::the_sequencers_answer_is_lost,
        Bug::AnswerMeansAccepted => stamps::the_votes_never_reach_the_managers,
        Bug::SequencerOutlivesItsRun => passing::the_sequencer_restarts,
        Bug::ForgottenMeansUnstamped => passing::the_sequencer_has_forgotten_the_stamp,
        Bug::UndecidedMeansUnstamped | Bug::PassByTimestamp => {
            passing::the_sequencer_never_hears_the_managers
        }
        Bug::PassOnEarlierAnswer => passing::an_old_answer_reaches_a_new_reader,
        Bug::StampBelowPassedReader => passing::a_reader_with_a_fast_clock_passes,
        Bug::TrustOneAcceptance => learning::the_only_manager_that_has_accepted_dies,
        Bug::DropDoubtfulRow => learning::one_manager_knows_nothing_of_the_commit,
        Bug::ShowAcceptedOverTombstone => learning::a_put_comes_again_after_its_key_was_deleted,
        Bug::PassBelowRecentStamps => passing::the_stamp_is_no_longer_recent,
        Bug::MixCuts => stamps::a_doubled_request_gets_a_later_cut,
        Bug::VoteAgainOnDuplicate => direct::a_duplicate_gets_a_second_timestamp,
        Bug::ForgetVoteAgainst => direct::a_refused_prepare_comes_again,
        Bug::AbortAfterDirectPrepares => direct::the_managers_commit_behind_the_coordinators_back,
        Bug::MovedSnapshotTakesFreshClocks => snapshots::a_view_changes_in_the_middle_of_a_round,
        Bug::SkipFenceConfirmation => snapshots::the_fence_lapses_unnoticed,
        Bug::PageWithoutTombstones => pages::one_replica_missed_a_delete,
        Bug::DoubtMeansAlive => pages::one_replica_missed_a_delete_and_no_resolved_timestamp_covers_it,
        Bug::DoubtMeansDeleted => pages::one_replica_missed_a_put_but_not_a_later_delete,
        Bug::PageWithoutRangeTombstones | Bug::CountIgnoresDrops | Bug::ChangesIgnoreDrops => {
            drops::one_replica_has_only_the_keys_and_one_only_the_drop
        }
        Bug::EmptiedRangeIsSilent => drops::the_rows_go_while_a_replica_still_lacks_the_drop,
        Bug::PullIgnoresDrops => drops::a_replica_that_missed_the_drop_outlasts_its_tombstone,
        Bug::PageWithoutCut => pages::two_pages_end_at_different_keys,
        Bug::CountFromOneReplica => counts::the_nearest_replica_has_just_missed_a_write,
        Bug::CountsNeedNotAgree => counts::the_nearest_replica_has_missed_too_many_writes_to_list,
        Bug::CountIgnoresIntents => counts::a_commit_has_yet_to_be_applied,
        Bug::CountAtLaggingReplica => counts::the_nearest_replica_has_long_missed_a_write,
        Bug::ChangesIgnoreIntents => watches::a_commit_has_yet_to_be_applied,
        Bug::ChangesWithoutMark => watches::a_later_write_lands_below_the_batch,
        Bug::ChangesSkipCollected => watches::a_watcher_outstays_history,
        Bug::ChangesFromOneReplica => watches::the_nearest_replica_missed_a_write,
        Bug::ChangesEndWithFirstPage => watches::a_transaction_fills_several_pages,
        Bug::WatchFromOwnClock => watches::a_later_write_lands_below_the_beginning,
        Bug::ValidateByHighestTimestamp => commits::a_write_slips_in_below_the_newest,
        Bug::GuardIgnoresTombstones => guards::only_one_replica_of_the_majority_has_the_tombstone,
        Bug::GuardIgnoresCollection => guards::the_tombstone_has_been_collected,
        Bug::ForgottenMeansAborted => commits::the_coordinator_asks_too_late,
        Bug::BystandersConfirm => commits::only_the_coordinator_applies_the_write,
        Bug::PrepareWithoutRoot => covers::a_prepare_follows_its_segment_under_a_cover,
        Bug::NoRootAtHome => covers::the_roots_segment_splits_under_a_writer,
        Bug::DropBareIntentionLock => covers::a_writer_locks_nothing_but_the_root_there,
        Bug::OpenWithoutDraining => covers::an_earlier_writer_is_still_pending,
        Bug::OpenWithoutFloor => covers::an_earlier_write_lies_above_the_roots_clocks,
        Bug::OpenOnChosenViews => covers::the_old_view_still_serves_a_writer,
        Bug::SplitForgetsCover => covers::a_segment_splits_under_the_cover,
        Bug::UnlistWithoutFloor => covers::a_later_write_falls_below_the_first_page,
        Bug::UnlistOnChosenView => covers::the_old_view_still_serves_a_reader,
        // Its story, in `covers.rs`, ends in a broken invariant.
        Bug::MergeForgetsCover => return None,
        Bug::MendFromOne => damage::the_only_source_missed_the_write,
        Bug::MendWithoutIntents => damage::the_sources_have_the_write_only_as_an_intent,
        Bug::ReplyBeforeSync => disks::the_power_fails_before_the_sync,
        Bug::TrustOldDisk => disks::a_backup_forgets_its_vote,
        Bug::KeepCollectedKeys => disks::backups_outlive_a_tombstone,
        Bug::VoteAfterAnotherRun
        | Bug::DirectPutKeepsAttachment
        | Bug::IgnoreOtherRuns
        | Bug::SpeakForAnotherRun
        | Bug::DoubtKilledPredecessor
        | Bug::OnlyVotersChoose
        | Bug::TokenWithoutPosition
        | Bug::RestartCopies
        | Bug::NoResidues
        | Bug::ShareResidues
        | Bug::ShareResiduesOfSequencers
        | Bug::CompactLocally
        | Bug::ExpireDespiteRenewal
        | Bug::CountUnwitnessedSilence
        | Bug::ExpireByRingTime
        | Bug::DeleteDetachedKeys
        | Bug::NeverCountLongKeys
        | Bug::TrustMissingReceipt
        | Bug::ForgetFailedCompare
        | Bug::JoinSharedReadLate
        | Bug::NameValuesByKey
        | Bug::NameValuesByGeneration
        | Bug::HideRestarts
        | Bug::TrustWallClock
        | Bug::CountUnseenTime
        | Bug::NeverRetain => return None,
        Bug::BaseWithoutMajority => thin::only_one_survivor_has_the_write,
        Bug::ThinClaimsCursor | Bug::ThinCollectsToBase => thin::an_old_key_is_read_and_created_again,
        Bug::ThinClearsAgain => thin::a_thin_member_is_killed_after_its_vote,
        Bug::FillClearsFirst => thin::a_read_comes_in_the_middle_of_a_fill,
        Bug::OnlyLockedWritesAreNoted => thin::no_member_of_a_majority_has_locked_the_write,
        Bug::LearnerKeepsOwnProposal => thin::a_holder_returns_with_a_late_intent,
        // These need a recovery. See `tests/blind_spots.rs` and `tests/holes/`.
        Bug::CrossEras
        | Bug::WorkWhileSealed
        | Bug::MergeFromMajority
        | Bug::KeepOtherCopies
        | Bug::DecideOrphans
        | Bug::ForgetClosedCommits => return None,
        // See `tests/combining.rs`.
        Bug::BatchTakesOneTick | Bug::SilenceMeansNotCombined | Bug::CombineRevokedWrite => return None,
        // It costs a bulk copy and no wrong answer, as `tests/thin_voters.rs` shows.
        Bug::HolderLetsGo => return None,
    })
}

fn wrong_answer(bug: Bug, is_planted: bool, at_one_site: bool) -> Option<String> {
    let story = story(bug)?;
    let tellings = if is_planted { MOST_TELLINGS } else { TELLINGS };
    (0..tellings as usize).into_par_iter().by_uniform_blocks(TELLINGS as usize).find_map_first(|seed| {
        let seed = seed as u64;
        let verdict = story(Casting { seed, bug: is_planted.then_some(bug), at_one_site }).judge();
        // It must be the bug that makes the difference, in this very casting.
        let is_bugs_fault =
            || seed < TELLINGS || story(Casting { seed, bug: None, at_one_site }).judge().is_ok();
        let violation = verdict.err()?;
        assert!(is_bugs_fault(), "the story of {bug} ends badly without it too, with seed {seed}");
        Some(format!("{bug}, seed {seed}: {violation}"))
    })
}

#[test]
fn every_planted_bug_gives_a_wrong_answer() {
    let told = Bug::VARIANTS.iter().filter(|&&bug| story(bug).is_some());
    let missed: Vec<_> = told.filter(|&&bug| wrong_answer(bug, true, false).is_none()).collect();
    assert!(missed.is_empty(), "their stories do not expose {missed:?}");
}

#[test]
fn without_its_bug_every_story_ends_well() {
    let violations: Vec<_> =
        Bug::VARIANTS.iter().filter_map(|&bug| wrong_answer(bug, false, false)).collect();
    assert!(violations.is_empty(), "{}", violations.join("\n"));
}

#[test]
fn the_stories_of_stamps_hold_at_one_site_too() {
    for bug in [
        Bug::StampBeforeLocks,
        Bug::CutByReadersClock,
        Bug::CutCoversEverySequencer,
        Bug::SilenceMeansAborted,
    ] {
        assert!(wrong_answer(bug, true, true).is_some(), "its story does not expose {bug}");
        assert_eq!(wrong_answer(bug, false, true), None);
    }
}

/// Only a recovery can give a member up, so there is no shortcut to plant here.
#[test]
fn a_minority_does_not_take_over_from_members_that_look_dead() {
    for seed in 0..TELLINGS {
        views::both_sides_think_the_other_dead(Casting { seed, bug: None, at_one_site: false })
            .judge()
            .unwrap();
    }
}
