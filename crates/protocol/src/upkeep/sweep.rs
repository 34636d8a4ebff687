//! Deletes what nobody can need any more: old versions, tombstones, journal entries and dockets.
//!
//! A floor in the holding's [`Progress`] rises first, and the deleting follows
//! in small steps. Tombstones and dockets go only by the word of every member, since a single one
//! who lags could otherwise bring a deleted key or an aborted transaction back to life.

use std::ops::ControlFlow;

use crate::events::Event;
use crate::replica::layout::{Timeline, whole_buckets};
use crate::replica::versions::{JOURNALLED_DELETION, collect_tombstone};
use crate::runtime::Context;
use crate::segment::{Holding, Joining, Progress, Standing};
use crate::store::Table;
use crate::time::Timestamp;

const RUNS_PER_STEP: usize = 8;

/// `everyone` is the standing of each member, if all of them vote. Returns how far to forget.
pub(super) fn raise_floors(
    cx: &mut Context,
    holding: &mut Holding,
    horizon: Timestamp,
    everyone: Option<Vec<&Standing>>,
) -> Timestamp {
    let before = holding.progress;
    let raise = |floor: Timestamp, to: Timestamp| {
        if floor < holding.latest { floor.max(whole_buckets(to)) } else { floor }
    };
    let (mut swept, mut forgotten) = (before.swept, before.forgotten);
    // Segments that are about to join hold still, so that each can be checked against the other's floors.
    if let Some(everyone) = everyone.filter(|_| holding.view.joining == Joining::No) {
        swept = raise(
            swept,
            everyone.iter().map(|standing| standing.progress.level).fold(horizon, Timestamp::min),
        );
        forgotten = raise(
            forgotten,
            everyone.iter().map(|standing| standing.settled).fold(Timestamp::MAX, Timestamp::min),
        );
    }
    (holding.progress.horizon, holding.progress.swept) = (raise(before.horizon, horizon).max(swept), swept);
    if holding.progress != before {
        holding.save(cx);
    }
    forgotten
}

/// How far the deleting has got in each timeline.
#[derive(Debug, Default)]
pub(super) struct Sweeper {
    dockets: Timestamp,
    history: Timestamp,
    /// The journal says where the tombstones are, so it goes after them.
    tombstones: Timestamp,
    journal: Timestamp,
    /// The goal of the search for tombstones that is under way, and its cursor.
    search: Option<(Timestamp, Vec<u8>)>,
}

impl Sweeper {
    /// Returns whether there was anything to do.
    pub fn step(&mut self, cx: &mut Context, holding: &mut Holding) -> bool {
        let Progress { forgotten, horizon, .. } = holding.progress;
        if let Some(runs) = clear(cx, holding, Table::Dockets, &mut self.dockets, forgotten) {
            cx.events.add(Event::DecisionsForgotten, runs);
        } else if let Some(runs) = clear(cx, holding, Table::History, &mut self.history, horizon) {
            cx.events.add(Event::VersionsCollected, runs);
        } else if clear(cx, holding, Table::Journal, &mut self.journal, self.tombstones).is_none() {
            return self.collect_tombstones(cx, holding).is_some();
        }
        true
    }

    fn collect_tombstones(&mut self, cx: &mut Context, holding: &mut Holding) -> Option<()> {
        let swept = whole_buckets(holding.progress.swept);
        let (until, cursor) =
            self.search.take().or((self.tombstones < swept).then_some((swept, Vec::new())))?;
        let (mut visited, mut deleted, mut batch) = (0, Vec::new(), Vec::new());
        let journal =
            Timeline { table: Table::Journal, range: &holding.range, after: self.tombstones, until };
        let stopped_at = journal.scan(cx.disk.store(), &cursor, |row| {
            if visited == cx.tuning.chunk_rows {
                return ControlFlow::Break(());
            }
            visited += 1;
            deleted.extend((row.value == JOURNALLED_DELETION).then(|| (row.key(), row.at)));
            ControlFlow::Continue(())
        });
        match stopped_at {
            Some(cursor) => self.search = Some((until, cursor)),
            None => self.tombstones = until,
        }
        for (key, at) in deleted {
            if collect_tombstone(cx, holding, &key, at, &mut batch) {
                cx.count(Event::TombstonesCollected);
            }
        }
        cx.disk.write(batch);
        Some(())
    }
}

/// Deletes some more of a timeline up to `floor`, and says how many runs of rows. Gives nothing if it has got there.
fn clear(
    cx: &mut Context,
    holding: &Holding,
    table: Table,
    done_to: &mut Timestamp,
    floor: Timestamp,
) -> Option<u64> {
    let until = Some(whole_buckets(floor)).filter(|until| until > done_to)?;
    let timeline = Timeline { table, range: &holding.range, after: *done_to, until };
    let (ends, deletions): (Vec<_>, Vec<_>) = timeline.clear(cx.disk.store()).take(RUNS_PER_STEP).unzip();
    *done_to = ends.get(RUNS_PER_STEP - 1).copied().unwrap_or(until);
    cx.disk.write(deletions);
    Some(ends.len() as u64)
}
