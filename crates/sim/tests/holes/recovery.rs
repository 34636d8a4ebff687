use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::events::Event;
use torc_protocol::identity::NodeId;
use torc_sim::{Envelope, Layout, MachineId, Scenario, Survey};

use crate::stage::*;

/// Returns the ids that an operator would have to give up.
fn destroy(ring: &mut Scenario, machines: &[MachineId]) -> Vec<NodeId> {
    let ids = machines.iter().map(|&node| ring.report(node).expect("it runs").peer.id).collect();
    machines.iter().for_each(|&node| ring.destroy(node));
    ids
}

/// The three who chose a split are destroyed, and the survivors have heard of its upper half alone.
/// The lower half must be recovered from the view that was split, without a claim to the upper.
#[test]
fn an_operator_recovers_the_half_of_a_split_that_the_survivors_never_learned() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), small_and_forgetful());
    let whole = ring.settle().group_of("a").clone();
    let [steward, second, third, survivor, other] = whole.machines()[..] else {
        unreachable!("five replicas")
    };
    write(&mut ring, steward, filler);
    let is_withheld =
        move |envelope: &Envelope| envelope.carries("AcceptView") && [survivor, other].contains(&envelope.to);
    lose(&mut ring, is_withheld);
    run_until(&mut ring, Event::SegmentSplit);
    lose(&mut ring, move |envelope| {
        let is_news = carries_any(envelope, &["Views", "Moved", "Standings", "PromiseView", "Lookup"]);
        is_withheld(envelope) || is_news && !(envelope.from == steward && envelope.carries("Read"))
    });
    run_until(&mut ring, Event::ViewChosen);
    // The steward's read tells the others of the upper half alone.
    ring.submit(steward, 1, Request::of([Step::Read(Read::of(Span::key("z")))]), SECOND);
    ring.run_for(2 * SECOND);
    let lost = destroy(&mut ring, &[steward, second, third]);
    heal(&mut ring);
    (0..3).for_each(|_| _ = ring.add_machine());
    ring.run_for(PROMISE);

    let survey = Survey::of(&ring);
    assert_eq!(["a", "z"].map(|key| survey.group_of(key).epoch), [whole.epoch, whole.epoch + 1]);
    let lower = Request::of([Step::Read(Read::of(Span::key("m00")))]);
    assert!(!matches!(ring.call(survivor, lower, SECOND), Outcome::Answered(_)));

    ring.declare_lost(lost);
    assert_eq!(read(&mut ring, survivor, Span::new("a", "z")).len(), 32);
    assert!(ring.events().get(Event::RecoveredByOperator) >= 2);
    write(&mut ring, other, |attempt| Request::of(["a", "z"].map(|key| put(key, format!("{key}{attempt}")))));
    ring.settle();
    ring.judge().unwrap();
}
