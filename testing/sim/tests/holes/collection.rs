use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

/// One replica hears the last heartbeat of a dying member and collects a tombstone. The others must keep it.
#[test]
fn a_key_whose_tombstone_is_half_collected_can_be_written() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), small_and_forgetful());
    let (collector, dying) = (MachineId(0), MachineId(4));
    write(&mut ring, collector, |attempt| Request::of([put("k", format!("old {attempt}"))]));
    lose(&mut ring, move |envelope| {
        envelope.from == dying && envelope.to != collector && envelope.carries(MessageKind::Heartbeats)
    });
    write(&mut ring, collector, |_| Request::of([Step::Delete(Span::key("k"))]));
    ring.run_for(PROMISE);
    assert_eq!(ring.events().get(Event::TombstonesCollected), 2, "only those two should have collected it");
    ring.crash(dying);
    write(&mut ring, collector, |attempt| Request::of([put("k", format!("new {attempt}"))]));
}

/// The wrong clock is gone after the power cut, but the floors that it raised are on disk.
#[test]
fn ranges_can_be_read_after_a_clock_from_the_future_and_a_power_cut() {
    // History outlasts the jump, and only then do all the floors follow it. The power fails before that, and after.
    for wait in [PROMISE, Tuning::default().history + PROMISE] {
        cut_the_power_after_a_clock_from_the_future(wait);
    }
}

fn cut_the_power_after_a_clock_from_the_future(wait: Duration) {
    // The two spares are the witnesses that the members need after the power cut, when the visitor is gone.
    let mut ring = Scenario::calm(1, Layout::even(7, 5), Tuning::default());
    let visitor = ring.add_machine();
    ring.crash(visitor);
    write(&mut ring, MachineId(0), |attempt| Request::of([put("k", attempt.to_string())]));
    ring.start_ahead(visitor, 86_400 * SECOND);
    ring.run_for(wait);
    ring.destroy(visitor);
    let members = ring.running();
    members.iter().for_each(|&node| ring.crash(node));
    ring.run_for(SECOND);
    members.iter().for_each(|&node| ring.start(node));
    assert_eq!(read(&mut ring, MachineId(0), Span::new("a", "z")), ["k"]);
}

/// No tombstone is left to say since when the key is gone, and it was there when the read began.
#[test]
fn a_read_that_outlasts_a_tombstone_answers_at_a_revision_after_it() {
    outlast_a_tombstone(Request::of([get("k")]));
}

/// A lone get takes a shortcut. Any other request reads the key as a page.
#[test]
fn a_page_that_outlasts_a_tombstone_answers_at_a_revision_after_it() {
    outlast_a_tombstone(Request::of([get("k"), get("k")]));
}

fn outlast_a_tombstone(slow_read: Request) {
    let mut ring = Scenario::calm(1, Layout::even(3, 3), small_and_forgetful());
    let [reader, writer] = [MachineId(0), MachineId(1)];
    write(&mut ring, writer, |attempt| Request::of([put("k", attempt.to_string())]));
    ring.run_for(SECOND);
    // Its own replica answers at once, and the others only after they have collected the tombstone.
    lose(&mut ring, move |envelope| envelope.from == reader && envelope.carries(RequestKind::Read));
    ring.submit(reader, 1, slow_read, 6 * PROMISE);
    ring.run_for(SECOND);
    assert_eq!(read(&mut ring, writer, Span::key("k")), ["k"]);
    write(&mut ring, writer, |_| Request::of([Step::Delete(Span::key("k"))]));
    ring.run_for(2 * PROMISE);
    heal(&mut ring);
    ring.run_for(PROMISE);
    ring.judge().unwrap();
}

/// The node has views on its disk, so it needs no word from the ring before it judges the revision.
#[test]
fn a_node_that_has_just_restarted_does_not_take_the_present_for_the_future() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    let [restarted, hasty, reader] = [MachineId(0), MachineId(1), MachineId(2)];
    ring.crash(restarted);
    ring.crash(hasty);
    ring.start_ahead(hasty, 86_400 * SECOND);
    ring.run_for(2 * SECOND);
    let page = |revision| Request::of([Step::Read(Read { revision, ..Read::of(Span::new("a", "z")) })]);
    let Outcome::Answered(first) = ring.call(reader, page(None), PROMISE) else { panic!("no first page") };
    ring.start(restarted);
    assert!(matches!(ring.call(restarted, page(Some(first.revision)), PROMISE), Outcome::Answered(_)));
}
