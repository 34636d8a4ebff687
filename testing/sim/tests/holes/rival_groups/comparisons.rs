//! Writes of a woken majority that its members' comparisons could pass over: early ones, late ones, and those beyond a border.

use std::cell::Cell;
use std::rc::Rc;

use torc_protocol::report::{SeatReport, WitnessVerdict};
use torc_sim::Fate;
use torc_sim::scenes::scenes;

use super::*;

/// They lie on either side of the filler, and the real group never changes them.
const LOW: &str = "before";
const HIGH: &str = "upper";
/// Or somewhat more, so that it takes two segments.
const HALF_THE_FILLER: u64 = 2048;

fn seats_of(ring: &Scenario, node: MachineId) -> Vec<SeatReport> {
    ring.report(node).expect("it runs").seats
}

fn has_stored(ring: &Scenario, node: MachineId, key: &'static str) -> bool {
    ring.node(node).expect("it runs").newest_version(&key.into()).is_some()
}

fn set_segment_bytes(ring: &mut Scenario, bytes: u64) {
    ring.retune(|tuning| (tuning.min_segment_bytes, tuning.max_segment_bytes) = (bytes, bytes));
}

fn ring_with_filler(seed: u64, nodes: usize) -> Scenario {
    let tuning = Tuning { sample_bytes: 16, ..Tuning::default() };
    let mut ring = Scenario::calm(seed, Layout::even(nodes, 5), tuning);
    write(&mut ring, MachineId(0), filler);
    [LOW, HIGH].into_iter().for_each(|key| write_key(&mut ring, MachineId(0), key));
    ring.settle();
    ring.ignore_invariants();
    ring
}

/// Copies of their disks take their seats, and do `meanwhile`. Then they wake, cut off from the others.
fn sleep_and_wake(
    mut ring: Scenario,
    sleepers: Vec<MachineId>,
    meanwhile: impl Fn(&mut Scenario, &[MachineId]),
) -> Divided {
    let asleep = sleepers.clone();
    lose(&mut ring, move |it| asleep.contains(&it.to));
    sleepers.iter().for_each(|&member| ring.pause(member));
    let copies = Vec::from_iter(sleepers.iter().map(|&it| ring.copy_disk(it).expect("it has a disk")));
    let twins = Vec::from_iter(sleepers.iter().zip(copies).map(|(&it, copy)| ring.start_copy(it, copy)));
    ring.run_for(3 * PROMISE);
    meanwhile(&mut ring, &twins);
    let mut divided = Divided::cut(ring, sleepers.clone());
    sleepers.iter().for_each(|&member| divided.ring.resume(member));
    divided
}

fn replace_twins(ring: &mut Scenario, twins: &[MachineId]) {
    for &twin in twins {
        ring.destroy(twin);
        ring.run_for(6 * PROMISE);
    }
}

