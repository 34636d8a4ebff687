//! This node's part in each segment that it holds or has held, and the one place where a request's
//! epoch is checked.
//!
//! Adopting a view is what seals the one before: from then on the old epoch gets no answer here.
//! A holding outlives its data, so that a node which has left can never be talked back into an old view.

use std::ops::ControlFlow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::contention::Contention;
use super::traffic::Traffic;
use super::{Epoch, SegmentRef, View};
use crate::config::Bug;
use crate::identity::{Sender, Tenure};
use crate::keys::{Direction, Key, KeyRange, RangeMap, Ranged};
use crate::message::Reply;
use crate::ring::Load;
use crate::runtime::{Ballot, Context, SyncTicket};
use crate::store::{Change, Table, decode};
use crate::time::Timestamp;

const PREFIX: &[u8] = b"segment/";
const PREFIX_END: &[u8] = b"segment0";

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

    /// Whether it caught up during this run, so that it cannot have been rolled back.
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
}

impl Holding {
    fn empty(view: &Arc<View>) -> Self {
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
            lacks_room: false,
            traffic: Traffic::default(),
            contention: Contention::default(),
        }
    }

    fn continues_into(&self, right: &Holding) -> bool {
        self.range.end.key() == Some(&right.range.start)
            && [self.contents, right.contents] == [Contents::Whole; 2]
    }

    /// Each half may take the other's floors: the join was proposed only after that had been checked.
    fn join(&mut self, left: &Holding, right: &Holding) {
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
        }
        self.range = range;
    }
}

#[derive(Debug, Default)]
pub(crate) struct Holdings(RangeMap<Holding>);

impl Holdings {
    pub fn load(cx: &Context) -> Self {
        let mut holdings = Self::default();
        cx.disk.store().scan(
            Table::Meta,
            PREFIX,
            Some(PREFIX_END),
            Direction::Ascending,
            &mut |_, record| {
                let mut holding: Holding = decode(record);
                if cx.planted(Bug::TrustOldDisk)
                    && let Some(arc) = holding.view.arc_of(cx.me.peer.id)
                {
                    Arc::make_mut(&mut holding.view).members[arc].incarnation = cx.me.incarnation;
                    holding.fresh = true;
                }
                holdings.0.insert(holding);
                ControlFlow::Continue(())
            },
        );
        holdings
    }

    pub fn iter(&self) -> impl Iterator<Item = &Holding> {
        self.0.iter()
    }

    /// The holdings whose views name this node, each with its arc.
    pub fn seats(&self, cx: &Context) -> impl Iterator<Item = (&Holding, usize)> + use<'_> {
        let me = cx.me.peer.id;
        self.iter().filter_map(move |holding| Some((holding, holding.view.arc_of(me)?)))
    }

    pub fn seat_at(&self, cx: &Context, key: &Key) -> Option<(&Holding, usize)> {
        self.get(key).and_then(|holding| Some((holding, holding.view.arc_of(cx.me.peer.id)?)))
    }

    pub fn load_of_seats(&self, cx: &Context) -> Load {
        self.seats(cx).map(|(seat, _)| seat.load()).sum()
    }

    pub fn overlapping<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a Holding> {
        self.0.overlapping(range)
    }

    pub fn get(&self, key: &Key) -> Option<&Holding> {
        self.0.get(key)
    }

    /// The holding whose range ends at `key`.
    pub fn below(&self, key: &Key) -> Option<&Holding> {
        self.0.below(key)
    }

    pub fn get_mut(&mut self, key: &Key) -> Option<&mut Holding> {
        self.0.get_mut(key)
    }

    pub fn epoch_at(&self, key: &Key) -> Epoch {
        self.get(key).map(|holding| holding.view.epoch).unwrap_or_default()
    }

    /// The holding that may serve a request for `segment`, or the reply that turns it away.
    pub fn admit(
        &mut self,
        cx: &Context,
        segment: &SegmentRef,
        needs_voter: bool,
    ) -> Result<&mut Holding, Reply> {
        let Some(holding) = self.0.get_mut(&segment.key) else { return Err(Reply::Behind) };
        if needs_voter && cx.planted(Bug::CountAcrossEpochs) && holding.is_serving(cx.me) {
            Ok(holding)
        } else if holding.view.epoch > segment.epoch {
            Err(Reply::Moved(holding.view.clone()))
        } else if holding.view.epoch < segment.epoch {
            Err(Reply::Behind)
        } else if needs_voter && !holding.is_serving(cx.me) {
            Err(Reply::NotServing)
        } else {
            Ok(holding)
        }
    }

    /// The first part of the view's range for which neither it nor a later view is known.
    fn unaware_of(&self, view: &View) -> Option<KeyRange> {
        let mut aware = self.overlapping(&view.range).filter(|holding| holding.view.epoch >= view.epoch);
        aware.try_fold(view.range.clone(), |rest, known| match rest.overlaps(&known.range) {
            true => rest.without(&known.range).next(),
            false => Some(rest),
        })
    }

    /// Moves on to `view`, if it is news. Returns the range of all the holdings that changed.
    pub fn adopt(&mut self, cx: &mut Context, view: &Arc<View>) -> Option<KeyRange> {
        // A member adopts even a part: the roll call that chooses the rest of a split cannot do without it.
        let is_member = view.arc_of(cx.me.peer.id).is_some();
        let range = self.unaware_of(view).filter(|range| is_member || *range == view.range)?;
        let touched = self.overlapping(&range).fold(range.clone(), |all, old| all.hull(&old.range));
        let forget =
            |old: &Holding| Change::Delete { table: Table::Meta, key: [PREFIX, &old.range.start].concat() };
        let mut batch: Vec<Change> = self.overlapping(&range).map(forget).collect();

        let pieces = self.0.carve(&range);
        let mut holding = Holding { range: range.clone(), ..Holding::empty(view) };
        match &pieces[..] {
            [old] if old.range == range => {
                holding =
                    Holding { view: view.clone(), promised: holding.promised, accepted: None, ..old.clone() };
            }
            [left, right] if left.continues_into(right) && left.range.hull(&right.range) == range => {
                holding.join(left, right);
            }
            _ if pieces.iter().any(|old| old.contents != Contents::Nothing) => {
                holding.contents = Contents::Fragments
            }
            _ => {}
        }
        if let Some(seat) = view.member(cx.me.peer.id)
            && let Some(since) = seat.origin.founded_at()
            && (seat.incarnation, holding.contents) == (cx.me.incarnation, Contents::Nothing)
        {
            // As if all that went before had been deleted and swept, so that no older copy is read or merged.
            holding.progress = Progress { level: since, horizon: since, swept: since, ..holding.progress };
            cx.clock.hear(cx.now, since);
            (holding.contents, holding.tenure, holding.fresh) = (Contents::Whole, Some(seat.tenure), true);
        }
        self.0.insert(holding);
        batch.extend(self.overlapping(&touched).map(Holding::record));
        cx.disk.write(batch);
        Some(touched)
    }
}
