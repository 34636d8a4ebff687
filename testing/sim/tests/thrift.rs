//! A commit asks only a majority, and the other members get its versions afterwards.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Outcome, Request, Span};
use torc_protocol::events::Event;
use torc_protocol::{Kind, ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario};

/// Returns the ring, the five members, and a node that has no seat.
fn ring_with_a_spare() -> (Scenario, Vec<MachineId>, MachineId) {
    seeded_ring_with_a_spare(1)
}

fn seeded_ring_with_a_spare(seed: u64) -> (Scenario, Vec<MachineId>, MachineId) {
    let mut ring = Scenario::calm(seed, Layout::even(6, 5), always_relaying());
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
        let has_versions =
            envelope.packet.kinds().any(|kind| kind == Kind::Request(RequestKind::ApplyVersions));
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
    assert_eq!(&receivers(RequestKind::ApplyVersions) | &lockers, members.into_iter().collect());
    assert_eq!(ring.events().get(Event::VersionsSynchronized), 0);
    assert_eq!(ring.events().get(Event::CommitRecovered), 0);
    ring.judge().unwrap();
}

/// Each of the two waits gets what the distances explain, and no more. Together they get half a timeout. But two round trips
/// to the furthest site take up to 180 ms of that, so where they are needed, the hedge's distances beyond 20 ms are added.
#[test]
fn a_silent_member_costs_a_hedge_and_no_timeout() {
    let timeout = always_relaying().commit_timeout;
    for (seed, arc) in (1..=8).flat_map(|seed| (0..5).map(move |arc| (seed, arc))) {
        let (mut ring, members, spare) = seeded_ring_with_a_spare(seed);
        // The silent member is given its round trip, as much again as the furthest of a majority needs, and two syncs.
        let mut trips = Vec::from_iter(members.iter().map(|&member| 2 * ring.least_delay(spare, member)));
        let own_trip = trips[arc];
        let mut other_trips = trips.clone();
        other_trips.remove(arc);
        trips.sort();
        other_trips.sort();
        // Each phase may find a sync under way, and a sync takes up to 4 ms.
        let phase = other_trips[2] * 3 / 2 + Duration::from_millis(8);
        let patience = (own_trip + trips[2] + Duration::from_millis(20)).min(timeout / 4);
        ring.pause(members[arc]);
        let (submitted, before) = (ring.now(), ring.events());
        let mut began = submitted;
        let count = |ring: &Scenario, event| ring.events().get(event) - before.get(event);
        let call = ring.submit(spare, 1, Request::of([put("k", "hedged")]), PROMISE);
        ring.step_until(PROMISE, |ring| count(ring, Event::Hedged) > 0 || ring.outcome(call).is_some());
        if ring.outcome(call).is_none() {
            let waited = ring.now() - began;
            assert!(waited < patience, "seed {seed} hedges after {waited:?} without arc {arc}");
            began = ring.now();
            ring.step_until(PROMISE, |ring| ring.outcome(call).is_some());
        }
        let took = ring.now() - began;
        assert!(took < (2 * phase).min(timeout / 2), "seed {seed} takes {took:?} without arc {arc}");
        let (in_all, is_far) = (ring.now() - submitted, other_trips[2] >= Duration::from_millis(60));
        let beyond = (own_trip + trips[2]).saturating_sub(Duration::from_millis(20));
        let limit = if is_far { timeout / 2 + beyond } else { timeout / 2 };
        assert!(in_all < limit, "seed {seed} takes {in_all:?} in all without arc {arc}");
        assert!(matches!(ring.outcome(call), Some(Outcome::Answered(_))));
        assert!(count(&ring, Event::Hedged) <= 1, "the second phase has waited for the member too");
        assert_eq!([Event::Aborted, Event::CommitRecovered].map(|event| count(&ring, event)), [0, 0]);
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

/// The coordinator closes the records without repeating the decision, which this manager has never accepted.
#[test]
fn a_manager_that_has_only_promised_closes_its_record_later_than_the_others() {
    let (mut ring, members, spare) = ring_with_a_spare();
    let open_records = |ring: &Scenario| {
        Vec::from_iter(members.iter().map(|&member| ring.report(member).unwrap().open_txn_records))
    };
    let left_out = members[0];
    // A recovery begins while the acceptances are on their way, and gets no further than that one promise.
    ring.intercept(move |it| {
        let lost = if it.to == left_out { RequestKind::AcceptVotes } else { RequestKind::PromiseVotes };
        match () {
            () if it.carries(lost) || it.carries(ReplyKind::Outbid) => Fate::Drop,
            () if it.carries(ReplyKind::AcceptedVotes) => Fate::Hold,
            () => Fate::Deliver,
        }
    });
    ring.submit(spare, 0, Request::of([put("k", "once")]), 10 * SECOND);
    assert!(ring.step_until(8 * SECOND, |ring| open_records(ring) == [1; 5]));
    ring.release(|_| true);
    ring.run_for(SECOND);
    assert_eq!(open_records(&ring), [1, 0, 0, 0, 0]);
    heal(&mut ring);
    ring.run_for(10 * SECOND);
    assert_eq!(open_records(&ring), [0; 5]);
    assert_eq!(read(&mut ring, members[0], Span::key("k")).len(), 1);
    ring.judge().unwrap();
}
