//! Tables for [`choose_sources`]. Member `i` is node `i`, and former members are 10 and up.

use std::net::Ipv4Addr;

use super::sources::{SourceChoice, choose_sources};
use crate::types::{Coverage, Incarnation, KeyRange, Location, NodeId, Peer, ReplicaId, Sender, Timestamp};
use crate::wire::{Epoch, Member, Merging, Origin, SourceStatus, View, Watermarks};
use Answer::*;
use Outcome::*;

/// What a node says about its copy.
#[derive(Clone, Copy, Debug)]
enum Answer {
    Voter,
    /// It has been replaced, and has kept everything since it caught up.
    Replaced,
    /// Like `Replaced`, but it caught up under another replica id.
    AnotherSeat,
    /// It is sure never to have caught up.
    NeverVoted,
    /// Its disk has caught up with its seat, but not during this run.
    Restarted,
    /// Like `Restarted`, but it last voted in an earlier epoch.
    Superseded,
    /// Its disk is from an earlier stay in the group.
    OldDisk,
    /// Its disk has never caught up.
    Blank,
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Majority(Vec<u64>),
    RollCall,
    TooFewAnswers,
    Outdated,
}

fn member(node: u64, origin: Origin) -> Member {
    let peer = Peer { id: NodeId(node), address: (Ipv4Addr::LOCALHOST, 0).into() };
    Member {
        peer,
        location: Location::default(),
        incarnation: Incarnation(1),
        replica_id: ReplicaId(node),
        origin,
        thin: None,
        attendance: Default::default(),
        vacant_until: None,
    }
}

fn relieves(nodes: &[u64], has_gap: bool, is_excused: bool) -> Origin {
    let predecessors = nodes.iter().map(|&node| member(node, Origin::Established).as_predecessor()).collect();
    Origin::Relieves { predecessors, evicted: false, has_gap, is_excused }
}

fn after(nodes: &[u64]) -> Origin {
    relieves(nodes, false, false)
}

fn lost_after(nodes: &[u64]) -> Origin {
    Origin::Lost { predecessors: member(0, after(nodes)).predecessors().to_vec() }
}

fn status(node: u64, answer: Answer) -> (Sender, SourceStatus) {
    let replica_id = match answer {
        Blank | NeverVoted => None,
        OldDisk | AnotherSeat => Some(ReplicaId(99)),
        _ => Some(ReplicaId(node)),
    };
    let status = SourceStatus {
        exhausted_at: Timestamp::ZERO,
        holes: Box::default(),
        is_trusted: matches!(answer, Voter | Replaced | AnotherSeat),
        voted_in: Epoch(if matches!(answer, Superseded) { 1 } else { 2 }),
        voteless_stays: if matches!(answer, NeverVoted) { vec![ReplicaId(node)] } else { Vec::new() }.into(),
        caught_up_this_run: matches!(answer, Voter | Replaced | AnotherSeat),
        replica_id,
        coverage: replica_id.map_or(Coverage::Nothing, |_| Coverage::Full { resolved_ts: Timestamp::ZERO }),
        watermarks: Watermarks::default(),
        floor: Timestamp::ZERO,
        clock: Timestamp::ZERO,
    };
    (Sender { peer: member(node, Origin::Established).peer, incarnation: Incarnation(1) }, status)
}

/// Members that are not among the `origins` are established.
fn view(replicas: u64, origins: &[(usize, Origin)]) -> View {
    let mut members: Vec<Member> = (0..replicas).map(|node| member(node, Origin::Established)).collect();
    for (arc, origin) in origins {
        members[*arc].origin = origin.clone();
    }
    View {
        range: KeyRange::ALL,
        epoch: Epoch(2),
        members,
        merging: Merging::No,
        txn_gc_ts: Default::default(),
        ancestry: Default::default(),
        covers: Default::default(),
    }
}

fn choose(replicas: u64, origins: &[(usize, Origin)], answers: &[(u64, Answer)]) -> Outcome {
    let view = view(replicas, origins);
    let statuses = answers.iter().map(|&(node, answer)| status(node, answer)).collect();
    match choose_sources(&view, statuses, view.majority(), false) {
        SourceChoice::Found(sources) if sources.is_roll_call() => {
            assert_eq!(
                sources.iter().count(),
                answers.len(),
                "a roll call copies from everyone who answered"
            );
            RollCall
        }
        SourceChoice::Found(sources) => Majority(sources.iter().map(|(from, _)| from.peer.id.0).collect()),
        SourceChoice::TooFewAnswers => TooFewAnswers,
        SourceChoice::Outdated => Outdated,
    }
}

/// The answers of nodes 0, 1, 2 and so on.
fn in_order(answers: &[Answer]) -> Vec<(u64, Answer)> {
    (0..).zip(answers.iter().copied()).collect()
}

