//! Watches and transactions that span many segments cause a bounded amount of work, however many there are.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;
use torc_protocol::{Kind, MessageKind, RequestKind};
use torc_sim::script::{PROMISE, SECOND, get, heal, lose, put, read, small_and_forgetful, write};
use torc_sim::{Fate, Layout, MachineId, Scenario};

const VIA: MachineId = MachineId(0);
const KEYS: usize = 2000;
const WATCHES: usize = 500;

fn key(number: usize) -> String {
    format!("m{number:05}")
}

/// Gives the revision of its last write too.
fn ring_of_many_segments() -> (Scenario, Timestamp) {
    ring_with(3, Tuning { history: 3600 * SECOND, ..small_and_forgetful() })
}

fn ring_with(nodes: usize, tuning: Tuning) -> (Scenario, Timestamp) {
    let mut ring = Scenario::calm(1, Layout::even(nodes, 3), tuning);
    for first in (0..KEYS).step_by(50) {
        let row = |attempt, number| put(&key(number), format!("{number:05} {attempt:045}"));
        write(&mut ring, VIA, |attempt| Request::of((first..first + 50).map(|number| row(attempt, number))));
    }
    assert!(ring.settle().groups.len() >= 80);
    read(&mut ring, VIA, Span::new("m", "n"));
    let deadline = ring.now() + PROMISE;
    let last = ring.insist(VIA, deadline, |attempt| Request::of([put("a", attempt.to_string())])).unwrap();
    (ring, Timestamp(last.revision.cast_unsigned()))
}

fn wide_topic(number: usize) -> Topic {
    Topic {
        range: KeyRange::new(format!("l{number}"), "n".to_owned()),
        with_previous: false,
        with_ranges: false,
    }
}

/// Counts the requests of this kind that go to other nodes from now on.
fn count(ring: &mut Scenario, kind: RequestKind) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counted = count.clone();
    ring.intercept(move |envelope| {
        let of_kind = envelope.packet.kinds().filter(|&other| other == Kind::from(kind));
        counted.set(counted.get() + of_kind.count());
        Fate::Deliver
    });
    count
}

#[test]
fn wide_feeds_take_turns_and_a_narrower_one_goes_first() {
    let (mut ring, after) = ring_of_many_segments();
    // A first sweep covers this long.
    let first_span = 8 * SECOND;
    ring.run_for(first_span);
    let requests = count(&mut ring, RequestKind::Changes);
    let follow = |ring: &mut Scenario, topic, after| {
        ring.follow_unrecorded(VIA, Follow { topic, position: FollowFrom::After(after) }, 3 * PROMISE)
    };
    // Each begins before all those ahead of it, so what they have read is of no use to it.
    let start = |number| Timestamp(after.0 - number as u64);
    let mut open: BTreeSet<_> =
        (0..WATCHES).map(|number| follow(&mut ring, wide_topic(number), start(number))).collect();
    ring.run_for(SECOND / 2);
    let narrower = follow(
        &mut ring,
        Topic { range: KeyRange::new(key(0), key(KEYS / 10)), with_previous: false, with_ranges: false },
        after,
    );
    open.insert(narrower);
    ring.run_for(SECOND / 2);
    assert!(requests.get() < 20_000, "{} segments were asked in a second", requests.get());

    while let Some((call, _)) = ring.next_progress() {
        open.remove(&call);
    }
    assert!(!open.contains(&narrower) && !open.is_empty());
    ring.run_for(PROMISE);
    while let Some((call, until)) = ring.next_progress() {
        assert!(until > after + first_span, "a feed has not made up for its wait");
        open.remove(&call);
    }
    assert_eq!(open.len(), 0, "some feeds have not had their turn");
}

#[test]
fn only_a_few_wide_watches_begin_at_once_and_a_narrow_one_always_does() {
    let (mut ring, _) = ring_of_many_segments();
    let requests = count(&mut ring, RequestKind::AwaitWriters);
    let begin = |ring: &mut Scenario, topic| {
        ring.follow_unrecorded(VIA, Follow { topic, position: FollowFrom::Now }, PROMISE)
    };
    let first = begin(&mut ring, wide_topic(0));
    (1..200).for_each(|number| _ = begin(&mut ring, wide_topic(number)));
    let narrow = begin(
        &mut ring,
        Topic { range: KeyRange::new(key(0), key(1)), with_previous: false, with_ranges: false },
    );
    ring.run_for(SECOND);
    assert!(requests.get() < 8000, "{} segments were asked in a second", requests.get());
    let begun: Vec<_> = std::iter::from_fn(|| ring.next_progress()).map(|(call, _)| call).collect();
    assert!(begun.contains(&first) && begun.contains(&narrow));
}

