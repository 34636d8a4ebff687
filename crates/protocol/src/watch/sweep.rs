//! Reads all the changes of a range in one span of time, from a majority of each of its segments.
//!
//! Every write has its lock at one replica of any majority. That replica lists the write, or ends its page below the
//! write's timestamp, or has marked the span's end before it grants the lock. So the union of a majority's pages is
//! complete as far as all of them reach. What a full page leaves out is asked for again, and the sweep ends below the
//! earliest undecided writer of any segment.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use crate::io::Io;
use crate::quorum::{Call, Context, HasCall, take_in_reply};
use crate::types::changes::{ChangeBatch, FollowError, KeyChange};
use crate::types::{Bug, Direction, End, Event, Instant, Key, KeyRange, Timestamp};
use crate::wire::{ChangePage, ChangeQuery, Reply, Request, Row, View};

/// How many segments are asked at once.
const WIDEST_WAVE: usize = 512;
/// The most that a sweep holds, in replies' worth, unless one transaction is larger.
pub(super) const CHUNKS_PER_BATCH: usize = 64;
/// How many segments are asked at once after a wave has brought more than may be held.
const NARROW_WAVE: usize = 4;
/// A sweep that has taken this long ends where its full pages do, so that its followers hear of progress.
const MAX_SWEEP: Duration = Duration::from_secs(2);
/// What a call takes without its replies.
const CALL_BYTES: usize = 1 << 10;
/// The most that the extensions of a sweep gather. Thousands may be waiting for one lost segment, and can hand nothing out.
const EXTENSION_BYTES: usize = 2 << 10;
/// What a row takes in a half-full tree without its key and value. For a deletion, that is nearly all.
const ROW_BYTES: usize = 2 * size_of::<((Timestamp, Key), Row)>();

/// The most that a feed reads in one sweep if it has no slot.
pub(super) fn frugal_bytes(io: &Io) -> usize {
    io.tuning.chunk_bytes / 4
}

/// A sweep that takes this long waits for a segment without a majority.
pub(super) fn stall_of_sweep(io: &Io) -> Duration {
    MAX_SWEEP.max(io.tuning.history / 4)
}

/// What has set the end of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Limit {
    /// It reaches as far as was asked.
    Goal,
    /// A writer is undecided.
    Writer,
    Size,
}

#[derive(Debug)]
pub(super) struct Swept {
    pub batch: ChangeBatch,
    pub limit: Limit,
    /// How many times a segment was asked.
    pub calls: usize,
    /// The size of the batch.
    pub bytes: usize,
}

/// Some keys whose changes have yet to be read, from `after` to the end of the sweep.
#[derive(Debug)]
struct UnreadRange {
    range: KeyRange,
    after: Timestamp,
    /// Whether every replica is to send values, and not only the nearest.
    values_from_all: bool,
    /// The end of the sweep when they were last asked for.
    asked_until: Timestamp,
}

impl HasCall for (UnreadRange, Call) {
    fn call(&self) -> &Call {
        &self.1
    }

    fn call_mut(&mut self) -> &mut Call {
        &mut self.1
    }
}

#[derive(Debug)]
pub(super) struct Sweep {
    pub began: Instant,
    extended_at: Option<Instant>,
    after: Timestamp,
    first_goal: Timestamp,
    /// It only falls, unless the sweep is extended.
    until: Timestamp,
    limit: Limit,
    unread: VecDeque<UnreadRange>,
    wave: Vec<(UnreadRange, Call)>,
    calls: usize,
    rows: BTreeMap<(Timestamp, Key), Row>,
    /// Each replica may have cut a range tombstone into other pieces.
    dropped: BTreeSet<(Timestamp, KeyRange)>,
    bytes: usize,
    widest_wave: usize,
    /// Whether it is to give up as soon as it finds more than a few bytes.
    pub is_frugal: bool,
    has_found_too_much: bool,
}

impl Sweep {
    /// The sweep marks `goal`, so that must not be above this node's clock.
    pub fn new(
        now: Instant,
        ranges: Vec<KeyRange>,
        after: Timestamp,
        goal: Timestamp,
        values_from_all: bool,
        is_frugal: bool,
    ) -> Self {
        Self {
            began: now,
            extended_at: None,
            after,
            first_goal: goal,
            until: goal,
            limit: Limit::Goal,
            unread: ranges
                .into_iter()
                .map(|range| UnreadRange { range, after, values_from_all, asked_until: goal })
                .collect(),
            wave: Vec::new(),
            calls: 0,
            rows: BTreeMap::new(),
            dropped: BTreeSet::new(),
            bytes: 0,
            widest_wave: WIDEST_WAVE,
            is_frugal,
            has_found_too_much: false,
        }
    }

