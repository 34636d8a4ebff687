//! What a node has done that must agree with what every other node has done.

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::types::{Incarnation, Key, KeyRange, NodeId, Timestamp};
use crate::wire;
use crate::wire::{Decision, Epoch, Prepare, Row, TxnId, View, Votes};

/// Stands for a value whose type is private to the protocol. Equal values have equal digests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint(u64);

impl Fingerprint {
    fn of(value: &impl Serialize) -> Self {
        Self(xxh3_64(&postcard::to_stdvec(value).expect("whatever is logged can be encoded")))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OpaqueTxnId(TxnId);

impl OpaqueTxnId {
    /// All that it takes if it commits `at`.
    pub fn revisions(self, at: Timestamp) -> impl Iterator<Item = Timestamp> {
        (self.0.first_revision(at).0..=at.0).step_by(wire::TICK.as_micros() as usize).map(Timestamp)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OpaqueBallot(wire::Ballot);

/// One run of one node.
pub type Run = (NodeId, Incarnation);

#[derive(Clone, Debug)]
pub enum Fact {
    /// It takes this view to have been chosen.
    AdoptedView {
        range: KeyRange,
        epoch: u64,
        members: Vec<Run>,
        view: Fingerprint,
        /// The covers that it lists, and the ranges of those that are open.
        listed_covers: Vec<Fingerprint>,
        open_covers: Vec<(KeyRange, Fingerprint)>,
    },
    /// It has met a view that seems not to be of the same line as its own, or a claim to its keys.
    MetRival {
        range: KeyRange,
        epochs: [u64; 2],
    },
    /// It has accepted a proposal for a segment's next views. No two proposers share such a ballot.
    AcceptedViews {
        ballot: OpaqueBallot,
        views: Fingerprint,
    },
    AcceptedVotes {
        transaction: OpaqueTxnId,
        ballot: OpaqueBallot,
        votes: Fingerprint,
    },
    /// If the transaction commits, it writes these keys under locks that were granted in a segment with this range.
    Locked {
        transaction: OpaqueTxnId,
        segment: KeyRange,
        keys: Vec<Key>,
    },
    /// It has acted on the outcome of a transaction. One that aborted has no timestamp.
    Decided {
        transaction: OpaqueTxnId,
        at: Option<Timestamp>,
    },
    /// It knows this write to have committed.
    Committed {
        key: Key,
        at: Timestamp,
        is_deletion: bool,
    },
    /// The same for the deletion of a whole range.
    Dropped {
        range: KeyRange,
        at: Timestamp,
    },
    /// It has finished a catch-up in this epoch, or is a founder with nothing to catch up on.
    CaughtUp {
        range: KeyRange,
        epoch: u64,
    },
    /// It has begun to vote in this epoch.
    Votes {
        run: Run,
        range: KeyRange,
        epoch: u64,
    },
    /// It now claims to have every write above `from` and up to `to`, or a later one of its key, unless a drop up to `history_gc_ts` hides it.
    Resolved {
        range: KeyRange,
        from: Timestamp,
        to: Timestamp,
        history_gc_ts: Timestamp,
    },
}

/// The facts since the last check. Nothing is kept until the first, since Cargo also turns the
/// feature on for the real nodes that a workspace's tests run.
#[derive(Default)]
pub(crate) struct FactLog(Option<Vec<Fact>>);

impl FactLog {
    pub fn adopted(&mut self, view: &View) {
        self.note(|| Fact::AdoptedView {
            range: view.range.clone(),
            epoch: view.epoch.0,
            members: view.members.iter().map(|member| (member.peer.id, member.incarnation)).collect(),
            view: Fingerprint::of(view),
            listed_covers: view.covers.listed.iter().map(Fingerprint::of).collect(),
            open_covers: view
                .covers
                .open
                .iter()
                .map(|cover| (cover.range.clone(), Fingerprint::of(cover)))
                .collect(),
        });
    }

    pub fn met_rival(&mut self, own: &View, rival: &View) {
        self.note(|| Fact::MetRival { range: own.range.clone(), epochs: [own.epoch.0, rival.epoch.0] });
    }

    pub fn accepted_views(&mut self, ballot: wire::Ballot, views: &impl Serialize) {
        self.note(|| Fact::AcceptedViews { ballot: OpaqueBallot(ballot), views: Fingerprint::of(views) });
    }

    pub fn accepted_votes(&mut self, id: TxnId, ballot: wire::Ballot, votes: &Votes) {
        self.note(|| Fact::AcceptedVotes {
            transaction: OpaqueTxnId(id),
            ballot: OpaqueBallot(ballot),
            votes: Fingerprint::of(votes),
        });
    }

    pub fn locked(&mut self, prepare: &Prepare, view: &View) {
        self.note(|| Fact::Locked {
            transaction: OpaqueTxnId(prepare.id),
            segment: view.range.clone(),
            keys: prepare.part.writes.iter().map(|write| write.key.clone()).collect(),
        });
    }

    pub fn decided(&mut self, id: TxnId, decision: &Decision) {
        let at = match decision {
            Decision::Commit { at, .. } => Some(*at),
            Decision::Abort => None,
        };
        self.note(|| Fact::Decided { transaction: OpaqueTxnId(id), at });
    }

    pub fn committed(&mut self, row: &Row) {
        let is_deletion = !row.version.is_live();
        self.note(|| Fact::Committed { key: row.key.clone(), at: row.version.at, is_deletion });
    }

    pub fn caught_up(&mut self, range: &KeyRange, epoch: Epoch) {
        self.note(|| Fact::CaughtUp { range: range.clone(), epoch: epoch.0 });
    }

    pub fn note(&mut self, fact: impl FnOnce() -> Fact) {
        if let Some(facts) = &mut self.0 {
            facts.push(fact());
        }
    }

    /// The range and the epoch of each view that has been adopted since the last check, the latest first.
    pub fn adopted_views(&self) -> impl Iterator<Item = (&KeyRange, Epoch)> {
        self.0.iter().flatten().rev().filter_map(|fact| match fact {
            Fact::AdoptedView { range, epoch, .. } => Some((range, Epoch(*epoch))),
            _ => None,
        })
    }

    pub fn is_recording(&self) -> bool {
        self.0.is_some()
    }

    pub fn switch_on(&mut self) {
        self.0.get_or_insert_default();
    }

    pub fn take(&mut self) -> Vec<Fact> {
        self.0.replace(Vec::new()).unwrap_or_default()
    }
}
