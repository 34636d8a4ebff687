//! Commits the writes that have been sent here for one contended key or range, one batch at a time.
//!
//! A batch is planned on what the last one has left, and on guesses. It is locked blindly, and evaluated again on what the locks
//! have found. If it then writes anything else, the locks are exchanged for the right ones in one step, so that no rival gets between.

use std::task::{Poll, ready};
use std::time::Duration;

use super::batch::{Batch, Unsuited};
use super::queue::{Queue, Writer};
use super::routing::{WIDE, hull_of_clients};
use super::rows::BelievedRows;
use crate::io::Io;
use crate::quorum::Context;
use crate::read::{Audience, Consistency, Need, Reading};
use crate::txn::{Attempt, Commit, Failure, Finisher, LockFailure, Locked, Locking, Uploads};
use crate::types::reserved::CLIENT_KEYS;
use crate::types::{Bug, Detail, Event, Instant, Key, KeyRange, Refusal, Timestamp};
use crate::wire::{Caller, CombineRequest, Combined, Reply, TxnId, TxnPart};

/// It ends after so long without work, and its range shrinks to what has been written in about that time.
const MEMORY: Duration = Duration::from_secs(3);
/// Each exchange of locks can show one more key that depends on another's value.
const MAX_EXCHANGES: u32 = 4;
/// After so many failures in a row, each further one adds a millisecond to its pause, up to the second number. An orphan's lock
/// may stay for seconds.
const QUICK_RETRIES: u64 = 8;
const MAX_ADDED_MILLIS: u64 = 30;
const MAX_READ_BYTES: usize = 1 << 20;
/// A write has three seconds to be locked and its batch five to be accepted, which keeps both within the ten that are promised.
const WAIT_PER_LATENESS: f64 = 0.6;

#[derive(Debug)]
enum Stage {
    Pausing(Instant),
    LookingUp(TxnPart),
    Locking(Locking),
    /// Holds the locks, and reads the values that they have shown to be new.
    Reading(Locked, Box<Reading>),
    Committing(Commit),
}

#[derive(Debug)]
pub(crate) struct Combiner {
    pub contended: KeyRange,
    /// What that will be from `narrows_at` on.
    lately_contended: Option<KeyRange>,
    narrows_at: Instant,
    queue: Queue,
    rows: BelievedRows,
    /// In the order of the batch.
    members: Vec<Writer>,
    batch: Batch,
    /// It stays the same while a batch is evaluated again, or that would not fit its locks.
    max_bytes: usize,
    exchanges: u32,
    /// Since a batch last got its locks.
    failures: u64,
    /// How long the last batch took to be granted its locks, which is before their sync.
    lock_time: Duration,
    stage: Stage,
    stage_began: Instant,
}

impl Combiner {
    pub fn new(now: Instant, contended: KeyRange) -> Self {
        Self {
            contended,
            lately_contended: None,
            narrows_at: now + MEMORY,
            queue: Queue::default(),
            rows: BelievedRows::default(),
            members: Vec::new(),
            batch: Batch::default(),
            max_bytes: 0,
            exchanges: 0,
            failures: 0,
            lock_time: Duration::ZERO,
            stage: Stage::Pausing(now),
            stage_began: now,
        }
    }

    /// The commit that it is still trying to decide.
    pub fn attempt(&self) -> Option<TxnId> {
        match &self.stage {
            Stage::Locking(locking) => Some(locking.id),
            Stage::Reading(locked, _) => Some(locked.id()),
            Stage::Committing(commit) => Some(commit.id),
            Stage::Pausing(_) | Stage::LookingUp(_) => None,
        }
    }

    pub fn add(&mut self, cx: &mut Context, caller: Caller, request: CombineRequest) {
        let Some(writer) = Writer::new(cx.io.now, caller, request) else {
            return cx.io.reply(caller, Reply::Combined(Box::new(Combined::Unsuited)));
        };
        self.follow_range_of(cx.io.now, &writer);
        if cx.io.tuning.combines_most_writes
            && self.queue.is_empty()
            && let Stage::Pausing(until) = &mut self.stage
        {
            *until = cx.io.now + cx.io.jitter(Duration::from_millis(30));
        }
        self.queue.push(cx, writer);
    }