    /// A frugal sweep that has the `pages` of a majority already. Each replica has marked its own clock, and the lowest end
    /// holds for all of them. Gives nothing unless they have a change.
    pub fn of_pushed(
        cx: &mut Context,
        range: &KeyRange,
        after: Timestamp,
        pages: Vec<ChangePage>,
    ) -> Option<Self> {
        let goal = pages.iter().map(|page| page.until).min()?;
        pages.iter().flat_map(|page| &page.rows).find(|row| row.version.at <= goal)?;
        cx.io.clock.hear(cx.io.now, goal);
        let mut sweep = Self::new(cx.io.now, vec![range.clone()], after, goal, true, true);
        let piece = sweep.unread.pop_front()?;
        sweep.calls += 1;
        sweep.take_pages(cx, piece, pages).ok()?;
        cx.io.count(Event::ChangesPushed);
        Some(sweep)
    }

    pub fn bytes_held(&self) -> usize {
        self.bytes + self.rows.len() * ROW_BYTES + self.bytes_in_wave() + self.wave.len() * CALL_BYTES
    }

    /// The keys that a majority has yet to answer for.
    pub fn unanswered(&self) -> impl Iterator<Item = &KeyRange> + Clone {
        self.open_pieces().map(|piece| &piece.range)
    }

    fn open_pieces(&self) -> impl Iterator<Item = &UnreadRange> + Clone {
        self.wave.iter().map(|(piece, _)| piece).chain(&self.unread)
    }

    fn bytes_in_wave(&self) -> usize {
        self.wave.iter().map(|(_, call)| call.bytes_held()).sum()
    }

