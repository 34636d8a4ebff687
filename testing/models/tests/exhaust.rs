//! Every model holds with the real rules, and is refuted with each flaw in the same configuration.

use std::fmt::Debug;

use torc_models::bulk_load::{self, BulkLoad};
use torc_models::choice::{self, Choice};
use torc_models::commit::{self, Commit};
use torc_models::count::{self, Count};
use torc_models::cover::{self, Cover};
use torc_models::descent::{self, Descent};
use torc_models::drops::{self, Drops};
use torc_models::era::arbiter::{self, Arbiter};
use torc_models::era::history::{self, History};
use torc_models::era::known_commits::{self, KnownCommits};
use torc_models::era::leftovers::{self, Leftovers};
use torc_models::era::orphan::{self, Orphan};
use torc_models::era::plan::{self, Plan};
use torc_models::era::repeat::{self, Repeat};
use torc_models::era::resumption::{self, Resumption};
use torc_models::era::retried::{self, Retried};
use torc_models::era::seals::{self, Seals};
use torc_models::expiry::{self, Expiry};
use torc_models::guard::{self, Guard};
use torc_models::handover::{self, Handover};
use torc_models::mending::{self, Mending};
use torc_models::read_locks::{self, ReadLocks};
use torc_models::residues::{self, Residues};
use torc_models::roll_call::{self, RollCall};
use torc_models::sequencer::{self, Sequencer};
use torc_models::shared_reads::{self, SharedReads};
use torc_models::stamping::{self, Stamping};
use torc_models::thin::{self, Thin};
use torc_models::tickets::{self, Tickets};
use torc_models::ticks::{self, Ticks};
use torc_models::vacancy::{self, Vacancy};
use torc_models::waking::{self, Waking};
use torc_models::witness::{self, Witness};
use torc_models::{Refutation, exhaust, walk};

fn check<F: Copy + Debug>(flaws: &[F], run: impl Fn(Option<F>) -> Result<usize, Refutation>) {
    let states = run(None).unwrap_or_else(|refutation| panic!("{refutation}"));
    println!("{states} states");
    for flaw in flaws {
        let result = run(Some(*flaw));
        assert!(matches!(result, Err(Refutation::Violated { .. })), "{flaw:?} goes unnoticed: {result:?}");
    }
}

#[test]
fn a_view_has_one_successor() {
    use choice::Flaw::*;
    let flaws = [RestartedMembersVote, RollCallExcusesOne, MajorityRollsBack];
    check(&flaws, |flaw| exhaust(Choice { members: 3, proposers: 2, token_starts: None, flaw }));
}

#[test]
fn a_view_has_one_successor_when_tokens_attest_restarts() {
    use choice::Flaw::*;
    let flaws = [
        TokenWithoutRun,
        TokenWithoutPosition,
        TokenKeptOnDisk,
        TokenNotedAfterReply,
        TokenNotLocked,
        FailedStartForgotten,
    ];
    check(&flaws, |flaw| exhaust(Choice { members: 3, proposers: 2, token_starts: Some(2), flaw }));
}

#[test]
fn a_view_that_has_ended_stays_ended_on_any_number_of_old_disks() {
    use witness::Flaw::*;
    let flaws = [
        AcceptanceWithoutMilestone,
        OldCopyGrows,
        WitnessForgetsUnasked,
        ObjectionIsOverwritten,
        ObjectionIsNotLogged,
        NewWitnessesConfirm,
        MembersAreWitnesses,
        HalfConfirms,
        OneVouchedMemberSuffices,
        LostBeforeTelling,
        SilentWitnessesAreDropped,
    ];
    check(&flaws, |flaw| {
        exhaust(Witness { witnesses: 2, starts: 2, other_milestones: 2, helper: false, flaw })
    });
}

#[test]
fn a_view_stays_ended_when_milestones_are_passed_on() {
    use witness::Flaw::*;
    let flaws = [HelperIsNotAwaited, NoErrand, ErrandWithoutTrail];
    check(&flaws, |flaw| {
        exhaust(Witness { witnesses: 2, starts: 2, other_milestones: 1, helper: true, flaw })
    });
}

