//! Tables for the rules of a change of view.
//!
//! Nodes are numbered, and in the view that every test starts from, node `i` sits on arc `i` in its run 1.

use std::net::SocketAddr;
use std::sync::Arc;

use super::descent::promisers;
use super::next_view::next_views;
use super::proposal::ViewProposal;
use super::quorum::{AcceptorReply, is_quorum};
use super::summary::seat_changes;
use crate::types::transitions::SeatChange;
use crate::types::{Incarnation, Key, KeyRange, Location, NodeId, Peer, ReplicaId, Sender, Timestamp};
use crate::wire::{Epoch, Member, Merging, Origin, Reason, Standing, View, ViewPromise};

const REPAIR: Reason = Reason::Repair { healthy: 4 };

fn member(node: u64) -> Member {
    Member {
        peer: Peer { id: NodeId(node), address: SocketAddr::from(([10, 0, 0, node as u8], 1)) },
        location: Location::default(),
        incarnation: Incarnation(1),
        replica_id: ReplicaId(100 + node),
        origin: Origin::Established,
        thin: None,
        attendance: Default::default(),
        vacant_until: None,
    }
}

/// Node 0 has this origin, and the other four are established.
pub(super) fn view(origin: Origin) -> View {
    let mut members: Vec<Member> = (0..5).map(member).collect();
    members[0].origin = origin;
    View {
        range: KeyRange::new("a", "m"),
        epoch: Epoch(7),
        members,
        merging: Merging::No,
        txn_gc_ts: Default::default(),
        ancestry: Default::default(),
        covers: Default::default(),
    }
}

fn relieves(nodes: &[u64], evicted: bool, has_gap: bool, is_excused: bool) -> Origin {
    let predecessors = nodes.iter().map(|&node| member(node).as_predecessor()).collect();
    Origin::Relieves { predecessors, evicted, has_gap, is_excused }
}

fn relieves_plainly(nodes: &[u64]) -> Origin {
    relieves(nodes, false, false, false)
}

fn relieves_excused(nodes: &[u64]) -> Origin {
    relieves(nodes, true, true, true)
}

fn gap_behind_first(mut origin: Origin) -> Origin {
    if let Origin::Relieves { predecessors, .. } = &mut origin {
        predecessors[0].has_gap = true;
    }
    origin
}

fn relieves_a_founder(since: Timestamp) -> Origin {
    let mut origin = relieves_plainly(&[0]);
    if let Origin::Relieves { predecessors, .. } = &mut origin {
        predecessors[0].founded_at = Some(since);
    }
    origin
}

fn lost(nodes: &[u64]) -> Origin {
    Origin::Lost { predecessors: nodes.iter().map(|&node| member(node).as_predecessor()).collect() }
}

fn every_origin() -> Vec<Origin> {
    let refounder = Origin::Refounder { since: Timestamp(5) };
    vec![Origin::Founder, refounder, relieves_plainly(&[8]), Origin::Established, Origin::Excused, lost(&[8])]
}

/// The run that a node is in after a restart. It has moved to another port.
fn second_run(node: u64) -> Sender {
    let mut peer = member(node).peer;
    peer.address.set_port(2);
    Sender { peer, incarnation: Incarnation(2) }
}

/// One letter for each node says how it has promised: `V` as a voter, `l` as a learner, `R` after a restart with a
/// complete copy, `r` after a restart without one, `k` as a learner that was merely killed, and `-` not at all.
fn next(view: &View, pattern: &str, proposal: &ViewProposal) -> Option<Vec<View>> {
    let mut promises = Vec::new();
    for (node, letter) in (0..).zip(pattern.chars()).filter(|&(_, letter)| letter != '-') {
        let first_run = Sender { peer: member(node).peer, incarnation: Incarnation(1) };
        let promise = ViewPromise {
            standing: Standing::Vouched,
            is_continuous: "Vlk".contains(letter),
            full_to: Some(Timestamp::ZERO),
            voter: letter == 'V',
            complete: letter.is_uppercase(),
            location: Location { site: "new site".into(), host: "new host".into() },
            accepted: None,
        };
        promises.push((if "Rrk".contains(letter) { second_run(node) } else { first_run }, promise));
    }
    let promises: Vec<_> = promises.iter().map(|(from, promise)| (*from, promise)).collect();
    next_views(view, &promises, proposal)
}