    /// Ready with nothing if it is frugal, and has found too much.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Result<Option<Swept>, FollowError>> {
        // Each member's reply may have a value of the largest size.
        if self.widest_wave > NARROW_WAVE && self.bytes_in_wave() > cx.io.tuning.read_memory_bytes / 2 {
            self.widest_wave = NARROW_WAVE;
            self.unread.extend(self.wave.drain(..).map(|(piece, _)| piece));
        }
        ready!(take_in_reply(cx, &mut self.wave));
        loop {
            let mut outcomes = Vec::new();
            let has_ended = |(_, call): &mut (UnreadRange, Call)| {
                call.poll_majority(cx).map(|polled| outcomes.push(polled)).is_ready()
            };
            let ended: Vec<_> = self.wave.extract_if(.., has_ended).collect();
            for ((piece, call), polled) in ended.into_iter().zip(outcomes) {
                match polled {
                    Ok(()) => self.take_pages(cx, piece, pages_of(call)?)?,
                    Err(_) => self.unread.push_back(piece),
                }
            }
            if self.is_frugal && self.has_found_too_much {
                return Poll::Ready(Ok(None));
            }
            let is_empty = self.limit != Limit::Goal && self.until <= self.after;
            if is_empty || (self.wave.is_empty() && self.unread.is_empty()) {
                return Poll::Ready(Ok(Some(self.finish())));
            }
            let passes_silent = self.extended_at.is_some() && self.wave.len() < self.widest_wave;
            if !self.wave.is_empty() && (!passes_silent || self.unread.is_empty()) {
                return Poll::Pending;
            }
            ready!(cx.flow.read_memory.poll_room(&mut cx.io));
            ready!(self.send_wave(cx));
        }
    }

    /// While some segments of its `whole` range are silent, it reads on in the others now and then. Those would otherwise
    /// have collected what comes next by the time that the silent ones are back.
    pub fn extend_if_stalled(&mut self, cx: &mut Context, whole: &KeyRange) {
        let due = self.extended_at.unwrap_or(self.began) + stall_of_sweep(&cx.io);
        if self.limit != Limit::Goal || !self.dropped.is_empty() || cx.io.sleep_until(due).is_pending() {
            return;
        }
        // A segment that is merely slow must not keep the changes from ever being handed out.
        if !self.rows.is_empty() && self.open_pieces().all(|piece| piece.after > self.after) {
            return;
        }
        let mut silent = Vec::from_iter(self.unanswered().filter(|range| !range.is_empty()));
        silent.sort();
        let (mut answered, mut rest) = (Vec::new(), whole.clone());
        for range in silent {
            let (below, above) = rest.around(range, Direction::Ascending);
            answered.push(below);
            rest = above;
        }
        answered.push(rest);
        answered.retain(|range| !range.is_empty());
        if answered.is_empty() {
            return;
        }
        self.extended_at = Some(cx.io.now);
        let after = std::mem::replace(&mut self.until, cx.io.timestamp());
        for range in answered {
            self.unread.push_front(UnreadRange { range, after, values_from_all: true, asked_until: after });
        }
    }

    fn send_wave(&mut self, cx: &mut Context) -> Poll<()> {
        self.unread.retain(|piece| piece.after < self.until || piece.after == self.after);
        let mut pieces = Vec::new();
        while pieces.len() < self.widest_wave
            && let Some(piece) = self.unread.pop_front()
        {
            let Poll::Ready(mut tiles) = cx.tile(&piece.range) else {
                self.unread.push_front(piece);
                break;
            };
            if let Some(beyond) = tiles.get(self.widest_wave) {
                let range = KeyRange { start: beyond.range.start.clone(), end: piece.range.end.clone() };
                self.unread.push_back(UnreadRange { range, ..piece });
                tiles.truncate(self.widest_wave);
            }
            pieces.extend(
                tiles.into_iter().map(|tile| (UnreadRange { range: tile.range, ..piece }, tile.view)),
            );
        }
        if pieces.is_empty() {
            return if self.unread.is_empty() { Poll::Ready(()) } else { Poll::Pending };
        }
        let chunk = cx.io.tuning.chunk_bytes;
        let least = frugal_bytes(&cx.io);
        let max_bytes = if self.is_frugal {
            least
        } else {
            (chunk * CHUNKS_PER_BATCH / pieces.len()).clamp(least, 4 * chunk)
        };
        for (piece, view) in pieces {
            let max_bytes = if piece.after > self.after && piece.after >= self.first_goal {
                max_bytes.min(2 * EXTENSION_BYTES)
            } else {
                max_bytes
            };
            let call = self.ask(cx, &piece, &view, max_bytes);
            self.wave.push((UnreadRange { asked_until: self.until, ..piece }, call));
            self.calls += 1;
        }
        Poll::Ready(())
    }

    fn ask(&self, cx: &mut Context, piece: &UnreadRange, view: &Arc<View>, max_bytes: usize) -> Call {
        let UnreadRange { ref range, after, values_from_all, .. } = *piece;
        let majority = view.majority();
        let rotation = cx.io.rng.usize(..view.members.len());
        let mut targets = Vec::new();
        for (rank, member) in cx.nearest_first(view, rotation).into_iter().enumerate() {
            // A reserve may stand in for the nearest.
            let with_values = rank == 0 || rank >= majority || values_from_all;
            let query = ChangeQuery {
                range: range.clone(),
                after,
                until: self.until,
                max_bytes,
                with_values,
                is_frugal: self.is_frugal,
            };
            targets.push((member.peer, Request::Changes(query)));
        }
        // The replies may be large, so their times say nothing of the network.
        Call::hedged(cx, view, &range.start, targets, majority).with_double_timeout(cx).with_bulk_answers()
    }

    /// Unites a majority's pages, and notes what is left to read of the piece.
    fn take_pages(
        &mut self,
        cx: &mut Context,
        piece: UnreadRange,
        mut pages: Vec<ChangePage>,
    ) -> Result<(), FollowError> {
        for page in pages.iter().filter(|page| !page.is_full && page.until < piece.asked_until) {
            self.end_at(page.until, Limit::Writer);
        }
        let reached = pages.iter().map(|page| page.until).fold(self.until, Timestamp::min);
        let stops_before = pages.iter().filter_map(|page| page.stops_before.clone()).min();
        if cx.io.planted(Bug::ChangesFromOneReplica) {
            pages.truncate(1);
        }
        let is_cut_short = pages.iter().any(|page| page.is_full);
        // What an extension has read of the other segments may be gone from there by now.
        let is_overdue = cx.io.now - self.began > MAX_SWEEP && self.extended_at.is_none();
        if is_cut_short && reached > self.after && is_overdue {
            self.end_at(reached, Limit::Size);
        }
        let mut listed = Vec::new();
        for ChangePage { rows, listed: keys, range_tombstones, .. } in pages {
            self.dropped.extend(range_tombstones.into_iter().map(|it| (it.at, it.range)));
            for mut row in rows {
                row.unpack().ok_or(FollowError::Unavailable)?;
                self.add(row);
            }
            listed.extend(keys);
        }
        self.cut_extension();
        let reached = reached.min(self.until);
        let lacks_values = listed.into_iter().any(|(key, at)| {
            let is_covered = at <= reached && stops_before.as_ref().is_none_or(|end| key < *end);
            is_covered && !self.rows.contains_key(&(at, key))
        });
        self.has_found_too_much |=
            is_cut_short && self.extended_at.is_none() || lacks_values || self.bytes > frugal_bytes(&cx.io);
        if lacks_values {
            cx.io.count(Event::ValueRefetched);
            self.unread.push_back(UnreadRange { values_from_all: true, ..piece });
        } else if !cx.io.planted(Bug::ChangesEndWithFirstPage) {
            self.note_rest(cx, piece, reached, stops_before);
        }
        self.cut_down_to(cx.io.tuning.chunk_bytes * CHUNKS_PER_BATCH);
        Ok(())
    }

    fn cut_extension(&mut self) {
        let mut bytes = 0;
        let too_much = self.rows.range((self.first_goal.next(), Key::new())..).find(|(_, row)| {
            bytes += row.weight();
            bytes > EXTENSION_BYTES
        });
        if let Some((&(at, _), _)) = too_much {
            self.end_at(at.previous(), Limit::Size);
        }
    }

    /// Keeps the first transaction in any case. The largest rows may all be early ones, so one halving may not do.
    fn cut_down_to(&mut self, bytes: usize) {
        while self.bytes > bytes
            && let Some(&(middle, _)) = self.rows.keys().nth(self.rows.len() / 2)
            && let Some(&(first, _)) = self.rows.keys().next()
            && first < self.until
        {
            self.end_at(middle.previous().max(first), Limit::Size);
        }
    }

    /// The piece has been read up to `reached`, for its keys below `stops_before`.
    fn note_rest(
        &mut self,
        cx: &mut Context,
        mut piece: UnreadRange,
        reached: Timestamp,
        stops_before: Option<Key>,
    ) {
        if let Some(border) = stops_before.filter(|border| piece.range.contains(border)) {
            cx.io.count(Event::ChangePageFull);
            let end = std::mem::replace(&mut piece.range.end, End::Before(border.clone()));
            self.unread.push_back(UnreadRange { range: KeyRange { start: border, end }, ..piece });
        }
        if reached < self.until {
            self.unread.push_back(UnreadRange { after: reached, ..piece });
        }
    }

    fn add(&mut self, row: Row) {
        let weight = row.weight();
        if row.version.at <= self.until && self.rows.insert((row.version.at, row.key.clone()), row).is_none()
        {
            self.bytes += weight;
        }
    }

    fn end_at(&mut self, until: Timestamp, limit: Limit) {
        if until < self.until {
            self.until = until;
            self.limit = limit;
            let beyond = self.rows.split_off(&(until.next(), Key::new()));
            self.bytes -= beyond.values().map(Row::weight).sum::<usize>();
        }
    }

    fn finish(&mut self) -> Swept {
        let rows = std::mem::take(&mut self.rows).into_values();
        let mut changes: Vec<_> =
            rows.map(|row| KeyChange { entry: row.into_entry(), previous: None, end: None }).collect();
        let mut dropped = Vec::from_iter(std::mem::take(&mut self.dropped));
        dropped.retain(|&(at, _)| at <= self.until);
        dropped.dedup_by(|(next_at, next), (at, united)| {
            let joins = at == next_at && united.end.key().is_none_or(|end| next.start <= *end);
            if joins {
                *united = united.hull(next);
            }
            joins
        });
        if !dropped.is_empty() {
            changes.extend(dropped.into_iter().map(|(at, range)| KeyChange::drop_of(range, at)));
            changes.sort_by(KeyChange::order);
        }
        let batch = ChangeBatch::new(self.after, self.until, changes);
        Swept { batch, limit: self.limit, calls: self.calls, bytes: self.bytes }
    }
}