    /// The callers are told this range, and send it back. It goes by their own keys, or it could never shrink.
    fn follow_range_of(&mut self, now: Instant, writer: &Writer) {
        let own = match writer.request.contended.only_key() {
            Some(key) => Some(KeyRange::single(key)),
            None => hull_of_clients(&writer.keys).filter(|_| writer.keys.len() >= WIDE),
        };
        if let Some(own) = own {
            self.contended = self.contended.hull(&own);
            self.lately_contended = Some(self.lately_contended.as_ref().unwrap_or(&own).hull(&own));
        }
        if now >= self.narrows_at {
            self.narrows_at = now + MEMORY;
            let inside = self.contended.slice_of(&writer.keys, |key| key).first();
            if let Some(narrower) = self.lately_contended.take().or(inside.map(|key| KeyRange::single(key))) {
                self.contended = narrower;
            }
        }
    }

    pub fn advance(&mut self, cx: &mut Context, finishers: &mut Vec<Finisher>) -> Poll<()> {
        loop {
            self.queue.give_back_overdue(&mut cx.io);
            if matches!(self.stage, Stage::Pausing(_)) && self.queue.is_empty() {
                return cx.io.sleep_until(self.stage_began + MEMORY);
            }
            // The last batch's decision has to leave before the next one's prepares, which its locks would refuse.
            if !finishers.is_empty() {
                cx.io.running.wake = cx.io.now;
                return Poll::Pending;
            }
            self.stage = ready!(self.poll_stage(cx, finishers));
            self.stage_began = cx.io.now;
        }
    }

    fn poll_stage(&mut self, cx: &mut Context, finishers: &mut Vec<Finisher>) -> Poll<Stage> {
        let overdue_at = self.stage_began + patience(cx);
        Poll::Ready(match &mut self.stage {
            Stage::Pausing(until) => {
                ready!(cx.io.sleep_until(*until));
                self.members = self.queue.take(cx);
                if self.members.is_empty() && !self.queue.is_empty() {
                    return Poll::Pending;
                }
                self.refuse_ageing(&mut cx.io);
                self.members.iter().for_each(|writer| self.rows.guess_from(&writer.request.transaction));
                (self.exchanges, self.max_bytes) = (0, self.queue.batch_bytes());
                let batch = self.evaluate(cx);
                self.batch = self.end_with_a_writer(cx, batch);
                self.prepare(&cx.io)
            }
            Stage::LookingUp(part) => {
                let Some(appointment) = cx
                    .io
                    .appointments
                    .best
                    .filter(|_| cx.io.appointments.usable_sequencer(cx.io.now).is_some())
                else {
                    return Poll::Ready(self.give_back(&mut cx.io));
                };
                let first_tried =
                    self.members.iter().map(|it| it.request.first_tried).min().unwrap_or_default();
                let anchor = self.batch.anchor(&self.contended);
                match Attempt::of_batch(cx, part, self.batch.len(), appointment, anchor, first_tried) {
                    Poll::Ready(attempt) => Stage::Locking(Locking::begin(cx, attempt, &Uploads::default())),
                    Poll::Pending => {
                        ready!(cx.io.sleep_until(overdue_at));
                        self.pause(cx.io.now)
                    }
                }
            }
            Stage::Locking(locking) => {
                let failure = match locking.advance(cx, &Uploads::default()) {
                    Poll::Ready(Ok(locked)) => {
                        self.failures = 0;
                        return Poll::Ready(self.after_locking(cx, locked));
                    }
                    Poll::Ready(Err(failure)) => failure,
                    // Nobody could do without that segment.
                    Poll::Pending
                        if locking.unlocked().any(|range| range.contains(&self.contended.start)) =>
                    {
                        return Poll::Pending;
                    }
                    Poll::Pending => {
                        // Most members need a segment inside the range, and a repeat would only add to a full link.
                        let is_inside = locking.unlocked().any(|range| range.overlaps(&self.contended));
                        ready!(cx.io.sleep_until(overdue_at + patience(cx) * if is_inside { 2 } else { 0 }));
                        LockFailure::NoMajority
                    }
                };
                locking.abort(cx);
                let ranges = if failure == LockFailure::NoRoom {
                    locking.full().cloned().collect()
                } else {
                    locking.unlocked().cloned().collect()
                };
                self.after_failure(cx, failure, ranges)
            }
            Stage::Reading(_, reading) => {
                let result = match reading.advance(cx) {
                    Poll::Ready(result) => result,
                    Poll::Pending => {
                        ready!(cx.io.sleep_until(overdue_at).map(|()| Err(Refusal::Unavailable)))
                    }
                };
                let Stage::Reading(locked, _) = std::mem::replace(&mut self.stage, Stage::Pausing(cx.io.now))
                else {
                    unreachable!("it has just been reading")
                };
                let is_too_large = matches!(result, Err(Refusal::TooLarge));
                self.rows.add_values(result.map(|findings| findings.facts).unwrap_or_default());
                self.after_reading(cx, locked, is_too_large)
            }
            Stage::Committing(commit) => {
                let (result, finisher) = match commit.advance(cx) {
                    Poll::Ready(decided) => decided,
                    Poll::Pending => {
                        ready!(cx.io.sleep_until(overdue_at + cx.io.tuning.max_lateness));
                        (Err(Failure::Forgotten), Some(commit.abandon()))
                    }
                };
                finishers.extend(finisher);
                self.after_commit(&mut cx.io, result)
            }
        })
    }

