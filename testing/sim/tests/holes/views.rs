use torc_checker::{Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Envelope, Fate, Layout, MachineId, Scenario, Topology};

use crate::packets::{spreads_views, spreads_writes};

/// A laggard pulls the whole segment from members who have just heard of its upper half's next view.
/// If they answered for the lower half alone, it would raise its resolved timestamp past a write that it lacks.
#[test]
fn a_source_that_knows_half_of_a_split_does_not_answer_for_the_whole() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), small_and_forgetful());
    let [steward, writer, .., laggard] = ring.settle().group_of("z").machines()[..] else {
        unreachable!("five replicas")
    };
    let keeps_it_behind = move |envelope: &Envelope| {
        envelope.to == laggard
            && (envelope.from == steward
                || carries_any(envelope, &[RequestKind::Prepare, RequestKind::Decide]))
    };
    let rule = move |is_lost: bool, envelope: &Envelope| match () {
        _ if envelope.from == laggard && envelope.carries(RequestKind::Pull) => Fate::Hold,
        _ if is_lost || keeps_it_behind(envelope) => Fate::Drop,
        _ => Fate::Deliver,
    };
    ring.intercept(move |envelope| rule(false, envelope));
    write(&mut ring, writer, |attempt| Request::of([put("z", attempt.to_string())]));
    // Long enough for the pull that is under way to reach past the write.
    ring.run_for(PROMISE);

    let spreads_the_split = move |envelope: &Envelope| {
        let is_news = (envelope.carries(MessageKind::Views)
            || envelope.carries(ReplyKind::Moved)
            || envelope.carries(MessageKind::Heartbeats))
            && !envelope.carries(RequestKind::Read);
        let is_rival = envelope.from != steward && envelope.carries(RequestKind::PromiseView);
        is_rival || is_news && (envelope.from == steward || !envelope.carries(MessageKind::Heartbeats))
    };
    write(&mut ring, writer, filler);
    ring.intercept(move |envelope| rule(spreads_the_split(envelope), envelope));
    run_until(&mut ring, Event::ViewChosen);
    // The steward's read tells the others of the upper half alone.
    ring.submit(steward, 1, Request::of([get("z")]), SECOND);
    ring.run_for(SECOND / 5);
    lose(&mut ring, move |envelope| spreads_the_split(envelope) || keeps_it_behind(envelope));
    ring.release(|_| true);
    ring.run_for(SECOND);

    heal(&mut ring);
    ring.run_for(2 * PROMISE);
    assert_eq!(read(&mut ring, laggard, Span::key("z")), ["z"]);
}

/// The others' promises always come first, and would make a view that seats nobody.
#[test]
fn a_restarted_member_with_a_slow_disk_does_not_spin_the_epochs() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    let before = ring.settle().group_of("k").epoch;
    let slow = MachineId(2);
    ring.crash(slow);
    ring.start(slow);
    for _ in 0..50 {
        ring.hang_disk(slow, SECOND / 2);
        ring.run_for(SECOND / 5);
    }
    assert_eq!(ring.settle().group_of("k").epoch, before + 1);
}

/// A successor to the upper segment alone cannot see that the pledge has lapsed, and proposes nothing.
#[test]
fn a_segment_that_loses_a_member_while_pledged_is_repaired() {
    // At this bandwidth the segments count as large, so each chooses a successor of its own.
    let tuning = Tuning { copy_bandwidth: 100, ..small_and_forgetful() };
    for seed in 0..4 {
        let mut ring = Scenario::calm(seed, Layout::even(5, 5), tuning.clone());
        write(&mut ring, MachineId(0), filler);
        assert_eq!(ring.settle().groups.len(), 2);
        write(&mut ring, MachineId(0), |_| Request::of([Step::Delete(Span::new("m02", "m30"))]));
        // The offer, and then the pledge.
        run_until(&mut ring, Event::ViewChosen);
        run_until(&mut ring, Event::ViewChosen);
        let dead = ring.report(MachineId(0)).expect("it runs").seats[0].members[4].0;
        ring.destroy(MachineId::at(dead.address));
        for _ in 0..8 {
            ring.add_machine();
        }
        ring.settle();
    }
}

