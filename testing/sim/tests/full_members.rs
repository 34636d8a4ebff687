//! One of five members has no room, and no other node can take its seat.

use torc_checker::{Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::room::{Room, Space};
use torc_protocol::time::Timestamp;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

const VIA: MachineId = MachineId(0);
const FULL: MachineId = MachineId(4);
const KEYS: usize = 20;

/// The member has the key `old`. The puts since then take several chunks of a pull.
fn after_puts() -> Scenario {
    let tuning = Tuning { chunk_rows: 2, history: 60 * SECOND, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    ring.settle();
    write(&mut ring, VIA, |attempt| Request::of([put("old", attempt.to_string())]));
    ring.run_for(PROMISE);
    ring.set_room(FULL, Room { spare: 0, space: Space::Scarce });
    for key in 0..KEYS {
        write(&mut ring, VIA, |attempt| {
            Request::of([put(&format!("k{key}"), format!("{key} {attempt:40000}"))])
        });
    }
    ring.run_for(PROMISE);
    ring
}

fn newest(ring: &Scenario, member: MachineId, key: &str) -> Option<Timestamp> {
    ring.node(member).unwrap().newest_version(&key.to_owned().into())
}

fn values_taken(ring: &Scenario) -> usize {
    (0..KEYS).filter_map(|key| newest(ring, FULL, &format!("k{key}"))).count()
}

#[test]
fn a_full_member_stores_no_values_until_it_has_room() {
    let mut ring = after_puts();
    assert_eq!(values_taken(&ring), 0);
    ring.set_room(FULL, Room::UNLIMITED);
    assert!(ring.step_until(2 * PROMISE, |ring| values_taken(ring) == KEYS));
    ring.judge().unwrap();
}

#[test]
fn a_full_member_fetches_the_deletions_that_lie_behind_the_values_that_it_has_missed() {
    let mut ring = after_puts();
    lose(&mut ring, |it| it.to == FULL);
    write(&mut ring, VIA, |_| Request::of([Step::Delete(Span::key("old"))]));
    ring.run_for(PROMISE);
    heal(&mut ring);
    assert!(ring.step_until(5 * PROMISE, |ring| newest(ring, FULL, "old") == newest(ring, VIA, "old")));
    assert_eq!(values_taken(&ring), 0);
}

#[test]
fn a_full_member_of_an_idle_segment_stops_fetching() {
    let mut ring = after_puts();
    let copied = [(); 2].map(|()| {
        ring.run_for(6 * PROMISE);
        ring.events().get(Event::BytesCopied)
    });
    assert_eq!(copied[0], copied[1]);
}

/// The others have collected the tombstone of `old`, and their change indexes have lost the puts.
fn after_a_collection() -> Scenario {
    let mut ring = after_puts();
    await_a_collection(&mut ring);
    ring
}

fn await_a_collection(ring: &mut Scenario) {
    write(ring, VIA, |_| Request::of([Step::Delete(Span::key("old"))]));
    let has_collected = |ring: &Scenario| ring.events().get(Event::TombstonesCollected) >= 4;
    assert!(ring.step_until(100 * PROMISE, has_collected), "tombstones pile up");
}

#[test]
fn tombstones_are_collected_although_a_full_member_has_missed_a_write() {
    let mut ring = after_a_collection();
    write(&mut ring, VIA, |_| Request::of([Step::Delete(Span::key("k0"))]));
    assert!(ring.step_until(100 * PROMISE, |ring| newest(ring, VIA, "k0").is_none()), "later ones pile up");
    ring.kill(MachineId(1));
    ring.kill(MachineId(2));
    assert_eq!(read(&mut ring, VIA, Span::new("k", "p")).len(), KEYS - 1);

    ring.set_room(FULL, Room::UNLIMITED);
    [1, 2].into_iter().for_each(|member| ring.start(MachineId(member)));
    assert!(ring.step_until(100 * PROMISE, |ring| newest(ring, FULL, "k0").is_none()), "it keeps its own");
    assert_eq!(values_taken(&ring), KEYS - 1);
    ring.judge().unwrap();
}

/// Of the members that stay, only the full one has the deletion.
#[test]
fn it_keeps_a_deletion_that_it_has_voted_for_through_a_restart_after_that() {
    for room in [Room { spare: 0, space: Space::Scarce }, Room::UNLIMITED] {
        let mut ring = after_a_collection();
        let (unaware, gone) = ([MachineId(2), MachineId(3)], [VIA, MachineId(1)]);
        lose(&mut ring, move |it| unaware.contains(&it.to) != unaware.contains(&it.from));
        write(&mut ring, VIA, |_| Request::of([Step::Delete(Span::key("k0"))]));
        ring.run_for(SECOND);
        gone.into_iter().chain([FULL]).for_each(|member| ring.kill(member));
        heal(&mut ring);
        ring.set_room(FULL, room);
        ring.start(FULL);
        ring.run_for(3 * PROMISE);
        assert_eq!(read(&mut ring, unaware[0], Span::new("k", "p")).len(), KEYS - 1, "{room:?}");
    }
}

#[test]
fn it_makes_no_majority_with_newcomers_that_lack_its_values_too() {
    let mut ring = after_a_collection();
    let mut lacking = vec![FULL];
    for dead in [1, 2] {
        ring.destroy(MachineId(dead));
    }
    ring.run_for(PROMISE);
    ring.retune_later_starts(|tuning| tuning.copy_bandwidth = 1000);
    lacking.extend([ring.add_machine(), ring.add_machine()]);
    ring.run_for(PROMISE);
    let via = lacking[1];
    lose(&mut ring, move |it| lacking.contains(&it.to) != lacking.contains(&it.from));
    drop(ring.call(via, Request::of([range("k", "l")]), PROMISE));
    ring.judge().unwrap();
}

#[test]
fn a_restart_does_not_take_a_full_member_beyond_its_room() {
    let mut ring = after_puts();
    let taken = [(); 3].map(|()| {
        ring.crash(FULL);
        ring.start(FULL);
        ring.run_for(3 * PROMISE);
        values_taken(&ring)
    });
    assert!(taken[0] < KEYS, "it has fetched all that it had missed");
    assert!(taken[0] > 0, "a learner may take a few writes");
    assert_eq!(taken[2], taken[0], "each reboot takes more of the reserve");
    ring.set_room(FULL, Room::UNLIMITED);
    assert!(ring.step_until(6 * PROMISE, |ring| values_taken(ring) == KEYS));
    ring.judge().unwrap();
}

#[test]
fn a_full_member_keeps_its_vote_across_a_restart() {
    let mut ring = after_puts();
    ring.kill(FULL);
    ring.start(FULL);
    ring.run_for(3 * PROMISE);
    assert_eq!(values_taken(&ring), 0);
    read_without_two_others(&mut ring);
}

/// Its disk may be an old copy, which lacks writes that it has voted for.
#[test]
fn a_full_member_has_no_vote_after_a_reboot() {
    let mut ring = after_puts();
    ring.crash(FULL);
    ring.start(FULL);
    ring.run_for(3 * PROMISE);
    assert!(ring.report(FULL).unwrap().seats.iter().any(|seat| !seat.voting));
}

/// An open bug: only a voter can be excused.
#[test]
#[should_panic(expected = "tombstones pile up")]
fn tombstones_are_collected_although_a_full_member_has_lost_its_vote() {
    let mut ring = after_puts();
    ring.crash(FULL);
    ring.start(FULL);
    await_a_collection(&mut ring);
}

#[test]
fn a_full_member_votes_on_reads() {
    read_without_two_others(&mut after_puts());
}

fn read_without_two_others(ring: &mut Scenario) {
    ring.kill(MachineId(1));
    ring.kill(MachineId(2));
    assert_eq!(read(ring, VIA, Span::key("old")), ["old"]);
}
