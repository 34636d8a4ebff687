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
use crate::replica::TxnId;
use crate::time::Instant;

/// A waiter is sent away at the next beat after this, so that it asks again in the view of the day.
pub(crate) const LONGEST_STAY: Duration = Duration::from_millis(500);
/// A pass that has not come back by then belongs to a coordinator that is dead, or stuck elsewhere.
const PASS_LASTS: Duration = Duration::from_secs(2);
/// Costs and widths count the smallest bulk writes. No write takes up more than half of this.
const WIDEST: usize = 16;
/// A pass is late if it is out for longer than a commit's patience, and this for each unit of its cost.
const TIME_FOR_BYTES: Duration = Duration::from_millis(15);
const DEAREST: usize = 256;
const MOST_WAITING: usize = 1 << 14;

#[derive(Debug)]
struct Claim {
    caller: Caller,
    cost: usize,
    since: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Sluice {
    waiting: BTreeMap<TxnId, Claim>,
    passing: BTreeMap<TxnId, Claim>,
    /// However narrow, it lets one pass out.
    width: usize,
    rests_until: Instant,
}

impl Context {
    pub fn on_pass_wanted(&mut self, caller: Caller, id: TxnId, cost: usize, waits: bool) {
        let cost = (cost / self.tuning.bulk_write_bytes.max(1)).clamp(1, DEAREST);
        self.sluice.passing.remove(&id);
        self.sluice.waiting.insert(id, Claim { caller, cost, since: self.now });
        self.issue_passes();
        if (!waits || self.sluice.waiting.len() > MOST_WAITING) && self.sluice.waiting.remove(&id).is_some() {
            self.reply(caller, Reply::Pass { is_granted: false });
        }
    }

    pub fn on_pass_returned(&mut self, id: TxnId) {
        self.sluice.waiting.remove(&id);
        if let Some(claim) = self.sluice.passing.remove(&id) {
            let allowed = self.tuning.commit_patience + TIME_FOR_BYTES * claim.cost as u32;
            let (sluice, late_by) = (&mut self.sluice, (self.now - claim.since).saturating_sub(allowed));
            sluice.width = if late_by.is_zero() { WIDEST.min(sluice.width + 1) } else { sluice.width / 2 };
            sluice.rests_until = sluice.rests_until.max(self.now + PASS_LASTS.min(2 * late_by));
        }
        self.issue_passes();
    }

    /// Once a beat.
    pub fn tend_sluice(&mut self) {
        let now = self.now;
        if self.sluice.passing.extract_if(.., |_, claim| now - claim.since >= PASS_LASTS).count() > 0 {
            self.sluice.width /= 2;
        }
        self.issue_passes();
        let overdue = self.sluice.waiting.extract_if(.., |_, claim| now - claim.since >= LONGEST_STAY);
        for (_, claim) in overdue.collect::<Vec<_>>() {
            self.reply(claim.caller, Reply::Pass { is_granted: false });
        }
    }

    fn issue_passes(&mut self) {
        let width = if self.pressure.shed() > Shed(0) { 1 } else { self.sluice.width.max(1) };
        while self.now >= self.sluice.rests_until
            && self.sluice.passing.values().map(|claim| claim.cost.min(WIDEST / 2)).sum::<usize>() < width
            && let Some((id, claim)) = self.sluice.waiting.pop_first()
        {
            self.reply(claim.caller, Reply::Pass { is_granted: true });
            self.sluice.passing.insert(id, Claim { since: self.now, ..claim });
        }
    }
}