#[test]
fn a_bulk_file_is_loaded_whole_or_not_at_all() {
    use bulk_load::Flaw::*;
    let flaws =
        [IntentOnlyNamesFile, IngestOverRows, OneRowMeansAll, UnlockBeforeIngestion, EmptinessUnchecked];
    check(&flaws, |flaw| exhaust(BulkLoad { flaw }));
}

const HANDOVER: Handover = Handover {
    members: 3,
    spares: 1,
    changes: 2,
    restarts: 2,
    tokens: false,
    slow_catch_ups: false,
    unsynced_views: false,
    flaw: None,
};

const LINES: Descent = Descent { views: 4, rollbacks: 1, merges: true, flaw: None };

#[test]
fn a_member_gives_way_only_to_its_own_line() {
    use descent::Flaw::*;
    let flaws = [
        DoubtGivesWay,
        PedigreeListsEpochs,
        FormerGroupVouches,
        PartOfPedigreeDenies,
        WholeAfterAGap,
        WriteReachesEveryView,
    ];
    check(&flaws, |flaw| exhaust(Descent { flaw, ..LINES }));
    check(&[], |flaw| exhaust(Descent { merges: false, flaw, ..LINES }));
}

#[test]
fn a_woken_majority_keeps_its_write_and_one_old_disk_raises_no_alarm() {
    use waking::Flaw::*;
    let flaws = [
        NothingIsCompared,
        RebootedMembersGiveWay,
        MembersThatRememberGiveWay,
        RoundsSuffice,
        VotesAreIgnored,
        OldDisksCountAllVotes,
        CollectedIsPresent,
        CollectedIsAbsent,
        UnresolvedIsAbsent,
        OnePromiserIsNamed,
    ];
    check(&flaws, |flaw| exhaust(Waking { flaw }));
}

#[test]
fn a_write_survives_two_view_changes_and_two_restarts() {
    use handover::Flaw::*;
    let flaws = [
        CatchUpWithoutSeal,
        CatchUpFromOne,
        TrustOldDisk,
        RestartedPredecessorCounts,
        PredecessorCountsAcrossGap,
        RollCallExcusesOne,
    ];
    check(&flaws, |flaw| exhaust(Handover { flaw, ..HANDOVER }));
}

#[test]
fn tokens_lose_no_write_and_leave_no_group_stuck() {
    use handover::Flaw::*;
    let flaws = [
        AttestedDespiteAnotherRun,
        AttestedWithoutCatchUp,
        AttestedPredecessorWasNotTheHolder,
        LearnerNeverLeavesGap,
        AnyPredecessorCounts,
        WipedMeansNeverCaughtUp,
        KilledPredecessorIsDoubted,
        OnlyVotersChoose,
        KilledLearnerLeavesGap,
        OnlyFirstPredecessorStandsIn,
    ];
    check(&flaws, |flaw| exhaust(Handover { tokens: true, flaw, ..HANDOVER }));
}

#[test]
fn a_catch_up_may_end_in_a_later_view() {
    use handover::Flaw::*;
    const SLOW: Handover = Handover { slow_catch_ups: true, changes: 3, restarts: 1, ..HANDOVER };
    check(&[CatchUpOutlastsSeat, CatchUpFromOne], |flaw| exhaust(Handover { flaw, ..SLOW }));
}

#[test]
fn a_source_that_has_restarted_need_not_sync_its_view() {
    const UNSYNCED: Handover = Handover { unsynced_views: true, ..HANDOVER };
    let flaws = [handover::Flaw::CatchUpWithoutSeal];
    // All three members restart, and then one of them again.
    check(&flaws, |flaw| exhaust(Handover { spares: 0, restarts: 4, flaw, ..UNSYNCED }));
    check(&flaws, |flaw| exhaust(Handover { tokens: true, flaw, ..UNSYNCED }));
}

#[test]
fn a_member_whose_seat_was_vacated_brings_no_old_votes_back() {
    use vacancy::Flaw::*;
    let flaws = [VoteWhileSuspended, VoteWhileVacant, VacateTooSoon, ViewForgetsNothing, KeepOwnPast];
    check(&flaws, |flaw| exhaust(Vacancy { deletion: false, recoveries: 1, flaw }));
}

