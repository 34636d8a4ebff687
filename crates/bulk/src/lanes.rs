//! Shares a load's workers among its runs of keys.
//!
//! In any fixed order all the workers end up waiting for the slowest group, since they are soon done with the others.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use futures_util::stream::{Fuse, Stream, StreamExt};

/// Each lane gives its items in order. A worker takes the next from the lane that has the fewest under way.
pub struct Lanes<S> {
    lanes: Vec<Lane<S>>,
    choosing: parking_lot::Mutex<()>,
}

struct Lane<S> {
    items: tokio::sync::Mutex<Fuse<S>>,
    under_way: AtomicUsize,
    begun: AtomicUsize,
    is_closed: AtomicBool,
}

impl<S: Stream + Unpin> FromIterator<S> for Lanes<S> {
    fn from_iter<I: IntoIterator<Item = S>>(streams: I) -> Self {
        let lane = |items: S| {
            let (under_way, begun, is_closed) = Default::default();
            Lane { items: items.fuse().into(), under_way, begun, is_closed }
        };
        Self { lanes: streams.into_iter().map(lane).collect(), choosing: Default::default() }
    }
}

impl<S: Stream + Unpin> Lanes<S> {
    /// The life of one worker, of which there may be several on any threads. After an error, none begins another item.
    pub async fn work<E>(&self, each: impl AsyncFn(S::Item) -> Result<(), E>) -> Result<(), E> {
        while let Some(lane) = self.choose() {
            let next = lane.items.lock().await.next().await;
            match next {
                Some(item) => each(item).await.inspect_err(|_| self.lanes.iter().for_each(Lane::close))?,
                None => lane.close(),
            }
            lane.under_way.fetch_sub(1, Relaxed);
        }
        Ok(())
    }

    /// Among equals the one that is furthest behind goes first, so a slow group is never left idle.
    fn choose(&self) -> Option<&Lane<S>> {
        let _alone = self.choosing.lock();
        let open = self.lanes.iter().filter(|lane| !lane.is_closed.load(Relaxed));
        let lane = open.min_by_key(|lane| (lane.under_way.load(Relaxed), lane.begun.load(Relaxed)))?;
        lane.under_way.fetch_add(1, Relaxed);
        lane.begun.fetch_add(1, Relaxed);
        Some(lane)
    }
}

impl<S> Lane<S> {
    fn close(&self) {
        self.is_closed.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::time::Duration;

    use futures_util::future::join_all;
    use futures_util::stream;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Gives the second at which each item has ended. Those of the first lane take a minute, and the others a second.
    async fn run(workers: usize, failing: Option<(usize, usize)>) -> Vec<Vec<u64>> {
        let lanes = Lanes::from_iter((0..4).map(|lane| stream::iter((0..10).map(move |it| (lane, it)))));
        let (began, ends) = (Instant::now(), RefCell::new(vec![Vec::<u64>::new(); 4]));
        let each = async |(lane, item): (usize, usize)| {
            sleep(Duration::from_secs(if lane == 0 { 60 } else { 1 })).await;
            ends.borrow_mut()[lane].push(began.elapsed().as_secs());
            if failing == Some((lane, item)) { Err(()) } else { Ok(()) }
        };
        let outcomes = join_all((0..workers).map(|_| lanes.work(each))).await;
        assert_eq!(outcomes.contains(&Err(())), failing.is_some());
        ends.take()
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_lane_holds_up_no_other_and_gets_all_workers_in_the_end() {
        let ends = run(4, None).await;
        assert!(ends[1..].iter().all(|lane| lane.len() == 10 && lane[9] == 10), "{ends:?}");
        assert_eq!((ends[0].len(), ends[0][9]), (10, 190));
    }

    #[tokio::test(start_paused = true)]
    async fn an_error_ends_all_workers() {
        let ends = run(4, Some((1, 2))).await;
        assert!(ends.iter().all(|lane| lane.len() <= 4), "{ends:?}");
    }
}
