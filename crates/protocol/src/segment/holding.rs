//! This node's part in one segment: what its copy is good for, and whether it may vote.
//!
//! A holding outlives its data, so that a node which has left can never be talked back into an old view.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::contention::Contention;
use super::traffic::Traffic;
use super::{Member, SegmentRef, View};
use crate::identity::{Sender, Tenure};
use crate::keys::KeyRange;
use crate::range_map::Ranged;
use crate::ring::Load;
use crate::runtime::{Ballot, Context, SyncTicket};
use crate::store::{Change, Table};
use crate::time::Timestamp;

pub(super) const PREFIX: &[u8] = b"segment/";
pub(super) const PREFIX_END: &[u8] = b"segment0";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Contents {
    #[default]
    Nothing,
    /// Part of a copy, which is of no use to anyone.
    Fragments,
    /// Everything that its [`Progress`] claims.
    Whole,
}

/// How far a copy of a segment is known to be right, and how much of its past it has let go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// It has every write that commits at or below this, or knows that write to be garbage.
    pub level: Timestamp,
    /// It cannot be read below this.
    pub horizon: Timestamp,
    /// Every member's level has passed this, so tombstones and journal entries up to it may be gone.
    pub swept: Timestamp,
    /// Transactions managed here at or below this are finished, or will never commit.
    pub forgotten: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Holding {
    /// Less than the view's range if a later view is known for the rest; then it serves nothing.
    pub range: KeyRange,
    pub view: Arc<View>,
    pub contents: Contents,
    pub progress: Progress,
    /// The tenure for which this disk has caught up. It may have been rolled back since.
    pub tenure: Option<Tenure>,
    /// Acceptor state for the choice of the next view.
    pub promised: Ballot,
    pub accepted: Option<(Ballot, Vec<Arc<View>>)>,

    /// Whether it caught up during this run, and no other run has held the seat since. Only then has it forgotten nothing.
    #[serde(skip)]
    pub fresh: bool,
    /// The write that made it so.
    #[serde(skip)]
    pub merged: SyncTicket,
    /// The newest timestamp that levelling, sweeping and forgetting still have to reach.
    #[serde(skip)]
    pub latest: Timestamp,
    /// A level that the other members have most likely reached too.
    #[serde(skip)]
    pub common_level: Timestamp,
    #[serde(skip)]
    pub bytes: u64,
    /// Whether `bytes` has been counted for this range. From then on every write keeps it up to date.
    #[serde(skip)]
    pub is_measured: bool,
    /// Some member is full, so nothing but deletes may be written.
    #[serde(skip)]
    pub lacks_room: bool,
    #[serde(skip)]
    pub traffic: Traffic,
    #[serde(skip)]
    pub contention: Contention,
}

/// What members tell each other about a segment at every probe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub segment: SegmentRef,
    pub voting: bool,
    pub complete: bool,
    pub progress: Progress,
    /// It has applied every write that it has voted for, or ever will, at or below this.
    pub closed: Timestamp,
    /// It has no open docket at or below this, and ballot 0 will open none.
    pub settled: Timestamp,
    pub latest: Timestamp,
    /// It is giving its seat away, and a split would make the copy start again.
    pub is_offering: bool,
    /// Its node holds all that the donor allows.
    pub is_full: bool,
    /// Unless something happens, its next standing is [`REST`](crate::ring::REST) beats away.
    pub is_resting: bool,
}

impl Holding {
    pub(super) fn empty(view: &Arc<View>) -> Self {
        Self {
            range: view.range.clone(),
            view: view.clone(),
            contents: Contents::Nothing,
            progress: Progress::default(),
            tenure: None,
            promised: Ballot::default(),
            accepted: None,
            fresh: false,
            merged: SyncTicket::default(),
            latest: Timestamp::ZERO,
            common_level: Timestamp::ZERO,
            bytes: 0,
            is_measured: false,
            lacks_room: false,
            traffic: Traffic::default(),
            contention: Contention::default(),
        }
    }

