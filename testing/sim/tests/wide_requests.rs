//! Watches and transactions that span many segments cause a bounded amount of work, however many there are.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::config::Tuning;
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;
use torc_protocol::{Kind, RequestKind};
use torc_sim::script::{PROMISE, SECOND, get, put, read, small_and_forgetful, write};
use torc_sim::{Fate, Layout, MachineId, Scenario};

const VIA: MachineId = MachineId(0);
const KEYS: usize = 2000;
const WATCHES: usize = 500;

fn key(number: usize) -> String {
    format!("m{number:05}")
}

/// Gives the revision of its last write too.
fn ring_of_many_segments() -> (Scenario, Timestamp) {
    let tuning = Tuning { history: 3600 * SECOND, ..small_and_forgetful() };
    let mut ring = Scenario::calm(1, Layout::even(3, 3), tuning);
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
    Topic { range: KeyRange::new(format!("l{number}"), "n".to_owned()), with_previous: false }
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
    let follow = |ring: &mut Scenario, topic| {
        ring.follow_unrecorded(VIA, Follow { topic, position: FollowFrom::After(after) }, 3 * PROMISE)
    };
    let mut open: BTreeSet<_> = (0..WATCHES).map(|number| follow(&mut ring, wide_topic(number))).collect();
    ring.run_for(SECOND / 2);
    let narrower =
        follow(&mut ring, Topic { range: KeyRange::new(key(0), key(KEYS / 10)), with_previous: false });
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
    let narrow = begin(&mut ring, Topic { range: KeyRange::new(key(0), key(1)), with_previous: false });
    ring.run_for(SECOND);
    assert!(requests.get() < 8000, "{} segments were asked in a second", requests.get());
    let begun: Vec<_> = std::iter::from_fn(|| ring.next_progress()).map(|(call, _)| call).collect();
    assert!(begun.contains(&first) && begun.contains(&narrow));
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
