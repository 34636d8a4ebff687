//! Requests for a segment without a majority do not pile up, and it serves again as soon as it has one.

use torc_checker::{Outcome, Request};
use torc_protocol::RequestKind;
use torc_protocol::api::{Operation, Transaction};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::refusals::RefusalReason;
use torc_sim::scenes::groups_apart;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

const PER_SECOND: u32 = 100;

/// Gives the share that admission control refused: none waits long enough to time out.
fn flood(ring: &mut Scenario, name: &str, seconds: u32) -> f64 {
    let before = ring.events().get(Event::RequestRefused);
    for number in 0..seconds * PER_SECOND {
        let request = Request::of([put(&format!("{name}{number:04}"), format!("{name} {number}"))]);
        ring.submit(MachineId(0), number as usize, request, 60 * SECOND);
        ring.run_for(SECOND / PER_SECOND);
    }
    (ring.events().get(Event::RequestRefused) - before) as f64 / f64::from(seconds * PER_SECOND)
}

#[test]
fn only_a_few_wait_for_a_segment_that_is_out_of_reach() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    ring.settle();
    assert_eq!(flood(&mut ring, "before", 2), 0.0);
    lose(&mut ring, |envelope| (envelope.from < MachineId(2)) != (envelope.to < MachineId(2)));
    flood(&mut ring, "early", 2);
    assert_eq!(flood(&mut ring, "late", 4), 1.0);
    assert!(ring.events().refused_for(RefusalReason::StalledSegment) >= u64::from(4 * PER_SECOND));
    heal(&mut ring);
    flood(&mut ring, "healing", 2);
    assert_eq!(flood(&mut ring, "after", 2), 0.0);
}

#[test]
fn nor_do_named_or_nested_writes_pile_up() {
    let wrappers: [fn(Transaction) -> Operation; 2] = [Operation::Nested, |transaction| Operation::Record {
        key: "a".into(),
        label: "name".into(),
        transaction,
    }];
    for wrap in wrappers {
        let (mut ring, [_, lost], via) =
            groups_apart(1, Tuning { min_segment_bytes: 256, ..small_and_forgetful() });
        lost[..2].iter().for_each(|&member| ring.kill(member));
        for number in 0..8 * PER_SECOND {
            let put = Operation::Put { key: format!("z{number}").into(), value: "lost".into() };
            ring.submit_unrecorded(via, wrap(put.into()).into(), 60 * SECOND);
            ring.run_for(SECOND / PER_SECOND);
        }
        assert!(ring.events().refused_for(RefusalReason::StalledSegment) >= u64::from(4 * PER_SECOND));
    }
}

/// The member takes 60 ms over each turn and says that it is overloaded. The other four are idle.
#[test]
fn reads_do_not_wait_for_one_overloaded_member() {
    let mut ring = Scenario::calm(1, Layout::even(15, 5), Tuning::default());
    let members = ring.settle().group_of("k").machines();
    let overloaded = *members.iter().find(|&&id| ring.site(id) == 0).expect("each site has a member");
    let readers = Vec::from_iter(ring.running().into_iter().filter(|id| !members.contains(id)));
    let mut late = 0;
    for round in 0..100 {
        if round >= 50 {
            ring.keep_busy(overloaded, SECOND * 6 / 100);
        }
        let submit =
            |&via: &MachineId| ring.submit(via, 100 * round + via.0, Request::of([get("k")]), SECOND);
        let reads = Vec::from_iter(readers.iter().map(submit));
        ring.run_for(SECOND / 10);
        late += reads.into_iter().filter(|&read| round >= 50 && ring.outcome(read).is_none()).count();
    }
    assert!(late <= 10, "{late} of 500 reads were late");
}

/// All members decline the reads after a power cut. When they serve again, the reader's node is short of processor time.
#[test]
fn reads_that_have_waited_out_an_outage_do_not_starve_at_a_busy_node() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    ring.settle();
    lose(&mut ring, |it| it.carries(RequestKind::PromiseView));
    ring.running().into_iter().for_each(|node| ring.crash(node));
    ring.machines().into_iter().for_each(|node| ring.start(node));
    ring.run_for(SECOND);
    let submit =
        |client| ring.submit(MachineId(0), client, Request::of([get(&format!("k{client}"))]), 60 * SECOND);
    let reads = Vec::from_iter((0..20).map(submit));
    ring.run_for(3 * SECOND);
    let open = |ring: &Scenario| reads.iter().filter(|&&read| ring.outcome(read).is_none()).count();
    assert_eq!(open(&ring), reads.len());

    heal(&mut ring);
    let votes = |ring: &Scenario, node| ring.report(node).unwrap().seats.iter().any(|seat| seat.voting);
    let mut rounds_in_service = 0;
    for _ in 0..200 {
        ring.keep_busy(MachineId(0), SECOND * 6 / 100);
        ring.run_for(SECOND / 10);
        rounds_in_service += u32::from(ring.running().into_iter().all(|node| votes(&ring, node)));
        if rounds_in_service == 15 {
            break;
        }
    }
    let outcomes = Vec::from_iter(reads.iter().map(|&read| ring.outcome(read)));
    assert!(outcomes.iter().all(|it| matches!(it, Some(Outcome::Answered(_)))), "{outcomes:?}");
}

/// Other work keeps all the members busy for a moment, which nearly shuts their windows.
#[test]
fn a_few_writers_wait_for_a_window_to_open_again() {
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(5, 5) }, Tuning::default());
    ring.settle();
    let mut calls = [None; 8];
    for round in 0..600 {
        if round < 30 {
            ring.running().into_iter().for_each(|node| ring.keep_busy(node, SECOND / 10));
        }
        for (client, call) in calls.iter_mut().enumerate() {
            if call.is_none_or(|call| ring.outcome(call).is_some()) {
                let request = Request::of([put(&format!("k{client}"), format!("{client} {round}"))]);
                *call = Some(ring.submit(MachineId(0), client, request, PROMISE));
            }
        }
        ring.run_for(SECOND / 100);
    }
    assert!(ring.events().get(Event::RequestAnswered) > 500);
    assert_eq!(ring.events().get(Event::RequestShed), 0);
}

/// Every node stands still for 120 ms in each half second, and its reads take no work.
#[test]
fn machines_that_stall_refuse_nothing() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    ring.settle();
    for millisecond in 0..6000 {
        for node in ring.running() {
            match (millisecond + 100 * node.0) % 500 {
                0 | 60 => ring.pause(node),
                59 | 120 => ring.resume(node),
                _ => {}
            }
        }
        let read = Request::of([get(&format!("k{millisecond}"))]);
        ring.submit(MachineId(millisecond % 5), millisecond, read, PROMISE);
        ring.run_for(SECOND / 1000);
    }
    assert_eq!(ring.events().get(Event::RequestShed), 0);
}

/// The first meets slow disks, so the members pause the bulk writes for longer than the second can wait.
#[test]
fn the_next_large_write_of_a_lone_client_is_not_shed() {
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(3, 3) }, Tuning::default());
    ring.settle();
    let large = |number: usize| Request::of([put("large", format!("{number:050000}").repeat(2))]);
    for round in 0..60 {
        ring.running().into_iter().for_each(|node| ring.hang_disk(node, 2 * SECOND));
        assert!(matches!(ring.call(MachineId(0), large(2 * round), PROMISE), Outcome::Answered(_)));
        ring.call(MachineId(0), large(2 * round + 1), SECOND);
        ring.run_for(PROMISE / 2);
    }
    assert_eq!(ring.events().refused_for(RefusalReason::BulkQueue), 0);
}
