//! A manager that alone has accepted a transaction's votes has its disk copied, and goes back to an earlier one. The group
//! collects past the transaction. Then the copy answers a roll call, at a time when it is hard to tell that it is old.

use torc_checker::{Request, Span};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, RequestKind};
use torc_sim::scenes::first_scene;
use torc_sim::script::*;
use torc_sim::{Envelope, Layout, MachineId, Scenario, Topology};

use crate::packets::spreads_views;
use crate::returning_managers::{find_both, open_records, votes_at_a, wait_until};

/// No seat moves, and nobody recovers the transaction.
fn is_unwanted(it: &Envelope) -> bool {
    it.carries(MessageKind::SeatInvitation) || it.carries(RequestKind::PromiseVotes)
}

#[derive(Clone, Copy, PartialEq)]
enum Disguise {
    /// The copy is from an attempt to merge that comes to nothing, and the next attempt has just succeeded.
    AbandonedMerge,
    /// One seat has been vacant all along, so only two good disks have voted later than the copy.
    VacantSeat,
}

fn split_the_segment_of_a(ring: &mut Scenario, via: MachineId) {
    let more = |attempt| Request::of((0..20).map(|n| put(&format!("c{n:02}"), format!("{attempt}c{n:050}"))));
    write(ring, via, more);
    ring.run_for(3 * PROMISE);
    assert_eq!(Topology::of(ring).groups.len(), 3);
}

fn vacate_the_seat_of(ring: &mut Scenario, member: MachineId, via: MachineId) {
    let epoch = Topology::of(ring).group_of("a").epoch;
    ring.crash(member);
    ring.retune(|tuning| tuning.history = 2 * SECOND);
    write(ring, via, |attempt| Request::of([put("b", attempt.to_string())]));
    // One view suspends the member, and the next vacates its seat.
    ring.run_for(4 * PROMISE);
    ring.retune(|tuning| tuning.history = Tuning::default().history);
    assert_eq!(Topology::of(ring).group_of("a").epoch, epoch + 2);
}

