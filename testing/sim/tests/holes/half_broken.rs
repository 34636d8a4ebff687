//! One fault lasts for good, and the ring must still regain its copies.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::Request;
use torc_protocol::config::Tuning;
use torc_protocol::room::{Room, Space};
use torc_protocol::{Kind, Lane, MessageKind, ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Envelope, Fate, Layout, MachineId, Scenario, Topology};

/// A ring with a few segments of about 20 KB, which take no time to copy.
pub fn filled(seed: u64, nodes: usize, sites: &'static [u8]) -> Scenario {
    let tuning = Tuning {
        sample_bytes: 1000,
        min_segment_bytes: 30_000,
        max_segment_bytes: 30_000,
        ..Tuning::default()
    };
    let mut ring = Scenario::calm(seed, Layout { sites, ..Layout::even(nodes, 5) }, tuning);
    let row = |attempt, n| put(&format!("k{n:04}"), format!("{attempt} {n:01000}"));
    write(&mut ring, MachineId(0), |attempt| Request::of((0..150).map(|n| row(attempt, n))));
    ring.run_for(60 * SECOND);
    ring.settle();
    ring
}

pub fn is_whole(ring: &Scenario) -> bool {
    let topology = Topology::of(ring);
    topology.groups.iter().all(|group| topology.demand_replicas(group, 5).is_ok())
}

/// Whether every group has five full voters within so many seconds of a fault.
fn becomes_whole(ring: &mut Scenario, seconds: u64) -> bool {
    ring.run_for(5 * SECOND);
    (5..seconds).any(|_| {
        ring.run_for(SECOND);
        is_whole(ring)
    })
}

/// Only one node at the third site has seats. Its twelve others have no room left, but are not over their limits.
fn ring_with_a_roomless_site(seed: u64) -> Scenario {
    let mut ring = filled(seed, 9, &[0, 0, 0, 0, 1, 1, 1, 1, 2]);
    for _ in 0..12 {
        let node = ring.add_machine_at(2);
        ring.set_room(node, Room { spare: 1000, space: Space::Enough });
    }
    ring.run_for(60 * SECOND);
    ring.settle();
    ring
}

#[test]
fn a_repair_passes_over_a_site_without_room() {
    for seed in 1..=3 {
        let mut ring = ring_with_a_roomless_site(seed);
        ring.destroy(MachineId(8));
        assert!(becomes_whole(&mut ring, 90), "seed {seed}");
    }
}

#[test]
fn a_leave_passes_over_a_site_without_room() {
    for seed in 1..=3 {
        let (mut ring, leaver) = (ring_with_a_roomless_site(seed), MachineId(8));
        ring.leave(leaver);
        ring.run_for(90 * SECOND);
        assert!(Topology::of(&ring).groups.iter().all(|it| !it.machines().contains(&leaver)), "seed {seed}");
        assert!(is_whole(&ring), "seed {seed}");
    }
}

/// A member is away until thin members have its seats, and then comes back with a fault.
fn is_repaired_beside_a_holder(seed: u64, spoil: impl FnOnce(&mut Scenario, MachineId)) -> bool {
    let mut ring = filled(seed, 9, &[0, 1, 2]);
    let members = Topology::of(&ring).group_of("k0070").machines();
    ring.kill(members[3]);
    ring.run_for(2 * SECOND);
    write(&mut ring, members[0], |attempt| Request::of([put("k0070", format!("missed {attempt}"))]));
    ring.run_for(SECOND);
    spoil(&mut ring, members[3]);
    ring.start(members[3]);
    becomes_whole(&mut ring, 60)
}

#[test]
fn a_holder_that_returns_with_a_full_disk_is_not_waited_for() {
    for seed in 1..=3 {
        let fill = |ring: &mut Scenario, holder| ring.set_room(holder, Room { spare: 0, space: Space::Low });
        assert!(is_repaired_beside_a_holder(seed, fill), "seed {seed}");
    }
}

#[test]
fn a_holder_that_gets_no_bulk_data_is_not_waited_for() {
    for seed in 1..=3 {
        let deafen = |ring: &mut Scenario, holder| lose(ring, move |it| it.to == holder && it.lane.is_bulk());
        assert!(is_repaired_beside_a_holder(seed, deafen), "seed {seed}");
    }
}

#[test]
fn a_copy_turns_from_a_source_that_sends_nothing() {
    for seed in 1..=3 {
        let mut ring = filled(seed, 5, &[0, 0, 1, 1, 2]);
        lose(&mut ring, |it| it.from == MachineId(1) && it.lane == Lane::Copy);
        ring.destroy(MachineId(0));
        ring.add_machine_at(0);
        assert!(becomes_whole(&mut ring, 30), "seed {seed}");
    }
}