/// A write is on three disks. One holder is wrongly evicted, and so is its successor before it has caught
/// up. Then the other two disks are rolled back, and the first is the only one left with the write.
#[test]
fn an_evicted_member_keeps_its_data_while_its_seat_passes_from_successor_to_successor() {
    let mut ring = Scenario::calm(1, Layout::even(9, 5), Tuning::default());
    let members = ring.settle().group_of("k").machines();
    let [uninformed, also_uninformed, first, second, evicted] = members[..] else {
        unreachable!("five replicas")
    };
    let copies = [first, second].map(|node| (node, ring.copy_disk(node).expect("it has a disk")));
    lose(&mut ring, move |envelope| {
        let spreads_the_write = match [first, second, evicted].contains(&envelope.from) {
            true => spreads_writes(envelope),
            false => envelope.carries(RequestKind::SourceStatus),
        };
        spreads_the_write && ![first, second, evicted].contains(&envelope.to)
    });
    write(&mut ring, first, |attempt| Request::of([put("k", attempt.to_string())]));

    ring.pause(evicted);
    run_until(&mut ring, Event::ViewChosen);
    ring.run_for(SECOND);
    let successor = Topology::of(&ring).group_of("k").machines()[4];
    ring.pause(successor);
    run_until(&mut ring, Event::ViewChosen);
    [evicted, successor].into_iter().for_each(|node| ring.resume(node));
    ring.run_for(PROMISE);

    for (node, copy) in copies {
        ring.roll_back(node, copy);
        ring.start(node);
    }
    heal(&mut ring);
    for via in [uninformed, also_uninformed] {
        assert_eq!(read(&mut ring, via, Span::key("k")), ["k"]);
    }
}

/// After a power cut only one half of a split is known, so a roll call must choose it again. One member
/// has heard of that half, but never of the view that was split.
#[test]
fn a_member_that_skipped_a_view_still_answers_the_roll_call_for_half_of_it() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), small_and_forgetful());
    let members = ring.settle().group_of("a").machines();
    let [steward, restarted, .., laggard] = members[..] else { unreachable!("five replicas") };
    lose(&mut ring, move |envelope| envelope.to == laggard);
    ring.crash(restarted);
    ring.start(restarted);
    run_until(&mut ring, Event::CaughtUpFromMajority);
    let copy = ring.copy_disk(steward).expect("it has a disk");

    write(&mut ring, steward, filler);
    run_until(&mut ring, Event::SegmentSplit);
    lose(&mut ring, move |envelope| {
        let is_news = spreads_views(envelope);
        is_news && !(envelope.from == steward && envelope.carries(RequestKind::Read))
    });
    run_until(&mut ring, Event::ViewChosen);
    // The steward's read tells the others of the upper half alone.
    ring.submit(steward, 1, Request::of([get("z")]), SECOND);
    ring.run_for(2 * SECOND);

    members.iter().for_each(|&node| ring.crash(node));
    ring.roll_back(steward, copy);
    heal(&mut ring);
    members.iter().for_each(|&node| ring.start(node));
    assert_eq!(read(&mut ring, restarted, Span::key("m00")), ["m00"]);
}

