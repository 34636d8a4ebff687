//! What a node and its witnesses say to each other, and what that is worth in a roll call.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::types::{Incarnation, KeyRange, NodeId, Peer, Timestamp};

/// A point in the life of one disk. The count rises from each to the next, through all the disk's runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Milestone {
    pub run: Incarnation,
    pub count: u64,
}

impl Milestone {
    /// Whether a disk has passed it that lists these `runs`, and has forgotten those up to `floor`.
    pub fn is_among<'a>(self, floor: u64, runs: impl IntoIterator<Item = &'a Milestone>) -> bool {
        self.count <= floor || runs.into_iter().any(|it| it.run == self.run && it.count >= self.count)
    }

    /// Whether a witness that has `held` is to remember this one in its place. An old copy of a disk can count as high as
    /// it likes, so it may replace another run's milestone only after it has `seen` that one.
    pub fn replaces(self, held: Milestone, seen: Option<Milestone>) -> bool {
        self.count > held.count && (self.run == held.run || Some(held) == seen)
    }
}

/// A disk's latest milestone, and the earlier ones that it may replace. Whoever passes it on need not ask that disk again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trail {
    pub latest: Milestone,
    /// The disk would take no milestone up to this count for an objection.
    pub floor: u64,
    /// The last milestone of each of its runs.
    pub runs: Vec<Milestone>,
}

impl Trail {
    /// Whether the disk would see no objection in `held`, and would then have it replaced.
    pub fn replaces(&self, held: Milestone) -> bool {
        let is_passed = held.is_among(self.floor, &self.runs);
        self.latest.replaces(held, is_passed.then_some(held))
    }
}

/// A milestone `of` a node that these witnesses have missed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingMilestone {
    pub of: Peer,
    pub trail: Trail,
    pub witnesses: Vec<Peer>,
    pub at: Timestamp,
}

/// Why a node cannot get a milestone onto a witness's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum WitnessObstacle {
    Silence,
    SlowDisk,
}

/// Whether a member's disk can be relied on to know of its view's end, if there has been one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// It is continuous, or its witnesses know of nothing later than its disk.
    Vouched,
    /// Too few of its witnesses have answered so far.
    Unconfirmed,
    /// Its disk is known to be an old copy.
    Refuted,
    /// Its witnesses know of nothing later, but its files are copies. No power cut does that.
    Copied,
    /// Enough witnesses have confirmed it, but they are so few that other nodes still get time to object.
    Provisional,
}

/// What a node tells a witness that has resigned.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ResignationAck {
    pub reliance: Reliance,
    /// The groups in which it has a seat, without their lost members.
    pub groups: BTreeSet<Vec<Peer>>,
    /// The ranges of those seats.
    pub ranges: Vec<KeyRange>,
    /// If another node has lately resigned too, the members of those groups that seem alive.
    pub must_hear: BTreeSet<NodeId>,
}

/// Which witnesses a node cannot drop, because its seats name earlier runs, and those keep the witnesses that they had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Reliance {
    None,
    /// The leaver that is told this is not among them.
    OnOthers,
    OnLeaver,
}