#[test]
fn a_catch_up_turns_from_a_source_that_sends_nothing() {
    for bad in 0..4 {
        let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
        ring.settle();
        let learner = MachineId(4);
        ring.crash(learner);
        write(&mut ring, MachineId(0), |attempt| Request::of([put("k", format!("{attempt}"))]));
        lose(&mut ring, move |it| it.from == MachineId(bad) && it.lane.is_bulk());
        ring.start(learner);
        // Each attempt then has something to fetch from each source.
        let has_caught_up = (0..200).any(|step| {
            let request = Request::of([put(&format!("k{step}"), format!("step {step}"))]);
            ring.submit(MachineId((bad + 1) % 4), step, request, PROMISE);
            ring.run_for(SECOND / 10);
            is_whole(&ring)
        });
        assert!(has_caught_up, "the catch-up waits for n{bad}");
    }
}

/// A new node has the emptiest disk, and so is the best candidate when a member at its site dies.
fn ring_with_a_newcomer(seed: u64, rule: impl FnMut(&Envelope) -> Fate + 'static) -> Scenario {
    let mut ring = filled(seed, 9, &[0, 1, 2]);
    ring.intercept(rule);
    assert_eq!(ring.add_machine_at(0), NEWCOMER);
    ring.run_for(2 * SECOND);
    ring
}

const NEWCOMER: MachineId = MachineId(9);

fn losing(is_lost: impl Fn(&Envelope) -> bool) -> impl FnMut(&Envelope) -> Fate {
    move |it| if is_lost(it) { Fate::Drop } else { Fate::Deliver }
}

#[test]
fn a_repair_turns_from_a_candidate_that_gets_no_bulk_data() {
    for seed in 1..=3 {
        let mut ring = ring_with_a_newcomer(seed, losing(|it| it.to == NEWCOMER && it.lane.is_bulk()));
        ring.destroy(MachineId(3));
        assert!(becomes_whole(&mut ring, 30), "seed {seed}");
    }
}

#[test]
fn a_leave_turns_from_a_candidate_that_gets_no_bulk_data() {
    for seed in 1..=3 {
        let mut ring = ring_with_a_newcomer(seed, losing(|it| it.to == NEWCOMER && it.lane.is_bulk()));
        ring.leave(MachineId(3));
        ring.run_for(40 * SECOND);
        assert!(!ring.running().contains(&MachineId(3)) && is_whole(&ring), "seed {seed}");
    }
}

#[test]
fn a_repair_turns_from_a_candidate_whose_proposals_are_lost() {
    for seed in 1..=3 {
        let is_lost = |it: &Envelope| it.from == NEWCOMER && it.carries(RequestKind::PromiseView);
        let mut ring = ring_with_a_newcomer(seed, losing(is_lost));
        ring.destroy(MachineId(3));
        assert!(becomes_whole(&mut ring, 60), "seed {seed}");
    }
}

/// Whether the groups are whole for ten seconds on end, within 90 s of a death. Those whose steward is the newcomer are left
/// to `a_group_is_repaired_although_its_steward_gets_no_invitation_out`.
fn is_repaired(seed: u64, rule: impl FnMut(&Envelope) -> Fate + 'static) -> bool {
    let mut ring = ring_with_a_newcomer(seed, rule);
    let dead = MachineId(3);
    ring.destroy(dead);
    let mut whole_for = 0;
    (0..100).any(|_| {
        ring.run_for(SECOND);
        let topology = Topology::of(&ring);
        let is_whole = topology.groups.iter().all(|group| {
            let steward =
                group.machines().into_iter().find(|it| *it != dead && !group.thin_machines().contains(it));
            steward == Some(NEWCOMER) || topology.demand_replicas(group, 5).is_ok()
        });
        whole_for = if is_whole { whole_for + 1 } else { 0 };
        whole_for == 10
    })
}

#[test]
#[should_panic(expected = "no other member takes the repair on")]
fn a_group_is_repaired_although_its_steward_gets_no_invitation_out() {
    let mut ring = Scenario::calm(1, Layout::even(9, 5), Tuning::default());
    let members = ring.settle().group_of("k").machines();
    let steward = members[0];
    lose(&mut ring, move |it| it.from == steward && it.carries(MessageKind::SeatInvitation));
    ring.destroy(members[4]);
    assert!(becomes_whole(&mut ring, 90), "no other member takes the repair on");
}