#[test]
fn a_member_whose_seat_was_vacated_brings_no_deleted_key_back() {
    use vacancy::Flaw::*;
    let flaws = [VoteWhileSuspended, VoteWhileVacant, VacateTooSoon, KeepOwnPast];
    check(&flaws, |flaw| exhaust(Vacancy { deletion: true, recoveries: 0, flaw }));
}

#[test]
fn a_gap_is_remembered_when_the_seat_passes_on() {
    let flaws = [handover::Flaw::GapForgottenInChain];
    check(&flaws, |flaw| exhaust(Handover { tokens: true, changes: 3, restarts: 1, flaw, ..HANDOVER }));
}

#[test]
fn two_handoffs_at_once_leave_no_group_of_five_stuck() {
    use handover::Flaw::*;
    const FIVE: Handover = Handover { members: 5, spares: 2, restarts: 0, tokens: true, ..HANDOVER };
    check(&[OnlyOwnPredecessorStandsIn, OneNodeInTwoSeats], |flaw| exhaust(Handover { flaw, ..FIVE }));
}

#[test]
fn a_write_survives_a_seat_that_passes_from_successor_to_successor() {
    let flaws = [handover::Flaw::OnlyLatestPredecessor];
    check(&flaws, |flaw| exhaust(Handover { spares: 2, restarts: 1, flaw, ..HANDOVER }));
}

const PLAIN: Commit = Commit {
    recoveries: 1,
    stamped: false,
    direct: false,
    handoff: false,
    returning: false,
    forgetting: false,
    retention: false,
    early_promises: false,
    flaw: None,
};

#[test]
fn rival_recoveries_agree() {
    use commit::Flaw::*;
    check(&[VoteAfterPromise, GiveUpAfterRelaying], |flaw| exhaust(Commit { recoveries: 2, flaw, ..PLAIN }));
}

#[test]
fn a_ballot_that_was_promised_early_serves_in_a_later_view() {
    const EARLY: Commit = Commit { early_promises: true, ..PLAIN };
    check(&[commit::Flaw::KeepBallotAfterProposing], |flaw| exhaust(Commit { recoveries: 2, flaw, ..EARLY }));
    check(&[commit::Flaw::CountAcrossViews], |flaw| exhaust(Commit { handoff: true, flaw, ..EARLY }));
    check(&[commit::Flaw::ForgetWithoutFloor], |flaw| exhaust(Commit { forgetting: true, flaw, ..EARLY }));
}

#[test]
fn an_outcome_survives_the_handoff_of_a_manager() {
    use commit::Flaw::*;
    check(&[VoteAfterSeal, InheritFromOne, CountAcrossViews], |flaw| {
        exhaust(Commit { handoff: true, flaw, ..PLAIN })
    });
}

#[test]
fn a_commit_is_forgotten_only_once_it_is_applied() {
    use commit::Flaw::*;
    let flaws = [CloseBeforeApplied, ForgetWithoutFloor, ForgottenMeansAborted];
    check(&flaws, |flaw| exhaust(Commit { forgetting: true, flaw, ..PLAIN }));
}

#[test]
fn a_manager_that_returns_revives_no_forgotten_votes() {
    const RETURNING: Commit = Commit { handoff: true, returning: true, forgetting: true, ..PLAIN };
    check(&[commit::Flaw::KeepOwnProposal], |flaw| exhaust(Commit { flaw, ..RETURNING }));
}

const ROLL_CALL: RollCall =
    RollCall { seats: 3, copies: 2, recoveries: 1, changes: 2, vacant: 0, flaw: None };

#[test]
fn no_roll_call_revives_forgotten_votes_or_loses_chosen_ones() {
    use roll_call::Flaw::*;
    let flaws = [
        FormerHoldersSpeak,
        EverySpeakerCounts,
        OnlyTheLatestVoterCounts,
        OnlyCatchUpsNoteTheEpoch,
        LearnersNoteTheEpoch,
        MajorityIsOld,
        MajorityCollects,
        AnyAttemptToMergeCounts,
        HalvesCompareEpochs,
    ];
    check(&flaws, |flaw| exhaust(RollCall { flaw, ..ROLL_CALL }));
}