    pub(super) fn continues_into(&self, right: &Holding) -> bool {
        self.range.end.key() == Some(&right.range.start)
            && [self.contents, right.contents] == [Contents::Whole; 2]
    }

    /// Each half may take the other's floors: the join was proposed only after that had been checked.
    pub(super) fn join(&mut self, left: &Holding, right: &Holding) {
        let (ours, theirs) = (left.progress, right.progress);
        self.progress = Progress {
            level: ours.level.min(theirs.level),
            horizon: ours.horizon.max(theirs.horizon),
            swept: ours.swept.max(theirs.swept),
            forgotten: ours.forgotten.max(theirs.forgotten),
        };
        self.tenure = left.tenure.zip(right.tenure).map(|(left, right)| Tenure::joined(left, right));
        (self.contents, self.fresh, self.latest) =
            (Contents::Whole, left.fresh && right.fresh, left.latest.max(right.latest));
        self.traffic.expect(left.load().work + right.load().work);
    }

    /// Its tenure once it has adopted `later`. One that missed a join, and the split after it, finds its seat under a
    /// new name, or finds that it has been relieved under that name. A join waits until every member votes in both
    /// halves, so only an old copy of a disk can have missed two.
    pub(super) fn tenure_in(&self, later: &View, me: Sender) -> Option<Tenure> {
        let seats = later.members.iter().map(Member::as_predecessor);
        let former = later.members.iter().flat_map(Member::predecessors).copied();
        let mut mine =
            seats.chain(former).filter(|holder| holder.peer.id == me.peer.id).map(|holder| holder.tenure);
        self.tenure.map(|held| mine.find(|tenure| tenure.is_joined_from(held)).unwrap_or(held))
    }

    pub fn load(&self) -> Load {
        Load { bytes: self.bytes, work: self.traffic.rate() as u64 }
    }

    pub fn segment(&self) -> SegmentRef {
        SegmentRef { key: self.range.start.clone(), epoch: self.view.epoch }
    }

    pub fn is_intact(&self) -> bool {
        self.range == self.view.range
    }

    /// Whether others may copy from it. They ask for the view's whole range, so a part will not do.
    pub fn is_source(&self) -> bool {
        self.contents == Contents::Whole && self.is_intact()
    }

    /// Whether the disk has caught up with the seat that the view gives this node.
    pub fn is_complete(&self, me: Sender) -> bool {
        self.view.member(me.peer.id).is_some_and(|member| Some(member.tenure) == self.tenure)
    }

    /// Whether this node is sure to remember all that it has said or inherited as a member.
    pub fn is_voter(&self, me: Sender) -> bool {
        let seat = self.view.member(me.peer.id);
        self.fresh
            && seat.is_some_and(|seat| seat.incarnation == me.incarnation && Some(seat.tenure) == self.tenure)
    }

    pub fn is_serving(&self, me: Sender) -> bool {
        self.is_voter(me) && self.is_intact()
    }

    /// Gives up every claim about the data.
    pub fn disown(&mut self, contents: Contents) {
        (self.contents, self.tenure, self.fresh, self.bytes) = (contents, None, false, 0);
        self.progress = Progress { forgotten: self.progress.forgotten, ..Progress::default() };
    }

    pub fn raise_level(&mut self, cx: &mut Context, level: Timestamp) {
        if level > self.progress.level {
            self.progress.level = level;
            self.save(cx);
        }
    }

    pub fn record(&self) -> Change {
        Change::put(Table::Meta, [PREFIX, &self.range.start].concat(), self)
    }

    pub(super) fn deletion(&self) -> Change {
        Change::Delete { table: Table::Meta, key: [PREFIX, &self.range.start].concat() }
    }

    pub fn save(&self, cx: &mut Context) {
        cx.disk.write(vec![self.record()]);
    }
}

impl Ranged for Holding {
    fn range(&self) -> &KeyRange {
        &self.range
    }

    fn set_range(&mut self, range: KeyRange) {
        if range != self.range {
            self.traffic.narrow(&range);
            self.is_measured = false;
        }
        self.range = range;
    }
}
