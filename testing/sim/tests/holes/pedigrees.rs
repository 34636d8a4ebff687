//! In a ring with only one line of views, proof of descent needs no person and floods no network.

use std::cell::Cell;
use std::rc::Rc;

use torc_checker::{Request, Span};
use torc_protocol::MessageKind;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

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
