//! In a ring with only one line of views, proof of descent needs no person and floods no network.

use std::cell::Cell;
use std::rc::Rc;

use torc_checker::{Request, Span};
use torc_protocol::MessageKind;
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario, Topology};

fn grow(ring: &mut Scenario, via: MachineId, batches: usize) {
    for batch in 0..batches {
        write(ring, via, |attempt| {
            Request::of((0..32).map(|n| put(&format!("m{batch:02}{n:02}"), format!("{attempt} {n:050}"))))
        });
    }
    ring.run_for(3 * PROMISE);
}

fn assert_rejoins(ring: &mut Scenario, absent: MachineId) {
    let keys = read(ring, MachineId(1), Span::new("a", "z"));
    ring.start(absent);
    ring.run_for(3 * PROMISE);
    ring.settle();
    for node in ring.running() {
        assert!(ring.report(node).expect("it runs").seats.iter().all(|seat| seat.dispute.is_none()));
    }
    assert_eq!(read(ring, absent, Span::new("a", "z")), keys);
}

#[test]
fn a_node_that_has_missed_many_splits_and_then_many_merges_rejoins() {
    for (seed, nodes) in [(0, 5), (1, 6), (2, 6)] {
        let mut ring = Scenario::calm(seed, Layout::even(nodes, 5), small_and_forgetful());
        ring.settle();
        ring.crash(MachineId(0));
        grow(&mut ring, MachineId(1), 12);
        assert_rejoins(&mut ring, MachineId(0));
        let segments = Topology::of(&ring).groups.len();
        ring.crash(MachineId(0));
        ring.retune(|tuning| (tuning.min_segment_bytes, tuning.max_segment_bytes) = (1 << 20, 1 << 20));
        ring.run_for(20 * PROMISE);
        assert!(nodes == 5 || Topology::of(&ring).groups.len() < segments / 2);
        assert_rejoins(&mut ring, MachineId(0));
    }
}

/// An old ring's pedigrees take tens of kilobytes each, so the answers for hundreds of segments can take longer than a tick.
#[test]
fn a_member_asks_again_for_only_a_few_pedigrees_at_a_time() {
    let mut ring = Scenario::calm(0, Layout::even(5, 5), small_and_forgetful());
    grow(&mut ring, MachineId(1), 30);
    let segments = ring.settle().groups.len();
    let absent = MachineId(0);
    ring.crash(absent);
    for _ in 0..8 {
        ring.kill(MachineId(1));
        ring.start(MachineId(1));
        ring.run_for(PROMISE / 2);
    }
    let answers = Rc::new(Cell::new(0));
    let counted = answers.clone();
    lose(&mut ring, move |it| {
        let pedigrees = it.kinds().filter(|&kind| kind == MessageKind::ViewPedigree.into()).count();
        counted.set(counted.get() + pedigrees);
        pedigrees > 0
    });
    ring.start(absent);
    ring.run_for(2 * PROMISE);
    answers.set(0);
    ring.run_for(PROMISE);
    let per_second = answers.get() / 10;
    assert!(segments > 32 && (1..100).contains(&per_second), "{per_second} a second for {segments} segments");
    heal(&mut ring);
    ring.run_for(2 * PROMISE);
    answers.set(0);
    let counted = answers.clone();
    lose(&mut ring, move |it| {
        counted.set(counted.get() + usize::from(it.carries(MessageKind::AskViewPedigree)));
        false
    });
    ring.run_for(PROMISE);
    assert_eq!(answers.get(), 0, "some pedigree has never had its turn");
}

/// A ring of one segment whose pedigree is soon full, and its members, of which machine 1 is not among the first three.
fn forgetful_ring() -> (Scenario, Vec<MachineId>) {
    let tuning =
        Tuning { ancestors_kept: 64, site_grace: SECOND, reboot_grace: SECOND, ..small_and_forgetful() };
    let mut ring = Scenario::calm(0, Layout { sites: &[0], ..Layout::even(7, 5) }, tuning);
    let mut members = ring.settle().groups[0].machines();
    members.sort_by_key(|&it| it == MachineId(1));
    (ring, members)
}

fn split_and_merge_again(ring: &mut Scenario) {
    grow(ring, MachineId(1), 30);
    assert!(ring.settle().groups.len() > 32);
    ring.retune(|tuning| (tuning.min_segment_bytes, tuning.max_segment_bytes) = (1 << 20, 1 << 20));
    let merged = ring.await_that(200 * PROMISE, |world| {
        (Topology::of(world).groups.len() == 1).then_some(()).ok_or_else(|| "no single segment".into())
    });
    merged.unwrap();
}