fn next_one(view: &View, pattern: &str, proposal: &ViewProposal) -> View {
    let [next] = next(view, pattern, proposal).expect("the proposal is allowed").try_into().unwrap();
    next
}

/// Node 9 takes node 0's seat.
fn replace(reason: Reason) -> ViewProposal {
    ViewProposal::Replace { arc: 0, newcomer: member(9), reason, is_by_choice: reason != REPAIR }
}

fn reseat(proposer: u64) -> ViewProposal {
    ViewProposal::Reseat { proposer: second_run(proposer) }
}

fn merge(right_epoch: u64) -> ViewProposal {
    let mut right =
        View { range: KeyRange::new("m", "z"), epoch: Epoch(right_epoch), ..view(Origin::Founder) };
    right.members.iter_mut().for_each(|member| member.replica_id.0 += 100);
    ViewProposal::Merge(Arc::new(right))
}

#[test]
fn a_quorum_is_a_majority_of_continuous_members_or_a_roll_call() {
    let plain = view(Origin::Established);
    let with_lost = view(lost(&[]));
    let of_three = View { members: (0..3).map(member).collect(), ..plain.clone() };
    let of_seven = View { members: (0..7).map(member).collect(), ..plain.clone() };
    let table = [
        (&plain, "CCC--", true),
        (&plain, "CC---", false),
        (&plain, "CCrr-", false),
        (&plain, "CCrrr", true),
        (&plain, "rrrrr", true),
        (&plain, "-rrrr", false),
        (&with_lost, "-rrrr", true),
        (&with_lost, "--rrr", false),
        (&of_three, "CC-", true),
        (&of_three, "Cr-", false),
        (&of_seven, "CCCC---", true),
        (&of_seven, "CCCrrr-", false),
    ];
    for (view, pattern, expected) in table {
        let answered = (0..).zip(pattern.chars()).filter(|&(_, letter)| letter != '-');
        let answers: Vec<_> = answered
            .map(|(node, letter)| AcceptorReply { node: NodeId(node), is_continuous: letter == 'C' })
            .collect();
        assert_eq!(is_quorum(view, &answers), expected, "{pattern}");
    }
}

#[test]
fn each_proposal_needs_its_own_promises() {
    let split = || ViewProposal::Split(Key::from("f"));
    let table = [
        ("VVVVV", ViewProposal::Learn, false),
        // A roll call is enough to reseat, and for nothing else.
        ("RRRRR", reseat(0), true),
        ("llV--", reseat(0), false),
        ("klV--", reseat(0), true),
        ("llVVl", split(), false),
        ("llVVl", ViewProposal::SetMerging(Merging::Absorbing), false),
        ("llVVl", merge(3), false),
        ("llVVl", replace(REPAIR), false),
        ("llVVl", ViewProposal::Withdraw, false),
        ("VVV--", ViewProposal::Withdraw, true),
        ("VVV--", split(), true),
        ("VVV--", ViewProposal::SetMerging(Merging::Absorbing), true),
        ("VVV--", merge(3), true),
        // The member that goes does not count towards the majority that stays.
        ("VVV--", replace(Reason::Balance), false),
        ("VVVll", replace(Reason::Balance), false),
        ("VVVV-", replace(Reason::Balance), false),
        ("VVVVl", replace(Reason::Leave), false),
        ("-VVVV", replace(Reason::Balance), true),
        ("-VVV-", replace(REPAIR), true),
        // Only a promise from the proposer's present run can seat it.
        ("-VVVV", reseat(0), false),
        ("lVVVV", reseat(0), false),
        ("RVVV-", reseat(0), true),
    ];
    for (pattern, proposal, is_allowed) in table {
        let next = next(&view(Origin::Established), pattern, &proposal);
        assert_eq!(next.is_some(), is_allowed, "{pattern} for {proposal:?}");
    }
}

