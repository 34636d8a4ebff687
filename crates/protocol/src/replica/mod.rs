//! What one node does as a replica: it keeps versions, locks keys, and serves its share of reads.
//!
//! Timestamps agree with the order of conflicting transactions because the node's clock is a
//! Lamport clock. Reading or committing at a timestamp marks it, which is to move the clock past it,
//! and whatever is prepared afterwards proposes a later one.

mod activity;
mod company;
mod fences;
mod fetch;
pub(crate) mod history;
mod intents;
pub(crate) mod layout;
mod locks;
mod page;
mod prepare;
mod read;
mod readout;
pub(crate) mod versions;
mod voids;
mod waiters;
mod watermarks;

use std::time::Duration;

use activity::Activity;
pub(crate) use activity::Stamper;
use fences::Fences;
pub(crate) use fences::{FenceId, FenceToken};
pub(crate) use fetch::Newest;
pub(crate) use intents::{Intent, IntentKey, Intents, Observation, Share, TxnId, Write};
#[cfg(test)]
pub(crate) use page::Packer;
pub(crate) use page::Page;
pub(crate) use prepare::Prepared;
use read::Parked;
pub(crate) use read::{Moment, Query, Slice};
pub(crate) use readout::{Account, Readout};
use versions::Place;
pub(crate) use versions::{Row, Version};
use voids::Voids;
use waiters::Waiters;

use crate::config::Bug;
use crate::keys::KeyRange;
use crate::message::Reply;
use crate::runtime::{Caller, Context, SyncTicket};
use crate::segment::{Contents, Holding, Holdings};
use crate::store::{Change, Source, Table};
use crate::time::Timestamp;

const CEILING_KEY: &[u8] = b"ceiling";
/// Marks are not logged one by one. A ceiling above them all is, in steps of this size.
const CEILING_STEP: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Replica {
    pub intents: Intents,
    activity: Activity,
    /// The highest timestamp that this run has accepted as a manager, or been told that a reader cuts at.
    pub frontier: Timestamp,
    fences: Fences,
    voids: Voids,
    parked: Vec<Parked>,
    pub waiters: Waiters,
    pub ceiling: Timestamp,
    /// The ceiling before the last raise, and the write that raised it.
    former_ceiling: (Timestamp, SyncTicket),
    /// Stands in for the clock of earlier runs.
    pub ceiling_at_start: Timestamp,
}

impl Replica {
    pub fn load(cx: &mut Context) -> Self {
        let ceiling: Timestamp = cx.disk.load(Table::Meta, CEILING_KEY).unwrap_or_default();
        // The ring's time had got this far. Starting at the ceiling itself would push it on with every restart.
        cx.clock.hear(cx.now, ceiling - CEILING_STEP);
        Self {
            intents: Intents::load(cx),
            activity: Activity::default(),
            frontier: Timestamp::ZERO,
            fences: Fences::default(),
            voids: Voids::new(&cx.tuning),
            parked: Vec::new(),
            waiters: Waiters::default(),
            ceiling,
            former_ceiling: (Timestamp::ZERO, cx.disk.unsynced().unwrap_or_default()),
            ceiling_at_start: ceiling,
        }
    }

    /// No write in `range` that this replica has voted for, or will, commits at or below this
    /// without having been applied here.
    pub fn closed(&self, cx: &mut Context, range: &KeyRange) -> Timestamp {
        let oldest = self.intents.iter().find(|intent| intent.share.scope.overlaps(range));
        oldest.map_or(Timestamp::MAX, |intent| intent.id.at.previous()).min(cx.timestamp()).min(self.ceiling)
    }

    /// Nothing is known about when the range was last read or written, so it was just now.
    pub fn assume_busy(&mut self, cx: &mut Context, range: &KeyRange) {
        let now = cx.timestamp();
        self.mark(cx, now);
        self.activity.note_unknown_writes(cx.now, range, now);
    }

    /// Stores a committed version, unless the holding's level shows it to be here already or garbage.
    pub fn apply(&mut self, cx: &mut Context, holding: &mut Holding, row: &Row, source: Option<Source>) {
        if holding.contents == Contents::Whole && row.version.at > holding.progress.level {
            self.mark(cx, row.version.at);
            versions::apply(cx, holding, row, source);
            self.voids.note_stored(cx.disk.store(), &holding.range, std::slice::from_ref(row));
        }
    }

    /// Stores part of a full copy. Each key's versions come newest first, and follow `last`.
    pub fn restore(&mut self, cx: &mut Context, holding: &mut Holding, last: Option<&Row>, rows: &[Row]) {
        self.mark(cx, rows.iter().map(|row| row.version.at).max().unwrap_or_default());
        let mut batch = Vec::with_capacity(2 * rows.len());
        for (before, row) in [last].into_iter().chain(rows.iter().map(Some)).zip(rows) {
            let place = match before.filter(|before| before.key == row.key) {
                Some(later) => Place::Superseded { at: later.version.at, after: None },
                None => Place::Newest { after: None },
            };
            versions::store(cx, holding, row, None, place, &mut batch);
        }
        cx.disk.write(batch);
        self.voids.note_stored(cx.disk.store(), &holding.range, rows);
    }

    /// Deletes every version in a holding, together with the record that says so.
    pub fn clear(&mut self, cx: &mut Context, holding: &Holding) {
        let mut batch = vec![holding.record()];
        batch.extend(versions::clear(cx.disk.store(), &holding.range));
        cx.disk.write(batch);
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
            self.assume_busy(cx, range);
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

    /// From now on this replica proposes only later timestamps. The ceiling rises well before it is
    /// reached, so that readers seldom wait for the disk.
    pub fn mark(&mut self, cx: &mut Context, at: Timestamp) {
        cx.clock.hear(cx.now, at);
        if at + CEILING_STEP / 2 > self.ceiling {
            let durable = self.durable_ceiling(cx);
            self.ceiling = at + CEILING_STEP;
            self.former_ceiling =
                (durable, cx.disk.write(vec![Change::put(Table::Meta, CEILING_KEY, &self.ceiling)]));
            cx.disk.sync_soon(cx.now);
        }
    }

    /// What was stamped up to `at` is about to take effect: later stamps must lie above, later cuts not below.
    pub fn raise_frontier(&mut self, cx: &mut Context, at: Timestamp) {
        self.mark(cx, at);
        self.frontier = self.frontier.max(at);
    }

    /// A reader means to cut at `at`.
    pub fn note_cut(&mut self, cx: &mut Context, at: Timestamp) {
        if cx.planted(Bug::CutsMayRetreat) { self.mark(cx, at) } else { self.raise_frontier(cx, at) }
    }

    /// Replies once the mark at `at` would survive a restart.
    pub fn reply_marked(&self, cx: &mut Context, caller: Caller, at: Timestamp, reply: Reply) {
        if at <= self.durable_ceiling(cx) { cx.reply(caller, reply) } else { cx.reply_synced(caller, reply) }
    }

    fn durable_ceiling(&self, cx: &Context) -> Timestamp {
        let (former, raise) = self.former_ceiling;
        if cx.disk.is_synced(raise) { self.ceiling } else { former }
    }
}
