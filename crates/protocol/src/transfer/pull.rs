//! Fetches from one source the versions that this node lacks, chunk by chunk and within its bandwidth.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use super::destination::Destination;
use super::download::Download;
use crate::io::Prefetch;
use crate::quorum::Context;
use crate::replica::{Failed, Ingest};
use crate::types::{Event, Instant, Sender, Store, Timestamp};
use crate::wire::{Chunk, MAX_SCALE, Reply, Request, Row, View};

/// However long a pause the source asks for, it gets no longer one than this.
const MAX_PAUSE: Duration = Duration::from_secs(5);
/// Chunks shrink if they take longer than this, since other copies and anti-entropy have to queue behind them.
const SLOW_CHUNK: Duration = Duration::from_secs(1);
const PAUSE_BETWEEN_WALKS: Duration = Duration::from_millis(4);
/// A leisurely copy is charged its bytes twice, and this many more for each row, since it is rows that take CPU.
const LEISURE_PER_ROW: u64 = 1500;

#[derive(Debug)]
pub(crate) struct Pull {
    pub source: Sender,
    ingest: Ingest,
    prefetch: Prefetch,
    /// Set for a move for balance. No data is at risk then, so the copy leaves more time for clients.
    pub is_leisurely: bool,
    /// Set for a thin member's catch-up, which is short and must not queue behind bulk copies.
    pub is_urgent: bool,
    /// When a chunk last came, or when the node's bandwidth will let it ask for the next.
    busy_until: Instant,
    not_before: Instant,
    /// Anti-entropy usually fetches next to nothing, and waits its turn only after a large chunk.
    has_backlog: bool,
    /// Set after a chunk without rows, which took none of the bandwidth that other copies are queueing for.
    has_spent_nothing: bool,
    /// The largest scale that the line seems to bear.
    most_scale: u8,
    /// The request that is out.
    download: Option<Download>,
    /// A chunk that waits until the rows which it will replace are in memory.
    arrived: Option<Box<Chunk>>,
}

impl Pull {
    /// Adds the versions up to `until` that this replica lacks, and removes nothing.
    pub fn recent(source: Sender, until: Timestamp) -> Self {
        Self::new(source, Ingest::recent(until))
    }

    /// Adds all the versions that this replica lacks. It asks without first reading from its disk which ones it has.
    pub fn at_once(source: Sender) -> Self {
        let mut ingest = Ingest::recent(Timestamp::MAX);
        ingest.lists_own_rows = false;
        Self::new(source, ingest)
    }

    /// May replace what is on this disk, if that is too old to build on. Fills a thin copy.
    pub fn everything(source: Sender) -> Self {
        Self::new(source, Ingest::everything())
    }

    fn new(source: Sender, ingest: Ingest) -> Self {
        Self {
            source,
            ingest,
            prefetch: Prefetch::default(),
            is_leisurely: false,
            is_urgent: false,
            busy_until: Instant(0),
            not_before: Instant(0),
            has_backlog: false,
            has_spent_nothing: false,
            most_scale: MAX_SCALE,
            download: None,
            arrived: None,
        }
    }