#[test]
fn only_a_promise_as_a_voter_establishes_a_member() {
    let proposal = ViewProposal::SetMerging(Merging::No);
    for origin in every_origin() {
        let before = view(origin.clone());
        for (pattern, expected) in [
            ("VVVV-", Origin::Established),
            ("lVVV-", origin.clone()),
            ("RVVV-", origin.clone()),
            ("-VVV-", origin),
        ] {
            assert_eq!(
                next_one(&before, pattern, &proposal),
                View { epoch: Epoch(8), ..view(expected) },
                "{pattern}"
            );
        }
    }
}

#[test]
fn a_step_towards_a_merge_lasts_for_one_view() {
    let absorbing = View { merging: Merging::Absorbing, ..view(Origin::Established) };
    assert_eq!(next_one(&absorbing, "-VVVV", &replace(REPAIR)).merging, Merging::No);
    let pledged = Merging::Pledged(Epoch(3));
    assert_eq!(next_one(&absorbing, "VVV--", &ViewProposal::SetMerging(pledged)).merging, pledged);
}

#[test]
fn a_newcomer_relieves_all_who_may_have_its_seats_data() {
    let table = [
        (Origin::Established, "-VVVV", REPAIR, relieves(&[0], true, false, false)),
        (Origin::Established, "VVVVV", Reason::Leave, relieves_plainly(&[0])),
        (Origin::Established, "VVVVV", Reason::Placement, relieves_plainly(&[0])),
        (Origin::Founder, "-VVVV", Reason::Balance, relieves_a_founder(Timestamp::ZERO)),
        (Origin::Refounder { since: Timestamp(5) }, "-VVVV", Reason::Leave, relieves_a_founder(Timestamp(5))),
        (Origin::Excused, "-VVVV", Reason::Leave, relieves_plainly(&[0])),
        // The incumbent may not have caught up, unless it has promised as a voter.
        (relieves_plainly(&[8, 7]), "lVVVV", Reason::Leave, relieves_plainly(&[0, 8, 7])),
        (relieves_plainly(&[8, 7]), "VVVVV", Reason::Leave, relieves_plainly(&[0])),
        // A gap stays with the holder that left it, but an operator's excuse stays with the seat.
        (
            relieves(&[8], true, true, false),
            "-VVVV",
            Reason::Leave,
            gap_behind_first(relieves_plainly(&[0, 8])),
        ),
        (relieves_excused(&[8]), "-VVVV", REPAIR, gap_behind_first(relieves(&[0, 8], true, false, true))),
        (relieves_excused(&[8]), "VVVVV", Reason::Leave, relieves_plainly(&[0])),
        // Nobody waits for a lost member, but its predecessors still count.
        (lost(&[]), "-VVVV", REPAIR, Origin::Excused),
        (lost(&[8]), "-VVVV", REPAIR, relieves_excused(&[8])),
    ];
    for (before, pattern, reason, origin) in table {
        let mut expected = View { epoch: Epoch(8), ..view(Origin::Established) };
        expected.members[0] = Member { origin, ..member(9) };
        assert_eq!(
            next_one(&view(before.clone()), pattern, &replace(reason)),
            expected,
            "{pattern} after {before:?}"
        );
    }
}

#[test]
fn a_node_gets_no_seat_while_another_may_depend_on_its_disk() {
    let mut before = view(Origin::Established);
    before.members[4].origin = relieves_plainly(&[9]);
    assert!(next(&before, "-VVVl", &replace(REPAIR)).is_none());
    assert!(next(&before, "-VVVV", &replace(REPAIR)).is_some());
    assert!(next(&view(relieves_plainly(&[9])), "-VVV-", &replace(REPAIR)).is_some());
}

