//! A held revision outlives the history window, whatever becomes of its replicas, and then expires.

use torc_checker::{Outcome, Read, Request, Revision, Span, Step, leases};
use torc_protocol::api::HOLD_LASTS;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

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

/// Two nodes that come back together answer each other first, and then take the ring's time for a jump.
#[test]
fn nodes_that_come_back_with_a_hold_that_has_run_out_do_not_undo_a_compaction() {
    let tuning = Tuning { history: 10 * HOLD_LASTS, repair_after: 10 * HOLD_LASTS, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    let [held, compacted] = [0, 100].map(|first| {
        write(&mut ring, MachineId(0), |attempt| filler(first + attempt));
        let Outcome::Answered(answer) = page(&mut ring, MachineId(0), None) else { panic!("no page") };
        answer.revision
    });
    ring.hold(MachineId(0), held);
    ring.lease_call(MachineId(0), leases::Request::Compact { revision: compacted }, PROMISE);
    ring.run_for(PROMISE);
    let is_readable =
        |ring: &mut Scenario| matches!(page(ring, MachineId(0), Some(held)), Outcome::Answered(_));
    assert!(is_readable(&mut ring));

    let away = [MachineId(3), MachineId(4)];
    away.into_iter().for_each(|node| ring.kill(node));
    ring.run_for(2 * HOLD_LASTS);
    assert!(!is_readable(&mut ring));
    lose(&mut ring, move |envelope| away.contains(&envelope.from) != away.contains(&envelope.to));
    away.into_iter().for_each(|node| ring.start(node));
    ring.run_for(PROMISE);
    heal(&mut ring);
    ring.run_for(PROMISE);
    assert!(!is_readable(&mut ring), "a compacted revision can be read again");
}

fn patient_ring(seed: u64, nodes: usize) -> Scenario {
    let tuning = Tuning { history: 10 * HOLD_LASTS, repair_after: 10 * HOLD_LASTS, ..Tuning::default() };
    Scenario::calm(seed, Layout::even(nodes, 5), tuning)
}

fn is_readable(ring: &mut Scenario, via: MachineId, revision: Revision) -> bool {
    matches!(page(ring, via, Some(revision)), Outcome::Answered(_))
}

/// Holds the present revision, and compacts a later one.
fn hold_and_compact(ring: &mut Scenario, via: MachineId) -> Revision {
    let [held, compacted] = [0, 100].map(|first| {
        write(ring, via, |attempt| filler(first + attempt));
        let Outcome::Answered(answer) = page(ring, via, None) else { panic!("no page") };
        answer.revision
    });
    ring.hold(via, held);
    ring.lease_call(via, leases::Request::Compact { revision: compacted }, PROMISE);
    ring.run_for(PROMISE);
    assert!(is_readable(ring, via, held));
    held
}

/// Some nodes jump to the time of another, at which the hold had not run out yet. Only then do they meet the ring.
#[test]
fn a_jump_among_nodes_that_were_away_does_not_undo_a_compaction() {
    let mut ring = patient_ring(1, 8);
    let members = Topology::of(&ring).group_of("a").machines();
    let early = Vec::from_iter(ring.running().into_iter().filter(|node| !members.contains(node)));
    // A replica comes back with a later time than nodes that have never logged one.
    let (via, late) = (members[0], members[4]);
    let held = hold_and_compact(&mut ring, via);

    early.iter().for_each(|&node| ring.kill(node));
    ring.run_for(HOLD_LASTS / 3);
    ring.kill(late);
    ring.run_for(HOLD_LASTS);
    assert!(!is_readable(&mut ring, via, held));
    let away = [&early[..], &[late]].concat();
    lose(&mut ring, move |envelope| away.contains(&envelope.from) != away.contains(&envelope.to));
    early.iter().for_each(|&node| ring.start(node));
    ring.run_for(PROMISE);
    ring.start(late);
    ring.run_for(PROMISE);
    heal(&mut ring);
    ring.run_for(PROMISE);
    assert!(!is_readable(&mut ring, via, held), "a compacted revision can be read again");
}

/// One node has run alone through a long outage, and is heard only when a backup is under way.
fn hold_through_a_long_jump(seed: u64, via: MachineId) -> (Scenario, Revision) {
    let mut ring = patient_ring(seed, 5);
    let lone = MachineId(4);
    (0..4).for_each(|node| ring.kill(MachineId(node)));
    ring.run_for(2 * HOLD_LASTS);
    lose(&mut ring, move |envelope| (envelope.from == lone) != (envelope.to == lone));
    (0..4).for_each(|node| ring.start(MachineId(node)));
    ring.run_for(PROMISE);
    let held = hold_and_compact(&mut ring, via);
    heal(&mut ring);
    ring.run_for(PROMISE);
    (ring, held)
}

#[test]
fn a_hold_that_is_not_renewed_outranks_a_compaction_after_a_long_jump() {
    let via = MachineId(0);
    for seed in 1..=6 {
        let (mut ring, held) = hold_through_a_long_jump(seed, via);
        assert!(is_readable(&mut ring, via, held), "the jump has ended the hold");
    }
}

#[test]
fn a_hold_outranks_a_compaction_after_a_long_jump() {
    let via = MachineId(0);
    let (mut ring, held) = hold_through_a_long_jump(1, via);
    // A backup would have asked three times by now.
    ring.hold(via, held);
    ring.run_for(SECOND);
    for reader in ring.running() {
        assert!(is_readable(&mut ring, reader, held), "the jump has ended the hold");
    }
}

/// The ring's time jumps for a node that wakes, too.
#[test]
fn a_hold_that_has_run_out_is_not_taken_anew_by_the_node_that_granted_it() {
    let mut ring = patient_ring(1, 5);
    let granter = MachineId(0);
    let held = hold_and_compact(&mut ring, granter);
    ring.pause(granter);
    ring.run_for(HOLD_LASTS);
    ring.resume(granter);
    ring.run_for(PROMISE);
    ring.hold(granter, held);
    assert!(!is_readable(&mut ring, granter, held), "a compacted revision can be read again");
}

/// A following backup keeps as many holds as there is room for. Those that a jump adds must not make them merge.
#[test]
fn a_jump_in_a_crowd_of_holds_does_not_undo_a_compaction() {
    let mut ring = patient_ring(1, 8);
    let members = Topology::of(&ring).group_of("a").machines();
    let early = Vec::from_iter(ring.running().into_iter().filter(|node| !members.contains(node)));
    let (via, late) = (members[0], members[4]);
    let held = hold_and_compact(&mut ring, via);
    for _ in 0..7 {
        let Outcome::Answered(answer) = page(&mut ring, via, None) else { panic!("no page") };
        ring.hold(via, answer.revision);
        ring.run_for(PROMISE);
    }

    early.iter().for_each(|&node| ring.kill(node));
    ring.run_for(HOLD_LASTS / 3);
    ring.kill(late);
    let away = [&early[..], &[late]].concat();
    lose(&mut ring, move |envelope| away.contains(&envelope.from) != away.contains(&envelope.to));
    early.iter().for_each(|&node| ring.start(node));
    ring.run_for(PROMISE);
    ring.start(late);
    while is_readable(&mut ring, via, held) {
        ring.run_for(SECOND);
    }
    heal(&mut ring);
    for _ in 0..10 {
        ring.run_for(SECOND);
        assert!(!is_readable(&mut ring, via, held), "a compacted revision can be read again");
    }
}