    /// A member that turns out too old under the locks has all the others lock again, by when more of them are.
    fn refuse_ageing(&mut self, io: &mut Io) {
        let oldest = io.timestamp() - (oldest_age(io) - (2 * self.lock_time).min(oldest_age(io) / 3));
        for writer in self.members.extract_if(.., |writer| writer.request.ticket.at <= oldest) {
            writer.answer(io, Combined::Overloaded);
        }
    }

    /// Evaluates the members anew. Those that do not suit a batch, or do not fit into this one, are members no more.
    fn evaluate(&mut self, cx: &mut Context) -> Batch {
        let mut batch = Batch::default();
        let mut writers = std::mem::take(&mut self.members).into_iter();
        while !batch.is_full(self.max_bytes)
            && let Some(mut writer) = writers.next()
        {
            match batch.add(&mut writer, &self.rows, &cx.peers.views) {
                Ok(()) => self.members.push(writer),
                Err(Unsuited) => writer.answer(&mut cx.io, Combined::Unsuited),
            }
        }
        self.queue.put_back(writers.collect());
        batch
    }

    /// The last member has to write the anchor, so those after the last that does begin the next batch.
    fn end_with_a_writer(&mut self, cx: &mut Context, batch: Batch) -> Batch {
        let kept = batch.up_to_last_writer_in(&self.contended);
        if !batch.unread.is_empty() || kept == 0 || kept == batch.len() {
            return batch;
        }
        self.queue.put_back(self.members.split_off(kept));
        self.evaluate(cx)
    }

    fn prepare(&mut self, io: &Io) -> Stage {
        if self.members.is_empty() {
            return Stage::Pausing(io.now);
        }
        self.rows.trim(|key| self.batch.has_key(key));
        let mut part = self.batch.part();
        part.writes.iter_mut().for_each(|write| write.pack_with(|_, plain| io.tuning.packing.pack(plain)));
        Stage::LookingUp(part)
    }

