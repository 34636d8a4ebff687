//! A replica that waits for rows from its disk goes on with everything else.

use torc_checker::{Request, Span};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

fn ring_of_five() -> Scenario {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    write(&mut ring, MachineId(0), filler);
    ring.settle();
    ring
}

#[test]
fn a_ring_with_nothing_in_memory_serves_reads_and_writes() {
    let mut ring = ring_of_five();
    for id in ring.running() {
        ring.empty_cache(id);
    }
    write(&mut ring, MachineId(1), |attempt| Request::of([put("m", format!("cold {attempt}"))]));
    assert_eq!(read(&mut ring, MachineId(2), Span::new("m", "n")).len(), 33);
    assert_eq!(read(&mut ring, MachineId(3), Span::key("m07")), ["m07"]);
    assert!(ring.events().get(Event::WaitedForRows) > 0);
    ring.judge().unwrap();
}

#[test]
fn a_decision_does_not_overtake_its_waiting_prepare() {
    let mut ring = ring_of_five();
    // A direct commit would not be decided without the laggard.
    ring.retune(|tuning| tuning.max_direct_writes = 0);
    let laggard = MachineId(4);
    ring.empty_cache(laggard);
    ring.hang_disk(laggard, SECOND / 5);
    write(&mut ring, MachineId(0), |attempt| Request::of([put("m", format!("decided {attempt}"))]));
    assert!(!ring.step_until(SECOND, |ring| ring.report(laggard).unwrap().intents > 0));
    assert!(ring.events().get(Event::WaitedForRows) > 0);
    ring.judge().unwrap();
}

const VALUE_BYTES: usize = 3000;

/// With so many old values, each of which is read from a disk.
fn ring_with_cold_values(sites: &'static [u8], count: usize) -> Scenario {
    let mut ring = Scenario::calm(1, Layout { sites, ..Layout::even(5, 5) }, Tuning::default());
    ring.settle();
    for number in 0..count {
        let value = |attempt| format!("{attempt} {number:0VALUE_BYTES$}");
        write(&mut ring, MachineId(number % 5), |attempt| {
            Request::of([put(&format!("k{number}"), value(attempt))])
        });
    }
    ring.run_for(10 * SECOND);
    for id in ring.running() {
        ring.empty_cache(id);
    }
    ring
}

#[test]
fn a_reader_at_the_far_site_has_one_disk_read_the_value() {
    let mut ring = ring_with_cold_values(&[2, 2, 0, 0, 1], 40);
    let before = ring.events().get(Event::WaitedForRows);
    ring.run_for(4 * SECOND);
    let middle = ring.events().get(Event::WaitedForRows);
    for number in 0..40 {
        ring.submit(MachineId(0), number, Request::of([get(&format!("k{number}"))]), SECOND);
        ring.run_for(SECOND / 10);
    }
    let loads = ring.events().get(Event::WaitedForRows) - middle - (middle - before);
    assert!((30..50).contains(&loads), "{loads} loads for 40 reads");
    ring.judge().unwrap();
}

/// The limits are the round trips to the fourth nearest member, of 40 and 60 ms, to which the network adds up to half.
#[test]
fn a_reader_at_the_far_site_takes_one_round_trip_whichever_disk_hangs() {
    for (sites, most_millis) in [(&[2, 2, 0, 0, 1], 60), (&[2, 2, 0, 1, 1], 90)] {
        for (hung, number) in (0..5).flat_map(|hung| (0..4).map(move |number| (hung, number))) {
            let mut ring = ring_with_cold_values(sites, 10);
            ring.hang_disk(MachineId(hung), SECOND);
            let call = ring.submit(MachineId(0), 0, Request::of([get(&format!("k{number}"))]), SECOND);
            ring.run_for(2 * SECOND);
            let took = ring.time_to_answer(call).unwrap();
            assert!(
                took.as_millis() <= most_millis,
                "k{number} took {took:?} while disk {hung} of {sites:?} hung"
            );
            ring.judge().unwrap();
        }
    }
}
