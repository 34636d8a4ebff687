//! A commit asks only a majority, and the other members get its versions afterwards.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use torc_checker::{Request, Span};
use torc_protocol::events::Event;
use torc_protocol::{Kind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario};

/// Returns the ring, the five members, and a node that has no seat.
fn ring_with_a_spare() -> (Scenario, Vec<MachineId>, MachineId) {
    let mut ring = Scenario::calm(1, Layout::even(6, 5), always_relaying());
    let members = ring.settle().group_of("k").machines();
    let spare = ring.running().into_iter().find(|node| !members.contains(node)).expect("one is left over");
    // The spare learns how far away the members are.
    for _ in 0..40 {
        read(&mut ring, spare, Span::key("k"));
    }
    (ring, members, spare)
}

fn put_k(ring: &mut Scenario, via: MachineId, tag: &str) {
    write(ring, via, |attempt| Request::of([put("k", format!("{tag} {attempt}"))]));
}

/// Collects the receivers of each kind of message from now on. With `loses_versions`, the bystanders get none.
fn watch_packets(
    ring: &mut Scenario,
    loses_versions: bool,
) -> impl Fn(RequestKind) -> BTreeSet<MachineId> + use<> {
    let seen = Rc::new(RefCell::new(Vec::new()));
    let log = seen.clone();
    ring.intercept(move |envelope| {
        log.borrow_mut().extend(envelope.packet.kinds().map(|kind| (kind, envelope.to)));
        let has_versions = envelope.packet.kinds().any(|kind| kind == Kind::Request(RequestKind::Apply));
        if loses_versions && has_versions { Fate::Drop } else { Fate::Deliver }
    });
    move |wanted| seen.borrow().iter().filter(|(kind, _)| *kind == wanted.into()).map(|&(_, to)| to).collect()
}

#[test]
fn three_members_lock_and_accept_and_all_five_get_the_write() {
    let (mut ring, members, spare) = ring_with_a_spare();
    let receivers = watch_packets(&mut ring, false);
    put_k(&mut ring, spare, "calm");
    ring.run_for(30 * SECOND);

    let lockers = receivers(RequestKind::Prepare);
    assert_eq!(lockers.len(), 3);
    assert_eq!(receivers(RequestKind::AcceptVotes), lockers);
    assert_eq!(receivers(RequestKind::Decide), lockers);
    assert_eq!(&receivers(RequestKind::Apply) | &lockers, members.into_iter().collect());
    assert_eq!(ring.events().get(Event::VersionsSynchronized), 0);
    assert_eq!(ring.events().get(Event::CommitRecovered), 0);
    ring.judge().unwrap();
}

#[test]
fn a_silent_member_costs_a_hedge_and_no_timeout() {
    for arc in 0..5 {
        let (mut ring, members, spare) = ring_with_a_spare();
        ring.pause(members[arc]);
        let began = ring.now();
        put_k(&mut ring, spare, "hedged");
        let took = ring.now() - began;
        assert!(took < always_relaying().commit_timeout / 2, "{took:?} without arc {arc}");
        ring.judge().unwrap();
    }
}

#[test]
fn bystanders_that_miss_the_write_hide_it_from_nobody_and_fetch_it() {
    let (mut ring, _, spare) = ring_with_a_spare();
    let _receivers = watch_packets(&mut ring, true);
    put_k(&mut ring, spare, "missed");
    for via in ring.running() {
        assert_eq!(read(&mut ring, via, Span::key("k")), ["k"]);
        assert_eq!(read(&mut ring, via, Span::new("a", "z")), ["k"]);
    }
    ring.run_for(30 * SECOND);
    assert_eq!(ring.events().get(Event::VersionsSynchronized), 2);
    ring.judge().unwrap();
}

#[test]
fn a_write_outlives_its_coordinator_and_any_two_of_its_three_lockers() {
    for survivor in 0..3 {
        let (mut ring, _, spare) = ring_with_a_spare();
        let receivers = watch_packets(&mut ring, true);
        put_k(&mut ring, spare, "saved");
        let mut lockers = Vec::from_iter(receivers(RequestKind::Prepare));
        lockers.remove(survivor);
        for victim in lockers.into_iter().chain([spare]) {
            ring.destroy(victim);
        }
        for via in ring.running() {
            assert_eq!(read(&mut ring, via, Span::key("k")), ["k"]);
        }
        ring.judge().unwrap();
    }
}