/// No two of these ranges lie one within the other, and each has about half of the segments.
fn sliding_topic(number: usize) -> Topic {
    let border = |first: usize| format!("{}/{}", key(first + number / 4), number % 4);
    Topic { range: KeyRange::new(border(0), border(KEYS / 2)), with_previous: false, with_ranges: false }
}

const CROWD: usize = 3000;

#[test]
fn thousands_of_different_wide_watches_hear_of_a_write_within_seconds() {
    let (mut ring, start) = ring_of_many_segments();
    let requests = count(&mut ring, RequestKind::Changes);
    let follow = |ring: &mut Scenario, number, after| {
        let follow = Follow { topic: sliding_topic(number), position: FollowFrom::After(after) };
        (ring.follow_unrecorded(VIA, follow, 3 * PROMISE), number)
    };
    let mut open: BTreeMap<_, _> = (0..CROWD).map(|number| follow(&mut ring, number, start)).collect();
    let mut reached = vec![start; CROWD];
    let began = ring.now();
    for round in 0..2 {
        let request = |attempt| Request::of([put(&key(KEYS / 2 - 1), format!("{round} {attempt}"))]);
        let deadline = ring.now() + PROMISE;
        let written = Timestamp(ring.insist(VIA, deadline, request).unwrap().revision.cast_unsigned());
        let deadline = ring.now() + 4 * SECOND;
        while let late @ 1.. = reached.iter().filter(|&&until| until < written).count() {
            assert!(ring.now() < deadline, "{late} watches have not heard of the write");
            ring.run_for(SECOND / 20);
            while let Some((call, until)) = ring.next_progress() {
                let number = open.remove(&call).unwrap();
                reached[number] = until;
                open.extend([follow(&mut ring, number, until)]);
            }
        }
    }
    assert!((requests.get() as f64) < 20_000.0 * (ring.now() - began).as_secs_f64());
}

/// Asks in bursts, as clients that come back after a refusal would. Gives the numbers of those that have begun.
fn begin_crowd(ring: &mut Scenario, topic: impl Fn(usize) -> Topic, then: Duration) -> BTreeSet<usize> {
    let mut numbers = BTreeMap::new();
    for number in 0..CROWD {
        let follow = Follow { topic: topic(number), position: FollowFrom::Now };
        numbers.insert(ring.follow_unrecorded(VIA, follow, PROMISE), number);
        if number % 100 == 0 {
            ring.run_for(SECOND / 100);
        }
    }
    ring.run_for(then);
    std::iter::from_fn(|| ring.next_progress()).map(|(call, _)| numbers[&call]).collect()
}

#[test]
fn thousands_of_different_wide_watches_begin_within_a_second() {
    let (mut ring, _) = ring_of_many_segments();
    assert_eq!(begin_crowd(&mut ring, sliding_topic, SECOND).len(), CROWD);
}

#[test]
fn a_watch_that_begins_in_a_crowd_does_not_depend_on_the_segments_of_others() {
    let (mut ring, _) = ring_of_many_segments();
    // A writer that stays undecided keeps every watch of its key from beginning.
    let deciding =
        [RequestKind::DirectVote, RequestKind::PromiseVotes, RequestKind::AcceptVotes, RequestKind::Decide];
    ring.intercept(move |envelope| {
        if deciding.iter().any(|&kind| envelope.carries(kind)) { Fate::Drop } else { Fate::Deliver }
    });
    let topic = |number: usize| {
        let end = if number.is_multiple_of(2) { key(KEYS * 3 / 4) } else { "n".to_owned() };
        Topic { range: KeyRange::new(format!("l{number}"), end), with_previous: false, with_ranges: false }
    };
    ring.submit(MachineId(1), 0, Request::of([put(&key(KEYS - 1), "undecided"), put("a", "too")]), PROMISE);
    ring.run_for(SECOND / 10);
    let begun = begin_crowd(&mut ring, topic, 2 * SECOND);
    assert_eq!(begun, (0..CROWD).step_by(2).collect());
}

