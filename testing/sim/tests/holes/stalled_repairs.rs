//! Whatever keeps a group short, its members must say for how long that has lasted, so that a person can be called.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use torc_checker::{Request, Span, Step};
use torc_protocol::ReplyKind;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario, Topology};

#[test]
fn the_members_report_a_catch_up_that_keeps_failing_although_the_learner_restarts() {
    let mut ring = Scenario::calm(1, Layout::even(3, 3), Tuning::default());
    ring.settle();
    let stalled_secs = |ring: &Scenario| ring.report(MachineId(0)).expect("it runs").seats[0].stalled_secs;
    lose(&mut ring, |it| it.carries(ReplyKind::TxnStatePage));
    for _ in 0..3 {
        ring.kill(MachineId(2));
        ring.start(MachineId(2));
        ring.run_for(60 * SECOND);
    }
    assert!(stalled_secs(&ring) > 170);
    heal(&mut ring);
    ring.run_for(PROMISE);
    assert_eq!(stalled_secs(&ring), 0);
}

/// A member dies in a ring of twenty, in which 60% of the packets between the members and all spares but one are lost.
/// That spare is at the dead member's site, or else at one that has enough seats already.
fn ring_with_lossy_spares(seed: u64, is_well_placed: bool) -> Scenario {
    let mut ring = Scenario::calm(seed, Layout::even(20, 5), Tuning::default());
    let members = ring.settle().group_of("k").machines();
    let seats_at = |site| members.iter().filter(|&&member| ring.site(member) == site).count();
    let dead = *members
        .iter()
        .find(|&&it| seats_at(ring.site(it)) == if is_well_placed { 2 } else { 1 })
        .expect("two sites have two seats");
    let mut lossy = Vec::from_iter(ring.running().into_iter().filter(|node| !members.contains(node)));
    let sound = lossy.iter().position(|&spare| (ring.site(spare) == ring.site(dead)) == is_well_placed);
    lossy.remove(sound.expect("every site has spares"));

    let mut rng = SmallRng::seed_from_u64(seed);
    ring.intercept(move |packet| {
        let is_among = |nodes: &[MachineId]| nodes.contains(&packet.from) || nodes.contains(&packet.to);
        if is_among(&members) && is_among(&lossy) && rng.random_bool(0.6) {
            Fate::Drop
        } else {
            Fate::Deliver
        }
    });
    ring.destroy(dead);
    ring
}

fn is_whole(ring: &Scenario) -> bool {
    let topology = Topology::of(ring);
    topology.demand_replicas(topology.group_of("k"), 5).is_ok()
}

fn becomes_whole(ring: &mut Scenario, within: Duration) -> bool {
    (0..within.as_secs()).any(|_| {
        ring.run_for(SECOND);
        is_whole(ring)
    })
}

#[test]
fn a_repair_finds_the_one_spare_whose_packets_are_not_lost() {
    for seed in 0..8 {
        assert!(becomes_whole(&mut ring_with_lossy_spares(seed, true), 120 * SECOND), "seed {seed}");
    }
}

#[test]
fn a_repair_crowds_a_site_if_no_other_spare_can_catch_up() {
    for seed in 0..8 {
        let mut ring = ring_with_lossy_spares(seed, false);
        let is_repaired = becomes_whole(&mut ring, 120 * SECOND);
        let reports = ring.running().into_iter().filter_map(|node| ring.report(node));
        let stalled_secs = reports.flat_map(|report| report.seats).map(|seat| seat.stalled_secs).max();
        assert!(is_repaired || stalled_secs > Some(110), "no member reports the stall");
        assert!(is_repaired, "the seat keeps going to spares that cannot catch up");
    }
}

/// The steward would like to undo the crowding, and has only the lossy spares for that.
#[test]
fn a_crowded_group_does_not_give_its_sound_member_up_for_a_lossy_spare() {
    for seed in 0..4 {
        let mut ring = ring_with_lossy_spares(seed, false);
        assert!(becomes_whole(&mut ring, 120 * SECOND), "seed {seed}");
        let short_secs = (0..600).filter(|_| !becomes_whole(&mut ring, SECOND)).count();
        assert!(short_secs < 60, "seed {seed}: the group is short again for {short_secs} s");
    }
}

/// Only the holder would spread the group well, and it is heard often enough to seem back.
#[test]
fn a_thin_voter_does_not_make_way_for_a_holder_behind_a_lossy_line() {
    for seed in 0..4 {
        let mut ring = Scenario::calm(seed, Layout::even(3, 3), Tuning::default());
        ring.settle();
        let (holder, site) = (MachineId(2), ring.site(MachineId(0)));
        let spare = ring.add_machine_at(site);
        ring.run_for(PROMISE);
        lose(&mut ring, move |it| it.from == holder || it.to == holder);
        assert!(ring.step_until(PROMISE, |ring| Topology::of(ring).group_of("k").thin_machines() == [spare]));
        let mut rng = SmallRng::seed_from_u64(seed);
        ring.intercept(move |it| {
            if (it.from == holder || it.to == holder) && rng.random_bool(0.6) {
                Fate::Drop
            } else {
                Fate::Deliver
            }
        });
        let has_lost_seat = |ring: &Scenario| !Topology::of(ring).group_of("k").machines().contains(&spare);
        assert!(!ring.step_until(120 * SECOND, has_lost_seat), "seed {seed}: the sound voter has made way");
        let thin = Topology::of(&ring).group_of("k").thin_machines();
        assert_eq!(thin, [], "seed {seed}: the seat stays thin for the holder's sake");
    }
}

