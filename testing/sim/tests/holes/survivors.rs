//! Two of five members are gone for good, and a third is started again.

use torc_checker::{Outcome, Request, Span};
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

const A: MachineId = MachineId(0);
const B: MachineId = MachineId(1);
const THIRD: MachineId = MachineId(2);
const GONE: [MachineId; 2] = [MachineId(3), MachineId(4)];

fn ring() -> Scenario {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    ring.settle();
    write(&mut ring, A, |attempt| Request::of([put("k", attempt.to_string())]));
    ring
}

fn lose_two(ring: &mut Scenario) {
    for machine in GONE {
        ring.destroy(machine);
    }
}

/// Only `holder` and the two that will be gone have the key `new`.
fn write_past_a_and_b(ring: &mut Scenario, holder: MachineId) {
    lose(ring, |it| [A, B].contains(&it.from) != [A, B].contains(&it.to));
    write(ring, holder, |attempt| Request::of([put("new", format!("new {attempt}"))]));
    lose_two(ring);
}

fn assert_refuses(ring: &mut Scenario) {
    ring.run_for(6 * PROMISE);
    assert_eq!(ring.call(A, Request::of([get("new")]), PROMISE), Outcome::Refused);
}

#[test]
fn three_survivors_serve_however_often_they_are_killed() {
    let mut ring = ring();
    write_past_a_and_b(&mut ring, THIRD);
    for victims in [&[THIRD][..], &[A, THIRD], &[A, B, THIRD]] {
        // The runs end before their first sync, after it, and in the middle of a change of view.
        for millis in [0, 1, 3, 10, 30, 60, 100, 200] {
            for &victim in victims {
                ring.kill(victim);
                ring.start(victim);
            }
            ring.run_for(SECOND / 1000 * millis);
        }
        heal(&mut ring);
        assert_eq!(read(&mut ring, A, Span::key("new")), ["new"]);
    }
    ring.judge().unwrap();
}

#[test]
fn a_survivor_is_not_trusted_after_a_power_cut() {
    let mut ring = ring();
    lose_two(&mut ring);
    ring.crash(THIRD);
    ring.start(THIRD);
    assert_refuses(&mut ring);
}

#[test]
fn a_survivor_on_an_old_copy_is_not_trusted_even_at_its_second_start() {
    let mut ring = ring();
    let old = ring.copy_disk(THIRD).expect("it has a disk");
    write_past_a_and_b(&mut ring, THIRD);
    ring.kill(THIRD);
    ring.roll_back(THIRD, old);
    heal(&mut ring);
    for _ in 0..2 {
        ring.start(THIRD);
        assert_refuses(&mut ring);
        ring.kill(THIRD);
    }
}

/// Its disk is intact, and its token good. But the seat has voted without it.
#[test]
fn a_survivor_is_not_trusted_once_its_copy_has_held_the_seat() {
    let mut ring = ring();
    ring.kill(THIRD);
    let image = ring.copy_disk(THIRD).expect("it has a disk");
    let copy = ring.add_machine();
    ring.roll_back(copy, image);
    ring.start(copy);
    ring.run_for(PROMISE);
    write_past_a_and_b(&mut ring, copy);
    ring.crash(copy);
    heal(&mut ring);
    ring.start(THIRD);
    assert_refuses(&mut ring);
}
