//! Extra commits, aimed at the segments that a fault is about to move.
//!
//! The workload writes to few of a large ring's segments, so by itself it is seldom in mid-commit when a seat changes
//! hands. These writers have keys of their own, away from the cells, and so hold up neither it nor each other.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{FutureExt, join_all};
use rand::seq::IndexedRandom;
use tokio::time::Instant;
use torc_checker::{Key, Request, Step};

use super::{Load, metronome};
use torc_cluster::Borders;

const WRITERS: usize = 4;
const SEGMENTS_PER_COMMIT: usize = 4;
/// Seldom longer than a commit takes, so that each writer nearly always has one in flight.
const PACE: Duration = Duration::from_millis(5);
/// Repairs begin well within this. The segments grow hot, and the balancer would move them for as long as this went on.
const LONGEST: Duration = Duration::from_secs(12);
/// Comes before the writer's number in an aimed key, and occurs in none of the workload's.
const MARK: char = '+';

impl Load {
    /// Keeps committing to some of the `segments`, several at a time, while the `fault` runs.
    pub async fn aim_at<T>(self: &Arc<Self>, segments: &[Borders], fault: impl Future<Output = T>) -> T {
        let is_over = Cell::new(false);
        let writers = (0..WRITERS).map(|writer| {
            let keys: Vec<_> = segments.iter().filter_map(|it| self.quiet_key_in(it, writer)).collect();
            self.rewrite(keys.sample(&mut rand::rng(), SEGMENTS_PER_COMMIT).cloned().collect(), &is_over)
        });
        tokio::join!(fault.inspect(|_| is_over.set(true)), join_all(writers)).0
    }

    /// A key near the segment's start, unless that is among the cells, or where the final read does not look.
    fn quiet_key_in(&self, segment: &Borders, writer: usize) -> Option<Key> {
        let key = format!("{}{MARK}{writer}", self.wire.name(&segment.start).split(MARK).next()?);
        let is_past_the_cells = self.cells().iter().all(|cell| *cell < key && !key.starts_with(cell));
        let is_read = self.workload.lock().span().contains(&key);
        (is_past_the_cells && is_read && segment.contains(&self.wire.key(&key))).then_some(key)
    }

    /// Each commit asks for the previous values, so the next one shows whether a handoff lost any part of it.
    async fn rewrite(self: &Arc<Self>, keys: Vec<Key>, is_over: &Cell<bool>) {
        let (mut client, mut ticks, began) = (self.client(), metronome(PACE), Instant::now());
        while !keys.is_empty() && !is_over.get() && began.elapsed() < LONGEST {
            ticks.tick().await;
            client.wander().await;
            let put = |key: &Key| Step::Put { key: key.clone(), value: self.fresh_value(), previous: true };
            client.call(Request::of(keys.iter().map(put))).await;
        }
    }
}