#[test]
fn nor_does_a_roll_call_after_a_vacancy() {
    use roll_call::Flaw::*;
    let flaws = [VacanciesAreNotNoted, VacanciesNeverEnd];
    check(&flaws, |flaw| exhaust(RollCall { vacant: 1, flaw, ..ROLL_CALL }));
}

#[test]
fn a_retained_commit_never_seems_forgotten() {
    use commit::Flaw::*;
    const RETAINING: Commit = Commit { forgetting: true, retention: true, ..PLAIN };
    check(&[CloseWhenOneRetains, ForgottenFromOne], |flaw| exhaust(Commit { flaw, ..RETAINING }));
}

#[test]
fn stamped_votes_have_one_timestamp_whoever_proposes_them() {
    use commit::Flaw::*;
    const STAMPED: Commit = Commit { stamped: true, ..PLAIN };
    check(&[ProposeTwice, GiveUpAfterRelaying], |flaw| exhaust(Commit { recoveries: 2, flaw, ..STAMPED }));
    check(&[InheritFromOne], |flaw| exhaust(Commit { handoff: true, flaw, ..STAMPED }));
    check(&[ForgetWithoutFloor], |flaw| exhaust(Commit { forgetting: true, flaw, ..STAMPED }));
}

#[test]
fn direct_votes_have_one_outcome_whoever_learns_it() {
    use commit::Flaw::*;
    const DIRECT: Commit = Commit { direct: true, ..PLAIN };
    let flaws =
        [VoteTwice, VoteAfterRefusing, BundleOfSomeVotes, RelayWithoutVoteAgainst, GiveUpWithoutVoteAgainst];
    check(&flaws, |flaw| exhaust(Commit { recoveries: 2, flaw, ..DIRECT }));
    check(&[InheritFromOne], |flaw| exhaust(Commit { handoff: true, flaw, ..DIRECT }));
    check(&[ForgetWithoutFloor], |flaw| exhaust(Commit { forgetting: true, flaw, ..DIRECT }));
}

#[test]
fn readers_may_pass_a_writer_that_has_no_stamp_yet() {
    use sequencer::Flaw::*;
    check(&[PassOnEarlierAnswer, PassByTimestamp], |flaw| exhaust(Sequencer { snapshots: 0, flaw }));
    let flaws = [ManagersVouch, StampBelowPassedReader, SequencerOutlivesItsRun];
    check(&flaws, |flaw| exhaust(Sequencer { snapshots: 1, flaw }));
    check(&[StampBeforeLocks, CutByReadersClock], |flaw| exhaust(Sequencer { snapshots: 2, flaw }));
}

#[test]
fn a_digest_stands_for_the_votes_and_a_reader_learns_the_outcome() {
    use stamping::Flaw::*;
    let plain = Stamping { recovery: true, ..Stamping::default() };
    let flaws = [AcceptWithoutDigest, AnswerMeansAccepted, TrustOneAcceptance, DropDoubtfulRow, MixCuts];
    check(&flaws, |flaw| exhaust(Stamping { two_cuts: true, flaw, ..plain }));
    let flaws = [StampAfterForgetting, ShowAcceptanceBeforeSync, CutAmongOtherWriters];
    check(&flaws, |flaw| exhaust(Stamping { amnesia: true, flaw, ..plain }));
}

#[test]
fn acceptances_of_a_stamp_count_only_in_their_own_view() {
    use stamping::Flaw::*;
    check(&[AcceptancesAcrossViews, InheritedAcceptanceCounts], |flaw| {
        exhaust(Stamping { recovery: true, handoff: true, flaw, ..Stamping::default() })
    });
}

#[test]
fn an_accepted_put_brings_no_deleted_key_back() {
    use stamping::Flaw::*;
    check(&[ShowAcceptanceOverTombstone, ShowAcceptanceBelowCollected], |flaw| {
        exhaust(Stamping { deletion: true, flaw, ..Stamping::default() })
    });
}

#[test]
fn readers_may_pass_a_writer_that_the_recent_stamps_leave_out() {
    use stamping::Flaw::*;
    let plain = Stamping { lists: 2, ..Stamping::default() };
    check(&[ListWithoutFloor], |flaw| exhaust(Stamping { fence: true, flaw, ..plain }));
    check(&[ListPassesEveryPart], |flaw| exhaust(Stamping { cover: true, flaw, ..plain }));
    let flaws = [ListBeyondMemory, ListOfAnotherRun];
    check(&flaws, |flaw| exhaust(Stamping { lists: 1, amnesia: true, flaw, ..plain }));
}