#[test]
fn members_that_have_missed_more_views_than_a_pedigree_holds_rejoin() {
    let (mut ring, members) = forgetful_ring();
    let old_disk = ring.copy_disk(members[2]).expect("it has a disk");
    members[..2].iter().for_each(|&it| ring.crash(it));
    ring.run_for(PROMISE);
    split_and_merge_again(&mut ring);
    ring.crash(members[2]);
    ring.roll_back(members[2], old_disk);
    members[1..3].iter().for_each(|&it| ring.start(it));
    assert_rejoins(&mut ring, members[0]);
}

/// Nobody was missing at the time, so the view is forgotten. The simulator fails a run in which it is taken for a rival.
fn return_on_a_disk_from_a_forgotten_view() -> (Scenario, MachineId) {
    let (mut ring, members) = forgetful_ring();
    let old_disk = ring.copy_disk(members[0]).expect("it has a disk");
    split_and_merge_again(&mut ring);
    ring.crash(members[0]);
    ring.roll_back(members[0], old_disk);
    ring.start(members[0]);
    ring.run_for(3 * PROMISE);
    (ring, members[0])
}

fn has_dispute(ring: &Scenario, node: MachineId) -> bool {
    ring.report(node).expect("it runs").seats.iter().any(|seat| seat.dispute.is_some())
}

#[test]
fn a_forgotten_view_is_no_rival() {
    let (mut ring, old) = return_on_a_disk_from_a_forgotten_view();
    assert!(ring.running().into_iter().all(|node| node == old || !has_dispute(&ring, node)));
    write(&mut ring, MachineId(1), filler);
}

#[test]
fn a_disk_from_a_forgotten_view_rejoins_once_it_is_emptied() {
    let (mut ring, old) = return_on_a_disk_from_a_forgotten_view();
    assert!(has_dispute(&ring, old));
    ring.wipe(old);
    ring.start(old);
    ring.run_for(3 * PROMISE);
    ring.settle();
    assert!(ring.running().into_iter().all(|node| !has_dispute(&ring, node)));
    write(&mut ring, old, |attempt| Request::of([put("emptied", attempt.to_string())]));
    ring.assert_equal_copies();
}

#[test]
#[should_panic(expected = "the old disk waits for a person")]
fn a_disk_from_a_forgotten_view_rejoins() {
    let (ring, old) = return_on_a_disk_from_a_forgotten_view();
    assert!(!has_dispute(&ring, old), "the old disk waits for a person");
}

/// A member is cut off and evicted, and each of the others' seats is handed on three times. Nothing is lost between those, but a
/// pedigree arrives only once its view has stood for two seconds. On overloaded nodes it can take longer than a view lasts.
fn return_after_quick_moves() -> (Scenario, MachineId) {
    let mut ring = Scenario::calm(0, Layout::even(24, 5), Tuning::default());
    write(&mut ring, MachineId(0), |attempt| Request::of([put("k", attempt.to_string())]));
    let straggler = ring.settle().groups[0].machines()[0];
    ring.intercept(move |it| match it.carries(MessageKind::ViewPedigree) {
        _ if [it.from, it.to].contains(&straggler) => Fate::Drop,
        true => Fate::Hold,
        false => Fate::Deliver,
    });
    let members = |ring: &Scenario| Topology::of(ring).groups[0].machines();
    assert!(ring.step_until(6 * PROMISE, |ring| !members(ring).contains(&straggler)));
    for _ in 0..3 {
        for member in members(&ring) {
            ring.leave(member);
            let has_moved = (0..5).any(|_| {
                let has_moved = ring.step_until(2 * SECOND, |ring| !members(ring).contains(&member));
                ring.release(|_| !has_moved);
                has_moved
            });
            assert!(has_moved, "{member:?} keeps its seat");
        }
    }
    heal(&mut ring);
    ring.release(|_| true);
    ring.run_for(6 * PROMISE);
    (ring, straggler)
}

#[test]
fn a_member_that_has_missed_many_quick_moves_gives_way() {
    let (ring, straggler) = return_after_quick_moves();
    assert!(ring.running().into_iter().all(|node| node == straggler || !has_dispute(&ring, node)));
    assert!(!has_dispute(&ring, straggler), "the straggler waits for a person");
    let epoch = Topology::of(&ring).groups[0].epoch;
    assert!(ring.report(straggler).expect("it runs").seats.iter().all(|seat| seat.epoch == epoch));
}
