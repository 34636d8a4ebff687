//! Range tombstones are held in memory, and one message may carry all those of a segment.

use torc_checker::{Outcome, Request, Span};
use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::config::Tuning;
use torc_protocol::keys::KeyRange;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

fn has_dropped(ring: &mut Scenario, number: usize) -> bool {
    let span = Span::new(format!("k{number:04}/"), format!("k{number:04}0"));
    let call = ring.submit(MachineId(1), 1, drop_of(span), PROMISE);
    ring.step_until(PROMISE, |ring| ring.outcome(call).is_some());
    matches!(ring.outcome(call), Some(Outcome::Answered(_)))
}

#[test]
fn a_segment_takes_only_so_many_drops_until_they_have_been_collected() {
    let tuning = Tuning::default();
    let history = tuning.history;
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(3, 3) }, tuning);
    ring.settle();
    assert_eq!((0..1024).find(|&number| !has_dropped(&mut ring, number)), None);
    // A drop counts once its decision has arrived.
    ring.run_for(SECOND);
    assert!(!has_dropped(&mut ring, 1024));
    ring.run_for(history + 30 * SECOND);
    assert!(has_dropped(&mut ring, 1024));
}

#[test]
fn a_reply_to_many_reads_of_a_trimmed_queue_stays_small() {
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(3, 3) }, Tuning::default());
    ring.settle();
    // Without anti-entropy no drop is resolved, so readers have to be told of each.
    lose(&mut ring, |packet| packet.carries(torc_protocol::RequestKind::Pull));
    for number in 0..30 {
        write(&mut ring, MachineId(1), |_| drop_of(Span::new("q", format!("q{number:01000}"))));
        ring.run_for(SECOND / 10);
    }
    ring.max_packet_bytes = 1 << 20;
    let reads = Request::of((0..100).map(|number| range("q", &format!("r{number}"))));
    assert!(matches!(ring.call(MachineId(1), reads, PROMISE), Outcome::Answered(_)));
    ring.judge().unwrap();
}

#[test]
fn dropped_rows_are_deleted_only_as_fast_as_the_store_can_purge_them() {
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(3, 3) }, small_and_forgetful());
    let slow = MachineId(2);
    write(&mut ring, slow, |attempt| Request::of([put("k", attempt.to_string())]));
    ring.settle();
    let has_row = |ring: &Scenario, node| ring.copy_disk(node).unwrap().keys().contains(&b"k".to_vec());
    ring.set_purging(slow, true);
    write(&mut ring, slow, |_| drop_of(Span::new("j", "l")));
    ring.run_for(6 * PROMISE);
    assert!(has_row(&ring, slow) && !has_row(&ring, MachineId(0)));
    ring.set_purging(slow, false);
    ring.run_for(PROMISE);
    write(&mut ring, slow, |attempt| Request::of([put("z", format!("for a sync {attempt}"))]));
    ring.run_for(PROMISE);
    assert!(!has_row(&ring, slow));
}

#[test]
fn segments_merge_only_once_one_can_hold_their_drops() {
    let tuning = Tuning { history: 100 * SECOND, ..small_and_forgetful() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(3, 3) }, tuning);
    write(&mut ring, MachineId(1), |attempt| {
        Request::of((0..32).map(|n| put(&format!("k0600-{n:02}"), format!("{attempt} {n:050}"))))
    });
    ring.run_for(3 * PROMISE);
    assert!(ring.settle().groups.len() > 1);
    assert!((0..1200).all(|number| has_dropped(&mut ring, number)));
    ring.retune(|tuning| (tuning.min_segment_bytes, tuning.max_segment_bytes) = (1 << 20, 1 << 20));
    ring.run_for(6 * PROMISE);
    assert!(ring.settle().groups.len() > 1, "one segment has all the drops");
    ring.run_for(12 * PROMISE);
    assert_eq!(ring.settle().groups.len(), 1);
}

#[test]
fn a_watch_between_distant_sites_gets_through_many_drops_in_few_round_trips() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    let via = MachineId(0);
    ring.settle();
    write(&mut ring, via, |attempt| {
        Request::of((0..600).map(|n| put(&format!("k{n:04}/"), format!("{attempt} {n}"))))
    });
    ring.run_for(SECOND);
    let mut after = ring.report(via).expect("it runs").clock;
    assert!((0..600).all(|number| has_dropped(&mut ring, number)));
    ring.set_site_latency(SECOND / 20);
    ring.run_for(SECOND);
    let present = ring.report(via).expect("it runs").clock;
    // One round trip for each drop would take a minute.
    for _ in 0..5 {
        let topic = Topic { range: KeyRange::new("k", "l"), with_previous: false, with_ranges: false };
        ring.follow_unrecorded(via, Follow { topic, position: FollowFrom::PromptlyAfter(after) }, PROMISE);
        ring.run_for(3 * SECOND);
        after = ring.next_progress().map_or(after, |(_, until)| until);
    }
    assert!(after >= present, "the watch is still behind");
}
