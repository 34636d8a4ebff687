//! Fetches from one source the versions that this node lacks.
//!
//! Usually that means comparing journals above the own level, so only what was missed travels. If
//! the source's journal no longer reaches back that far, tombstones may be gone that this disk never
//! saw. The disk is then no head start at all, and is replaced by a full copy.

#[cfg(test)]
mod model;
mod source;

use std::ops::ControlFlow;
use std::task::{Poll, ready};
use std::time::Duration;

use serde::{Deserialize, Serialize};
pub(super) use source::on_pull;
use xxhash_rust::xxh3::xxh3_64;

use super::intake::{Failed, Intake};
use crate::config::Bug;
use crate::events::Event;
use crate::identity::Sender;
use crate::keys::Key;
use crate::local::Local;
use crate::message::{Reply, Request};
use crate::replica::Row;
use crate::replica::layout::Timeline;
use crate::runtime::{Call, Context};
use crate::segment::{Contents, Holding, Progress};
use crate::store::Table;
use crate::time::{Instant, Timestamp};

const REPEAT_AFTER: Duration = Duration::from_millis(700);
const MAX_SCALE: u8 = 12;
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
/// A leisurely copy counts so many more bytes for each row that is written: rows are what takes CPU.
/// Its bytes count twice as well.
const LEISURE_PER_ROW: u64 = 1500;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Place {
    Journal(Vec<u8>),
    /// At this key, the versions at or below this timestamp.
    Keys(Key, Timestamp),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PullCursor {
    from: Place,
    /// The puller has, or will have, everything up to here. The source must not sweep beyond it.
    pub after: Timestamp,
    pub until: Timestamp,
    /// Hashes of the puller's own journal entries, from `from` up to `listed_to`.
    have: Vec<u64>,
    listed_to: Option<Vec<u8>>,
    /// How many chunks to send in one, so that a distant source can fill the bandwidth too.
    scale: u8,
    is_leisurely: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub rows: Vec<Row>,
    next: Option<Place>,
    progress: Progress,
    /// Above the timestamp of every transaction whose locks the source has let go.
    clock: Timestamp,
    /// How long to leave the source alone, for the sake of its own bandwidth.
    rest: Duration,
}

#[derive(Debug)]
pub(super) struct Pull {
    source: Sender,
    until: Timestamp,
    may_replace_disk: bool,
    /// Nothing is at risk while a node is merely heavy, so such a copy leaves time for clients.
    pub is_leisurely: bool,
    place: Place,
    /// The source's level when this pass began, which is ours once it ends.
    promised_level: Option<Timestamp>,
    /// The last row that a full copy has stored.
    last_row: Option<Row>,
    pub last_chunk_at: Instant,
    rest_until: Instant,
    call: Option<(Call, Instant)>,
}

impl Pull {
    /// Only adds to what is here.
    pub fn recent(source: Sender, until: Timestamp) -> Self {
        Self {
            source,
            until,
            may_replace_disk: false,
            is_leisurely: false,
            place: Place::Journal(Vec::new()),
            promised_level: None,
            last_row: None,
            last_chunk_at: Instant(0),
            rest_until: Instant(0),
            call: None,
        }
    }

    pub fn everything(source: Sender) -> Self {
        Self { may_replace_disk: true, ..Self::recent(source, Timestamp::MAX) }
    }

    pub fn advance(&mut self, cx: &mut Context, intake: &mut Intake) -> Poll<Result<(), Failed>> {
        let Intake { local, key, throttle } = intake;
        loop {
            let holding = local.holdings.get_mut(key).ok_or(Failed)?;
            let Some((call, asked_at)) = &mut self.call else {
                if self.until == Timestamp::MAX
                    && cx.sleep_until(throttle.next_at.max(self.rest_until)).is_pending()
                {
                    return Poll::Pending;
                }
                let unused = cx.now - throttle.next_at;
                let request = Request::Pull(self.cursor(cx, holding, unused)?);
                let call =
                    Call::each(cx, &holding.view, key, [(self.source.peer, request)]).patient(REPEAT_AFTER);
                self.call = Some((call, cx.now));
                continue;
            };
            let polled = call.poll_count(cx, 1);
            if polled.is_pending()
                && (cx.sleep_until(*asked_at + GIVE_UP_AFTER).is_ready()
                    || cx.detector.suspects(self.source.peer.id) && cx.now - *asked_at > REPEAT_AFTER)
            {
                return Poll::Ready(Err(Failed));
            }
            ready!(polled).map_err(|_| Failed)?;
            let (answered, asked_at) = self
                .call
                .take()
                .and_then(|(call, at)| Some((call.into_answers().next()?, at)))
                .ok_or(Failed)?;
            match answered.reply {
                _ if answered.from.incarnation != self.source.incarnation => return Poll::Ready(Err(Failed)),
                Reply::Chunk(chunk) => {
                    let bytes = Row::weigh(&chunk.rows) as u64;
                    cx.events.add(Event::BytesCopied, bytes);
                    self.last_chunk_at = cx.now;
                    let leisure = bytes + LEISURE_PER_ROW * chunk.rows.len() as u64;
                    throttle.spend(cx, asked_at, bytes + if self.is_leisurely { leisure } else { 0 });
                    // The way there and back is part of the source's rest.
                    self.rest_until = asked_at + chunk.rest.min(GIVE_UP_AFTER);
                    if self.absorb(cx, local, key, *chunk)? {
                        return Poll::Ready(Ok(()));
                    }
                }
                Reply::Truncated if self.may_replace_disk => self.begin_full_copy(),
                _ => return Poll::Ready(Err(Failed)),
            }
        }
    }

    /// Drops the request that is out, since it names an epoch that has ended.
    pub fn ask_again(&mut self) {
        self.call = None;
    }

    fn begin_full_copy(&mut self) {
        (self.place, self.promised_level, self.last_row) =
            (Place::Keys(Key::new(), Timestamp::MAX), None, None);
    }

    /// `unused` is for how long the node's bandwidth has lain idle.
    fn cursor(
        &mut self,
        cx: &mut Context,
        holding: &Holding,
        unused: Duration,
    ) -> Result<PullCursor, Failed> {
        if holding.contents != Contents::Whole && matches!(self.place, Place::Journal(_)) {
            if !self.may_replace_disk {
                return Err(Failed);
            }
            self.begin_full_copy();
        }
        // Several copies usually share the bandwidth. One that leaves it idle has it to itself, or has small rows.
        let round_trip = cx.detector.patience(cx.now, self.source.peer.id);
        let sharers = match self.is_leisurely {
            true => 16,
            false if self.until == Timestamp::MAX && unused > round_trip / 4 => 1,
            false => 4,
        };
        let in_flight = round_trip.as_secs_f64() * (cx.tuning.copy_bandwidth / sharers) as f64;
        let scale = ((in_flight / cx.tuning.chunk_bytes as f64) as u8).clamp(1, MAX_SCALE);
        let (from, until, is_leisurely) = (self.place.clone(), self.until, self.is_leisurely);
        let Place::Journal(start) = &from else {
            let after = self.promised_level.unwrap_or(Timestamp::MAX);
            return Ok(PullCursor {
                from,
                after,
                until,
                have: Vec::new(),
                listed_to: None,
                scale,
                is_leisurely,
            });
        };
        let (after, mut have) = (holding.progress.level, Vec::new());
        let listed_to = Timeline { table: Table::Journal, range: &holding.range, after, until }.scan(
            cx.disk.store(),
            start,
            |entry| {
                if have.len() >= cx.tuning.chunk_rows * usize::from(scale) {
                    return ControlFlow::Break(());
                }
                have.push(xxh3_64(entry.place));
                ControlFlow::Continue(())
            },
        );
        Ok(PullCursor { from, after, until, have, listed_to, scale, is_leisurely })
    }

    /// Returns whether the pull is done.
    fn absorb(
        &mut self,
        cx: &mut Context,
        local: &mut Local,
        key: &Key,
        chunk: Chunk,
    ) -> Result<bool, Failed> {
        let holding = local.holdings.get_mut(key).ok_or(Failed)?;
        let Chunk { mut rows, next, progress: theirs, clock, .. } = chunk;
        cx.clock.hear(cx.now, clock);
        rows.retain(|row| holding.range.contains(&row.key));
        let is_full_copy = matches!(self.place, Place::Keys(..));
        if is_full_copy && self.promised_level.is_none() {
            cx.events.add(Event::CopiedInFull, (holding.contents == Contents::Whole).into());
            let is_blank = holding.contents == Contents::Nothing;
            holding.disown(Contents::Fragments);
            holding.progress.level = theirs.level;
            if is_blank || cx.planted(Bug::KeepCollectedKeys) {
                holding.save(cx);
            } else {
                local.replica.clear(cx, holding);
            }
        }
        let level = *self.promised_level.get_or_insert(theirs.level);
        if theirs.level < level {
            // The source has let go of the copy that made the promise.
            return Err(Failed);
        }
        // What the source has collected never arrives, so we cannot be read below its horizon either.
        if theirs.horizon > holding.progress.horizon
            && (is_full_copy || theirs.horizon > holding.progress.level)
        {
            holding.progress.horizon = theirs.horizon;
            holding.save(cx);
        }
        if is_full_copy {
            if theirs.swept > level {
                return Err(Failed);
            }
            holding.progress.swept = holding.progress.swept.max(theirs.swept);
            local.replica.restore(cx, holding, self.last_row.as_ref(), &rows);
            self.last_row = rows.last().map(Row::without_value).or(self.last_row.take());
        } else {
            rows.iter().for_each(|row| local.replica.apply(cx, holding, row, None));
            if self.until < Timestamp::MAX {
                cx.events.add(Event::VersionsLevelled, rows.len() as u64);
            }
        }
        match next {
            Some(place) => self.place = place,
            None if is_full_copy => {
                holding.contents = Contents::Whole;
                holding.save(cx);
                (self.place, self.promised_level) = (Place::Journal(Vec::new()), None);
            }
            None => {
                holding.raise_level(cx, level.min(self.until));
                return Ok(true);
            }
        }
        Ok(false)
    }
}
