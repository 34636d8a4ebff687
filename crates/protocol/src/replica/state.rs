//! This node's part in one segment: what its copy is good for, and whether it may vote.
//!
//! A holding outlives its data, so that a node which has left can never be talked back into an old view.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::io::{Io, SyncTicket};
use crate::replica::stats::contention::Contention;
use crate::replica::stats::traffic::Traffic;
use crate::types::{Change, KeyRange, Ranged, ReplicaId, Sender, Table, Timestamp};
use crate::wire::{Ballot, Load, Member, SegmentRef, View, Watermarks};

pub(super) const PREFIX: &[u8] = b"segment/";
pub(super) const PREFIX_END: &[u8] = b"segment0";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Contents {
    #[default]
    Nothing,
    /// Part of a copy, which is of no use to anyone.
    Fragments,
    /// Everything that its [`Watermarks`] claims.
    Whole,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Replica {
    /// Less than the view's range if a later view is known for the rest; then it serves nothing.
    pub range: KeyRange,
    pub view: Arc<View>,
    pub contents: Contents,
    pub watermarks: Watermarks,
    /// The tenure for which this disk has caught up. It may have been rolled back since.
    pub replica_id: Option<ReplicaId>,
    /// Acceptor state for the choice of the next view.
    pub promised: Ballot,
    pub accepted: Option<(Ballot, Vec<Arc<View>>)>,

    /// Whether it caught up during this run, and no other run has held the seat since. Only then has it forgotten nothing.
    #[serde(skip)]
    pub fresh: bool,
    /// The write that made it so.
    #[serde(skip)]
    pub caught_up: SyncTicket,
    /// The newest timestamp that levelling, sweeping and forgetting still have to reach.
    #[serde(skip)]
    pub latest: Timestamp,
    /// A level that the other members have most likely reached too.
    #[serde(skip)]
    pub common_resolved_ts: Timestamp,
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

impl Replica {
    pub(super) fn empty(view: &Arc<View>) -> Self {
        Self {
            range: view.range.clone(),
            view: view.clone(),
            contents: Contents::Nothing,
            watermarks: Watermarks::default(),
            replica_id: None,
            promised: Ballot::default(),
            accepted: None,
            fresh: false,
            caught_up: SyncTicket::default(),
            latest: Timestamp::ZERO,
            common_resolved_ts: Timestamp::ZERO,
            bytes: 0,
            is_measured: false,
            lacks_room: false,
            traffic: Traffic::default(),
            contention: Contention::default(),
        }
    }

    pub(super) fn continues_into(&self, right: &Replica) -> bool {
        self.range.end.key() == Some(&right.range.start)
            && [self.contents, right.contents] == [Contents::Whole; 2]
    }

    /// Each half may take the other's floors: the join was proposed only after that had been checked.
    pub(super) fn join(&mut self, left: &Replica, right: &Replica) {
        let (ours, theirs) = (left.watermarks, right.watermarks);
        self.watermarks = Watermarks {
            resolved_ts: ours.resolved_ts.min(theirs.resolved_ts),
            history_gc_ts: ours.history_gc_ts.max(theirs.history_gc_ts),
            tombstone_gc_ts: ours.tombstone_gc_ts.max(theirs.tombstone_gc_ts),
            txn_gc_ts: ours.txn_gc_ts.max(theirs.txn_gc_ts),
        };
        self.replica_id =
            left.replica_id.zip(right.replica_id).map(|(left, right)| ReplicaId::merged(left, right));
        (self.contents, self.fresh, self.latest) =
            (Contents::Whole, left.fresh && right.fresh, left.latest.max(right.latest));
        self.traffic.expect(left.load().work + right.load().work);
    }

    /// Its tenure once it has adopted `later`. One that missed a join, and the split after it, finds its seat under a
    /// new name, or finds that it has been relieved under that name. A join waits until every member votes in both
    /// halves, so only an old copy of a disk can have missed two.
    pub(super) fn replica_id_in(&self, later: &View, me: Sender) -> Option<ReplicaId> {
        let seats = later.members.iter().map(Member::as_predecessor);
        let former = later.members.iter().flat_map(Member::predecessors).copied();
        let mut mine =
            seats.chain(former).filter(|holder| holder.peer.id == me.peer.id).map(|holder| holder.replica_id);
        self.replica_id.map(|held| mine.find(|replica_id| replica_id.is_merged_from(held)).unwrap_or(held))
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
        self.view.member(me.peer.id).is_some_and(|member| Some(member.replica_id) == self.replica_id)
    }

    /// Whether this node is sure to remember all that it has said or inherited as a member.
    pub fn is_voter(&self, me: Sender) -> bool {
        let seat = self.view.member(me.peer.id);
        self.fresh
            && seat.is_some_and(|seat| {
                seat.incarnation == me.incarnation && Some(seat.replica_id) == self.replica_id
            })
    }

    pub fn is_serving(&self, me: Sender) -> bool {
        self.is_voter(me) && self.is_intact()
    }

    /// Gives up every claim about the data.
    pub fn disown(&mut self, contents: Contents) {
        (self.contents, self.replica_id, self.fresh, self.bytes) = (contents, None, false, 0);
        self.watermarks = Watermarks { txn_gc_ts: self.watermarks.txn_gc_ts, ..Watermarks::default() };
    }

    pub fn raise_resolved_ts(&mut self, io: &mut Io, resolved_ts: Timestamp) {
        if resolved_ts > self.watermarks.resolved_ts {
            self.watermarks.resolved_ts = resolved_ts;
            self.save(io);
        }
    }

    pub fn record(&self) -> Change {
        Change::put(Table::Meta, [PREFIX, &self.range.start].concat(), self)
    }

    pub(super) fn deletion(&self) -> Change {
        Change::Delete { table: Table::Meta, key: [PREFIX, &self.range.start].concat() }
    }

    pub fn save(&self, io: &mut Io) {
        io.disk.write(vec![self.record()]);
    }
}

impl Ranged for Replica {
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
