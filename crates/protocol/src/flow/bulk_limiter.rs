//! Admits bulk writes a few at a time, the oldest first, before their values have left their coordinators.
//!
//! However large a ring is, an import may aim all its writes at one segment. Each coordinator has only one of them
//! and sees no overload, so the queue is kept by the segment's members. It only paces: a write without a permit is
//! served too. A write that runs out of time comes again as a new request. It is known by its key, and keeps its place.
//!
//! Once the import has spread, a few writes at every member may still be too many for what the members share, such
//! as a disk or a link. So the limit widens only while permits come back in time, and a late one causes a pause. So does
//! one that has made this node lag. A single sample is enough for that, so bulk writes give way before the window narrows.

use std::collections::BTreeMap;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use super::window::TARGET_LAG;
use crate::io::Io;
use crate::types::{Instant, Key, RefusalReason, Timestamp};
use crate::wire::{Caller, Reply, TxnId};

/// A write that has waited this long is turned away at the next tick, so that it asks again in the current view.
pub(crate) const MAX_STAY: Duration = Duration::from_millis(500);
/// Costs and widths are in units of the smallest bulk write. No write takes up more than half of the widest limit.
const WIDEST: usize = 16;
const HIGHEST_COST: usize = 256;
/// A permit is due back within the commit timeout, plus this for each unit of its cost.
const TIME_FOR_BYTES: Duration = Duration::from_millis(15);
/// A permit that is overdue by this much may be lost, and no longer counts against the limit.
const GRACE: Duration = Duration::from_millis(400);
/// Its holder renews it while the values are on their way.
const RENEWED_FOR: Duration = Duration::from_millis(1500);
/// A renewed permit has kept other writes out all along, so a pause would soon leave the link idle.
const SLACK_IF_RENEWED: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_secs(2);
const MAX_QUEUED: usize = 1 << 14;
/// A write asks the members at random, and its client pauses between attempts.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(15);
/// Writes that have waited this long are a backlog. A shorter queue is served sooner than its segment could be spread.
const BACKLOG_AFTER: Duration = Duration::from_secs(3);

pub(crate) struct BulkWrite<'a> {
    pub id: TxnId,
    pub key: &'a Key,
    pub bytes: usize,
}

#[derive(Debug)]
struct Claim {
    caller: Caller,
    key: Key,
    cost: usize,
    /// When a waiting write is to be turned away, or when a granted permit is due back.
    until: Instant,
    renewed_at: Option<Instant>,
}

impl Claim {
    /// Whether it is less than `grace` overdue, or has been renewed lately.
    fn lasts(&self, now: Instant, grace: Duration) -> bool {
        now < self.until + grace || self.renewed_at.is_some_and(|at| now < at + RENEWED_FOR)
    }
}

#[derive(Debug)]
pub(crate) struct BulkLimiter {
    /// By when each write first came, under whichever id.
    waiting: BTreeMap<(Timestamp, TxnId), Claim>,
    deferred: BTreeMap<(Timestamp, TxnId), Claim>,
    first_came: BTreeMap<TxnId, Timestamp>,
    /// By a hash of its key: when a write that has been turned away first came, and when it last did.
    places: BTreeMap<u64, (Timestamp, Instant)>,
    last_asked: Option<Instant>,
    granted: BTreeMap<TxnId, Claim>,
    /// The limit on the total cost of the granted permits. One permit may be out however low it is.
    width: usize,
    paused_until: Option<Instant>,
    /// The longest lag since a permit last came back.
    worst_lag: Duration,
}

impl Default for BulkLimiter {
    /// There is room for two writes from the start, so that a chance meeting costs neither a further round trip.
    fn default() -> Self {
        Self {
            waiting: BTreeMap::new(),
            deferred: BTreeMap::new(),
            first_came: BTreeMap::new(),
            places: BTreeMap::new(),
            last_asked: None,
            granted: BTreeMap::new(),
            width: WIDEST / 2 + 1,
            paused_until: None,
            worst_lag: Duration::ZERO,
        }
    }
}

