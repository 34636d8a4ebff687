//! A former member returns with an intent whose transaction the managers have long forgotten.

use torc_checker::{Request, Span};
use torc_protocol::config::{Bug, Tuning};
use torc_protocol::events::Event;
use torc_protocol::{ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario, Topology};

/// Seed 6010054. Only voters released such intents, and the copy is not deleted while it is a candidate's head start.
#[test]
fn a_candidate_keeps_no_expired_intent_however_long_its_copy_takes() {
    let mut ring = Scenario::calm(1, Layout::even(4, 3), small_and_forgetful());
    ring.settle();
    let members = Topology::of(&ring).group_of("k").machines();
    let former = members[0];
    lose(&mut ring, move |it| it.to == former && it.carries(RequestKind::Decide));
    ring.submit(members[1], 0, Request::of([put("k", "k")]), PROMISE);
    let intents = move |ring: &Scenario| ring.report(former).map_or(0, |report| report.intents);
    assert!(ring.step_until(PROMISE, |ring| intents(ring) > 0));
    ring.run_for(SECOND / 50);
    ring.kill(former);
    heal(&mut ring);
    ring.run_for(12 * PROMISE);

    // It is the only node that can take the leaver's seat, and its copy gets nowhere.
    lose(&mut ring, move |it| it.from == former && it.carries(RequestKind::Pull));
    ring.start(former);
    ring.leave(members[2]);
    run_until(&mut ring, Event::IntentExpired);
    ring.run_for(PROMISE);
    assert!(ring.report(former).is_some_and(|report| report.seats.is_empty()));
    assert_eq!(intents(&ring), 0, "the intent is still there");

    heal(&mut ring);
    ring.run_for(PROMISE);
    assert_eq!(read(&mut ring, former, Span::key("k")), ["k"]);
    ring.judge().unwrap();
}

/// Returns whether a voter releases an expired intent within ten seconds, while each view lasts for only one of its pulls.
fn is_released_amid_changes_of_view(planted_bug: Option<Bug>) -> bool {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning { planted_bug, ..small_and_forgetful() });
    ring.settle();
    let [holder, coordinator, restarter] = [0, 1, 2].map(MachineId);
    lose(&mut ring, move |it| it.to == holder && it.carries(RequestKind::Decide));
    ring.submit(coordinator, 0, Request::of([put("k", "k")]), PROMISE);
    let intents = move |ring: &Scenario| ring.report(holder).map_or(0, |report| report.intents);
    assert!(ring.step_until(PROMISE, |ring| intents(ring) > 0));
    ring.run_for(SECOND / 50);
    ring.kill(holder);
    heal(&mut ring);
    ring.run_for(12 * PROMISE);
    ring.kill(restarter);
    ring.run_for(5 * SECOND);

    // Its own recovery is held back until it votes, so that only anti-entropy can release the intent.
    lose(&mut ring, move |it| it.from == holder && it.carries(RequestKind::PromiseVotes));
    ring.start(holder);
    ring.run_for(3 * SECOND);
    ring.intercept(move |it| {
        if it.to == restarter && it.carries(ReplyKind::TxnStatePage) {
            Fate::Drop
        } else if it.to == holder && it.carries(ReplyKind::Chunk) {
            Fate::Hold
        } else {
            Fate::Deliver
        }
    });
    run_until(&mut ring, Event::IntentExpired);
    assert_eq!(intents(&ring), 1);
    let views_before = ring.events().get(Event::ViewChosen);
    // It asks all the voters at once, so only one of them gets its answer through in each view.
    for source in [1, 3, 4].map(MachineId).into_iter().cycle().take(10) {
        ring.start(restarter);
        ring.run_for(SECOND * 4 / 5);
        ring.release(move |it| it.from == source);
        ring.run_for(SECOND / 5);
        ring.kill(restarter);
    }
    assert!(ring.events().get(Event::ViewChosen) >= views_before + 10, "the view should keep changing");
    let is_released = intents(&ring) == 0;
    heal(&mut ring);
    assert_eq!(read(&mut ring, holder, Span::key("k")), ["k"]);
    ring.judge().unwrap();
    is_released
}

/// A random run found this, with syncs of 500 ms and a bare majority.
#[test]
fn a_voter_releases_an_expired_intent_although_views_change_faster_than_it_pulls() {
    assert!(is_released_amid_changes_of_view(None), "the key is still locked");
    assert!(
        !is_released_amid_changes_of_view(Some(Bug::RestartCopies)),
        "the pulls should be too slow for one view"
    );
}
