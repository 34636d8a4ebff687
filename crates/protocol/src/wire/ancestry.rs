//! What a view says of the views before it.
//!
//! Old disks can give one view two successors, and nothing need show it at the time. So every view
//! has a digest, and names its nearest ancestors by theirs. Its members keep the names of the others in a pedigree.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::call::Ballot;
use super::epoch::{Epoch, Line, ViewId};
use crate::types::{KeyRange, NodeId, Peer, Timestamp};

/// Views travel in many packets. A member that has missed more than these has to ask.
const ANCESTORS_NAMED: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ancestor {
    pub id: ViewId,
    /// Whether a recovery of disk format 10 ended it by giving up a majority, which may have gone on by itself.
    pub was_given_up: bool,
    pub promisers: Promisers,
}

impl Ancestor {
    /// Whether it is that view, and the members of that cannot have gone on after its end.
    pub fn accounts_for(&self, view: ViewId) -> bool {
        self.id == view && !self.was_given_up
    }
}

/// A majority of a view's seats whose promises let its successor be drawn. Each write in that view needs a vote of one of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Promisers {
    /// One bit for each arc.
    arcs: u64,
    /// With `ballot`, which is its digest, the ballot that they promised. It is zero if the view was ended by a merge.
    pub round: u32,
    pub ballot: u64,
    /// Their clocks had not passed this when they promised.
    pub made_by: Timestamp,
}

impl Promisers {
    pub fn new(arcs: impl Iterator<Item = usize>, ballot: Ballot, made_by: Timestamp) -> Self {
        Self { arcs: arcs.map(bit).sum(), round: ballot.round, ballot: ballot.digest(), made_by }
    }

    pub fn includes(&self, arc: usize) -> bool {
        self.arcs & bit(arc) != 0
    }
}

fn bit(arc: usize) -> u64 {
    1u64.checked_shl(arc as u32).unwrap_or(0)
}

/// Views of disk format 10 list these. They are read only to get past them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Obsolete(KeyRange, Epoch, Epoch, ObsoleteCause);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum ObsoleteCause {
    LostMajority(Vec<NodeId>, Timestamp),
    FoundedAnew,
    Ruling(Vec<Peer>, Timestamp),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedAncestry", into = "EncodedAncestry")]
pub(crate) struct Ancestry {
    pub line: Line,
    /// The nearest first.
    ancestors: Vec<Ancestor>,
    /// So many of the first ancestors have come since the last merge. Each of them held all the keys.
    since_merge: u8,
    /// The two views that the last merge has ended, however long ago that was.
    halves: Option<[ViewId; 2]>,
    obsolete: Vec<Obsolete>,
    /// When an operator last gave up writes to these keys. Clients may have read those, so the history has a gap up to here.
    pub given_up_at: Timestamp,
    gap_start: Timestamp,
    /// Whether the keys have lost their majority, and not only orphans. A gap from zero says so by itself.
    is_lossy: bool,
}

const LOSSY: u128 = 1 << 127;

/// The gap's start and `LOSSY` lie in the upper half of the last number, since the disk formats up to 11 have only its end there.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Ancestry")]
struct EncodedAncestry {
    line: Line,
    ancestors: Vec<Ancestor>,
    since_merge: u8,
    halves: Option<[ViewId; 2]>,
    obsolete: Vec<Obsolete>,
    gap: u128,
}

impl From<Ancestry> for EncodedAncestry {
    fn from(
        Ancestry { line, ancestors, since_merge, halves, obsolete, given_up_at, gap_start, is_lossy }: Ancestry,
    ) -> Self {
        let gap = u128::from(gap_start.0) << u64::BITS | u128::from(given_up_at.0);
        let gap = if is_lossy { gap | LOSSY } else { gap };
        Self { line, ancestors, since_merge, halves, obsolete, gap }
    }
}

