//! A disk comes back at another address, and cannot itself ask for a view that names the new one.

use torc_checker::{Request, Span};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

fn sits(ring: &Scenario, node: MachineId) -> bool {
    Topology::of(ring).group_of("k").machines().contains(&node)
}

#[test]
fn a_roll_call_reaches_a_predecessor_that_has_moved() {
    let mut ring = Scenario::calm(1, Layout::even(6, 5), Tuning::default());
    write(&mut ring, MachineId(0), |attempt| Request::of([put("k", attempt.to_string())]));
    let predecessor = ring.settle().group_of("k").machines()[4];
    // Its successor is seated, but cannot catch up.
    lose(&mut ring, |envelope| envelope.carries(RequestKind::SourceStatus));
    ring.crash(predecessor);
    assert!(ring.step_until(2 * PROMISE, |ring| !sits(ring, predecessor)));
    ring.run_for(SECOND);

    for node in ring.running() {
        ring.crash(node);
        ring.start(node);
    }
    let disk = ring.copy_disk(predecessor).expect("it has a disk");
    let moved = ring.start_copy(predecessor, disk);
    ring.destroy(predecessor);
    heal(&mut ring);
    assert_eq!(read(&mut ring, moved, Span::key("k")), ["k"]);
}

#[test]
fn a_member_that_has_moved_with_an_old_disk_hears_of_its_seat() {
    let mut ring = Scenario::calm(1, Layout::even(6, 5), Tuning::default());
    let members = ring.settle().group_of("k").machines();
    let spare = ring.running().into_iter().find(|node| !members.contains(node)).expect("one node is over");
    let backup = ring.copy_disk(spare).expect("it has a disk");
    ring.destroy(members[4]);
    ring.run_for(PROMISE);
    ring.settle();
    assert!(sits(&ring, spare));

    // Nobody else could take the seat.
    let restored = ring.start_copy(spare, backup);
    ring.destroy(spare);
    ring.settle();
    assert!(sits(&ring, restored));
}
