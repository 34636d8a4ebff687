//! Every model holds with the real rules, and is refuted with each flaw in the same configuration.

use std::fmt::Debug;

use clap::ValueEnum;
use torc_models::choice::{self, Choice};
use torc_models::commit::{self, Commit};
use torc_models::handover::{self, Handover};
use torc_models::{Refutation, exhaust};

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
    check(choice::Flaw::value_variants(), |flaw| exhaust(Choice { members: 3, proposers: 2, flaw }));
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
    check(&flaws, |flaw| exhaust(Handover { members: 3, spares: 1, changes: 2, restarts: 2, flaw }));
}

#[test]
fn a_write_survives_a_seat_that_passes_from_successor_to_successor() {
    let flaws = [handover::Flaw::OnlyLatestPredecessor];
    check(&flaws, |flaw| exhaust(Handover { members: 3, spares: 2, changes: 2, restarts: 1, flaw }));
}

const PLAIN: Commit =
    Commit { recoveries: 1, stamped: false, handoff: false, forgetting: false, retention: false, flaw: None };

#[test]
fn rival_recoveries_agree() {
    use commit::Flaw::*;
    check(&[VoteAfterPromise, GiveUpAfterRelaying], |flaw| exhaust(Commit { recoveries: 2, flaw, ..PLAIN }));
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
fn a_retained_commit_never_seems_forgotten() {
    use commit::Flaw::*;
    const RETAINING: Commit = Commit { forgetting: true, retention: true, ..PLAIN };
    check(&[CloseWhenOneRetains, ForgottenFromOne], |flaw| exhaust(Commit { flaw, ..RETAINING }));
}

#[test]
fn stamped_votes_have_one_timestamp_whoever_proposes_them() {
    use commit::Flaw::*;
    const STAMPED: Commit = Commit { stamped: true, ..PLAIN };
    check(&[ProposeTwice, TakeoverIgnoresChain], |flaw| exhaust(Commit { recoveries: 2, flaw, ..STAMPED }));
    check(&[InheritFromOne], |flaw| exhaust(Commit { handoff: true, flaw, ..STAMPED }));
    check(&[TakeoverBelowFloor], |flaw| exhaust(Commit { forgetting: true, flaw, ..STAMPED }));
}
