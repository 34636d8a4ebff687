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

#[test]
#[should_panic(expected = "tombstones pile up")]
fn tombstones_are_collected_although_a_full_member_has_missed_a_write() {
    let mut ring = after_puts();
    write(&mut ring, VIA, |_| Request::of([Step::Delete(Span::key("old"))]));
    let has_collected = |ring: &Scenario| ring.events().get(Event::TombstonesCollected) > 0;
    assert!(ring.step_until(100 * PROMISE, has_collected), "tombstones pile up");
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

/// No transaction record is collected while two members are away. On a full disk, whatever a start writes uses up the reserve.
#[test]
fn a_restart_does_not_write_the_transaction_records_again() {
    const WRITES: usize = 500;
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    ring.settle();
    ring.kill(MachineId(1));
    ring.kill(MachineId(2));
    for number in 0..WRITES {
        write(&mut ring, VIA, |attempt| Request::of([put("k", format!("{number} {attempt}"))]));
    }
    ring.run_for(PROMISE);
    let before = ring.bytes_written(FULL);
    ring.kill(FULL);
    ring.start(FULL);
    ring.run_for(PROMISE);
    read(&mut ring, VIA, Span::key("k"));
    // A record takes about 75 bytes.
    let written = ring.bytes_written(FULL) - before;
    assert!(written < 40 * WRITES as u64, "the restart has written {written} bytes");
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

#[test]
fn a_full_member_votes_on_reads() {
    read_without_two_others(&mut after_puts());
}

fn read_without_two_others(ring: &mut Scenario) {
    ring.kill(MachineId(1));
    ring.kill(MachineId(2));
    assert_eq!(read(ring, VIA, Span::key("old")), ["old"]);
}