/// Each kind of message that the newcomer gets, or else sends, is lost in its turn. Eight sound nodes remain.
fn sweep(seed: u64, is_incoming: bool) -> Vec<Kind> {
    let concerns = move |it: &Envelope| NEWCOMER == if is_incoming { it.to } else { it.from };
    let seen = Rc::new(RefCell::new(BTreeSet::new()));
    let noted = seen.clone();
    let without_a_fault = is_repaired(seed, move |it| {
        noted.borrow_mut().extend(it.kinds().filter(|_| concerns(it)));
        Fate::Deliver
    });
    assert!(without_a_fault);
    let starves = |&kind: &Kind| !is_repaired(seed, losing(move |it| concerns(it) && it.carries(kind)));
    seen.take().into_iter().filter(starves).collect()
}

#[test]
fn no_kind_of_message_that_a_node_never_gets_keeps_the_ring_short() {
    assert_eq!(sweep(1, true), []);
}

#[test]
fn no_kind_of_message_that_a_node_sends_in_vain_keeps_the_ring_short() {
    assert_eq!(sweep(1, false), []);
}

/// Clients keep writing. Every 45 s a sound node joins, and then a sound member of a group of `bad` dies.
fn outlasts_deaths(bad: MachineId, is_lost: impl Fn(&Envelope) -> bool + 'static) -> bool {
    let mut ring = filled(1, 7, &[0, 1, 2]);
    lose(&mut ring, is_lost);
    (0..3).all(|round| {
        let groups = Topology::of(&ring).groups;
        let members = groups.iter().find(|it| it.machines().contains(&bad)).unwrap_or(&groups[0]).machines();
        let victim = *members.iter().filter(|&&it| it != bad).nth(round).expect("there are four others");
        let site = ring.site(victim);
        let via = ring.add_machine_at(site);
        ring.run_for(5 * SECOND);
        ring.destroy(victim);
        let mut was_whole = false;
        for step in 160 * round..160 * (round + 1) {
            let request =
                Request::of([put(&format!("k{:04}", step * 17 % 150), format!("step {step:01000}"))]);
            ring.submit(via, step, request, PROMISE);
            ring.run_for(SECOND / 4);
            was_whole |= step % 160 >= 20 && is_whole(&ring);
        }
        was_whole
    })
}

#[test]
fn every_death_is_repaired_before_the_next_whichever_member_sends_no_bulk_data() {
    for bad in (0..7).map(MachineId) {
        assert!(outlasts_deaths(bad, move |it| it.from == bad && it.lane.is_bulk()), "{bad:?}");
    }
}

#[test]
fn every_death_is_repaired_before_the_next_whichever_member_gets_no_bulk_data() {
    for bad in (0..7).map(MachineId) {
        assert!(outlasts_deaths(bad, move |it| it.to == bad && it.lane.is_bulk()), "{bad:?}");
    }
}

/// Five nodes, with one segment of 1.6 MB.
fn ring_of_one_segment() -> Scenario {
    let tuning = Tuning { min_segment_bytes: 64 << 20, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0, 0, 1, 1, 2], ..Layout::even(5, 5) }, tuning);
    for n in 0..16 {
        write(&mut ring, MachineId(0), |attempt| {
            Request::of([put(&format!("k{n}"), format!("{n} {attempt}") + &"v".repeat(100_000))])
        });
    }
    ring.run_for(2 * PROMISE);
    assert_eq!(ring.settle().groups.len(), 1);
    ring
}

#[test]
#[should_panic(expected = "the slow node keeps the repair")]
fn a_repair_leaves_a_node_that_is_far_slower_than_its_peers() {
    let mut ring = ring_of_one_segment();
    ring.retune_later_starts(|tuning| tuning.copy_bandwidth = 10_000);
    ring.add_machine_at(0);
    ring.run_for(PROMISE);
    ring.destroy(MachineId(0));
    ring.run_for(PROMISE);
    ring.retune_later_starts(|tuning| tuning.copy_bandwidth = Tuning::default().copy_bandwidth);
    ring.add_machine_at(0);
    assert!(becomes_whole(&mut ring, 80), "the slow node keeps the repair");
}

/// The only spare at the first victim's site takes minutes over the copy.
#[test]
fn a_slow_copy_holds_up_no_other_seat() {
    let mut ring = ring_of_one_segment();
    let sound = ring.add_machine_at(1);
    ring.retune_later_starts(|tuning| tuning.copy_bandwidth = 10_000);
    let slow = ring.add_machine_at(0);
    ring.run_for(PROMISE);
    ring.destroy(MachineId(0));
    ring.run_for(PROMISE);
    ring.destroy(MachineId(2));
    ring.run_for(2 * PROMISE);
    let topology = Topology::of(&ring);
    let group = topology.group_of("k");
    assert!(group.machines().contains(&sound));
    assert_eq!(group.thin_machines(), [slow]);
}