#[test]
fn a_watch_that_begins_in_a_crowd_does_not_wait_for_the_marks_of_others() {
    let (mut ring, _) = ring_with(12, Tuning { min_segment_bytes: 256, ..small_and_forgetful() });
    ring.run_for(30 * SECOND);
    let groups = ring.settle().groups;
    read(&mut ring, VIA, Span::new("m", "n"));
    let longest_run_without = |pair: &[MachineId]| {
        let runs = groups.split(|group| pair.iter().all(|machine| group.machines().contains(machine)));
        runs.max_by_key(|run| run.len()).unwrap()
    };
    // Two members of a segment answer the first round but not the second, as they would if their disks hung.
    let pairs = groups.iter().map(|group| group.machines()[..2].to_vec()).filter(|pair| !pair.contains(&VIA));
    let deaf = pairs.max_by_key(|pair| longest_run_without(pair).len()).unwrap();
    let sound = longest_run_without(&deaf);
    assert!(sound.len() > 32, "so few segments would not wait in a crowd");
    let sound = sound[0].range.hull(&sound[sound.len() - 1].range);
    lose(&mut ring, move |envelope| deaf.contains(&envelope.to) && envelope.carries(RequestKind::Changes));
    let topic = |number: usize| {
        let range = if number.is_multiple_of(2) { sound.clone() } else { KeyRange::new("l", "n") };
        Topic { range, with_previous: false, with_ranges: false }
    };
    let begun = begin_crowd(&mut ring, topic, 2 * SECOND);
    assert_eq!(begun.len(), CROWD / 2, "watches of sound segments have not begun");
    assert_eq!(begun, (0..CROWD).step_by(2).collect());
}

#[test]
fn a_crowd_of_quiet_watches_does_not_fall_out_of_a_short_history() {
    let (mut ring, start) = ring_with(3, Tuning { history: SECOND, ..small_and_forgetful() });
    let follow = |ring: &mut Scenario, number, after| {
        let follow = Follow { topic: wide_topic(number), position: FollowFrom::After(after) };
        (ring.follow_unrecorded(VIA, follow, PROMISE), number)
    };
    let mut open: BTreeMap<_, _> = (0..300).map(|number| follow(&mut ring, number, start)).collect();
    let mut heard = vec![ring.now(); open.len()];
    for round in 0..4500 {
        if round % 10 == 0 {
            ring.submit(VIA, round, Request::of([put("z", round.to_string())]), PROMISE);
        }
        ring.run_for(SECOND / 100);
        while let Some((call, until)) = ring.next_progress() {
            let number = open.remove(&call).unwrap();
            heard[number] = ring.now();
            open.extend([follow(&mut ring, number, until)]);
        }
    }
    assert!(ring.events().get(Event::SweepShared) > 0);
    let ended = heard.iter().filter(|&&at| at + 3 * SECOND < ring.now()).count();
    assert_eq!(ended, 0, "quiet watches have grown too old");
}

#[test]
fn a_crowd_that_shares_its_reading_is_told_of_every_change_once() {
    let (mut ring, _) = ring_of_many_segments();
    let span = |number: usize| Span::new(key(number % 600), key(KEYS - 1 - number * 7 % 600));
    ring.start_watchers((0..900).map(span).collect(), 1);
    for round in 0..40 {
        let row = |attempt, place: usize| {
            put(&key((round * 37 + place * 401) % KEYS), format!("{round} {attempt} {place}"))
        };
        write(&mut ring, MachineId(round % 3), |attempt| {
            Request::of((0..4).map(|place| row(attempt, place)))
        });
        ring.run_for(SECOND / 5);
    }
    assert!(ring.events().get(Event::SweepShared) > 1000);
    ring.judge().unwrap();
}

/// The nodes have just started, and know no views. They refuse a part of the crowd until they have looked those up.
#[test]
fn a_crowd_of_watches_gets_in_by_asking_again_at_nodes_that_know_no_views() {
    let (mut ring, _) = ring_with(5, Tuning { history: 3600 * SECOND, ..small_and_forgetful() });
    ring.running().into_iter().for_each(|node| ring.kill(node));
    ring.machines().into_iter().for_each(|node| ring.start(node));
    let rewrite = |ring: &mut Scenario, round: usize| {
        let row = |attempt| Request::of([put(&key(KEYS / 2 + round), format!("{round} {attempt}"))]);
        let deadline = ring.now() + PROMISE;
        ring.insist(VIA, deadline, row).expect("the crowd keeps writers out").revision
    };
    let first = rewrite(&mut ring, 0);
    ring.let_watchers_retry();
    ring.start_watchers((0..900).map(|n| Span::new(key(n % 600), key(KEYS - 1 - n * 7 % 600))).collect(), 1);
    // Otherwise the first few may have found every view before the others come.
    lose(&mut ring, |envelope| envelope.carries(MessageKind::Lookup));
    ring.await_that(SECOND, |ring| ring.demand_watchers_at(first)).unwrap_err();
    heal(&mut ring);
    ring.await_that(PROMISE - SECOND, |ring| ring.demand_watchers_at(first)).unwrap();
    assert!(ring.watchers_crowded_out() > 0, "nobody was refused");
    let last = (1..5).map(|round| rewrite(&mut ring, round)).last().expect("there are rounds");
    ring.await_that(PROMISE, |ring| ring.demand_watchers_at(last)).unwrap();
    ring.judge().unwrap();
}

