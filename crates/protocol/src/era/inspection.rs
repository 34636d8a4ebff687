//! What the simulator may ask of a recovery, and no real driver does.

use std::ops::Range;

use super::plan::EraPlan;
use crate::types::loss::TornRevisions;
use crate::types::{Era, KeyRange, LossKind, NodeId, Timestamp};

/// As much of a plan as it takes to judge the answers of its era.
#[derive(Clone, Debug, Default)]
pub struct IssuedPlan {
    pub era: Era,
    /// The era that it builds on.
    pub base: Era,
    /// Set if it makes the ring's time leap.
    pub leap: Option<Timestamp>,
    /// Each with the timestamp up to which it has promised to keep every write.
    pub lossy: Vec<(KeyRange, Timestamp)>,
    /// Those of them for which the operator needs no flag.
    pub unflagged: Vec<KeyRange>,
    /// What the command is to print, and the nodes to log.
    pub torn: Option<TornRevisions>,
    pub signers: Vec<NodeId>,
    /// The gap in each segment's history, if it has one.
    pub given_up: Vec<(KeyRange, Range<Timestamp>)>,
}

impl From<&EraPlan> for IssuedPlan {
    fn from(EraPlan { summary, assignments, losses, .. }: &EraPlan) -> Self {
        let views =
            assignments.iter().map(|it| &it.view).filter(|it| it.ancestry.given_up_at > Timestamp::ZERO);
        let unflagged = losses.iter().filter(|it| it.kind == LossKind::RecentWrites && it.distrust.is_none());
        Self {
            era: summary.era,
            base: summary.former.last().copied().unwrap_or(Era::FIRST),
            leap: Some(summary.began_at).filter(|_| !losses.is_empty()),
            lossy: losses.iter().map(|loss| (loss.range.clone(), loss.kept_to)).collect(),
            unflagged: unflagged.map(|loss| loss.range.clone()).collect(),
            torn: None,
            signers: summary.signatures.iter().map(|it| it.node).collect(),
            given_up: views.map(|view| (view.range.clone(), view.ancestry.gap())).collect(),
        }
    }
}