/// Returns which of the two keys are there in the end, unless the seed does not suit the script.
fn play(seed: u64, disguise: Disguise) -> Option<[bool; 2]> {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 2048, max_segment_bytes: 2048, ..always_relaying() };
    let mut ring = Scenario::calm(seed, Layout::even(30, 5), tuning);
    write(&mut ring, MachineId(0), filler);
    ring.run_for(3 * PROMISE);
    let topology = ring.settle();
    let [managers, others] = ["a", "z"].map(|key| topology.group_of(key).machines());
    if managers.iter().any(|node| others.contains(node)) {
        return None;
    }
    let [collector, deputy, _, absent, acceptor] = managers[..] else { unreachable!("five replicas") };
    let is_outside = |node: &MachineId| !managers.contains(node) && !others.contains(node);
    let coordinator = ring.running().into_iter().find(is_outside)?;

    lose(&mut ring, is_unwanted);
    match disguise {
        Disguise::AbandonedMerge => split_the_segment_of_a(&mut ring, collector),
        Disguise::VacantSeat => vacate_the_seat_of(&mut ring, absent, collector),
    }
    read(&mut ring, coordinator, Span::new("a", "zz"));
    let [collectors_old_disk, acceptors_old_disk] =
        [collector, acceptor].map(|node| ring.copy_disk(node).expect("it has a disk"));

    lose(&mut ring, move |it| is_unwanted(it) || it.carries(RequestKind::AcceptVotes) && it.to != acceptor);
    // A manager that began a recovery would have a record of its own promise.
    ring.retune(|tuning| tuning.commit_timeout = 100 * PROMISE);
    ring.submit(coordinator, 1, Request::of([put("a", "one half"), put("z", "the other")]), PROMISE);
    ring.run_for(SECOND / 5);
    ring.crash(coordinator);
    if open_records(&ring, acceptor) == 0 {
        return None;
    }
    assert!(managers.iter().all(|&node| node == acceptor || open_records(&ring, node) == 0));

    if disguise == Disguise::AbandonedMerge {
        // The offer, and then the pledge.
        ring.retune(|tuning| (tuning.min_segment_bytes, tuning.max_segment_bytes) = (8192, 8192));
        run_until(&mut ring, Event::ViewChosen);
        run_until(&mut ring, Event::ViewChosen);
        lose(&mut ring, |it| is_unwanted(it) || it.carries(RequestKind::PromiseView));
        ring.run_for(SECOND);
    }
    let disk_with_votes = ring.copy_disk(acceptor).expect("it has a disk");

    // The acceptor's restart ends any attempt to merge. Now nobody has a record, but only the collector hears all five say so.
    let is_unheard = move |it: &Envelope| {
        it.from == collector && it.to != collector && it.carries(MessageKind::Heartbeats)
            || it.from == deputy && it.carries(RequestKind::PromiseView)
    };
    if disguise == Disguise::AbandonedMerge {
        ring.pause(collector);
    }
    ring.roll_back(acceptor, acceptors_old_disk);
    lose(&mut ring, move |it| is_unwanted(it) || is_unheard(it));
    ring.start(acceptor);
    run_until(&mut ring, Event::CaughtUpFromMajority);

    if disguise == Disguise::AbandonedMerge {
        ring.resume(collector);
        // The collector proposes the merge, and nobody hears that it has been chosen.
        // Balance keeps that from happening for as long as it has a seat of the neighbour on offer.
        let merges = ring.events().get(Event::SegmentsMerged);
        if !ring.step_until(60 * SECOND, |ring| ring.events().get(Event::SegmentsMerged) > merges) {
            return None;
        }
        lose(&mut ring, move |it| is_unwanted(it) || spreads_views(it));
        run_until(&mut ring, Event::ViewChosen);
    } else {
        ring.run_for(PROMISE);
    }

    // After a power cut the collector catches up first. Then an old copy of its disk answers the others' roll call.
    managers.iter().for_each(|&member| ring.crash(member));
    ring.roll_back(acceptor, disk_with_votes);
    ring.retune(|tuning| tuning.commit_timeout = Tuning::default().commit_timeout);
    lose(&mut ring, move |it| {
        is_unwanted(it) || is_unheard(it) || it.carries(RequestKind::SourceStatus) && it.from != collector
    });
    managers.iter().for_each(|&member| ring.start(member));
    wait_until(&mut ring, "the collector votes", |ring| votes_at_a(ring, collector));
    let collectors_later_disk = ring.copy_disk(collector).expect("it has a disk");
    ring.roll_back(collector, collectors_old_disk);
    lose(&mut ring, |it| is_unwanted(it) || it.carries(RequestKind::PromiseView));
    ring.start(collector);
    wait_until(&mut ring, "the others vote", |ring| managers[1..].iter().all(|&it| votes_at_a(ring, it)));
    ring.crash(collector);

    // They recover the transaction. Before the segment of `z` has heard of that, the collector's later disk is back.
    let near = managers.clone();
    lose(&mut ring, move |it| {
        carries_any(it, &[MessageKind::SeatInvitation, MessageKind::TxnFinished])
            || it.carries(RequestKind::PromiseView)
            || it.carries(RequestKind::PromiseVotes) && !near.contains(&it.from)
            || it.carries(RequestKind::Decide) && others.contains(&it.to)
    });
    read(&mut ring, deputy, Span::key("a"));
    ring.run_for(SECOND / 2);
    managers.iter().for_each(|&member| ring.crash(member));
    ring.roll_back(collector, collectors_later_disk);
    lose(&mut ring, is_unwanted);
    managers.iter().for_each(|&member| ring.start(member));
    wait_until(&mut ring, "all vote again", |ring| managers.iter().all(|&it| votes_at_a(ring, it)));
    heal(&mut ring);
    Some(find_both(&mut ring, deputy))
}

fn assert_whole(disguise: Disguise) {
    let [a, z] = first_scene(|seed| play(seed, disguise));
    assert_eq!(a, z, "half of the commit shows");
}

#[test]
fn a_disk_from_an_abandoned_merge_brings_no_votes_back_after_the_next() {
    assert_whole(Disguise::AbandonedMerge);
}

#[test]
fn an_old_disk_brings_no_votes_back_to_a_group_with_a_vacant_seat() {
    assert_whole(Disguise::VacantSeat);
}
