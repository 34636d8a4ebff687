//! A transaction with many rows in each of many segments is locked and applied in several turns.

use torc_checker::{Outcome, Request, Span, Step};
use torc_protocol::RequestKind;
use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::keys::KeyRange;
use torc_sim::script::{PROMISE, SECOND, lose, put, read, write};
use torc_sim::{Layout, MachineId, Scenario};

const KEYS: usize = 40_000;
const VIA: MachineId = MachineId(0);

fn key(number: usize) -> String {
    format!("k{number:05}")
}

fn ring_with_keys() -> Scenario {
    let mut ring = ring_with_segments_of(128 << 10);
    assert!(ring.settle().groups.len() >= 8);
    ring
}

fn ring_with_segments_of(segment_bytes: u64) -> Scenario {
    let tuning = Tuning {
        min_segment_bytes: segment_bytes,
        max_segment_bytes: segment_bytes,
        sample_bytes: 1 << 10,
        light_work: if segment_bytes < 1 << 30 { Tuning::default().light_work } else { 1 << 30 },
        ..Tuning::default()
    };
    let mut ring = Scenario::calm(1, Layout::even(3, 3), tuning);
    for first in (0..KEYS).step_by(1000) {
        let row = |attempt, number| put(&key(number), format!("{number} {attempt}"));
        write(&mut ring, VIA, |attempt| {
            Request::of((first..first + 1000).map(|number| row(attempt, number)))
        });
    }
    ring
}

fn ring_with_one_segment() -> Scenario {
    let mut ring = ring_with_segments_of(1 << 30);
    assert_eq!(ring.settle().groups.len(), 1);
    ring.ignore_invariants();
    ring.retune(|tuning| (tuning.page_rows, tuning.count_rows) = (256, 4096));
    ring
}

#[test]
fn a_large_delete_is_applied_in_several_turns() {
    let mut ring = ring_with_keys();
    let rows_applied = |ring: &Scenario| ring.events().get(Event::BytesCommitted) as usize / key(0).len();
    let before = rows_applied(&ring);
    let call = ring.submit(VIA, 0, Request::of([Step::Delete(Span::new("k", "l"))]), PROMISE);
    let (deadline, mut applied) = (ring.now() + 3 * SECOND, before);
    while ring.step(deadline).is_some() {
        let in_turn = rows_applied(&ring) - applied;
        assert!(in_turn < KEYS / 2, "one turn has applied {in_turn} rows");
        applied += in_turn;
    }
    assert!(matches!(ring.outcome(call), Some(Outcome::Answered(_))));
    assert!(applied - before >= 3 * KEYS);
    assert!(read(&mut ring, MachineId(1), Span::new("k", "l")).is_empty());
    ring.judge().unwrap();
}

#[test]
fn large_steps_wait_for_the_disk() {
    let mut ring = ring_with_keys();
    let slow = MachineId(2);
    let rows_applied = |ring: &Scenario| {
        ring.node(slow).expect("it runs").events().get(Event::BytesCommitted) as usize / key(0).len()
    };
    let before = rows_applied(&ring);
    ring.submit(VIA, 0, Request::of([Step::Delete(Span::new("k", "l"))]), PROMISE);
    assert!(ring.step_until(PROMISE, |ring| rows_applied(ring) > before));
    ring.hang_disk(slow, SECOND / 2);
    ring.run_for(SECOND / 4);
    let applied = rows_applied(&ring) - before;
    assert!(applied < KEYS, "{applied} rows were stored without a sync");
    assert!(ring.step_until(SECOND, |ring| rows_applied(ring) - before >= KEYS));
    ring.judge().unwrap();
}

#[test]
fn a_large_delete_that_is_recovered_is_applied_in_several_turns() {
    let mut ring = ring_with_keys();
    let rows_applied = |ring: &Scenario| ring.events().get(Event::BytesCommitted) as usize / key(0).len();
    let call = ring.submit(VIA, 0, Request::of([Step::Delete(Span::new("k", "l"))]), PROMISE);
    let (deadline, mut applied) = (ring.now() + PROMISE, rows_applied(&ring));
    while let Some(turn) = ring.step(deadline) {
        if turn.machine == VIA && ring.outcome(call).is_some() {
            ring.crash_during(&turn, |_| false);
        }
        let in_turn = rows_applied(&ring) - applied;
        assert!(in_turn < KEYS / 2, "one turn has applied {in_turn} rows");
        applied += in_turn;
    }
    assert!(ring.events().get(Event::CommitRecovered) > 0);
    assert!(read(&mut ring, MachineId(1), Span::new("k", "l")).is_empty());
    ring.judge().unwrap();
}

#[test]
fn a_large_part_of_one_segment_is_locked_and_applied_in_short_turns() {
    for is_missed in [false, true] {
        let mut ring = ring_with_one_segment();
        lose(&mut ring, move |it| {
            let prepares = [RequestKind::Prepare, RequestKind::PrepareUploaded];
            is_missed && it.to == MachineId(2) && prepares.into_iter().any(|kind| it.carries(kind))
        });
        ring.max_rows_a_turn = KEYS - 1;
        let outcome = ring.call(VIA, Request::of([Step::Delete(Span::new("k", "l"))]), PROMISE);
        assert!(matches!(outcome, Outcome::Answered(_)));
        ring.run_for(3 * SECOND);
        ring.max_rows_a_turn = 10 * KEYS;
        ring.kill(VIA);
        assert!(read(&mut ring, MachineId(2), Span::new("k", "l")).is_empty());
        ring.start(VIA);
        ring.judge().unwrap();
    }
}

#[test]
fn a_power_cut_amid_those_turns_tears_nothing() {
    let mut ring = ring_with_one_segment();
    let bytes = |ring: &Scenario| ring.events().get(Event::BytesCommitted) as usize;
    let before = bytes(&ring);
    ring.submit(VIA, 0, Request::of([Step::Delete(Span::new("k", "l"))]), PROMISE);
    assert!(ring.step_until(PROMISE, |ring| bytes(ring) - before > KEYS * key(0).len() * 3 / 4));
    let machines = ring.running();
    machines.iter().for_each(|&machine| ring.crash(machine));
    machines.iter().for_each(|&machine| ring.start(machine));
    ring.run_for(PROMISE);
    assert!(read(&mut ring, VIA, Span::new("k", "l")).is_empty());
    ring.judge().unwrap();
}

#[test]
fn a_watch_from_just_after_a_large_commit_passes_its_rows_in_short_turns() {
    let mut ring = ring_with_one_segment();
    let outcome = ring.call(VIA, Request::of([Step::Delete(Span::new("k", "l"))]), PROMISE);
    let Outcome::Answered(deleted) = outcome else { panic!("{outcome:?}") };
    ring.run_for(3 * SECOND);
    ring.max_rows_a_turn = KEYS - 1;
    let topic = Topic { range: KeyRange::new("k", "l"), with_previous: false, with_ranges: false };
    let after = torc_protocol::time::Timestamp(deleted.revision as u64);
    ring.follow_unrecorded(VIA, Follow { topic, position: FollowFrom::After(after) }, PROMISE);
    write(&mut ring, VIA, |attempt| Request::of([put(&key(KEYS - 1), format!("again {attempt}"))]));
    ring.run_for(3 * SECOND);
    assert!(ring.next_progress().is_some_and(|(_, reached)| reached > after + SECOND));
}