#[test]
fn a_majority_of_voters_is_enough_and_no_more_are_taken() {
    for (replicas, answers, expected) in [
        (3, &[Restarted, Voter][..], TooFewAnswers),
        (3, &[Restarted, Voter, Voter], Majority(vec![1, 2])),
        (5, &[], TooFewAnswers),
        (5, &[Restarted, Voter, Voter, Restarted], TooFewAnswers),
        (5, &[Restarted, Voter, Voter, AnotherSeat], TooFewAnswers),
        (5, &[Restarted, Voter, Voter, Voter], Majority(vec![1, 2, 3])),
        (5, &[Blank, Voter, OldDisk, Voter, Voter], Majority(vec![1, 3, 4])),
        (5, &[Restarted, Voter, Voter, Voter, Voter], Majority(vec![1, 2, 3])),
        (7, &[Restarted, Voter, Voter, Voter], TooFewAnswers),
        (7, &[Restarted, Voter, Voter, Voter, Voter, Voter], Majority(vec![1, 2, 3, 4])),
    ] {
        assert_eq!(choose(replicas, &[], &in_order(answers)), expected, "{answers:?} of {replicas}");
    }
}

#[test]
fn a_predecessor_stands_in_only_if_no_later_holder_can_have_voted() {
    let mut gap_in_chain = after(&[11, 10]);
    if let Origin::Relieves { predecessors, .. } = &mut gap_in_chain {
        predecessors[0].has_gap = true;
    }
    for replicas in [3, 5, 7] {
        let voters = 1..=replicas / 2;
        for (origin, answers, stands_in) in [
            (after(&[10]), &[(0, NeverVoted), (10, Replaced)][..], true),
            (after(&[10, 11]), &[(0, NeverVoted), (10, Replaced)], true),
            (after(&[10]), &[(0, NeverVoted), (10, AnotherSeat)], false),
            (after(&[10]), &[(0, NeverVoted), (10, Restarted)], false),
            (after(&[10]), &[(0, Blank), (10, Replaced)], false),
            (after(&[10]), &[(10, Replaced)], false),
            (relieves(&[10], true, false), &[(0, NeverVoted), (10, Replaced)], false),
            (after(&[11, 10]), &[(0, NeverVoted), (11, NeverVoted), (10, Replaced)], true),
            (after(&[11, 10]), &[(0, NeverVoted), (11, Blank), (10, Replaced)], false),
            (after(&[11, 10]), &[(0, NeverVoted), (11, Restarted), (10, Replaced)], false),
            (after(&[11, 10]), &[(0, NeverVoted), (10, Replaced)], false),
            (gap_in_chain.clone(), &[(0, NeverVoted), (11, NeverVoted), (10, Replaced)], false),
        ] {
            let all: Vec<_> = voters.clone().map(|node| (node, Voter)).chain(answers.to_vec()).collect();
            let expected =
                if stands_in { Majority(voters.clone().chain([10]).collect()) } else { TooFewAnswers };
            let chosen = choose(replicas, &[(0, origin.clone())], &all);
            assert_eq!(chosen, expected, "{origin:?} and {answers:?} of {replicas}");
        }
    }
}

#[test]
fn predecessors_stand_in_for_two_seats_at_once() {
    let answers = [(0, NeverVoted), (1, NeverVoted), (2, Voter), (10, Replaced), (11, Replaced)];
    assert_eq!(choose(5, &[(0, after(&[10])), (1, after(&[11]))], &answers), Majority(vec![2, 10, 11]));
}

#[test]
fn a_roll_call_needs_every_answer_and_a_majority_of_disks_that_held_their_seats() {
    for (replicas, answers, expected) in [
        (3, &[Restarted, Restarted][..], TooFewAnswers),
        (3, &[Restarted, Voter, OldDisk], RollCall),
        (3, &[Blank, Voter, OldDisk], Outdated),
        (5, &[Restarted; 4], TooFewAnswers),
        (5, &[Restarted; 5], RollCall),
        (5, &[Restarted, Voter, Voter, OldDisk, Blank], RollCall),
        (5, &[OldDisk, Voter, Voter, OldDisk, Blank], Outdated),
        (5, &[OldDisk; 4], TooFewAnswers),
        (7, &[Restarted; 6], TooFewAnswers),
        (7, &[Restarted, Voter, Voter, Voter, OldDisk, OldDisk, Blank], RollCall),
        (7, &[OldDisk, Voter, Voter, Voter, OldDisk, OldDisk, Blank], Outdated),
    ] {
        assert_eq!(choose(replicas, &[], &in_order(answers)), expected, "{answers:?} of {replicas}");
    }
}

#[test]
fn a_superseded_disk_speaks_in_a_roll_call_only_if_there_is_no_majority_without_such_disks() {
    for (answers, expected) in [
        ([Restarted, Superseded, Voter, Superseded, Restarted], &[0, 2, 4][..]),
        ([Restarted, Superseded, Voter, Superseded, Blank], &[0, 1, 2, 3]),
    ] {
        let statuses = (0..).zip(answers).map(|(node, answer)| status(node, answer)).collect();
        let SourceChoice::Found(sources) = choose_sources(&view(5, &[]), statuses, 3, false) else {
            panic!("{answers:?} should suffice")
        };
        assert_eq!(Vec::from_iter(sources.speakers().iter().map(|node| node.0)), expected);
    }
}