impl From<EncodedAncestry> for Ancestry {
    fn from(
        EncodedAncestry { line, ancestors, since_merge, halves, obsolete, gap }: EncodedAncestry,
    ) -> Self {
        let (is_lossy, gap) = (gap & LOSSY != 0, gap & !LOSSY);
        let (gap_start, given_up_at) = (Timestamp((gap >> u64::BITS) as u64), Timestamp(gap as u64));
        Self { line, ancestors, since_merge, halves, obsolete, given_up_at, gap_start, is_lossy }
    }
}

impl Ancestry {
    /// The revisions that clients may have read with writes that were then given up.
    pub fn gap(&self) -> Range<Timestamp> {
        self.gap_start..self.given_up_at
    }

    /// The gap's end if these keys have ever lost their majority, and zero if only orphans were dropped.
    pub fn lost_at(&self) -> Timestamp {
        if self.is_lossy || self.gap_start == Timestamp::ZERO { self.given_up_at } else { Timestamp::ZERO }
    }

    /// Any write in `gap` may have been lost.
    pub fn note_loss(&mut self, gap: Range<Timestamp>) {
        self.widen_gap(gap);
        self.is_lossy = true;
    }

    pub fn inherit_gap(&mut self, other: &Self) {
        self.widen_gap(other.gap());
        self.is_lossy |= other.is_lossy;
    }

    pub fn forget_gap(&mut self) {
        (self.gap_start, self.given_up_at, self.is_lossy) = Default::default();
    }

    pub fn widen_gap(&mut self, other: Range<Timestamp>) {
        if !other.is_empty() {
            self.gap_start =
                if self.gap().is_empty() { other.start } else { self.gap_start.min(other.start) };
            self.given_up_at = self.given_up_at.max(other.end);
        }
    }

    /// Turns the ancestry that was copied from `parent` into that of its successor.
    pub fn descend(&mut self, parent: Ancestor) {
        self.obsolete.clear();
        self.ancestors.insert(0, parent);
        self.ancestors.truncate(ANCESTORS_NAMED);
        self.since_merge = self.since_merge.saturating_add(1).min(ANCESTORS_NAMED as u8);
    }

    /// Both must have descended from their halves.
    pub fn merge(&mut self, other: &Self) {
        let ours = std::mem::take(&mut self.ancestors);
        self.halves = ours.first().zip(other.ancestors.first()).map(|(left, right)| [left.id, right.id]);
        for side in [&ours, &other.ancestors].repeat(ANCESTORS_NAMED / 2) {
            let next = side.iter().find(|ancestor| !self.ancestors.contains(ancestor));
            self.ancestors.extend(next);
        }
        self.since_merge = 0;
        self.inherit_gap(other);
    }

    pub fn ancestors(&self) -> &[Ancestor] {
        &self.ancestors
    }

    /// When the view was proposed, or an earlier time.
    pub fn drawn_at(&self) -> Timestamp {
        self.ancestors.first().map_or(Timestamp::ZERO, |parent| parent.promisers.made_by)
    }

    pub fn has_parent(&self, view: ViewId) -> bool {
        let parents = if self.since_merge == 0 { 2 } else { 1 };
        self.ancestors.iter().take(parents).any(|ancestor| ancestor.id == view)
    }

    /// Whether the last merge has ended this view.
    pub fn has_merged(&self, half: ViewId) -> bool {
        self.halves.is_some_and(|halves| halves.contains(&half))
    }

    /// The views that held these keys just before, without a gap.
    pub fn since_merge(&self) -> &[Ancestor] {
        &self.ancestors[..self.ancestors.len().min(self.since_merge.into())]
    }

    /// Whether no ancestor is missing, given those that it names, and the views for which `is_known` with all of theirs.
    pub fn is_complete_with(&self, is_known: impl Fn(&Ancestor) -> bool) -> bool {
        match self.since_merge() {
            // It follows two halves, or nothing.
            [] => self.ancestors.iter().take(2).all(is_known),
            chain => chain.iter().any(is_known),
        }
    }
}
