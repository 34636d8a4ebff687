//! Whatever clients read or watch, a node holds little more than its budget for them, and they are all served in the end.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::ReplyKind;
use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::config::{SpareMemory, Tuning};
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;
use torc_sim::script::{LOSING_NOTHING, Operator, PROMISE, SECOND, get, lose, put, range, write};
use torc_sim::{Fate, Layout, MachineId, Scenario, Topology};

const BUDGET: usize = 512 << 10;
const VALUE_BYTES: usize = 16 << 10;
const VIA: MachineId = MachineId(0);

fn ring(tuning: Tuning) -> Scenario {
    let tuning = Tuning { read_memory_bytes: BUDGET, chunk_bytes: 4 << 10, ..tuning };
    let mut ring = Scenario::calm(1, Layout::even(7, 5), tuning);
    ring.settle();
    ring
}

fn key(number: usize) -> String {
    format!("k{number:03}")
}

fn fill(ring: &mut Scenario, keys: usize) {
    for number in 0..keys {
        let value = |attempt| format!("{number} {attempt} {}", "x".repeat(VALUE_BYTES));
        write(ring, VIA, |attempt| Request::of([put(&key(number), value(attempt))]));
    }
}

/// Runs until `is_done`, and returns the most that the readers at [`VIA`] have held.
fn peak_until(ring: &mut Scenario, mut is_done: impl FnMut(&mut Scenario) -> bool) -> usize {
    let deadline = ring.now() + 6 * PROMISE;
    let mut peak = 0;
    while !is_done(ring) {
        assert!(ring.step(deadline).is_some(), "the readers were not served");
        peak = peak.max(ring.node(VIA).expect("it runs").bytes_held_by_readers());
    }
    peak
}

#[test]
fn many_scans_at_once_keep_to_the_budget_and_the_oldest_finishes() {
    let mut ring = ring(Tuning::default());
    let range_bytes = 2 * BUDGET;
    fill(&mut ring, range_bytes / VALUE_BYTES);
    let scan = || Request::of([range("k", "l")]);
    let oldest = ring.submit(VIA, 0, scan(), 6 * PROMISE);
    ring.run_for(SECOND / 5);
    let calls: Vec<_> = (1..30).map(|client| ring.submit(VIA, client, scan(), 5 * PROMISE)).collect();
    let peak = peak_until(&mut ring, |ring| calls.iter().all(|&call| ring.outcome(call).is_some()));
    assert!(peak < BUDGET + range_bytes + range_bytes / 4, "the readers held {peak} bytes");
    assert!(matches!(ring.outcome(oldest), Some(Outcome::Answered(_))));
    assert!(matches!(ring.call(VIA, scan(), PROMISE), Outcome::Answered(_)));
    ring.judge().unwrap();
}

#[test]
fn one_request_for_large_values_in_many_segments_does_not_hold_every_members_reply() {
    let segment_bytes = 2 * VALUE_BYTES as u64;
    let mut ring = ring(Tuning {
        min_segment_bytes: segment_bytes,
        max_segment_bytes: segment_bytes,
        ..Tuning::default()
    });
    let keys = 64;
    fill(&mut ring, keys);
    assert!(ring.settle().groups.len() >= keys / 4);
    // A slow member keeps the round from ending, and makes the reader ask the reserves, which send values too.
    let slow = Topology::of(&ring).group_of(&key(0)).machines();
    for &member in slow.iter().filter(|&&member| member != VIA).take(3) {
        ring.pause(member);
    }
    let call = ring.submit(VIA, 0, Request::of((0..keys).map(|number| get(&key(number)))), 3 * PROMISE);
    let resumes_at = ring.now() + SECOND;
    let peak = peak_until(&mut ring, |ring| ring.now() >= resumes_at);
    assert!(peak <= BUDGET, "the reader held {peak} bytes");
    slow.into_iter().for_each(|member| ring.resume(member));
    peak_until(&mut ring, |ring| ring.outcome(call).is_some());
    assert!(matches!(ring.outcome(call), Some(Outcome::Answered(_))));
    ring.judge().unwrap();
}

