//! Admits bulk writes a few at a time, the oldest first, before their values have left their coordinators.
//!
//! However large a ring is, an import may aim all its writes at one segment. Each coordinator has only one of them
//! and sees no overload, so the queue is kept by the segment's members. It only paces: a write without a permit is
//! served too.
//!
//! Once the import has spread, a few writes at every member may still be too many for what the members share, such
//! as a disk or a link. So the limit widens only while permits come back in time, and a late one causes a pause. So does
//! one that has made this node lag. A single sample is enough for that, so bulk writes give way before the window narrows.

use std::collections::BTreeMap;
use std::time::Duration;

use super::window::TARGET_LAG;
use crate::io::Io;
use crate::types::{Instant, RefusalReason};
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
const MAX_PAUSE: Duration = Duration::from_secs(2);
const MAX_QUEUED: usize = 1 << 14;

#[derive(Debug)]
struct Claim {
    caller: Caller,
    cost: usize,
    /// When a waiting write is to be turned away, or when a granted permit is due back.
    until: Instant,
}

#[derive(Debug)]
pub(crate) struct BulkLimiter {
    waiting: BTreeMap<TxnId, Claim>,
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
            granted: BTreeMap::new(),
            width: WIDEST / 2 + 1,
            paused_until: None,
            worst_lag: Duration::ZERO,
        }
    }
}

impl BulkLimiter {
    pub fn on_permit_wanted(&mut self, io: &mut Io, caller: Caller, id: TxnId, bytes: usize, stay: Duration) {
        let cost = (bytes / io.tuning.bulk_write_bytes.max(1)).clamp(1, HIGHEST_COST);
        self.granted.remove(&id);
        self.waiting.insert(id, Claim { caller, cost, until: io.now + stay.min(MAX_STAY) });
        self.issue_permits(io);
        let is_full = self.waiting.len() > MAX_QUEUED;
        if (stay.is_zero() || is_full) && self.waiting.remove(&id).is_some() {
            if is_full {
                io.count_refusal(RefusalReason::ReplicaBulkQueue);
            }
            io.reply(caller, Reply::Permit { is_granted: false });
        }
    }

    pub fn on_permit_returned(&mut self, io: &mut Io, id: TxnId) {
        let now = io.now;
        self.waiting.remove(&id);
        if let Some(Claim { until, .. }) = self.granted.remove(&id) {
            let lag = std::mem::take(&mut self.worst_lag);
            if now > until || lag > TARGET_LAG {
                let pause = MAX_PAUSE.min((2 * (now - until)).max(8 * lag));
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
        self.granted.retain(|_, claim| now < claim.until + MAX_PAUSE);
        self.issue_permits(io);
        let overdue = self.waiting.extract_if(.., |_, claim| now > claim.until);
        for (_, claim) in overdue.collect::<Vec<_>>() {
            io.reply(claim.caller, Reply::Permit { is_granted: false });
        }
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
            && let Some((id, claim)) = self.waiting.pop_first()
        {
            let is_granted = io.now <= claim.until;
            io.reply(claim.caller, Reply::Permit { is_granted });
            let until = io.now + io.tuning.commit_timeout + TIME_FOR_BYTES * claim.cost as u32;
            if is_granted {
                self.granted.insert(id, Claim { until, ..claim });
            }
        }
    }

    fn has_room(&self, now: Instant) -> bool {
        let out = self.granted.values().filter(|claim| now < claim.until + GRACE);
        let taken: usize = out.map(|claim| claim.cost.min(WIDEST / 2)).sum();
        self.paused_until.is_none() && taken < self.width.max(1)
    }
}
