//! Lets the managers of a hot segment learn a commit from each other.
//!
//! Its readers wait for every stamped writer, and the word of a distant coordinator comes a whole round trip
//! after the fact. So for such a one each manager tells the others what it has logged at ballot 0. A majority
//! of those in one view is just what the coordinator waits for.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use crate::events::Event;
use crate::identity::NodeId;
use crate::keys::KeyRange;
use crate::local::Local;
use crate::replica::TxnId;
use crate::runtime::Context;
use crate::segment::SegmentRef;

/// The oldest are dropped beyond this many, and left to their coordinators.
const MAX_TALLIES: usize = 1 << 13;

#[derive(Debug)]
enum Tally {
    Counting(SegmentRef, SmallVec<[NodeId; 5]>),
    /// The writes in this scope are applied here, which the coordinator has yet to ask about.
    Applied(KeyRange),
}

#[derive(Debug, Default)]
pub(crate) struct Learner(BTreeMap<TxnId, Tally>);

impl Learner {
    pub fn has_applied(&self, id: TxnId, scope: &KeyRange) -> bool {
        matches!(self.0.get(&id), Some(Tally::Applied(applied)) if applied.covers(scope))
    }

    /// What was applied in one view may have been dropped with it.
    pub fn on_view_change(&mut self) {
        self.0.clear();
    }
}

impl Local {
    /// `manager` has logged the coordinator's votes, as a voter in `home`'s epoch.
    pub fn on_accepted(&mut self, cx: &mut Context, manager: NodeId, home: SegmentRef, id: TxnId) {
        let Ok(holding) = self.holdings.admit(cx, &home, true) else { return };
        let (majority, tallies) = (holding.view.majority(), &mut self.manager.learner.0);
        if tallies.len() >= MAX_TALLIES {
            tallies.pop_first();
        }
        let tally = tallies.entry(id).or_insert_with(|| Tally::Counting(home.clone(), SmallVec::new()));
        let Tally::Counting(view, managers) = tally else { return };
        if *view != home || managers.contains(&manager) {
            return;
        }
        managers.push(manager);
        if managers.len() >= majority
            && let Some(votes) = self.manager.coordinators_votes(id)
            && let Some(vote) = votes.0.iter().find(|vote| vote.scope.contains(&home.key))
            && self.replica.resolve(cx, &mut self.holdings, id, &vote.scope, &votes.decision())
        {
            cx.count(Event::CommitLearned);
            self.manager.learner.0.insert(id, Tally::Applied(vote.scope.clone()));
        }
    }
}
