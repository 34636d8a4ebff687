//! A learner is evicted with a damaged copy. Nobody counts on that, so it is never mended, and nobody may wait for it to be.

use torc_checker::Span;
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::keys::KeyRange;
use torc_sim::script::*;
use torc_sim::{Layout, Scenario, Topology};

use super::revived::write_key;

#[test]
fn a_roll_call_does_not_wait_for_the_damaged_copy_of_an_evicted_learner() {
    let mut ring = Scenario::calm(1, Layout::even(7, 5), Tuning::default());
    let members = ring.settle().group_of("k").machines();
    write_key(&mut ring, members[1], "k");
    ring.run_for(PROMISE);
    // Neither the leaver's successor nor the thin member that follows it can catch up.
    lose(&mut ring, |it| it.carries(RequestKind::SourceStatus));
    ring.leave(members[0]);
    run_until(&mut ring, Event::SeatMoved);
    ring.run_for(SECOND);
    let seated = Topology::of(&ring).group_of("k").machines();
    let learner = seated.into_iter().find(|node| !members.contains(node)).expect("the seat has moved");
    ring.damage(learner, &KeyRange::single(b"k"));
    run_until(&mut ring, Event::ThinSeated);
    ring.run_for(SECOND / 10);

    ring.running().into_iter().for_each(|node| ring.crash(node));
    ring.machines().into_iter().for_each(|node| ring.start(node));
    ring.run_for(SECOND);
    let holes = ring.node(learner).expect("it runs").holes(&KeyRange::ALL);
    assert!(!holes.is_empty(), "the learner's copy is not damaged");
    heal(&mut ring);
    assert_eq!(read(&mut ring, members[1], Span::key("k")), ["k"]);
}
