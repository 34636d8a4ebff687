//! A held revision outlives the history window, whatever becomes of its replicas, and then expires.

use torc_checker::{Outcome, Read, Request, Revision, Span, Step};
use torc_protocol::api::HOLD_LASTS;
use torc_protocol::events::Event;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

fn page(ring: &mut Scenario, via: MachineId, revision: Option<Revision>) -> Outcome {
    ring.call(via, Request::of([Step::Read(Read { revision, ..Read::of(Span::new("a", "z")) })]), PROMISE)
}

/// A ring with a held revision, and everything in it overwritten since.
fn held() -> (Scenario, Revision) {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), small_and_forgetful());
    write(&mut ring, MachineId(0), filler);
    let Outcome::Answered(first) = page(&mut ring, MachineId(0), None) else { panic!("no first page") };
    ring.hold(MachineId(0), first.revision);
    write(&mut ring, MachineId(0), |attempt| filler(100 + attempt));
    write(&mut ring, MachineId(0), |_| Request::of([Step::Delete(Span::new("m0", "m1"))]));
    ring.run_for(SECOND);
    (ring, first.revision)
}

fn assert_readable_through_every_node(ring: &mut Scenario, revision: Revision) {
    for via in ring.running() {
        let outcome = page(ring, via, Some(revision));
        assert!(matches!(outcome, Outcome::Answered(_)), "through {via:?}: {outcome:?}");
    }
    ring.judge().unwrap();
}

#[test]
fn a_hold_outlives_every_node_that_first_heard_it_and_then_expires() {
    let (mut ring, revision) = held();
    for old in ring.running() {
        ring.add_machine();
        ring.destroy(old);
        ring.run_for(PROMISE);
        ring.settle();
    }
    assert_readable_through_every_node(&mut ring, revision);
    assert_eq!(ring.events().get(Event::VersionsCollected), 0);

    ring.run_for(HOLD_LASTS);
    let via = ring.running()[0];
    assert!(!matches!(page(&mut ring, via, Some(revision)), Outcome::Answered(_)));
    assert!(ring.events().get(Event::VersionsCollected) > 0);
}

#[test]
fn a_member_that_misses_the_renewals_or_restarts_keeps_the_past() {
    let (mut ring, revision) = held();
    let (cut_off, restarted) = (MachineId(1), MachineId(2));
    lose(&mut ring, move |envelope| envelope.from == cut_off || envelope.to == cut_off);
    for _ in 0..3 {
        ring.run_for(HOLD_LASTS / 2);
        ring.hold(MachineId(0), revision);
    }
    heal(&mut ring);
    ring.crash(restarted);
    ring.start(restarted);
    ring.settle();
    assert_readable_through_every_node(&mut ring, revision);
}

#[test]
fn a_hold_outlasts_a_restart_of_the_whole_ring_and_then_expires() {
    let (mut ring, revision) = held();
    ring.run_for(HOLD_LASTS / 5);
    ring.machines().into_iter().for_each(|node| ring.crash(node));
    // Packets that are still on their way would tell the next runs of the hold.
    ring.run_for(SECOND);
    ring.machines().into_iter().for_each(|node| ring.start(node));
    ring.settle();
    ring.run_for(HOLD_LASTS / 5);
    assert_readable_through_every_node(&mut ring, revision);

    ring.run_for(HOLD_LASTS);
    assert!(!matches!(page(&mut ring, MachineId(0), Some(revision)), Outcome::Answered(_)));
}

/// When holds are crowded, an old one takes over the end of a younger one.
#[test]
fn a_hold_of_the_far_future_keeps_nothing_for_ever() {
    let (mut ring, revision) = held();
    for crowding in (1..8).map(|step| revision + step).chain([1 << 62]) {
        ring.hold(MachineId(0), crowding);
        ring.run_for(SECOND);
    }
    ring.run_for(HOLD_LASTS + PROMISE);
    assert!(!matches!(page(&mut ring, MachineId(0), Some(revision + 7)), Outcome::Answered(_)));
}
