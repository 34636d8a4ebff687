//! Deletes what nobody can need any more: old versions, tombstones, journal entries and dockets.
//!
//! A floor in the holding's [`Progress`](crate::segment::Progress) rises first, and the deleting follows
//! in small steps. Tombstones and dockets go only by the word of every member, since a single one
//! who lags could otherwise bring a deleted key or an aborted transaction back to life.

use std::ops::ControlFlow;

use crate::events::Event;
use crate::replica::Heads;
use crate::replica::layout::{Timeline, TimelineRow, whole_buckets};
use crate::replica::versions::{JournalEntry, collect_superseded, collect_tombstone};
use crate::runtime::Context;
use crate::segment::{Holding, Joining, Standing};
use crate::store::{Change, Table, decode};
use crate::time::Timestamp;

const ROWS_PER_STEP: usize = 128;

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

/// How far the deleting has got in one timeline.
#[derive(Debug, Default)]
struct Broom {
    done_to: Timestamp,
    /// The goal of the pass under way, and its cursor.
    pass: Option<(Timestamp, Vec<u8>)>,
}

impl Broom {
    /// Gives the next few rows up to `floor`, or nothing if it has got there.
    fn step(
        &mut self,
        cx: &Context,
        holding: &Holding,
        table: Table,
        floor: Timestamp,
        mut visit: impl FnMut(TimelineRow),
    ) -> Option<()> {
        let (until, cursor) = self.pass.take().or((self.done_to < floor).then_some((floor, Vec::new())))?;
        let mut visited = 0;
        let timeline = Timeline { table, range: &holding.range, after: self.done_to, until };
        let stopped_at = timeline.scan(cx.disk.store(), &cursor, |row| {
            if visited == ROWS_PER_STEP.min(cx.tuning.chunk_rows) {
                return ControlFlow::Break(());
            }
            visited += 1;
            visit(row);
            ControlFlow::Continue(())
        });
        match stopped_at {
            Some(cursor) => self.pass = Some((until, cursor)),
            None => self.done_to = until,
        }
        Some(())
    }
}

#[derive(Debug, Default)]
pub(super) struct Sweeper {
    dockets: Broom,
    journal: Broom,
    /// Runs ahead of `journal` while a member is away, so that history does not pile up.
    history: Broom,
}

impl Sweeper {
    /// Returns whether there was anything to do.
    pub fn step(&mut self, cx: &mut Context, heads: &mut Heads, holding: &mut Holding) -> bool {
        let progress = holding.progress;
        let (mut batch, mut entries) = (Vec::new(), Vec::new());
        let delete = |table, row: &TimelineRow| Change::Delete { table, key: row.place.to_vec() };
        let worked = self.dockets.step(cx, holding, Table::Dockets, progress.forgotten, |row| {
            batch.push(delete(Table::Dockets, &row))
        });
        cx.events.add(Event::DecisionsForgotten, batch.len() as u64);
        let worked = worked
            .or_else(|| {
                self.journal.step(cx, holding, Table::Journal, progress.swept, |row| {
                    batch.push(delete(Table::Journal, &row));
                    entries.push((row.key, row.at, decode(row.value)));
                })
            })
            .or_else(|| {
                self.history.done_to = self.history.done_to.max(self.journal.done_to);
                self.history.step(cx, holding, Table::Journal, progress.horizon, |row| {
                    // Tombstones have to wait for the journal's own broom.
                    entries.push((
                        row.key,
                        row.at,
                        decode::<JournalEntry>(row.value).min(JournalEntry::Changed),
                    ))
                })
            });
        for (key, at, entry) in entries {
            if entry != JournalEntry::Created && collect_superseded(cx.disk.store(), &key, at, &mut batch) {
                cx.count(Event::VersionsCollected);
            }
            if entry == JournalEntry::Deleted && collect_tombstone(cx, heads, holding, &key, at, &mut batch) {
                cx.count(Event::TombstonesCollected);
            }
        }
        cx.disk.write(batch);
        worked.is_some()
    }
}