#[test]
fn a_restarted_member_keeps_its_replica_id_and_claims_no_more_than_it_has() {
    let mut table = vec![
        (Origin::Established, "rVVV-", Origin::Established),
        (relieves_plainly(&[8]), "rVVV-", relieves(&[8], false, true, false)),
        (relieves_plainly(&[8]), "kVV--", relieves_plainly(&[8])),
        (relieves(&[8], false, true, false), "kVV--", relieves(&[8], false, true, false)),
        (relieves(&[8], true, false, true), "rVVV-", relieves_excused(&[8])),
        (Origin::Founder, "rVVV-", Origin::Excused),
        (Origin::Refounder { since: Timestamp(5) }, "rVVV-", Origin::Excused),
        (Origin::Excused, "rVVV-", Origin::Excused),
        (lost(&[]), "rVVV-", Origin::Excused),
        (lost(&[8]), "rVVV-", relieves_excused(&[8])),
    ];
    table.extend(every_origin().into_iter().map(|origin| (origin, "RVVV-", Origin::Established)));
    for (before, pattern, origin) in table {
        let mut expected = View { epoch: Epoch(8), ..view(Origin::Established) };
        expected.members[0] = Member {
            thin: None,
            attendance: Default::default(),
            vacant_until: None,
            peer: second_run(0).peer,
            location: Location { site: "new site".into(), host: "new host".into() },
            incarnation: Incarnation(2),
            replica_id: member(0).replica_id,
            origin,
        };
        assert_eq!(
            next_one(&view(before.clone()), pattern, &reseat(0)),
            expected,
            "{pattern} after {before:?}"
        );
    }
}

#[test]
fn reseating_takes_in_every_restart_and_leaves_the_other_members_alone() {
    let before = view(relieves_plainly(&[8]));
    let runs =
        Vec::from_iter(next_one(&before, "lRrVR", &reseat(1)).members.iter().map(|it| it.incarnation.0));
    assert_eq!(runs, [1, 2, 2, 1, 2]);
    assert_eq!(next_one(&before, "lRrVR", &reseat(1)).members[0], before.members[0]);
}

#[test]
fn both_halves_of_a_split_have_the_same_members_and_epoch() {
    let before = view(relieves_plainly(&[8]));
    let half = |range| View { range, epoch: Epoch(8), ..before.clone() };
    let halves = next(&before, "lVVV-", &ViewProposal::Split(Key::from("f"))).unwrap();
    assert_eq!(halves, [half(KeyRange::new("a", "f")), half(KeyRange::new("f", "m"))]);
}

#[test]
fn a_merged_view_is_later_than_both_halves_and_shows_both_replica_ids() {
    for (right_epoch, epoch) in [(3, 8), (7, 8), (20, 21)] {
        let merged = next_one(&view(relieves_plainly(&[8])), "-VVV-", &merge(right_epoch));
        assert_eq!(merged.range, KeyRange::new("a", "z"));
        assert_eq!(merged.epoch, Epoch(epoch));
        for (node, seat) in (0..).zip(&merged.members) {
            let replica_id = ReplicaId::merged(ReplicaId(100 + node), ReplicaId(200 + node));
            assert_eq!(*seat, Member { replica_id, ..member(node) });
        }
    }
}

#[test]
fn the_log_tells_who_came_and_went() {
    let [from, to] = [0, 9].map(|node| member(node).peer);
    let table = [
        ("-VVVV", replace(REPAIR), vec![SeatChange::Evicted { from, to }]),
        ("VVVVV", replace(Reason::Leave), vec![SeatChange::Moved { from, to }]),
        ("RVVV-", reseat(0), vec![SeatChange::Restarted(second_run(0).peer)]),
        ("VVVVV", merge(3), vec![]),
    ];
    let before = view(Origin::Established);
    for (pattern, proposal, expected) in table {
        assert_eq!(seat_changes(&before, &next_one(&before, pattern, &proposal)), expected, "{proposal:?}");
    }
}

/// Seed 6010104. Node 0's twin still votes in the view, and would take itself for a second line if its seat were named.
#[test]
fn a_roll_call_names_rebooted_promisers_before_a_twin_at_the_same_address() {
    let promises = Vec::from_iter((0..5).map(|node| {
        let promise = ViewPromise {
            standing: if node == 0 { Standing::Refuted } else { Standing::Vouched },
            is_continuous: node >= 3,
            full_to: Some(Timestamp::ZERO),
            voter: node >= 3,
            complete: true,
            location: Location::default(),
            accepted: None,
        };
        let incarnation = Incarnation(if promise.is_continuous { 1 } else { 2 });
        (Sender { peer: member(node).peer, incarnation }, promise)
    }));
    let promises = Vec::from_iter(promises.iter().map(|(from, promise)| (*from, promise)));
    let named = promisers(&view(Origin::Established), &promises, Default::default(), Timestamp::ZERO);
    assert_eq!([0, 1, 2, 3, 4].map(|arc| named.includes(arc)), [false, true, false, true, true]);
}