/// Two members are cut off just as their segments merge, and the merged one is split again. Two others then come
/// back on old disks. Three have run all along, so the keys must be served without an operator.
#[test]
fn members_that_miss_a_merge_and_the_next_split_keep_their_votes() {
    for seed in 0..6 {
        let mut ring = Scenario::calm(seed, Layout::even(5, 5), small_and_forgetful());
        write(&mut ring, MachineId(0), filler);
        let members = ring.settle().groups[0].machines();
        let (steward, rolled_back, cut_off) =
            (members[0], [members[1], members[2]], [members[3], members[4]]);
        write(&mut ring, steward, |_| Request::of([Step::Delete(Span::new("m02", "m30"))]));
        run_until(&mut ring, Event::SegmentsMerged);
        let copies = rolled_back.map(|member| ring.copy_disk(member).expect("it has a disk"));
        lose(&mut ring, move |envelope| cut_off.contains(&envelope.from) != cut_off.contains(&envelope.to));
        write(&mut ring, steward, |attempt| filler(100 + attempt));
        run_until(&mut ring, Event::SegmentSplit);
        ring.run_for(SECOND);

        for (member, copy) in rolled_back.into_iter().zip(copies) {
            ring.crash(member);
            ring.roll_back(member, copy);
            ring.start(member);
        }
        heal(&mut ring);
        assert_eq!(read(&mut ring, cut_off[0], Span::new("m", "n")).len(), 32);
        ring.settle();
        ring.judge().unwrap();
    }
}

/// The same, but the two who were cut off have restarted or been evicted meanwhile, and the old disks are from before
/// the last view of either half. Only two disks are old, so the keys must still be served without an operator.
#[test]
fn members_that_miss_a_merge_and_the_next_split_still_count_in_a_roll_call() {
    for (seed, is_evicted) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut ring = Scenario::calm(seed, Layout::even(5, 5), small_and_forgetful());
        let copies = ring.running().into_iter().map(|id| ring.copy_disk(id).expect("it has a disk"));
        let copies: Vec<_> = copies.collect();
        write(&mut ring, MachineId(0), filler);
        let members = ring.settle().groups[0].machines();
        let (steward, rolled_back, cut_off) =
            (members[0], [members[1], members[2]], [members[3], members[4]]);
        write(&mut ring, steward, |_| Request::of([Step::Delete(Span::new("m02", "m30"))]));
        run_until(&mut ring, Event::SegmentsMerged);
        let is_cut =
            move |envelope: &Envelope| cut_off.contains(&envelope.from) != cut_off.contains(&envelope.to);
        lose(&mut ring, is_cut);
        write(&mut ring, steward, |attempt| filler(100 + attempt));
        run_until(&mut ring, Event::SegmentSplit);
        ring.run_for(SECOND);

        if is_evicted {
            // The successors are seated, but never catch up.
            lose(&mut ring, move |envelope| is_cut(envelope) || envelope.carries(RequestKind::SourceStatus));
            (0..2).for_each(|_| _ = ring.add_machine());
            ring.run_for(3 * PROMISE);
            assert!(ring.events().get(Event::SeatRepaired) + ring.events().get(Event::ThinSeated) > 0);
        } else {
            cut_off.into_iter().for_each(|member| ring.crash(member));
        }
        rolled_back.into_iter().for_each(|member| ring.roll_back(member, copies[member.0].clone()));
        members.iter().for_each(|&member| ring.start(member));
        heal(&mut ring);
        assert_eq!(read(&mut ring, steward, Span::new("m", "n")).len(), 32);
        ring.settle();
        ring.judge().unwrap();
    }
}

/// The schedule of seed 2191, when it was found. The invariants are checked once in a turn, so they never see the merged
/// segment, which is only as far as the slower of its halves.
#[test]
fn a_member_adopts_a_merge_and_the_next_split_in_one_turn() {
    for seed in 0..6 {
        let mut ring = Scenario::calm(seed, Layout::even(3, 3), small_and_forgetful());
        write(&mut ring, MachineId(0), filler);
        let members = ring.settle().groups[0].machines();
        let (steward, sleeper) = (members[0], members[2]);
        write(&mut ring, steward, |_| Request::of([Step::Delete(Span::new("m02", "m30"))]));
        run_until(&mut ring, Event::SegmentsMerged);
        ring.pause(sleeper);
        write(&mut ring, steward, |attempt| filler(100 + attempt));
        run_until(&mut ring, Event::SegmentSplit);
        ring.run_for(SECOND);
        ring.resume(sleeper);
        ring.settle();
        assert_eq!(read(&mut ring, sleeper, Span::new("m", "n")).len(), 32);
        ring.judge().unwrap();
    }
}