#[test]
fn each_write_of_a_batch_has_a_revision_of_its_own() {
    use ticks::Flaw::*;
    let flaws = [
        BatchTakesOneTick,
        ReachBelowCut,
        ReachBelowPassedReader,
        ReachBelowVote,
        IgnoreResidue,
        PassByLastRevision,
        MarkFirstRevision,
    ];
    check(&flaws, |flaw| exhaust(Ticks { flaw }));
}

#[test]
fn a_combined_write_runs_once_whatever_becomes_of_its_combiner() {
    use tickets::Flaw::*;
    let plain = Tickets::default();
    let flaws = [
        AnswerBeforeCommit,
        TrustLastBatch,
        SilenceMeansNotCombined,
        CombineRevokedWrite,
        LookWithoutRevoking,
        TakeTwice,
    ];
    check(&flaws, |flaw| exhaust(Tickets { flaw, ..plain }));
    let flaws = [TakeAfterForgetting, RefusalMeansNotCombined, OutliveEra];
    check(&flaws, |flaw| exhaust(Tickets { amnesia: true, era: true, flaw, ..plain }));
    let flaws = [CombineAfterCollection, RevokeAfterCollection, RecallOwnRevocation];
    check(&flaws, |flaw| exhaust(Tickets { collection: true, flaw, ..plain }));
}

#[test]
fn one_thin_voter_of_three_changes_no_answer() {
    use thin::Flaw::*;
    let flaws = [
        ThinSeatsVouch,
        EvictedMemberVouches,
        OnlyLockedWritesAreNoted,
        ResolvedInPulls,
        ResolvedInPointReads,
        ResolvedInPages,
        CollectedUpToBase,
        ThinIsNoSource,
        PullsFromBaseOnly,
        ClearsAtEveryCatchUp,
        NeverClears,
        TakesLateWritesBelowBase,
        FillClearsFirst,
        FillsStaleCopy,
        ThinDiskPassesAsFull,
        CollectsWhileThin,
        EvictedHolderLetsGo,
    ];
    check(&flaws, |flaw| exhaust(Thin { members: 3, writes: 2, failures: 1, restarts: true, flaw }));
}

#[test]
fn two_thin_voters_of_five_change_no_answer() {
    use thin::Flaw::*;
    let flaws = [ThinSeatsVouch, LearnersVouch, BaseIgnoresSilentMembers];
    check(&flaws, |flaw| exhaust(Thin { members: 5, writes: 1, failures: 0, restarts: false, flaw }));
}

#[test]
fn two_thin_voters_of_five_survive_two_failures_on_random_walks() {
    use thin::Flaw::*;
    let flaws =
        [BaseIgnoresSilentMembers, ResolvedInPulls, ClearsAtEveryCatchUp, CollectsWhileThin, FillKeepsCursor];
    check(&flaws, |flaw| {
        walk(&Thin { members: 5, writes: 12, failures: 2, restarts: true, flaw }, 0..12_000)
    });
}

#[test]
fn a_root_stands_for_its_range_from_the_opening_of_its_cover_to_the_closing() {
    use cover::Flaw::*;
    let flaws = [
        PrepareWithoutRoot,
        ReadWhileOpening,
        OpenOnChosenView,
        OpenWithoutDraining,
        OpenWithoutFloor,
        UnlistOnChosenView,
        UnlistWithoutFloor,
        UnlistWithoutRoot,
        UnlistAndRefuseLaterPages,
    ];
    check(&flaws, |flaw| exhaust(Cover { flaw }));
}

#[test]
fn writers_of_one_segment_get_different_timestamps() {
    use residues::Flaw::*;
    let flaws = [
        ResidueForEachSeat,
        NotRaised,
        OnlyEqualResiduesClash,
        AnySequencerShares,
        MarkBeforeRaising,
        LockNotInherited,
        ClockNotInherited,
    ];
    check(&flaws, |flaw| exhaust(Residues { flaw }));
}