/// The last two seats have not voted since they were vacant. The superseded disks last voted in epoch 1.
#[test]
fn seats_that_were_vacant_since_a_disk_last_voted_count_as_later_voters() {
    for (vacant_until, answers, expected) in [
        (1, [Superseded, Superseded, Restarted, OldDisk, OldDisk], &[2][..]),
        (1, [OldDisk, Superseded, Restarted, OldDisk, NeverVoted], &[2]),
        // They may have voted in epoch 1, and be on old disks.
        (0, [Superseded, Restarted, Restarted, OldDisk, OldDisk], &[0, 1, 2]),
    ] {
        let mut view = view(5, &[(3, Origin::Vacated), (4, Origin::Excused)]);
        view.members[3..].iter_mut().for_each(|member| member.vacant_until = Some(Epoch(vacant_until)));
        let statuses = (0..).zip(answers).map(|(node, answer)| status(node, answer)).collect();
        let SourceChoice::Found(sources) = choose_sources(&view, statuses, 3, false) else {
            panic!("{answers:?} should suffice")
        };
        assert_eq!(Vec::from_iter(sources.speakers().iter().map(|node| node.0)), expected, "{answers:?}");
    }
}

#[test]
fn a_vacated_seat_needs_no_speaker_only_if_no_holder_can_have_voted_since() {
    let after = |origin, has_gap| {
        let predecessors =
            vec![Member { vacant_until: Some(Epoch(1)), ..member(10, origin) }.as_predecessor()];
        Origin::Relieves { predecessors, evicted: false, has_gap, is_excused: false }
    };
    for (origin, answers, suffices) in [
        (Origin::Vacated, &[(0, NeverVoted)][..], true),
        (Origin::Vacated, &[(0, Blank)], false),
        (Origin::Excused, &[(0, NeverVoted)], false),
        (after(Origin::Vacated, false), &[(0, NeverVoted), (10, NeverVoted)], true),
        (after(Origin::Vacated, false), &[(0, NeverVoted), (10, Blank)], false),
        (after(Origin::Vacated, false), &[(0, NeverVoted)], false),
        (after(Origin::Vacated, true), &[(0, NeverVoted), (10, NeverVoted)], false),
        (after(Origin::Excused, false), &[(0, NeverVoted), (10, NeverVoted)], false),
    ] {
        let mut view = view(5, &[(0, origin.clone())]);
        view.members[0].vacant_until = Some(Epoch(1));
        let all = [(1, Voter), (2, Voter)].iter().chain(answers);
        let choice =
            choose_sources(&view, all.map(|&(node, answer)| status(node, answer)).collect(), 3, false);
        assert_eq!(matches!(choice, SourceChoice::Found(_)), suffices, "{origin:?} and {answers:?}");
    }
}

/// Two of the other four seats have their past and two lack it, so the last seat decides.
#[test]
fn a_roll_call_looks_for_each_seats_past_where_its_origin_says() {
    let excused = relieves(&[10], true, true);
    for (origin, answers, expected) in [
        // A member that never caught up is represented by its predecessors, the most recent first.
        (after(&[10]), &[(4, Restarted)][..], RollCall),
        (after(&[10]), &[(4, Blank)], TooFewAnswers),
        (after(&[10]), &[(10, Restarted)], TooFewAnswers),
        (after(&[10]), &[(4, Blank), (10, Restarted)], RollCall),
        (after(&[10]), &[(4, Blank), (10, OldDisk)], Outdated),
        (after(&[10, 11]), &[(4, Blank), (10, Restarted)], RollCall),
        (after(&[10, 11]), &[(4, Blank), (10, Blank)], TooFewAnswers),
        (after(&[10, 11]), &[(4, Blank), (11, Restarted)], TooFewAnswers),
        (after(&[10, 11]), &[(4, Blank), (10, Blank), (11, Restarted)], RollCall),
        // A lost member is not waited for, but its predecessors are.
        (lost_after(&[]), &[], RollCall),
        (lost_after(&[10]), &[], TooFewAnswers),
        (lost_after(&[10]), &[(10, Restarted)], RollCall),
        (lost_after(&[10]), &[(10, Blank)], RollCall),
        // A seat whose past was empty or was given up must answer, but need have nothing.
        (Origin::Established, &[(4, Blank)], Outdated),
        (Origin::Excused, &[], TooFewAnswers),
        (Origin::Excused, &[(4, Blank)], RollCall),
        (excused.clone(), &[(4, Blank)], TooFewAnswers),
        (excused, &[(4, Blank), (10, OldDisk)], RollCall),
        (Origin::Founder, &[(4, Blank)], RollCall),
        (Origin::Refounder { since: Timestamp(1) }, &[(4, Blank)], RollCall),
    ] {
        let mut all = in_order(&[Restarted, Voter, OldDisk, Blank]);
        all.extend(answers);
        assert_eq!(choose(5, &[(4, origin.clone())], &all), expected, "{origin:?} and {answers:?}");
    }
}
