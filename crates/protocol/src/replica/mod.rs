//! What one node does as a replica: it keeps versions, locks keys, and serves its share of reads.
//!
//! Two rules make timestamps agree with the order of conflicting transactions. A prepare is refused
//! if its reads are out of date or locked, and a write is refused at or below a read's mark.

mod fences;
mod intents;
pub(crate) mod layout;
mod prepare;
mod read;
pub(crate) mod versions;
mod watermarks;

use std::collections::BTreeSet;
use std::time::Duration;

use fences::Fences;
pub(crate) use fences::{FenceId, FenceToken};
use intents::Intents;
pub(crate) use intents::{Intent, IntentKey, Observation, Share, TxnId};
pub(crate) use prepare::Objection;
use read::Parked;
pub(crate) use read::{Moment, Page, Query, Readout, Slice};
use serde::{Deserialize, Serialize};
pub(crate) use versions::{Row, Version};
use watermarks::Watermarks;

use crate::keys::KeyRange;
use crate::runtime::{Context, SyncTicket};
use crate::segment::{Contents, Holding, Holdings};
use crate::store::{Change, Table};
use crate::time::Timestamp;

const LIMITS_KEY: &[u8] = b"limits";
/// Marks are not logged one by one. A ceiling above them all is, in steps of this size.
const CEILING_STEP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Limits {
    /// No prepare and no ballot-0 vote is taken at or below this.
    floor: Timestamp,
    /// No mark and no version lies above this.
    ceiling: Timestamp,
}

#[derive(Debug)]
pub(crate) struct Replica {
    pub intents: Intents,
    /// No write may commit at or below these.
    marks: Watermarks,
    /// For each applied version, its timestamp or the clock when it was applied, whichever is later.
    written: Watermarks,
    fences: Fences,
    parked: Vec<Parked>,
    /// Prepares above the floor that have had their one vote.
    voted: BTreeSet<(TxnId, u16)>,
    limits: Limits,
    /// The ceiling before the last raise, and the write that raised it.
    former_ceiling: (Timestamp, SyncTicket),
    /// Stands in for the marks that earlier runs set.
    pub ceiling_at_start: Timestamp,
}

impl Replica {
    pub fn load(cx: &Context) -> Self {
        let limits: Limits = cx.disk.load(Table::Meta, LIMITS_KEY).unwrap_or_default();
        Self {
            intents: Intents::load(cx),
            marks: Watermarks::default(),
            written: Watermarks::default(),
            fences: Fences::default(),
            parked: Vec::new(),
            voted: BTreeSet::new(),
            limits,
            former_ceiling: (Timestamp::ZERO, cx.disk.unsynced().unwrap_or_default()),
            ceiling_at_start: limits.ceiling,
        }
    }

    pub fn floor(&self) -> Timestamp {
        self.limits.floor
    }

    pub fn raise_floor(&mut self, cx: &mut Context, floor: Timestamp) {
        if floor > self.limits.floor {
            self.limits.floor = floor;
            self.voted = self.voted.split_off(&(TxnId { at: floor.next(), nonce: 0 }, 0));
            cx.disk.write(vec![Change::put(Table::Meta, LIMITS_KEY, &self.limits)]);
        }
    }

    /// The highest timestamp at or below which nothing in `range` is, or ever will be, prepared here.
    pub fn closed(&self, range: &KeyRange) -> Timestamp {
        let oldest = self.intents.iter().find(|intent| intent.share.scope.overlaps(range));
        oldest.map_or(Timestamp::MAX, |intent| intent.id.at.previous()).min(self.floor())
    }

    /// At least as high as every mark and version that this run has put in `range`.
    pub fn high_water(&self, range: &KeyRange) -> Timestamp {
        self.marks.highest(range).max(self.written.highest(range))
    }

    /// Takes over the marks and versions of others, known only by their high water.
    pub fn inherit_high_water(&mut self, cx: &mut Context, range: &KeyRange, high: Timestamp) {
        // Catching up with it keeps writers from being refused until the clock gets there by itself.
        cx.clock.hear(cx.now, high);
        let high = cx.timestamp();
        self.mark(cx, range, high);
        self.written.raise(cx.now, range, high);
    }

    /// Stores a committed version, unless the holding's level shows it to be here already or garbage.
    pub fn apply(&mut self, cx: &mut Context, holding: &mut Holding, row: &Row) {
        if holding.contents != Contents::Nothing && row.version.at > holding.progress.level {
            let stamp = row.version.at.max(cx.timestamp());
            self.written.raise(cx.now, &KeyRange::single(&row.key), stamp);
            self.restore(cx, holding, row);
        }
    }

    /// Stores a version that is part of a full copy.
    pub fn restore(&mut self, cx: &mut Context, holding: &mut Holding, row: &Row) {
        self.lift_ceiling(cx, row.version.at);
        versions::apply(cx, holding, row);
    }

    /// Lets go of intents in `range` without applying them.
    pub fn discard(
        &mut self,
        cx: &mut Context,
        holdings: &mut Holdings,
        range: &KeyRange,
        which: impl Fn(&Intent) -> bool,
    ) {
        let doomed = self.intents.iter().filter(|intent| intent.share.scope.overlaps(range) && which(intent));
        for id in doomed.map(|intent| intent.id).collect::<Vec<_>>() {
            let (_, deletions) = self.intents.take(id, range);
            cx.disk.write(deletions);
            self.stop_waiting_for(cx, holdings, id);
        }
    }

    /// Turns away whatever was waiting on a view that has just been sealed.
    pub fn on_view_change(&mut self, cx: &mut Context, holdings: &mut Holdings) {
        self.answer_parked(cx, holdings, |parked, holdings| {
            holdings.epoch_at(&parked.segment.key) != parked.segment.epoch
        });
        self.fences.drop_where(|fence| holdings.epoch_at(&fence.segment.key) != fence.segment.epoch);
    }

    fn mark(&mut self, cx: &mut Context, range: &KeyRange, at: Timestamp) {
        self.marks.raise(cx.now, range, at);
        self.lift_ceiling(cx, at);
    }

    /// Raises the ceiling well before it is reached, so that readers seldom wait for the disk.
    fn lift_ceiling(&mut self, cx: &mut Context, above: Timestamp) {
        if above + CEILING_STEP / 2 > self.limits.ceiling {
            let durable = self.durable_ceiling(cx);
            self.limits.ceiling = above + CEILING_STEP;
            self.former_ceiling =
                (durable, cx.disk.write(vec![Change::put(Table::Meta, LIMITS_KEY, &self.limits)]));
            cx.disk.sync_soon(cx.now);
        }
    }

    fn durable_ceiling(&self, cx: &Context) -> Timestamp {
        let (former, raise) = self.former_ceiling;
        if cx.disk.is_synced(raise) { self.limits.ceiling } else { former }
    }
}
