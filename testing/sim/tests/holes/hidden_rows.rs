//! A replica that gets a drop after many later writes does not know which stretches are empty. To validate a read of the range,
//! it has to pass every hidden row.

use torc_checker::{Outcome, Request, Span, Step};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario};

const VIA: MachineId = MachineId(0);
const OTHER: MachineId = MachineId(1);
const LATE: MachineId = MachineId(2);
const KEYS: usize = 20_000;

fn ring_of_one_segment() -> Scenario {
    let tuning =
        Tuning { page_rows: 64, min_segment_bytes: 1 << 29, light_work: 1 << 30, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(3, 3) }, tuning);
    ring.settle();
    ring.ignore_invariants();
    ring
}

fn ring_with_a_late_drop() -> Scenario {
    let mut ring = ring_of_one_segment();
    let fill = |ring: &mut Scenario, prefix: &str, first: usize| {
        let row = |attempt, n| put(&format!("{prefix}{n:05}"), format!("{prefix} {n} {attempt}"));
        write(ring, VIA, |attempt| Request::of((first..first + 200).map(|n| row(attempt, n))));
    };
    (0..KEYS).step_by(200).for_each(|first| fill(&mut ring, "k", first));
    ring.run_for(PROMISE);
    lose(&mut ring, |it| {
        it.to == LATE && it.carries(RequestKind::Prepare) || it.from == LATE && it.carries(RequestKind::Pull)
    });
    write(&mut ring, VIA, |_| drop_of(Span::new("k", "m")));
    lose(&mut ring, |it| it.from == LATE && it.carries(RequestKind::Pull));
    fill(&mut ring, "l", 0);
    ring.run_for(SECOND / 10);
    heal(&mut ring);
    ring.run_for(2 * PROMISE);
    ring.max_rows_a_turn = KEYS / 4;
    ring
}

fn read_and_write() -> Request {
    Request::of([range("k", "l"), put("z", "after the read")])
}

#[test]
fn they_are_passed_in_short_turns_although_the_lock_is_needed() {
    let mut ring = ring_with_a_late_drop();
    lose(&mut ring, |it| it.to == OTHER && it.carries(RequestKind::Prepare));
    assert!(matches!(ring.call(VIA, read_and_write(), SECOND), Outcome::Answered(_)));
    ring.judge().unwrap();
}

/// Only the late replica has both the rival's write and the reader's prepare, so nobody else can object.
fn keys_read_beside(mut ring: Scenario, rival: Request) -> usize {
    ring.intercept(|it| match (it.from, it.to) {
        (VIA, OTHER) if it.carries(RequestKind::Prepare) => Fate::Drop,
        (VIA, _) if it.carries(RequestKind::Pull) => Fate::Drop,
        (OTHER, VIA) if carries_any(it, &[RequestKind::Prepare, RequestKind::ApplyVersions]) => Fate::Drop,
        _ => Fate::Deliver,
    });
    ring.overload(LATE, SECOND / 200, PROMISE);
    let reader = ring.submit(VIA, 1, read_and_write(), PROMISE);
    ring.run_for(SECOND / 20);
    ring.submit(OTHER, 2, rival, PROMISE);
    ring.run_for(SECOND);
    heal(&mut ring);
    ring.run_for(PROMISE);
    let Some(Outcome::Answered(response)) = ring.outcome(reader) else { panic!("it has no answer") };
    let keys = response.answers[0].entries().len();
    ring.judge().unwrap();
    keys
}

#[test]
fn a_key_that_is_written_behind_the_walk_is_noticed() {
    let rival = Request::of([put("k", "new"), Step::Delete(Span::key("z"))]);
    assert_eq!(keys_read_beside(ring_with_a_late_drop(), rival), 1, "the new key was overlooked");
}

/// The same for a key that was read alive.
#[test]
fn so_is_one_that_is_deleted_there() {
    let mut ring = ring_with_a_late_drop();
    write(&mut ring, VIA, |attempt| Request::of([put("k", format!("old {attempt}"))]));
    ring.run_for(PROMISE);
    let rival = Request::of([Step::Delete(Span::key("k")), put("y", "first")]);
    assert_eq!(keys_read_beside(ring, rival), 0, "the deletion was overlooked");
}

/// Also gives a drop of all those keys, unless they have been written since.
fn ring_after_a_busy_second() -> (Scenario, Request) {
    let mut ring = ring_of_one_segment();
    // Anti-entropy compares the same rows a chunk at a time, and must not use up the limit below.
    ring.retune(|tuning| tuning.chunk_rows = 64);
    let rows = (0..KEYS).map(|number| (format!("k{number:05}"), number.to_string()));
    let Outcome::Answered(loaded) = ring.call(VIA, Request::load(rows.collect()).unwrap(), PROMISE) else {
        panic!("the keys are not loaded")
    };
    ring.run_for(SECOND / 100);
    ring.max_rows_a_turn = KEYS / 2;
    (ring, Request::of([Step::Drop { span: Span::new("k", "m"), since: loaded.revision }]))
}

#[test]
fn a_drop_passes_the_rows_of_a_busy_second_in_short_turns() {
    let (mut ring, drop) = ring_after_a_busy_second();
    assert!(matches!(ring.call(VIA, drop, PROMISE), Outcome::Answered(_)), "a valid drop is refused");
    ring.run_for(SECOND);
    ring.max_rows_a_turn = usize::MAX;
    assert_eq!(read(&mut ring, VIA, Span::new("k", "m")), [""; 0]);
    ring.judge().unwrap();
}

#[test]
fn it_spares_a_key_that_is_written_behind_it_meanwhile() {
    let (mut ring, drop) = ring_after_a_busy_second();
    ring.running().into_iter().for_each(|node| ring.overload(node, SECOND / 200, PROMISE));
    ring.submit(VIA, 1, drop, PROMISE);
    ring.run_for(SECOND / 50);
    write(&mut ring, OTHER, |attempt| Request::of([put("k", format!("new {attempt}"))]));
    ring.run_for(PROMISE);
    ring.max_rows_a_turn = usize::MAX;
    assert_eq!(read(&mut ring, VIA, Span::new("k", "k00001")), ["k", "k00000"]);
}
