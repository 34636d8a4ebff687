//! A bulk file is one transaction, which each replica stores as a whole if it can.

use std::cell::Cell;
use std::rc::Rc;

use torc_checker::{Outcome, Request, Span};
use torc_protocol::config::{SpareMemory, Tuning};
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario};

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

/// The files are half as much again as the members have room for.
#[test]
fn a_member_without_room_asks_for_a_file_again_only_when_it_has_some() {
    const FILES: usize = 60;
    let tuning = Tuning { spare_memory: SpareMemory(0), upload_bytes: 64 << 10, ..always_relaying() };
    let mut ring = Scenario::calm(1, Layout::even(8, 5), tuning);
    let members = ring.settle().group_of("b").machines();
    let spares = Vec::from_iter(ring.running().into_iter().filter(|node| !members.contains(node)));
    let (behind, uploads) = (members[0], Rc::new(Cell::new(0)));
    let counter = uploads.clone();
    ring.intercept(move |it| {
        counter.update(|count| count + usize::from(it.to == behind && it.carries(MessageKind::Upload)));
        Fate::Deliver
    });
    ring.hang_disk(behind, 8 * SECOND);
    write(&mut ring, spares[0], |attempt| Request::of([put("a", attempt.to_string())]));
    ring.run_for(SECOND);
    let mut rng = fastrand::Rng::with_seed(1);
    let calls = Vec::from_iter((0..FILES).map(|number| {
        let value = String::from_iter((0..800_000).map(|_| rng.alphanumeric()));
        let file = Request::load(vec![(format!("b{number:02}"), value)]).unwrap();
        ring.submit(spares[number % 3], number, file, 12 * PROMISE)
    }));
    ring.step_until(12 * PROMISE, |ring| calls.iter().all(|&call| ring.outcome(call).is_some()));
    let failed =
        calls.iter().map(|&call| ring.outcome(call)).filter(|it| !matches!(it, Some(Outcome::Answered(_))));
    assert_eq!(Vec::from_iter(failed), []);
    assert!((FILES + 1..=2 * FILES).contains(&uploads.get()), "{} uploads", uploads.get());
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
