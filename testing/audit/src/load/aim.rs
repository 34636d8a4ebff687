//! Extra commits, aimed at the segments that a fault is about to move.
//!
//! The other clients write to few of a large ring's segments, so they are seldom in mid-commit when a seat changes
//! hands. These writers have keys of their own in the listing, and so hold up neither the cells nor each other.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::Instant;
use torc_cluster::Borders;

use super::{Client, LISTING, Recorder, metronome};
use crate::record::{Op, Span, Txn};

const WRITERS: usize = 4;
const SEGMENTS_PER_COMMIT: usize = 4;
/// Seldom longer than a commit takes, so that each writer nearly always has one in flight.
const PACE: Duration = Duration::from_millis(5);
/// Repairs begin well within this. The segments grow hot, and the balancer would move them for as long as this went on.
const LONGEST: Duration = Duration::from_secs(12);
/// Comes before the writer's number in an aimed key, and occurs in no other.
const MARK: char = '+';

/// Keeps committing to some of the `segments`, several at a time, until the result is dropped.
pub fn at(segments: &[Borders], recorder: &Arc<Recorder>) -> JoinSet<()> {
    let writer = |number| {
        let keys = Vec::from_iter(segments.iter().filter_map(|segment| key_in(segment, number)));
        let mut client = recorder.client();
        let keys = keys.sample(&mut client.rng, SEGMENTS_PER_COMMIT).cloned().collect();
        rewrite(client, keys)
    };
    (0..WRITERS).map(writer).collect()
}

/// A key near the start of the segment's part of the listing, if it has one.
fn key_in(segment: &Borders, writer: usize) -> Option<String> {
    let start = String::from_utf8_lossy(&segment.start);
    let key = format!("{}{MARK}{writer}", LISTING.max(&start).split(MARK).next()?);
    (Span::prefix(LISTING).contains(&key) && segment.contains(key.as_bytes())).then_some(key)
}

/// Each commit asks for the previous values, so the next one shows whether a handoff lost any part of it.
async fn rewrite(mut client: Client, keys: Vec<String>) {
    let (mut ticks, began) = (metronome(PACE), Instant::now());
    while !keys.is_empty() && began.elapsed() < LONGEST {
        ticks.tick().await;
        let put = |key: &String| Op::Put {
            key: key.clone(),
            value: client.recorder.value(0),
            lease: 0,
            previous: true,
        };
        client.call(Txn::of(keys.iter().map(put))).await;
    }
}