#[test]
fn a_damaged_replica_gets_back_all_that_it_was_counted_on_for() {
    use mending::Flaw::*;
    let flaws = [
        VoteWithHole,
        CountItself,
        CountDamagedSource,
        SkipIntents,
        VersionsBeforeIntents,
        KeepResolved,
        GiveUpNewest,
        UnresolvedHistory,
    ];
    check(&flaws, |flaw| exhaust(Mending { replicas: 3, strikes: 2, flaw }));
}

#[test]
fn read_locks_can_go_once_every_lock_is_held_and_the_timestamp_is_fixed() {
    use read_locks::Flaw::*;
    let flaws = [
        ReleaseWithoutMark,
        MarkNotLogged,
        MarkNotInherited,
        ReleaseOfStamped,
        ReleaseOfDirect,
        ReleaseByUpperBound,
        OneConfirmationIsEnough,
        ConfirmWithoutMark,
        ConfirmRevoked,
        ConfirmEarly,
    ];
    check(&flaws, |flaw| exhaust(ReadLocks { flaw }));
}

#[test]
fn one_replica_can_count_the_keys_that_a_majority_has_not_named() {
    use count::Flaw::*;
    let flaws = [ListWithoutMark, LocksAreNotListed, VersionsAreNotListed, OneListIsEnough, CounterMayLag];
    check(&flaws, |flaw| exhaust(Count { flaw }));
}

#[test]
fn a_dropped_range_is_empty_for_every_majority_and_stays_so() {
    use drops::Flaw::*;
    let flaws = [
        LockOnlyStoredKeys,
        IgnoreLaterWrites,
        PassRangeLocks,
        HideOnlyOwnRows,
        PullOnlyRows,
        CollectAlone,
        ForgetBeforeRows,
        EmptiedRangeIsSilent,
    ];
    check(&flaws, |flaw| exhaust(Drops { flaw }));
}

#[test]
fn a_guarded_transaction_commits_after_no_later_write() {
    use guard::Flaw::*;
    let flaws = [IgnoreTombstones, IgnoreCollection, PassIntents, BaseWithoutMajority];
    check(&flaws, |flaw| exhaust(Guard { flaw }));
}

#[test]
fn an_orphan_has_one_outcome_in_the_next_era() {
    use orphan::Flaw::*;
    let flaws = [
        ExpelById,
        SignersWorkOn,
        NoRestart,
        SilentMembersKeepCopies,
        MergeFromMajority,
        FormerMembersKeepCopies,
        OrphansAreDecidedAgain,
        AbortWithoutMerge,
        SurvivorAnnounces,
        KeptManagersForget,
        HistoryOutlivesOrphan,
    ];
    check(&flaws, |flaw| exhaust(Orphan { members: 3, recoveries: 1, flaw }));
}

#[test]
fn an_orphan_has_one_outcome_when_a_recovery_is_repeated() {
    check(&[orphan::Flaw::LateSignersKeepCopies], |flaw| exhaust(Orphan { members: 3, recoveries: 2, flaw }));
}

#[test]
fn a_recovery_keeps_every_part_of_a_commit_that_its_signers_know_of() {
    use known_commits::Flaw::*;
    let flaws =
        [NoNotes, NotesGoWithTheRecord, NotesGoWithTheEra, OneAcceptanceSuffices, SignedManagersForget];
    check(&flaws, |flaw| exhaust(KnownCommits { flaw }));
}

#[test]
fn a_recovery_finds_a_retried_commit_in_its_aborted_attempts() {
    use retried::Flaw::*;
    let flaws = [
        NoFingerprints,
        ValuesAreNotCompared,
        WholeIntentsOnly,
        VersionsNeedAnIntent,
        LosslessRepeatStoresNothing,
        UnmergedPlanIsFinished,
        FinishedPlanIsIgnored,
        WindowIsNotLogged,
    ];
    check(&flaws, |flaw| exhaust(Retried { flaw }));
}

