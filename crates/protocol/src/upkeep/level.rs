//! Brings a voter level with its group in the background, and so proves how far it is complete.
//!
//! Every commit was prepared at a majority. If each of a majority has applied all that it has voted
//! for up to some timestamp, and will only propose later ones, they have every such write between them.

use std::task::{Poll, ready};
use std::time::Duration;

use super::intake::{Failed, Intake};
use super::pull::Pull;
use crate::identity::Sender;
use crate::replica::layout::whole_buckets;
use crate::replica::{Replica, TxnId};
use crate::runtime::Context;
use crate::segment::{Holding, Standing};
use crate::time::Timestamp;

/// A resting segment has few writes, and levelling after each would take as many packets as its commit.
const LEAST_GAIN_AT_REST: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct Levelling {
    pulls: Vec<Pull>,
    level: Timestamp,
    /// If one of these committed, a majority has applied it, and the pulls will bring its writes.
    expired: Vec<TxnId>,
}

impl Levelling {
    /// `others` are the other voters that seem alive. Gives nothing if there is nothing to gain.
    pub fn begin(
        cx: &mut Context,
        holding: &Holding,
        replica: &Replica,
        mut others: Vec<(Sender, &Standing)>,
        is_resting: bool,
    ) -> Option<Self> {
        others.sort_by_key(|(_, standing)| std::cmp::Reverse(standing.closed));
        let sources = others.get(..holding.view.majority() - 1)?;
        let closed = sources
            .iter()
            .map(|(_, standing)| standing.closed)
            .fold(replica.closed(cx, &holding.range), Timestamp::min);
        let level = whole_buckets(closed);
        let expired = replica
            .intents
            .iter()
            .filter(|intent| intent.expired && intent.share.scope.overlaps(&holding.range));
        let expired: Vec<TxnId> = expired.map(|intent| intent.id).collect();
        let least_gain = if is_resting { LEAST_GAIN_AT_REST } else { Duration::ZERO };
        let is_behind = holding.progress.level < (level - least_gain).min(holding.latest);
        let until = if expired.is_empty() { level } else { Timestamp::MAX };
        let pulls = sources.iter().map(|&(source, _)| Pull::recent(source, until)).collect();
        (is_behind || !expired.is_empty()).then_some(Self { pulls, level, expired })
    }

    pub fn advance(&mut self, cx: &mut Context, intake: &mut Intake) -> Poll<Result<(), Failed>> {
        while let Some(pull) = self.pulls.last_mut() {
            ready!(pull.advance(cx, intake))?;
            self.pulls.pop();
        }
        let Intake { local, key, .. } = intake;
        let holding = local.holdings.get_mut(key).ok_or(Failed)?;
        holding.raise_level(cx, self.level);
        let range = holding.range.clone();
        local.replica.discard(cx, &mut local.holdings, &range, |intent| self.expired.contains(&intent.id));

        Poll::Ready(Ok(()))
    }
}
