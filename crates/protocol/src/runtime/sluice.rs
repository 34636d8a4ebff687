//! Lets bulk writes in a few at a time, the oldest first, before their values have left their coordinators.
//!
//! However large a ring is, an import may aim all its writes at one group, from coordinators that have only one
//! each and see no overload. So the queue is kept by the members. It only paces: a write without a pass is served too.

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
/// In the smallest bulk writes: what one member has out at once. None counts for more than half of it.
const WIDTH: usize = 16;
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
}

impl Context {
    pub fn on_pass_wanted(&mut self, caller: Caller, id: TxnId, cost: usize, waits: bool) {
        let cost = cost.min(WIDTH / 2 * self.tuning.bulk_write_bytes);
        self.sluice.passing.remove(&id);
        self.sluice.waiting.insert(id, Claim { caller, cost, since: self.now });
        self.issue_passes();
        if (!waits || self.sluice.waiting.len() > MOST_WAITING) && self.sluice.waiting.remove(&id).is_some() {
            self.reply(caller, Reply::Pass { is_granted: false });
        }
    }

    pub fn on_pass_returned(&mut self, id: TxnId) {
        self.sluice.waiting.remove(&id);
        self.sluice.passing.remove(&id);
        self.issue_passes();
    }

    /// Once a beat.
    pub fn tend_sluice(&mut self) {
        let now = self.now;
        self.sluice.passing.retain(|_, claim| now - claim.since < PASS_LASTS);
        self.issue_passes();
        let overdue = self.sluice.waiting.extract_if(.., |_, claim| now - claim.since >= LONGEST_STAY);
        for (_, claim) in overdue.collect::<Vec<_>>() {
            self.reply(claim.caller, Reply::Pass { is_granted: false });
        }
    }

    fn issue_passes(&mut self) {
        let width = if self.pressure.shed() > Shed(0) { 1 } else { WIDTH * self.tuning.bulk_write_bytes };
        while self.sluice.passing.values().map(|claim| claim.cost).sum::<usize>() < width
            && let Some((id, claim)) = self.sluice.waiting.pop_first()
        {
            self.reply(claim.caller, Reply::Pass { is_granted: true });
            self.sluice.passing.insert(id, Claim { since: self.now, ..claim });
        }
    }
}