/// Each write has a second of its own, so that only the last is among the newest versions.
fn write_in_turn(ring: &mut Scenario, via: MachineId, keys: [&'static str; 2]) {
    for key in keys {
        write_key(ring, via, key);
        ring.run_for(2 * SECOND);
    }
}

fn assert_kept(ring: &Scenario, woken: &[MachineId], key: &str) {
    let mut seats = woken.iter().flat_map(|&node| seats_of(ring, node));
    let keeps =
        |seat: SeatReport| seat.range.contains(key.as_bytes()) && seat.complete && seat.dispute.is_some();
    assert!(seats.any(keeps), "every member has given up the acknowledged write of {key}");
}

/// They wake in the midst of a change of view, and still have their seats in the later one.
fn woken_and_still_seated(seed: u64) -> Divided {
    let mut ring = ring_with_filler(seed, 9);
    let group = ring.settle().group_of("k").machines();
    begin_a_change_of_view(&mut ring, &group);
    sleep_and_wake(ring, group[..3].to_vec(), |_, _| ())
}

/// A run stops when it hears of a live twin. The seats stay, since the other members are no majority.
fn destroy_twins(ring: &mut Scenario) {
    ring.running().into_iter().skip(9).for_each(|twin| ring.destroy(twin));
}

#[test]
fn a_seated_member_that_woke_in_the_midst_of_a_change_keeps_a_write_that_was_not_its_last() {
    for seed in SEEDS {
        let Divided { mut ring, inside, outside } = woken_and_still_seated(seed);
        write_in_turn(&mut ring, inside[0], [LOW, "inside"]);
        overwrite_and_forget(&mut ring, outside[0], "outside");
        destroy_twins(&mut ring);
        holdouts_once_scattered(&mut ring, &inside);
        assert_kept(&ring, &inside, LOW);
    }
}

/// The real group has no majority without them, and has resolved the time of their first write only.
#[test]
fn a_member_that_its_group_needs_keeps_a_write_that_was_not_its_last() {
    for seed in SEEDS {
        let Divided { mut ring, inside, .. } = woken_and_still_seated(seed);
        destroy_twins(&mut ring);
        write_key(&mut ring, inside[0], LOW);
        ring.run_for(6 * PROMISE);
        write_key(&mut ring, inside[0], HIGH);
        ring.run_for(SECOND);
        holdouts_once_scattered(&mut ring, &inside);
        assert_kept(&ring, &inside, LOW);
    }
}

/// That group cannot say whether it has the write, so they enter it with their copies, and it gets the write from them.
#[test]
fn a_write_that_a_stalled_group_has_not_resolved_goes_on_in_it() {
    for seed in SEEDS {
        let Divided { mut ring, inside, outside } = woken_and_still_seated(seed);
        destroy_twins(&mut ring);
        ring.run_for(6 * PROMISE);
        write_in_turn(&mut ring, inside[0], ["inside", HIGH]);
        assert_eq!(holdouts_once_scattered(&mut ring, &inside), []);
        heal(&mut ring);
        // Three of its five disks are gone, so the witnesses rightly object to the originals.
        ring.run_for(3 * PROMISE);
        let objects = |node| seats_of(&ring, node)[0].witnesses == Some(WitnessVerdict::Objection);
        assert!(inside.iter().copied().any(objects));
        ring.recover(TRUSTING_OLD_DISKS);
        ring.settle();
        assert_eq!(read(&mut ring, outside[0], Span::key("inside")), ["inside"]);
    }
}

#[test]
fn a_member_keeps_a_commit_that_it_applies_while_it_compares() {
    let applied_late = scenes(|seed| {
        let mut ring = ring_with_filler(seed, 9);
        ring.retune(|tuning| tuning.max_direct_writes = 0);
        let group = ring.settle().group_of("k").machines();
        begin_a_change_of_view(&mut ring, &group);
        let Divided { mut ring, inside, .. } = sleep_and_wake(ring, group[..3].to_vec(), replace_twins);
        let woken = inside.clone();
        ring.intercept(move |it| match it {
            _ if woken.contains(&it.from) != woken.contains(&it.to) => Fate::Drop,
            _ if woken.contains(&it.to) && it.carries(RequestKind::Decide) => Fate::Hold,
            _ => Fate::Deliver,
        });
        write_key(&mut ring, inside[0], "inside");
        ring.run_for(SECOND / 10);
        let woken = inside.clone();
        lose(&mut ring, move |it| {
            carries_any(it, &[MessageKind::Relay, MessageKind::SeatInvitation, MessageKind::VersionFindings])
                || woken.contains(&it.to) && it.carries(RequestKind::Decide)
                || it.from != it.to && woken.contains(&it.from) && woken.contains(&it.to)
        });
        ring.run_for(PROMISE);
        let late = Vec::from_iter(inside.iter().copied().filter(|&node| !has_stored(&ring, node, "inside")));
        ring.release(|_| true);
        ring.run_for(SECOND);
        late.iter().any(|&node| has_stored(&ring, node, "inside")).then_some((ring, inside, late))
    });
    for (mut ring, inside, late) in applied_late.take(SEEDS.count()) {
        holdouts_once_scattered(&mut ring, &inside);
        assert_kept(&ring, &late, "inside");
    }
}

/// Three members fall asleep before they hear of the split or merge that segments of so many bytes bring about. `announcement` is
/// the fate of that news. What their heartbeats bring in afterwards is held, and tells only of their first segment.
fn woken_while_a_border_moves(mut ring: Scenario, segment_bytes: u64, announcement: Fate) -> Divided {
    let group = ring.settle().group_of("k").machines();
    let segments = seats_of(&ring, group[0]).len();
    let is_unaware = |ring: &Scenario, node| seats_of(ring, node).len() == segments;
    let epochs =
        |ring: &Scenario| group.iter().flat_map(|&node| seats_of(ring, node)).map(|it| it.epoch).sum::<u64>();
    ring.intercept(move |it| if it.carries(MessageKind::Views) { announcement } else { Fate::Deliver });
    set_segment_bytes(&mut ring, segment_bytes);
    while group.iter().all(|&node| is_unaware(&ring, node)) {
        // A merge takes some views to prepare. The proposer of each adopts it without a packet.
        ring.release(|_| true);
        let before = epochs(&ring);
        assert!(ring.step_until(30 * PROMISE, |ring| epochs(ring) != before));
    }
    let sleepers = Vec::from_iter(group.iter().copied().filter(|&node| is_unaware(&ring, node)).take(3));
    let unaware = sleepers.clone();
    ring.intercept(move |it| match it {
        _ if unaware.contains(&it.from) && it.carries(MessageKind::Lookup) => Fate::Drop,
        _ if !unaware.contains(&it.to) => Fate::Deliver,
        _ if it.carries(MessageKind::Views) => Fate::Hold,
        _ => Fate::Drop,
    });
    ring.run_for(SECOND);
    assert!(sleepers.iter().all(|&node| is_unaware(&ring, node)));
    sleep_and_wake(ring, sleepers, |ring, twins| {
        ring.retune(|tuning| (tuning.min_segment_bytes, tuning.max_segment_bytes) = (1, 1 << 20));
        (0..4).for_each(|_| _ = ring.add_machine());
        replace_twins(ring, twins);
    })
}

/// They write both keys, and get the news that was held while they hear nobody. Then they meet the real line.
fn assert_kept_across_a_border(Divided { mut ring, inside, .. }: Divided, keys: [&'static str; 2]) {
    // They would find out the next view among themselves.
    let woken = inside.clone();
    lose(&mut ring, move |it| {
        woken.contains(&it.from) != woken.contains(&it.to)
            || woken.contains(&it.to) && it.carries(RequestKind::PromiseView)
    });
    write_in_turn(&mut ring, inside[0], keys);
    let epoch_at = |ring: &Scenario, node| seats_of(ring, node)[0].epoch;
    let epoch = epoch_at(&ring, inside[0]);
    let woken = inside.clone();
    lose(&mut ring, move |it| woken.contains(&it.to));
    ring.run_for(PROMISE);
    ring.release(|_| true);
    ring.run_for(SECOND);
    assert!(inside.iter().all(|&node| epoch_at(&ring, node) > epoch), "they have not entered the next view");
    holdouts_once_scattered(&mut ring, &inside);
    keys.into_iter().for_each(|key| assert_kept(&ring, &inside, key));
}

fn assert_kept_across_a_split(announcement: Fate) {
    for (seed, keys) in SEEDS.flat_map(|seed| [(seed, [HIGH, LOW]), (seed, [LOW, HIGH])]) {
        let woken = woken_while_a_border_moves(ring_with_filler(seed, 5), HALF_THE_FILLER, announcement);
        assert_kept_across_a_border(woken, keys);
    }
}

#[test]
fn a_member_that_has_adopted_one_half_of_a_split_compares_the_other() {
    assert_kept_across_a_split(Fate::Drop);
}

#[test]
fn a_member_compares_the_half_of_a_split_that_lacks_its_last_write() {
    assert_kept_across_a_split(Fate::Hold);
}

#[test]
fn a_member_compares_what_it_wrote_before_a_merge() {
    for seed in SEEDS {
        let mut ring = ring_with_filler(seed, 5);
        set_segment_bytes(&mut ring, HALF_THE_FILLER);
        ring.run_for(3 * PROMISE);
        assert_eq!(ring.settle().groups.len(), 2);
        assert_kept_across_a_border(woken_while_a_border_moves(ring, 1 << 20, Fate::Hold), [HIGH, LOW]);
    }
}

/// The last write before the splits was to the highest key, so most of its copies have no newest version to vouch for them.
#[test]
fn one_old_disk_rejoins_by_itself_although_it_compares_all_its_keys() {
    let mut most_questions = 0;
    for (seed, member) in SEEDS.flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let mut ring =
            Scenario::calm(seed, Layout::even(5, 5), Tuning { sample_bytes: 16, ..Tuning::default() });
        write(&mut ring, MachineId(0), |it| {
            Request::of((0..600).map(|n| put(&format!("m{n}"), format!("{it} {n}"))))
        });
        ring.run_for(2 * SECOND);
        write_key(&mut ring, MachineId(0), HIGH);
        set_segment_bytes(&mut ring, 8 * HALF_THE_FILLER);
        ring.run_for(3 * PROMISE);
        assert!(ring.settle().groups.len() > 1);
        let (member, restarted) = (MachineId(member), MachineId(4));
        let copy = ring.copy_disk(member).expect("it has a disk");
        ring.kill(restarted);
        ring.start(restarted);
        set_segment_bytes(&mut ring, 2 * HALF_THE_FILLER);
        ring.run_for(3 * PROMISE);
        ring.settle();
        let questions = Rc::new(Cell::new(0));
        let counter = questions.clone();
        ring.intercept(move |it| {
            counter.set(counter.get() + usize::from(it.carries(MessageKind::AskVersionFindings)));
            Fate::Deliver
        });
        ring.roll_back(member, copy);
        ring.start(member);
        ring.settle();
        assert!(seats_of(&ring, member).iter().all(|seat| seat.voting && seat.dispute.is_none()));
        ring.judge().unwrap();
        most_questions = most_questions.max(questions.get());
    }
    assert!(most_questions > 5, "no disk has got beyond its first question");
}