/// A range counts as very wide while its views are unknown, so the first of these uses up what the node may ask at once.
#[test]
fn a_few_wide_watches_are_no_crowd_at_a_node_that_lacks_some_views() {
    let (mut ring, _) = ring_of_many_segments();
    let via = ring.add_machine();
    ring.run_for(SECOND / 10);
    let begin = |number| {
        ring.follow_unrecorded(via, Follow { topic: wide_topic(number), position: FollowFrom::Now }, PROMISE)
    };
    let asked: BTreeSet<_> = (0..6).map(begin).collect();
    ring.run_for(PROMISE);
    let begun: BTreeSet<_> = std::iter::from_fn(|| ring.next_progress()).map(|(call, _)| call).collect();
    assert_eq!(begun, asked, "some watches were refused");
}

/// The span goes on to the end of the keys, and begins in a place of its own.
fn wide_read(number: usize) -> Read {
    Read::of(Span::new(format!("l{number}"), "n"))
}

#[test]
fn a_transaction_of_many_wide_pages_does_not_keep_out_the_wide_reads_after_it() {
    let (mut ring, _) = ring_of_many_segments();
    let page = |number| Step::Read(Read { limit: Some(1), ..wide_read(number) });
    for pages in [1000, 1] {
        let outcome = ring.call(VIA, Request::of((0..pages).map(page)), PROMISE / 2);
        assert!(matches!(outcome, Outcome::Answered(_)), "{pages} pages: {outcome:?}");
    }
}

/// Sums up the weights of the packets with a request of this kind that go to other nodes from now on.
fn weigh(ring: &mut Scenario, kind: RequestKind) -> Rc<Cell<usize>> {
    let weight = Rc::new(Cell::new(0));
    let weighed = weight.clone();
    ring.intercept(move |envelope| {
        if envelope.carries(kind) {
            weighed.set(weighed.get() + envelope.packet.weight());
        }
        Fate::Deliver
    });
    weight
}

#[test]
fn reads_that_overlap_are_locked_and_checked_once() {
    let (mut ring, _) = ring_of_many_segments();
    let weight = weigh(&mut ring, RequestKind::Prepare);
    let [of_one, of_many] = [1, 20].map(|reads| {
        let count = |number| Step::Read(Read { count_only: true, ..wide_read(number) });
        write(&mut ring, VIA, |attempt| {
            Request::of((0..reads).map(count).chain([put("a", format!("{reads} {attempt}"))]))
        });
        weight.take()
    });
    assert!(of_many < 4 * of_one, "the prepares weigh {of_many} bytes, and {of_one} for one read");
    ring.judge().unwrap();
}

#[test]
fn a_crowd_of_long_transactions_begins_in_several_turns() {
    let (mut ring, _) = ring_of_many_segments();
    let weight = weigh(&mut ring, RequestKind::Read);
    let gets = || Request::of((0..1000).map(|number| get(&format!("z{number:03}"))));
    ring.pause(VIA);
    let calls: Vec<_> = (0..40).map(|client| ring.submit(VIA, client, gets(), PROMISE)).collect();
    ring.resume(VIA);
    let (deadline, mut by_turn) = (ring.now() + SECOND, Vec::new());
    while ring.step(deadline).is_some() {
        by_turn.push(weight.take());
    }
    let (most, all) = (*by_turn.iter().max().unwrap(), by_turn.iter().sum::<usize>());
    assert!(most < all / 3, "one turn has asked for {most} bytes' worth of {all}");
    assert!(calls.iter().all(|&call| matches!(ring.outcome(call), Some(Outcome::Answered(_)))));
}

/// Each of them reads a few seconds of the change index, which is no long walk.
#[test]
fn a_crowd_of_narrow_watches_catches_up_in_several_turns() {
    let mut ring = Scenario::calm(1, Layout::even(3, 3), Tuning::default());
    let deadline = ring.now() + PROMISE;
    let last = ring.insist(VIA, deadline, |attempt| Request::of([put("a", attempt.to_string())])).unwrap();
    let after = Timestamp(last.revision.cast_unsigned());
    ring.run_for(8 * SECOND);
    let mut open = BTreeSet::new();
    ring.pause(VIA);
    for number in 0..20_000 {
        let topic = Topic {
            range: KeyRange::single(key(number).as_bytes()),
            with_previous: false,
            with_ranges: false,
        };
        let follow = Follow { topic, position: FollowFrom::After(after) };
        open.insert(ring.follow_unrecorded(VIA, follow, PROMISE));
    }
    ring.resume(VIA);
    ring.run_for(SECOND);
    while let Some((call, _)) = ring.next_progress() {
        open.remove(&call);
    }
    assert_eq!(open.len(), 0, "some watches have not caught up");
}
