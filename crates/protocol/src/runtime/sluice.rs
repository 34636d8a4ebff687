//! Lets bulk writes in a few at a time, the oldest first, before their values have left their coordinators.
//!
//! However large a ring is, an import may aim all its writes at one group, from coordinators that have only one
//! each and see no overload. So the queue is kept by the members. It only paces: a write without a pass is served too.
//!
//! Once the import has spread, a few at every member may still be too many for what the members share, such as a disk
//! or a link. So a sluice widens only while its passes come back soon, and after a late one it rests.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Caller, Context, Shed};
use crate::message::Reply;
use crate::refusals::RefusalReason;
use crate::replica::TxnId;
use crate::time::Instant;

/// A waiter is sent away by the next beat after this, so that it asks again in the view of the day.
pub(crate) const LONGEST_STAY: Duration = Duration::from_millis(500);
/// Costs and widths count the smallest bulk writes. No write takes up more than half of this.
const WIDEST: usize = 16;
const DEAREST: usize = 256;
/// A pass is due back within a commit's patience, and this for each unit of its cost.
const TIME_FOR_BYTES: Duration = Duration::from_millis(15);
/// One that is overdue by this much may be lost, and takes up no more room.
const GRACE: Duration = Duration::from_millis(400);
const LONGEST_REST: Duration = Duration::from_secs(2);
const MOST_WAITING: usize = 1 << 14;

#[derive(Debug)]
struct Claim {
    caller: Caller,
    cost: usize,
    /// When a waiter's stay is over, or a pass is due back.
    until: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Sluice {
    waiting: BTreeMap<TxnId, Claim>,
    passing: BTreeMap<TxnId, Claim>,
    /// However narrow, it lets one pass out.
    width: usize,
    rests_until: Instant,
}

impl Sluice {
    fn has_room(&self, now: Instant, is_strained: bool) -> bool {
        let out = self.passing.values().filter(|claim| now < claim.until + GRACE);
        let taken: usize = out.map(|claim| claim.cost.min(WIDEST / 2)).sum();
        now >= self.rests_until && (taken == 0 || taken < self.width && !is_strained)
    }
}

impl Context {
    pub fn on_pass_wanted(&mut self, caller: Caller, id: TxnId, bytes: usize, stay: Duration) {
        let cost = (bytes / self.tuning.bulk_write_bytes.max(1)).clamp(1, DEAREST);
        self.sluice.passing.remove(&id);
        self.sluice.waiting.insert(id, Claim { caller, cost, until: self.now + stay.min(LONGEST_STAY) });
        self.issue_passes();
        let is_full = self.sluice.waiting.len() > MOST_WAITING;
        if (stay.is_zero() || is_full) && self.sluice.waiting.remove(&id).is_some() {
            if is_full {
                self.count_refusal(RefusalReason::ReplicaBulkQueue);
            }
            self.reply(caller, Reply::Pass { is_granted: false });
        }
    }

    pub fn on_pass_returned(&mut self, id: TxnId) {
        let Self { sluice, now, .. } = self;
        sluice.waiting.remove(&id);
        match sluice.passing.remove(&id) {
            Some(Claim { until, .. }) if *now > until => {
                sluice.width /= 2;
                sluice.rests_until = sluice.rests_until.max(*now + LONGEST_REST.min(2 * (*now - until)));
            }
            Some(_) => sluice.width = WIDEST.min(sluice.width + 1),
            None => {}
        }
        self.issue_passes();
    }

    /// Once a beat.
    pub fn tend_sluice(&mut self) {
        let now = self.now;
        self.sluice.passing.retain(|_, claim| now < claim.until + LONGEST_REST);
        self.issue_passes();
        let overdue = self.sluice.waiting.extract_if(.., |_, claim| now > claim.until);
        for (_, claim) in overdue.collect::<Vec<_>>() {
            self.reply(claim.caller, Reply::Pass { is_granted: false });
        }
    }

    fn issue_passes(&mut self) {
        while self.sluice.has_room(self.now, self.pressure.shed() > Shed(0))
            && let Some((id, claim)) = self.sluice.waiting.pop_first()
        {
            let is_granted = self.now <= claim.until;
            self.reply(claim.caller, Reply::Pass { is_granted });
            let until = self.now + self.tuning.commit_patience + TIME_FOR_BYTES * claim.cost as u32;
            if is_granted {
                self.sluice.passing.insert(id, Claim { until, ..claim });
            }
        }
    }
}