/// A lossy spare can end up like this member: it has a full seat, and is heard often enough not to be evicted.
#[test]
fn a_member_that_cannot_catch_up_makes_way_for_a_sound_spare() {
    let mut ring = Scenario::calm(1, Layout::even(20, 5), Tuning::default());
    let member = ring.settle().group_of("k").machines()[0];
    lose(&mut ring, move |it| it.to == member && it.carries(ReplyKind::TxnStatePage));
    ring.kill(member);
    ring.start(member);
    ring.run_for(PROMISE);
    assert!(becomes_whole(&mut ring, 300 * SECOND), "a member that cannot catch up keeps its seat");
}

#[test]
fn a_member_keeps_its_seat_while_its_failed_catch_ups_bring_rows() {
    let tuning = Tuning { copy_bandwidth: 4000, chunk_rows: 4, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    ring.settle();
    let member = MachineId(4);
    ring.kill(member);
    write(&mut ring, MachineId(0), |attempt| {
        Request::of((0..400).map(|key| put(&format!("k{key}"), format!("{key} {attempt:1000}"))))
    });
    ring.start(member);
    ring.run_for(SECOND);
    let site = ring.site(member);
    ring.add_machine_at(site);
    for _ in 0..20 {
        lose(&mut ring, move |it| it.to == member && it.carries(ReplyKind::Chunk));
        ring.run_for(8 * SECOND);
        heal(&mut ring);
        ring.run_for(2 * SECOND);
    }
    assert!(Topology::of(&ring).group_of("k").machines().contains(&member), "the member has lost its seat");
    assert!(!is_whole(&ring), "the member should still be catching up");
    ring.settle();
}

/// Each attempt gets the latest writes from one source, and fails at the next.
#[test]
fn a_member_makes_way_although_its_failed_catch_ups_bring_the_latest_writes() {
    let mut ring = Scenario::calm(1, Layout::even(8, 5), Tuning::default());
    let members = ring.settle().group_of("k").machines();
    let (member, via) = (members[4], members[0]);
    let mut pulls_from = None;
    ring.intercept(move |it| {
        if it.to != member {
            return Fate::Deliver;
        }
        if it.carries(ReplyKind::SourceStatus) {
            pulls_from = None;
        }
        let is_second_source = it.carries(ReplyKind::Chunk) && *pulls_from.get_or_insert(it.from) != it.from;
        if is_second_source { Fate::Drop } else { Fate::Deliver }
    });
    ring.kill(member);
    ring.start(member);
    let is_replaced = (0..180).any(|second| {
        write(&mut ring, via, |attempt| {
            Request::of([put(&format!("k{second}"), format!("{second} {attempt}"))])
        });
        ring.run_for(SECOND);
        !Topology::of(&ring).group_of("k").machines().contains(&member)
    });
    assert!(is_replaced, "a member that cannot catch up keeps its seat");
    assert!(becomes_whole(&mut ring, PROMISE));
}

/// Its disk is from before a deletion whose tombstone is gone, so it needs a full copy.
#[test]
fn a_member_whose_full_copies_keep_beginning_anew_makes_way_for_a_sound_spare() {
    let tuning = Tuning { copy_bandwidth: 4000, chunk_rows: 4, history: 4 * SECOND, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    ring.settle();
    let (via, member) = (MachineId(0), MachineId(4));
    let old_disk = ring.copy_disk(member).unwrap();
    write(&mut ring, via, |attempt| {
        Request::of((0..100).map(|key| put(&format!("k{key}"), format!("{key} {attempt:1000}"))))
    });
    write(&mut ring, via, |_| Request::of([Step::Delete(Span::key("k0"))]));
    run_until(&mut ring, Event::TombstonesCollected);
    ring.run_for(PROMISE);
    ring.crash(member);
    ring.roll_back(member, old_disk);
    ring.start(member);
    ring.run_for(3 * SECOND);
    let site = ring.site(member);
    ring.add_machine_at(site);
    for _ in 0..40 {
        lose(&mut ring, move |it| it.to == member && it.carries(ReplyKind::Chunk));
        ring.run_for(8 * SECOND);
        heal(&mut ring);
        ring.run_for(2 * SECOND);
    }
    assert!(is_whole(&ring), "a member whose copies never end keeps its seat");
    ring.judge().unwrap();
}

#[test]
fn replacements_become_rare_if_no_newcomer_can_catch_up_either() {
    let mut ring = Scenario::calm(1, Layout::even(20, 5), Tuning::default());
    let mut members = ring.settle().group_of("k").machines();
    lose(&mut ring, |it| it.carries(ReplyKind::TxnStatePage));
    ring.kill(members[0]);
    ring.start(members[0]);
    let mut replacements = 0;
    for _ in 0..90 {
        ring.run_for(10 * SECOND);
        let before = std::mem::replace(&mut members, Topology::of(&ring).group_of("k").machines());
        replacements += usize::from(before != members);
    }
    assert!((1..=4).contains(&replacements), "{replacements} replacements");
    heal(&mut ring);
    assert!(becomes_whole(&mut ring, PROMISE));
}

/// Without the markers, a lost answer looks like one that is still on a slow line.
#[test]
fn a_member_whose_catch_ups_hang_makes_way_for_a_sound_spare() {
    let mut ring = Scenario::calm(1, Layout::even(20, 5), Tuning::default());
    let member = ring.settle().group_of("k").machines()[0];
    lose(&mut ring, move |it| it.to == member && (it.lane.is_bulk() || it.carries(ReplyKind::TxnStatePage)));
    ring.kill(member);
    ring.start(member);
    ring.run_for(PROMISE);
    assert!(becomes_whole(&mut ring, 900 * SECOND), "a member whose catch-ups hang keeps its seat");
}