/// A crowd of writers makes commits wait for their timestamps. One that does can no longer be refused.
#[test]
fn a_node_goes_on_if_memory_runs_out_while_a_commit_awaits_its_timestamp() {
    let tuning = Tuning { read_memory_bytes: BUDGET, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(3, 3) }, tuning);
    fill(&mut ring, 7);
    let mut calls = Vec::new();
    let mut submit = |ring: &mut Scenario, writers, reads| {
        for _ in 0..writers {
            let own = format!("w{}", calls.len());
            let steps = (0..reads).map(|number| get(&key(number))).chain([put(&own, &own)]);
            calls.push(ring.submit(VIA, calls.len(), Request::of(steps), PROMISE));
        }
    };
    for millis in 1..=20 {
        submit(&mut ring, 3, 7);
        submit(&mut ring, 300, 0);
        ring.run_for(Duration::from_millis(millis));
        submit(&mut ring, 10, 2);
        ring.run_for(SECOND);
    }
    peak_until(&mut ring, |ring| calls.iter().all(|&call| ring.outcome(call).is_some()));
    let evicted = ring.events().refusals().find(|&(reason, _)| <&str>::from(reason) == "read_memory");
    assert!(evicted.is_some_and(|(_, count)| count > 0), "memory has never run out");
    ring.judge().unwrap();
}

fn read_after_a_slip_in_the_account(mut ring: Scenario) {
    fill(&mut ring, 7);
    ring.miscount_readers_memory(VIA);
    assert!(matches!(ring.call(VIA, Request::of([range("a", "z")]), PROMISE), Outcome::Answered(_)));
}

#[test]
fn a_slip_in_the_account_stops_no_node() {
    let mut ring = ring(Tuning::default());
    ring.ignore_invariants();
    read_after_a_slip_in_the_account(ring);
}

#[test]
fn the_simulator_notices_a_slip_in_the_account() {
    let slip = std::panic::catch_unwind(|| read_after_a_slip_in_the_account(ring(Tuning::default())));
    assert!(slip.unwrap_err().downcast_ref::<String>().is_some_and(|it| it.contains("has miscounted")));
}

fn revision_of_a_write(ring: &mut Scenario, key: &str, value: String) -> Timestamp {
    let Outcome::Answered(response) = ring.call(VIA, Request::of([put(key, value)]), PROMISE) else {
        panic!("the write has failed");
    };
    Timestamp(response.revision.cast_unsigned())
}

#[test]
fn watchers_of_different_ranges_get_a_large_write_a_few_at_a_time() {
    let mut ring = ring(Tuning::default());
    let before = revision_of_a_write(&mut ring, "a", "start".into());
    let written = revision_of_a_write(&mut ring, "m", "x".repeat(VALUE_BYTES));
    let sent_at_once = Rc::new(RefCell::new(BTreeMap::new()));
    let mut open = BTreeMap::new();
    let follow = |ring: &mut Scenario, number: usize, after| {
        let topic = Topic {
            range: KeyRange::new(key(number), "z".to_owned()),
            with_previous: false,
            with_ranges: false,
        };
        ring.follow_unrecorded(VIA, Follow { topic, position: FollowFrom::After(after) }, 6 * PROMISE)
    };
    for number in 0..300 {
        open.insert(follow(&mut ring, number, before), number);
    }
    let sums = sent_at_once.clone();
    ring.intercept(move |envelope| {
        *sums.borrow_mut().entry((envelope.from, envelope.packet.clock())).or_insert(0) +=
            envelope.packet.weight();
        Fate::Deliver
    });
    let peak = peak_until(&mut ring, |ring| {
        while let Some((call, until)) = ring.next_progress() {
            let number = open.remove(&call).expect("the call was made");
            if until < written {
                open.insert(follow(ring, number, until), number);
            }
        }
        open.is_empty()
    });
    assert!(peak < BUDGET + 8 * VALUE_BYTES, "the feeds held {peak} bytes");
    let most_sent = sent_at_once.borrow().values().copied().max().unwrap();
    assert!(most_sent < BUDGET, "a node sent {most_sent} bytes in one turn");
}