#[test]
fn a_steward_keeps_its_offer_up_while_its_majority_needs_a_very_slow_disk() {
    let mut ring = Scenario::calm(1, Layout::even(8, 5), Tuning::default());
    let members = ring.settle().group_of("k").machines();
    // A sync is three operations, and so takes four seconds.
    ring.cap_disk(members[4], 0.75);
    ring.run_for(2 * PROMISE);
    members[1..3].iter().for_each(|&member| ring.destroy(member));
    let hears_majority = |_: &usize| {
        ring.run_for(SECOND / 10);
        ring.report(members[0]).expect("it runs").seats[0].healthy >= 3
    };
    assert_eq!((0..80).filter(hears_majority).count(), 80);
    assert!(becomes_whole(&mut ring, 120));
}

/// A line that loses large packets breaks the main lane's connections too, so that a download may fail without a strike.
#[test]
#[should_panic(expected = "the voter keeps its seat")]
fn a_voter_that_cannot_fetch_makes_way_although_its_pings_are_lost_too() {
    let mut ring = Scenario::calm(1, Layout::even(8, 5), Tuning::default());
    let members = ring.settle().group_of("k").machines();
    let (via, deaf) = (members[0], members[4]);
    lose(&mut ring, move |it| it.to == deaf);
    write(&mut ring, via, |attempt| Request::of([put("k", format!("{attempt}"))]));
    lose(&mut ring, move |it| {
        it.to == deaf && (it.lane.is_bulk() || it.carries(RequestKind::Decide) || it.carries(ReplyKind::Pong))
    });
    ring.run_for(120 * SECOND);
    assert!(!Topology::of(&ring).group_of("k").machines().contains(&deaf), "the voter keeps its seat");
}

#[test]
fn a_voter_that_cannot_fetch_what_it_has_missed_makes_way() {
    let mut ring = Scenario::calm(1, Layout::even(8, 5), Tuning::default());
    let members = ring.settle().group_of("k").machines();
    let (via, deaf) = (members[0], members[4]);
    lose(&mut ring, move |it| it.to == deaf);
    write(&mut ring, via, |attempt| Request::of([put("k", format!("{attempt}"))]));
    lose(&mut ring, move |it| it.to == deaf && (it.lane.is_bulk() || it.carries(RequestKind::Decide)));
    ring.run_for(20 * SECOND);
    let complaints = ring.report(deaf).expect("it runs").vitals.unreachable_peers;
    assert!(
        complaints.len() > 1 && complaints.iter().all(|it| it.copy_failure().is_some()),
        "{complaints:?}"
    );
    ring.run_for(70 * SECOND);
    assert!(is_whole(&ring) && !Topology::of(&ring).group_of("k").machines().contains(&deaf));
}

/// Every node in turn appends to a log.
fn append(ring: &mut Scenario, span: Duration) {
    const STEP: Duration = Duration::from_millis(5);
    for _ in 0..span.as_micros() / STEP.as_micros() {
        let (step, nodes) = ((ring.now().as_micros() / STEP.as_micros()) as usize, ring.running());
        let put = put(&format!("tail/{step:09}"), format!("{step:0200}"));
        ring.submit(nodes[step % nodes.len()], step, Request::of([put]), 5 * SECOND);
        ring.run_for(STEP);
    }
}

/// The log grows so fast that its older entries are split off before the member can be replaced.
#[test]
fn a_tail_that_keeps_splitting_replaces_a_member_that_cannot_catch_up() {
    let tuning = Tuning { copy_bandwidth: 4 << 20, light_work: 100, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(12, 5), tuning);
    ring.settle();
    ring.ignore_invariants();
    ring.keep_packets_in_order();
    append(&mut ring, 10 * SECOND);
    let members = |ring: &Scenario| Topology::of(ring).group_of("tail/9").machines();
    let member = members(&ring)[3];
    lose(&mut ring, move |it| it.to == member && it.carries(ReplyKind::TxnStatePage));
    ring.kill(member);
    ring.start(member);
    let is_replaced = (0..90).any(|_| {
        append(&mut ring, SECOND);
        !members(&ring).contains(&member)
    });
    assert!(is_replaced, "the member keeps its seat");
}