    pub fn advance(&mut self, cx: &mut Context, destination: &mut Destination) -> Poll<Result<(), Failed>> {
        let Destination { server, key, throttle, has_advanced } = destination;
        loop {
            let replica = server.replicas.get(key).ok_or(Failed)?;
            // The task runs again when the wipe has ended, or the rows have been loaded.
            if replica.is_being_wiped() {
                *has_advanced = true;
                return Poll::Pending;
            }
            if let Some(chunk) = self.arrived.take() {
                let touch = |store: &dyn Store| self.ingest.touch_keys(store, replica, &chunk.rows);
                if self.prefetch.poll(&mut cx.io.disk, 1, touch).is_some() {
                    self.arrived = Some(chunk);
                    return Poll::Pending;
                }
                if self.ingest.absorb(&mut cx.io, server, key, *chunk)? {
                    return Poll::Ready(Ok(()));
                }
                continue;
            }
            let Some(download) = &mut self.download else {
                if (self.ingest.until == Timestamp::MAX || self.has_backlog)
                    && !self.is_urgent
                    && !self.has_spent_nothing
                    && cx.io.sleep_until(throttle.next_at.max(self.not_before)).is_pending()
                {
                    self.busy_until = self.busy_until.max(throttle.next_at);
                    return Poll::Pending;
                }
                if self.ingest.walks_far(replica) && !cx.flow.walk_budget.take() {
                    cx.io.wake_at(cx.io.now + PAUSE_BETWEEN_WALKS);
                    return Poll::Pending;
                }
                let scale = self.scale(cx, cx.io.now - throttle.next_at).min(self.most_scale);
                let rows = cx.io.tuning.chunk_rows * usize::from(scale) + 1;
                if self
                    .prefetch
                    .poll(&mut cx.io.disk, rows, |store| self.ingest.touch_index(store, replica, rows))
                    .is_some()
                {
                    return Poll::Pending;
                }
                let request = Request::Pull(self.ingest.cursor(&cx.io, replica, scale, self.is_leisurely)?);
                self.download = Some(Download::begin(cx, replica, key, self.source, request));
                continue;
            };
            ready!(download.poll(cx))?;
            let asked_at = download.asked_at;
            match self.download.take().ok_or(Failed)?.into_answer()? {
                Reply::Chunk(chunk) => {
                    let bytes = Row::weigh(&chunk.rows) as u64;
                    cx.io.events.add(Event::BytesCopied, bytes);
                    self.busy_until = cx.io.now;
                    *has_advanced |= !chunk.rows.is_empty() || chunk.next.is_some();
                    let is_slow = cx.io.now - asked_at > SLOW_CHUNK;
                    self.most_scale =
                        if is_slow { self.most_scale / 2 } else { self.most_scale + 1 }.clamp(1, MAX_SCALE);
                    self.has_backlog = bytes > cx.io.tuning.chunk_bytes as u64 / 4;
                    self.has_spent_nothing = chunk.rows.is_empty() && !self.is_leisurely;
                    // Catch-ups share the throttle, so one chunk's leisure must not close it for long.
                    let leisure =
                        (bytes + LEISURE_PER_ROW * chunk.rows.len() as u64).min(cx.io.tuning.copy_bandwidth);
                    if self.is_leisurely {
                        throttle.spend_on_balance(&mut cx.io, asked_at, bytes, leisure);
                    } else {
                        throttle.spend(&mut cx.io, asked_at, bytes, chunk.rows.len());
                    }
                    // The round trip counts towards the pause that the source asks for.
                    self.not_before = asked_at + chunk.pause.min(MAX_PAUSE);
                    self.arrived = Some(chunk);
                }
                Reply::ChangeIndexTruncated if self.ingest.may_replace_disk => self.ingest.begin_full_copy(),
                _ => return Poll::Ready(Err(Failed)),
            }
        }
    }

    /// Whether it has got a chunk since then, or has only been waiting for the line.
    pub fn has_advanced_since(&self, since: Instant) -> bool {
        self.busy_until >= since || self.download.as_ref().is_some_and(|it| it.confirmed_at >= since)
    }

    /// How many chunks to ask for in one. `unused` is for how long the node's bandwidth has lain idle.
    fn scale(&self, cx: &Context, unused: Duration) -> u8 {
        if self.is_urgent {
            return MAX_SCALE;
        }
        // Several copies usually share the bandwidth. One that leaves it idle has it to itself, or has small rows.
        let round_trip = cx.peers.detector.timeout(cx.io.now, self.source.peer.id);
        let sharers = if self.is_leisurely {
            16
        } else if self.ingest.until == Timestamp::MAX && unused > round_trip / 4 {
            1
        } else {
            4
        };
        let rate = if self.is_leisurely { cx.io.tuning.copy_bandwidth } else { cx.io.copy_rate() };
        let in_flight = round_trip.as_secs_f64() * (rate / sharers) as f64;
        ((in_flight / cx.io.tuning.chunk_bytes as f64) as u8).clamp(1, MAX_SCALE)
    }

    /// Goes on under the segment's next view, which must have the same range and the same source.
    pub fn carry_over(&mut self, view: &Arc<View>) {
        if let Some(download) = &mut self.download {
            download.carry_over(view);
        }
    }
}
