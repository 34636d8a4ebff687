//! A few hot keys whose commits are slow to be announced, so that readers keep learning outcomes by themselves.

use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::config::{Bug, Tuning};
use torc_protocol::events::Event;
use torc_protocol::packing::Packing;
use torc_protocol::{MessageKind, ReplyKind, RequestKind};
use torc_sim::script::{PROMISE, SECOND, carries_any, heal, put};
use torc_sim::{Envelope, Fate, Layout, Scenario};

const KEYS: usize = 10;
const CALLS: usize = 700;

fn tuning(rng: &mut Rng, planted_bug: Option<Bug>) -> Tuning {
    let (rows, segment_bytes) = (rng.usize(2..12), 32 << rng.u64(..6));
    Tuning {
        page_rows: rows,
        count_rows: rows,
        chunk_rows: rows,
        chunk_bytes: 64 << rng.usize(..7),
        sample_bytes: 8,
        min_segment_bytes: segment_bytes,
        max_segment_bytes: 4 * segment_bytes,
        packing: Packing::Always,
        max_lateness: SECOND,
        history: 2 * SECOND,
        shares_every_page: rng.u8(..4) == 0,
        planted_bug,
        ..Tuning::default()
    }
}

fn fate(rng: &mut Rng, packet: &Envelope) -> Fate {
    let tells_outcome = packet.carries(ReplyKind::AcceptedStamps)
        || packet.carries(RequestKind::Decide)
        || packet.carries(MessageKind::StampReport);
    let is_doubled = carries_any(packet, &[RequestKind::Prepare, RequestKind::AcceptStamps])
        || carries_any(packet, &[MessageKind::UnstampedVotes, MessageKind::Cut, MessageKind::RecentStamps]);
    match rng.u8(..100) {
        0..60 if tells_outcome => Fate::Hold,
        0..8 if is_doubled => Fate::Hold,
        8..14 if is_doubled => Fate::Echo,
        14..17 if is_doubled => Fate::Drop,
        _ => Fate::Deliver,
    }
}

fn key(number: usize) -> String {
    format!("k{number:02}")
}

fn any_read(rng: &mut Rng) -> Read {
    let (start, count_only) = (rng.usize(..KEYS / 2), rng.u8(..6) == 0);
    Read {
        limit: (!count_only && rng.u8(..4) > 0).then(|| rng.usize(1..4)),
        descending: !count_only && rng.bool(),
        count_only,
        ..Read::of(Span::new(key(start), key(rng.usize(start + 1..=KEYS))))
    }
}

fn any_request(rng: &mut Rng, number: usize) -> Request {
    let (first, steps) = (rng.usize(..KEYS), 0..rng.usize(1..4));
    if rng.u8(..4) > 0 {
        return Request::of(steps.map(|_| Step::Read(any_read(rng))));
    }
    Request::of(steps.take(2).map(|step| {
        let key = key((first + 3 * step) % KEYS);
        if rng.u8(..3) == 0 { Step::Delete(Span::key(&key)) } else { put(&key, format!("{number:08}{step}")) }
    }))
}

fn play(seed: u64, bug: Option<Bug>) -> Scenario {
    let rng = &mut Rng::with_seed(seed);
    let layout = Layout::even(9, if rng.bool() { 3 } else { 5 });
    let mut ring = Scenario::calm(seed, layout, tuning(rng, bug));
    ring.retune(|tuning| tuning.packing = Packing::Always);
    if bug.is_some() {
        ring.ignore_invariants();
    }
    ring.settle();
    ring.start_watchers(vec![Span::new(key(0), key(KEYS)); rng.usize(..2)], seed);
    let mut weather = rng.fork();
    ring.intercept(move |packet| fate(&mut weather, packet));
    let (mut calls, mut crashed) = (Vec::new(), None);
    for number in 0..CALLS {
        let via = rng.choice(ring.running()).unwrap();
        let mut answers = calls.iter().rev().filter_map(|&call| match ring.outcome(call) {
            Some(Outcome::Answered(response)) => Some(response.revision),
            _ => None,
        });
        let request = match rng.u8(..8) {
            0 => Request::of([Step::Read(Read { revision: answers.next(), ..any_read(rng) })]),
            _ => any_request(rng, number),
        };
        calls.push(ring.submit(via, number, request, 3 * SECOND));
        ring.run_for(Duration::from_millis(rng.u64(..80)));
        ring.release(|_| rng.u8(..3) == 0);
        match rng.u8(..120) {
            0 => ring.usurp_sequencer(via),
            1 | 2 => match crashed.take() {
                Some(node) => ring.start(node),
                None => ring.crash(*crashed.insert(via)),
            },
            _ => {}
        }
    }
    heal(&mut ring);
    ring.run_for(PROMISE);
    ring
}

#[test]
fn their_pages_are_right_beside_deletions_limits_and_doubled_packets() {
    let learned = (0..8).into_par_iter().map(|seed| {
        let ring = play(seed, None);
        ring.judge().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        ring.events().get(Event::RowLearned)
    });
    assert!(learned.sum::<u64>() > 0);
}

#[test]
fn a_reader_that_overlooks_a_writer_is_noticed() {
    for bug in [Bug::DropDoubtfulRow, Bug::PassBelowRecentStamps] {
        assert!((0..8).any(|seed| play(seed, Some(bug)).judge().is_err()), "{bug}");
    }
}
