//! A former member returns with an intent whose transaction the managers have long forgotten.

use torc_checker::{Request, Span};
use torc_protocol::RequestKind;
use torc_protocol::events::Event;
use torc_sim::script::*;
use torc_sim::{Layout, Scenario, Topology};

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