fn pages_of(call: Call) -> Result<Vec<ChangePage>, FollowError> {
    let page = |reply| match reply {
        Reply::ChangePage(page) => Ok(*page),
        Reply::ChangesCollected { oldest, given_up_at } => {
            Err(FollowError::Collected { oldest, given_up_at })
        }
        _ => Err(FollowError::Unavailable),
    };
    call.into_answers().map(|answered| page(answered.reply)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::LeaseId;
    use crate::types::Value;
    use crate::wire::Version;

    #[test]
    fn small_rows_count_for_the_memory_that_they_take() {
        let (at, rows) = (Timestamp(1), 1000);
        let mut sweep =
            Sweep::new(Instant::default(), vec![KeyRange::new("k", "l")], Timestamp::ZERO, at, false, false);
        for number in 0..rows {
            sweep.add(Row {
                key: format!("k{number}").into(),
                version: Version::tombstone(at),
                value: Value::new(),
            });
        }
        assert!(sweep.bytes_held() > rows * size_of::<Row>(), "only {} bytes count", sweep.bytes_held());
    }

    #[test]
    fn a_sweep_keeps_to_its_bytes_although_the_large_rows_come_first() {
        let mut sweep = Sweep::new(Instant(0), Vec::new(), Timestamp::ZERO, Timestamp::MAX, false, false);
        for at in 1..1000 {
            let value = vec![0; if at <= 10 { 10_000 } else { 0 }].into();
            sweep.add(Row {
                key: "key".into(),
                version: Version {
                    at: Timestamp(at),
                    created: Timestamp(1),
                    generation: at,
                    lease: LeaseId::NONE,
                    is_packed: false,
                },
                value,
            });
        }
        for (bytes, until) in [(50_000, 3), (1, 1)] {
            sweep.cut_down_to(bytes);
            assert_eq!(sweep.until, Timestamp(until));
        }
    }
}