#[test]
fn a_replica_does_not_answer_a_crowd_of_readers_all_at_once() {
    let mut ring = ring(Tuning::default());
    fill(&mut ring, 1);
    let members = Topology::of(&ring).group_of(&key(0)).machines();
    let member = members.into_iter().find(|&member| member != VIA).unwrap();
    let sent_at_once = Rc::new(RefCell::new(BTreeMap::new()));
    let sums = sent_at_once.clone();
    ring.intercept(move |envelope| {
        *sums.borrow_mut().entry((envelope.from, envelope.packet.clock())).or_insert(0) +=
            envelope.packet.weight();
        Fate::Deliver
    });
    let read = || Request::of([range(&key(0), &key(1))]);
    ring.pause(member);
    let calls: Vec<_> = (0..100).map(|client| ring.submit(member, client, read(), 5 * PROMISE)).collect();
    ring.resume(member);
    peak_until(&mut ring, |ring| calls.iter().all(|&call| ring.outcome(call).is_some()));
    let most_sent = sent_at_once.borrow().values().copied().max().unwrap();
    assert!(most_sent < BUDGET, "a node sent {most_sent} bytes in one turn");
    ring.judge().unwrap();
}

#[test]
fn watchers_of_one_key_share_a_few_feeds_wherever_they_begin() {
    let mut ring = ring(Tuning::default());
    let now = revision_of_a_write(&mut ring, "k", "first".into());
    let future = (1..1000).map(|hours| now + Duration::from_secs(3600 * hours));
    let past = (1..1000).map(|millis| now - Duration::from_millis(10 * millis));
    ring.pause(VIA);
    for after in future.chain(past) {
        let topic = Topic { range: KeyRange::new("k", "l"), with_previous: false, with_ranges: false };
        ring.follow_unrecorded(VIA, Follow { topic, position: FollowFrom::After(after) }, PROMISE);
    }
    ring.resume(VIA);
    ring.run_for(SECOND / 2);
    let feeds = ring.node(VIA).expect("it runs").count_feeds();
    assert!(feeds <= 64, "{feeds} feeds");
}

#[test]
fn a_watcher_of_the_far_future_is_served_when_that_has_come() {
    let mut ring = ring(Tuning::default());
    let now = revision_of_a_write(&mut ring, "k", "first".into());
    let watcher = ring.add_scripted_watcher(Span::key("k"), Some((now + 2 * PROMISE).0.cast_signed()));
    for second in 0..40 {
        ring.poll_watcher(watcher, VIA);
        revision_of_a_write(&mut ring, "k", second.to_string());
        ring.run_for(SECOND);
    }
    ring.demand_watchers_at((now + 3 * PROMISE).0.cast_signed()).unwrap();
    ring.judge().unwrap();
}

#[test]
fn a_crowd_of_watchers_gets_a_transaction_of_many_keys_in_several_turns() {
    let mut ring = ring(Tuning::default());
    let (keys, watchers) = (500, 1500);
    let before = revision_of_a_write(&mut ring, "a", "start".into());
    write(&mut ring, VIA, |attempt| Request::of((0..keys).map(|n| put(&key(n), format!("{n} {attempt}")))));
    let written = revision_of_a_write(&mut ring, "a", "end".into());
    ring.run_for(SECOND);
    let mut positions = vec![before; watchers];
    let mut most_at_once = 0;
    for _ in 0..10 {
        let mut open = BTreeMap::new();
        for (watcher, &after) in positions.iter().enumerate().filter(|&(_, &after)| after < written) {
            let topic = Topic { range: KeyRange::new("k", "l"), with_previous: false, with_ranges: false };
            let follow = Follow { topic, position: FollowFrom::PromptlyAfter(after) };
            open.insert(ring.follow_unrecorded(VIA, follow, SECOND), watcher);
        }
        let pause_ends = ring.now() + SECOND / 2;
        while ring.step(pause_ends).is_some() {
            let mut served = 0;
            while let Some((call, until)) = ring.next_progress() {
                let Some(watcher) = open.remove(&call) else { continue };
                positions[watcher] = until;
                served += usize::from(until >= written);
            }
            most_at_once = most_at_once.max(served);
        }
    }
    assert!(positions.iter().all(|&position| position >= written), "not all watchers were served");
    assert!(most_at_once < watchers / 2, "{most_at_once} watchers were served in one turn");
}