    fn after_locking(&mut self, cx: &mut Context, locked: Locked) -> Stage {
        self.lock_time = Duration::from_micros(locked.proposal().0.saturating_sub(locked.id().at.0));
        self.queue.note_pace(cx, cx.io.now - self.stage_began);
        self.queue.note_locked(|key| self.batch.has_key(key));
        let (mut has_news, mut newest) = (false, Timestamp::ZERO);
        for (key, found) in locked.found() {
            has_news |= self.rows.correct(key, found);
            newest = newest.max(found.map(|version| version.at).unwrap_or_default());
        }
        // A dead coordinator revokes nothing, and the managers go by the batch's age. So a write's own age is limited here, by
        // the replicas' clocks, since this node's stands still in a pause.
        let oldest = locked.proposal() - oldest_age(&cx.io);
        let may_not_run = |writer: &mut Writer| {
            let (ticket, key) = (writer.request.ticket, writer.request.ticket.key());
            self.rows.get(&key).is_some() || ticket.at <= locked.tombstone_gc_ts(&key).max(oldest)
        };
        if !cx.io.planted(Bug::CombineRevokedWrite) {
            let members = self.members.len();
            for writer in self.members.extract_if(.., may_not_run) {
                writer.answer(&mut cx.io, Combined::GivenBack);
            }
            if self.members.len() < members {
                self.refuse_ageing(&mut cx.io);
                has_news = true;
            }
        }
        let keeps_all = self.batch.set_back.is_none() && self.batch.writes_last(locked.anchor());
        if !has_news && !self.batch.lacked_a_view && self.batch.unread.is_empty() && keeps_all {
            return Stage::Committing(Commit::begin(cx, locked, self.batch.key_metas()));
        }
        let batch = self.evaluate(cx);
        if batch.unread.is_empty() {
            return self.commit_or_exchange(cx, locked, batch);
        }
        // A reader at this timestamp finds the locked versions, and need not wait for the batch itself.
        let at = Consistency::At(newest.max(locked.id().at.previous()));
        let needs = batch.unread.iter().map(|key| Need::all(KeyRange::single(key), Detail::Values));
        Stage::Reading(locked, Box::new(Reading::new(cx, at, needs, Audience::OneClient, MAX_READ_BYTES)))
    }

    fn after_reading(&mut self, cx: &mut Context, locked: Locked, is_too_large: bool) -> Stage {
        let mut batch = self.evaluate(cx);
        if is_too_large {
            let needs_a_value =
                |writer: &mut Writer| writer.keys.iter().any(|key| batch.unread.contains(key));
            self.members
                .extract_if(.., needs_a_value)
                .for_each(|it| it.answer(&mut cx.io, Combined::Unsuited));
            batch = self.evaluate(cx);
        }
        self.commit_or_exchange(cx, locked, batch)
    }

    /// `batch` has been evaluated on what the locks have found.
    fn commit_or_exchange(&mut self, cx: &mut Context, locked: Locked, mut batch: Batch) -> Stage {
        // The later members have built on the first one's result.
        if let Some(first) = batch.set_back {
            self.members.drain(first..).for_each(|writer| writer.answer(&mut cx.io, Combined::Unsuited));
            batch = self.evaluate(cx);
        }
        // They keep nobody from that range for long if they run by themselves.
        if batch.unread.is_empty() && batch.up_to_last_writer_in(&self.contended) == 0 {
            self.members.drain(..).for_each(|reader| reader.answer(&mut cx.io, Combined::Unsuited));
            batch = Batch::default();
        }
        batch = self.end_with_a_writer(cx, batch);
        let fits = batch.unread.is_empty() && batch.fits(&self.batch) && batch.writes_last(locked.anchor());
        self.batch = batch;
        if fits {
            return Stage::Committing(Commit::begin(cx, locked, self.batch.key_metas()));
        }
        locked.abort(&mut cx.io);
        cx.io.count(Event::BatchRelocked);
        self.exchanges += 1;
        if self.exchanges > MAX_EXCHANGES { self.give_back(&mut cx.io) } else { self.prepare(&cx.io) }
    }