#[test]
fn a_resumed_recovery_stays_within_its_consent() {
    use resumption::Flaw::*;
    let flaws = [
        PutsOutDarkNodes,
        CallsOffWithoutDarkNodes,
        LossIsNotCompared,
        ConsentOutlastsTheSeal,
        MovedFoldersAreForgotten,
        LaterCopiesCountAsMoved,
        OriginalRunIsNamed,
        CopyIsFoundAnew,
    ];
    check(&flaws, |flaw| exhaust(Resumption { flaw }));
}

#[test]
fn a_recovery_keeps_only_the_history_that_reads_as_before() {
    use history::Flaw::*;
    check(&[KeptToNewestVersion, NoLeap, EarlierGapIsForgotten], |flaw| exhaust(History { flaw }));
}

#[test]
fn racing_and_repeated_recoveries_leave_one_line_of_eras() {
    use seals::Flaw::*;
    let flaws = [
        UnorderedSeals,
        RefusalIsSilence,
        InstalledNodesRefuse,
        InstallsReplacedSeal,
        LeftOutCopyIsMerged,
        MergeAcrossEras,
    ];
    check(&flaws, |flaw| exhaust(Seals { commands: 3, rollback: false, flaw }));
}

#[test]
fn a_signer_that_is_rolled_back_brings_nothing_into_its_era() {
    use seals::Flaw::*;
    check(&[InstallsWithoutSeal, LostSealCounts], |flaw| {
        exhaust(Seals { commands: 3, rollback: true, flaw })
    });
}

#[test]
fn a_lossless_plan_has_every_write() {
    use plan::Flaw::*;
    let flaws = [
        LowestView,
        LearnerCounts,
        PredecessorOfSilentMemberCounts,
        PredecessorsAreNotMerged,
        HoldersAreNotMerged,
        FormerMemberCounts,
    ];
    check(&flaws, |flaw| exhaust(Plan { changes: 2, spares: 1, old_disk: false, flaw }));
}

#[test]
fn a_lossless_plan_bears_an_old_disk() {
    check(&[plan::Flaw::RefutedDiskCounts, plan::Flaw::GapIsIgnored], |flaw| {
        exhaust(Plan { changes: 1, spares: 1, old_disk: true, flaw })
    });
}

/// It takes a split and a handoff in each half. That has too many states to exhaust here, but few before the flaw shows.
#[test]
fn a_plan_that_confuses_the_halves_of_a_split_loses_a_write() {
    let flaw = Some(plan::Flaw::HighestViewOfEitherHalf);
    let result = exhaust(Plan { changes: 3, spares: 1, old_disk: false, flaw });
    assert!(matches!(result, Err(Refutation::Violated { .. })), "{result:?}");
}

#[test]
fn a_seal_is_either_released_or_installed() {
    use arbiter::Flaw::*;
    check(
        &[
            PlanSkipsTheArbiter,
            AnySignerReleases,
            LaterRunReleases,
            LaterRunCommits,
            PlanSkipsTheDeputy,
            LaterRunIsDismissed,
        ],
        |flaw| exhaust(Arbiter { flaw }),
    );
}

#[test]
fn a_lossy_plan_keeps_what_it_says_and_leaves_equal_copies() {
    use leftovers::Flaw::*;
    let flaws =
        [CursorIsIgnored, BaseIsIgnored, RepeatForgetsTheBase, ThinCopiesArePulledByIndex, DescentIsAssumed];
    check(&flaws, |flaw| exhaust(Leftovers { flaw }));
}

#[test]
fn a_repeat_counts_no_old_disk_and_no_seat_twice() {
    check(&[repeat::Flaw::ObjectionIsForgotten], |flaw| exhaust(Repeat { old_disk: true, flaw }));
    check(&[repeat::Flaw::EmptySeatNeedNotSign], |flaw| exhaust(Repeat { old_disk: false, flaw }));
}

#[test]
fn the_first_majority_releases_an_expired_intent_although_the_view_changes() {
    use expiry::Flaw::*;
    check(&[FailedPullCounts, DroppedPullCounts, ResolvesByBestSources, ResolvesByKeys], |flaw| {
        exhaust(Expiry { flaw })
    });
}

#[test]
fn shared_reads_and_kept_values_are_never_stale() {
    use shared_reads::Flaw::*;
    check(&[JoinLate, ReuseRound, NameByKey, NameByGeneration], |flaw| exhaust(SharedReads { flaw }));
}
