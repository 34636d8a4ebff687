//! A bulk file is one transaction, which each replica stores as a whole if it can.

use torc_checker::{Outcome, Request, Span};
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

const KEYS: [&str; 3] = ["b", "c", "d"];

/// Returns the ring, the five members, and the nodes that have no seat.
fn ring_with_spares(spares: usize) -> (Scenario, Vec<MachineId>, Vec<MachineId>) {
    let mut ring = Scenario::calm(1, Layout::even(5 + spares, 5), always_relaying());
    let members = ring.settle().group_of("b").machines();
    let spares = ring.running().into_iter().filter(|node| !members.contains(node)).collect();
    (ring, members, spares)
}

fn load(tag: &str) -> Request {
    Request::load(KEYS.map(|key| (key.into(), format!("{tag} {key}"))).into()).unwrap()
}

fn has_loaded(ring: &mut Scenario, via: MachineId, tag: &str) -> bool {
    let call = ring.submit(via, 1, load(tag), PROMISE);
    ring.step_until(PROMISE, |ring| ring.outcome(call).is_some());
    match ring.outcome(call) {
        Some(Outcome::Answered(response)) => response.succeeded,
        other => panic!("the load has ended in {other:?}"),
    }
}

/// Files ingested, files stored row by row, and versions fetched by anti-entropy.
fn ways_in(ring: &mut Scenario) -> [u64; 3] {
    ring.run_for(30 * SECOND);
    [Event::FileIngested, Event::FileStoredByRows, Event::VersionsSynchronized]
        .map(|it| ring.events().get(it))
}

#[test]
fn all_members_ingest_a_file_and_a_repeat_changes_nothing() {
    let (mut ring, _, spares) = ring_with_spares(1);
    assert!(has_loaded(&mut ring, spares[0], "first"));
    assert!(!has_loaded(&mut ring, spares[0], "second"));
    assert_eq!(ways_in(&mut ring), [5, 0, 0]);
    assert_eq!(read(&mut ring, spares[0], Span::new("a", "z")), KEYS);
    ring.judge().unwrap();
}

#[test]
fn a_key_between_those_of_a_file_keeps_it_out() {
    let (mut ring, _, spares) = ring_with_spares(1);
    write(&mut ring, spares[0], |attempt| Request::of([put("bb", attempt.to_string())]));
    assert!(!has_loaded(&mut ring, spares[0], "late"));
    assert_eq!(read(&mut ring, spares[0], Span::new("a", "z")), ["bb"]);
    ring.judge().unwrap();
}

#[test]
fn a_member_that_never_gets_the_file_fetches_its_rows() {
    let (mut ring, members, spares) = ring_with_spares(1);
    lose(&mut ring, move |it| it.to == members[0] && it.carries(MessageKind::Upload));
    assert!(has_loaded(&mut ring, spares[0], "missed"));
    assert_eq!(ways_in(&mut ring), [4, 0, 3]);
    ring.judge().unwrap();
}

/// The files follow each other so closely that two of them share a bucket of the change index.
#[test]
fn a_member_fetches_the_files_that_it_has_missed_in_the_gaps_of_those_that_it_has() {
    let (mut ring, members, spares) = ring_with_spares(1);
    let file =
        |keys: &[&str]| Request::load(keys.iter().map(|&key| (key.into(), key.into())).collect()).unwrap();
    for [first, inner, last] in [["b", "c", "d"], ["e", "f", "g"]] {
        write(&mut ring, spares[0], |_| file(&[first, last]));
        ring.run_for(SECOND / 20);
        let absent = members[0];
        lose(&mut ring, move |it| it.to == absent && carries_any(it, &[RequestKind::Prepare]));
        write(&mut ring, spares[0], |_| file(&[inner]));
        heal(&mut ring);
    }
    assert_eq!(ways_in(&mut ring), [18, 0, 2]);
    ring.judge().unwrap();
}

#[test]
fn a_file_waits_for_a_member_whose_disk_is_behind() {
    let (mut ring, members, spares) = ring_with_spares(1);
    ring.hang_disk(members[0], 3 * SECOND);
    let earlier = Request::load(vec![("a".into(), "earlier".into())]).unwrap();
    let earlier = ring.submit(spares[0], 2, earlier, PROMISE);
    ring.run_for(SECOND * 3 / 5);
    assert!(ring.outcome(earlier).is_some());
    let later = ring.submit(spares[0], 1, load("later"), PROMISE);
    ring.run_for(SECOND * 3 / 5);
    assert!(ring.outcome(later).is_none(), "{:?}", ring.outcome(later));
    ring.step_until(PROMISE, |ring| ring.outcome(later).is_some());
    assert_eq!(read(&mut ring, spares[0], Span::new("b", "z")), KEYS);
    ring.judge().unwrap();
}

#[test]
fn newcomers_inherit_the_file_with_its_intent() {
    let (mut ring, members, spares) = ring_with_spares(4);
    let outcomes = [RequestKind::Decide, RequestKind::PromiseVotes];
    lose(&mut ring, move |it| carries_any(it, &outcomes));
    assert!(has_loaded(&mut ring, spares[0], "inherited"));
    [spares[0], members[0], members[1]].into_iter().for_each(|victim| ring.destroy(victim));
    ring.run_for(60 * SECOND);
    assert_eq!(ring.events().get(Event::FileIngested), 0);
    heal(&mut ring);
    assert_eq!(ways_in(&mut ring), [5, 0, 0]);
    assert_eq!(read(&mut ring, spares[1], Span::new("a", "z")), KEYS);
    ring.judge().unwrap();
}