    /// `ranges` are those of the segments that are to blame.
    fn after_failure(&mut self, cx: &mut Context, failure: LockFailure, ranges: Vec<KeyRange>) -> Stage {
        cx.io.count(Event::Aborted);
        let now = cx.io.now;
        self.queue.note_pace(cx, now - self.stage_began);
        // After a pause of this node, its round trips seem to take seconds.
        let longest = cx.io.tuning.commit_timeout / 2;
        let backoff =
            Duration::from_millis(1) + cx.io.jitter(cx.peers.detector.slow_round_trip().min(longest) / 2);
        match failure {
            LockFailure::Conflict(Some(key)) if self.contended.only_key() != Some(&key) => {
                // Outside a range, the lock may be one of hundreds that the batch of a neighbouring range holds.
                let mut outside =
                    ranges.iter().flat_map(|range| range.intersect(&CLIENT_KEYS).without(&self.contended));
                let around = outside.find(|it| it.contains(&key) && self.contended.only_key().is_none());
                self.queue.note_obstacle(
                    now,
                    around.unwrap_or_else(|| KeyRange::single(&key)),
                    backoff,
                    false,
                )
            }
            LockFailure::NoMajority => {
                ranges.into_iter().for_each(|range| self.queue.note_obstacle(now, range, longest, true))
            }
            LockFailure::NoRoom => {
                let places = self.batch.places_filling(&ranges);
                if places.is_empty() {
                    return self.give_back(&mut cx.io);
                }
                places
                    .into_iter()
                    .rev()
                    .for_each(|it| self.members.remove(it).answer(&mut cx.io, Combined::NoRoom));
                // Those who come next with the same need are then turned away together.
                for range in ranges.into_iter().filter(|range| !range.overlaps(&self.contended)) {
                    self.queue.note_obstacle(now, range.intersect(&CLIENT_KEYS), backoff, false);
                }
            }
            _ => {
                self.failures += 1;
                let added = self.failures.saturating_sub(QUICK_RETRIES).min(MAX_ADDED_MILLIS);
                return self.pause(now + backoff + Duration::from_millis(added));
            }
        }
        self.pause(now)
    }

    fn after_commit(&mut self, io: &mut Io, result: Result<Timestamp, Failure>) -> Stage {
        match result {
            Ok(at) => {
                io.clock.hear(io.now, at);
                io.count(Event::BatchCommitted);
                let results = std::mem::take(&mut self.batch).commit(at, &mut self.rows);
                assert_eq!(results.len(), self.members.len());
                for (writer, (at, result, collided_at)) in self.members.drain(..).zip(results) {
                    io.count(Event::WriteCombined);
                    let contended =
                        collided_at.map(|key| hints(&self.contended, &writer, &key)).unwrap_or_default();
                    writer.answer(io, Combined::Committed { at, result, contended });
                }
            }
            Err(Failure::Aborted) => io.count(Event::Aborted),
            // Their tickets will tell them.
            Err(Failure::Forgotten) => {
                self.members.drain(..).for_each(|it| io.reply(it.caller, Reply::NotServing))
            }
        }
        self.pause(io.now)
    }

    fn pause(&mut self, until: Instant) -> Stage {
        self.queue.put_back(std::mem::take(&mut self.members));
        Stage::Pausing(until)
    }

    fn give_back(&mut self, io: &mut Io) -> Stage {
        self.members.drain(..).for_each(|writer| writer.answer(io, Combined::GivenBack));
        Stage::Pausing(io.now)
    }
}

/// On disks that are slower than promise 5 assumes, a write must still outlast the batch before its own.
fn oldest_age(io: &Io) -> Duration {
    io.tuning.max_lateness.mul_f64(WAIT_PER_LATENESS) + io.disk.overrun_of(4)
}

/// What its coordinator should remember of a write that has met another at `key`.
fn hints(contended: &KeyRange, writer: &Writer, key: &Key) -> Vec<KeyRange> {
    let range = contended.only_key().is_none().then(|| contended.clone());
    let key = match contended.only_key() {
        _ if writer.keys.len() < WIDE => Some(key),
        shared => shared,
    };
    key.map(|key| KeyRange::single(key)).into_iter().chain(range).collect()
}

/// For how long a batch waits for a segment that only some of its members need.
fn patience(cx: &Context) -> Duration {
    cx.io.tuning.commit_timeout / 4 + 2 * (cx.peers.detector.slow_round_trip() + cx.io.disk.last_wait)
}