impl BulkLimiter {
    /// To ask for a permit that one holds renews it. A write that is deferred only waits for its time here to run out, and then asks again.
    pub fn on_permit_wanted(
        &mut self,
        io: &mut Io,
        caller: Caller,
        write: BulkWrite,
        stay: Duration,
        is_deferred: bool,
    ) {
        let BulkWrite { id, key, bytes } = write;
        let cost = (bytes / io.tuning.bulk_write_bytes.max(1)).clamp(1, HIGHEST_COST);
        self.last_asked = Some(io.now);
        if let Some(claim) = self.granted.get_mut(&id) {
            claim.renewed_at = Some(io.now);
            return io.reply(caller, Reply::Permit { is_granted: true });
        }
        self.dequeue(id);
        let came = self.places.get(&xxh3_64(key)).map_or(id.at, |&(came, _)| came.min(id.at));
        self.first_came.insert(id, came);
        // A copy, since the key may be a slice of a large packet.
        let key = Key::copy_from_slice(key);
        // A lone write is the cause of no overload, so it goes ahead rather than be refused.
        let is_last_stay = !stay.is_zero() && stay <= MAX_STAY + io.tuning.probe_interval * 5 / 4;
        let goes_ahead =
            is_last_stay && self.first_came.len() == 1 && self.places.len() <= 1 && self.granted.is_empty();
        self.paused_until.take_if(|_| goes_ahead);
        let queue = if is_deferred && !goes_ahead { &mut self.deferred } else { &mut self.waiting };
        let until = io.now + stay.min(MAX_STAY);
        queue.insert((came, id), Claim { caller, key, cost, until, renewed_at: None });
        self.issue_permits(io);
        let is_full = self.first_came.len() > MAX_QUEUED;
        if (stay.is_zero() || is_full) && self.dequeue(id).is_some() {
            if is_full {
                io.count_refusal(RefusalReason::ReplicaBulkQueue);
            }
            io.reply(caller, Reply::Permit { is_granted: false });
        }
    }

    fn dequeue(&mut self, id: TxnId) -> Option<Claim> {
        let place = (self.first_came.remove(&id)?, id);
        self.waiting.remove(&place).or_else(|| self.deferred.remove(&place))
    }

    fn turn_away(&mut self, io: &mut Io, (came, id): (Timestamp, TxnId), claim: &Claim) {
        self.first_came.remove(&id);
        if self.places.len() < 4 * MAX_QUEUED {
            self.places.insert(xxh3_64(&claim.key), (came, io.now));
        }
        io.reply(claim.caller, Reply::Permit { is_granted: false });
    }

    /// A key of each write that has been waiting for a while, in order and each only once.
    pub fn backlog(&self, io: &mut Io) -> Vec<&Key> {
        let overdue = self.waiting.iter().take_while(|((came, _), _)| *came + BACKLOG_AFTER < io.timestamp());
        let mut keys = Vec::from_iter(overdue.map(|(_, claim)| &claim.key));
        keys.sort();
        keys.dedup();
        keys
    }

    pub fn is_in_use(&self, now: Instant) -> bool {
        self.last_asked.is_some_and(|at| now - at < MAX_PAUSE)
    }

    pub fn on_permit_returned(&mut self, io: &mut Io, id: TxnId) {
        let now = io.now;
        self.dequeue(id);
        if let Some(Claim { until, renewed_at, .. }) = self.granted.remove(&id) {
            let lag = std::mem::take(&mut self.worst_lag);
            if now > until || lag > TARGET_LAG {
                let overdue = now - if renewed_at.is_some() { until + SLACK_IF_RENEWED } else { until };
                let pause = MAX_PAUSE.min((2 * overdue).max(8 * lag));
                self.paused_until = self.paused_until.max(Some(now + pause));
                self.width /= 2;
            } else {
                self.width = WIDEST.min(self.width + 1);
            }
        }
        self.issue_permits(io);
    }

    /// Forgets lost permits, and turns away the writes that have waited too long.
    pub fn tick(&mut self, io: &mut Io) {
        let now = io.now;
        self.granted.retain(|_, claim| claim.lasts(now, MAX_PAUSE));
        self.issue_permits(io);
        let queues = [&mut self.waiting, &mut self.deferred].into_iter();
        let overdue = queues.flat_map(|queue| queue.extract_if(.., |_, claim| now > claim.until));
        for (place, claim) in overdue.collect::<Vec<_>>() {
            self.turn_away(io, place, &claim);
        }
        self.places.retain(|_, (_, last_came)| now - *last_came < PLACE_KEPT_FOR);
    }

    pub fn note_lag(&mut self, lag: Duration) {
        if !self.granted.is_empty() {
            self.worst_lag = self.worst_lag.max(lag);
        }
    }

    pub fn next_due(&self) -> Instant {
        self.paused_until.unwrap_or(Instant::NEVER)
    }

    pub fn issue_permits(&mut self, io: &mut Io) {
        self.paused_until.take_if(|until| *until <= io.now);
        while !self.waiting.is_empty()
            && self.has_room(io.now)
            && let Some((place @ (_, id), claim)) = self.waiting.pop_first()
        {
            if io.now > claim.until {
                self.turn_away(io, place, &claim);
                continue;
            }
            self.first_came.remove(&id);
            self.places.remove(&xxh3_64(&claim.key));
            io.reply(claim.caller, Reply::Permit { is_granted: true });
            let until = io.now + io.tuning.commit_timeout + TIME_FOR_BYTES * claim.cost as u32;
            self.granted.insert(id, Claim { until, ..claim });
        }
    }

    fn has_room(&self, now: Instant) -> bool {
        let out = self.granted.values().filter(|claim| claim.lasts(now, GRACE));
        let taken: usize = out.map(|claim| claim.cost.min(WIDEST / 2)).sum();
        self.paused_until.is_none() && taken < self.width.max(1)
    }
}