/// No permit holds these writes back, as none does those in nested transactions.
#[test]
fn a_replica_that_is_short_of_memory_locks_only_some_large_writes_at_a_time() {
    let most_locked = |spare_memory| {
        let tuning = Tuning { spare_memory, bulk_write_bytes: 1 << 30, ..Tuning::default() };
        let mut ring = Scenario::calm(1, Layout::even(20, 3), tuning);
        let members = ring.settle().group_of("k").machines();
        let submit = |number| {
            let request = Request::of([put(&key(number), format!("{number} {}", "x".repeat(4_000_000)))]);
            ring.submit(MachineId(number), number, request, 5 * PROMISE)
        };
        let (calls, mut most) = (Vec::from_iter((0..20).map(submit)), 0);
        peak_until(&mut ring, |ring| {
            let locked =
                members.iter().map(|&it| ring.node(it).expect("it runs").locking_transactions().len());
            most = locked.fold(most, usize::max);
            calls.iter().all(|&call| ring.outcome(call).is_some())
        });
        assert!(calls.iter().all(|&call| matches!(ring.outcome(call), Some(Outcome::Answered(_)))));
        most
    };
    let [short, plenty] = [SpareMemory(0), SpareMemory::PLENTY].map(most_locked);
    assert!(short <= 9 && plenty > 9, "{short} were locked at once, and with plenty of memory {plenty}");
}

#[test]
fn a_node_without_spare_memory_refuses_even_its_only_large_reader_and_serves_small_ones() {
    let mut ring = ring(Tuning { spare_memory: SpareMemory(0), ..Tuning::default() });
    fill(&mut ring, BUDGET / VALUE_BYTES);
    assert!(!matches!(ring.call(VIA, Request::of([range("k", "l")]), PROMISE), Outcome::Answered(_)));
    assert!(matches!(ring.call(VIA, Request::of([get(&key(0))]), PROMISE), Outcome::Answered(_)));
    ring.judge().unwrap();
}

#[test]
fn a_shared_page_reaches_its_caller_although_it_alone_fills_the_room_for_replies() {
    let mut ring = ring(Tuning { shares_every_page: true, ..Tuning::default() });
    let keys = BUDGET / 4 / VALUE_BYTES + 1;
    fill(&mut ring, keys);
    let page = Step::Read(Read { limit: Some(keys), ..Read::of(Span::new("k", "l")) });
    let Outcome::Answered(answer) = ring.call(VIA, Request::of([page]), PROMISE) else {
        panic!("the page was declined until its deadline")
    };
    assert_eq!(answer.answers[0].entries().len(), keys);
    ring.judge().unwrap();
}

/// A seal ends the reading of a shared page, since that is done for peers. Memory then runs out at every node.
#[test]
fn a_sealed_node_does_not_ask_a_reader_that_it_has_ended_for_its_memory() {
    let mut ring = ring(Tuning { shares_every_page: true, ..Tuning::default() });
    let keys = BUDGET / VALUE_BYTES;
    fill(&mut ring, keys);
    let page = Step::Read(Read { limit: Some(keys), ..Read::of(Span::new("k", "l")) });
    ring.submit(VIA, 0, Request::of([page]), PROMISE);
    let held = |ring: &Scenario, id| ring.node(id).expect("it runs").bytes_held_by_readers();
    let reader = |ring: &Scenario| ring.running().into_iter().find(|&id| held(ring, id) > BUDGET / 3);
    assert!(ring.step_until(PROMISE, |ring| reader(ring).is_some()));
    let reader = reader(&ring).expect("it was found");
    lose(&mut ring, move |it| it.to == reader && it.carries(ReplyKind::Readout));
    let command = ring.begin_recovery(reader, Operator { even_if_healthy: true, ..LOSING_NOTHING });
    assert!(ring.step_until(PROMISE, |ring| ring.report(reader).is_some_and(|it| it.era.seal.is_some())));
    ring.kill_command(command);
    assert!(held(&ring, reader) > BUDGET / 3, "the page should still be under way");
    assert!(ring.step_until(PROMISE, |ring| held(ring, reader) == 0));
    ring.retune(|tuning| tuning.spare_memory = SpareMemory(0));
    ring.run_for(PROMISE);
    ring.judge().unwrap();
}
