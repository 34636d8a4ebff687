//! Deletes what nobody can need any more: old versions, tombstones, change index entries and transaction records.
//!
//! A GC timestamp in the replica's [`Watermarks`] rises first, and the deleting follows in small steps. Tombstones
//! and transaction records go only once every member agrees, since a single one that lags could otherwise bring a
//! deleted key or an aborted transaction back to life.

use std::ops::ControlFlow;

use super::replicas::Replicas;
use super::state::{Contents, Replica};
use crate::io::Io;
use crate::replica::mvcc::layout::{Timeline, whole_buckets};
use crate::replica::mvcc::versions::{INDEXED_DELETION, collect_tombstone};
use crate::types::{Event, Key, Table, Timestamp};
use crate::wire::Watermarks;

const RUNS_PER_STEP: usize = 8;

/// How far the deleting has got in each timeline.
#[derive(Debug, Default)]
pub(crate) struct GarbageCollector {
    txn_records: Timestamp,
    history: Timestamp,
    /// The change index says where the tombstones are, so its entries go after them.
    tombstones: Timestamp,
    change_index: Timestamp,
    /// The goal of the search for tombstones that is under way, and its cursor.
    search: Option<(Timestamp, Vec<u8>)>,
}

impl GarbageCollector {
    /// Returns whether there was anything to do.
    pub fn step(&mut self, io: &mut Io, replicas: &mut Replicas, key: &Key) -> bool {
        let Some(replica) = replicas.get_mut(key).filter(|replica| replica.contents == Contents::Whole)
        else {
            return false;
        };
        let Watermarks { txn_gc_ts, history_gc_ts, .. } = replica.watermarks;
        if let Some(runs) = clear(io, replica, Table::TxnRecords, &mut self.txn_records, txn_gc_ts) {
            io.events.add(Event::DecisionsForgotten, runs);
        } else if let Some(runs) = clear(io, replica, Table::History, &mut self.history, history_gc_ts) {
            io.events.add(Event::VersionsCollected, runs);
        } else if clear(io, replica, Table::ChangeIndex, &mut self.change_index, self.tombstones).is_none() {
            return self.collect_tombstones(io, replica);
        }
        true
    }

    /// Returns whether there was anything to search.
    fn collect_tombstones(&mut self, io: &mut Io, replica: &mut Replica) -> bool {
        let tombstone_gc_ts = whole_buckets(replica.watermarks.tombstone_gc_ts);
        let (until, cursor) = match self.search.take() {
            Some(search) => search,
            None if self.tombstones < tombstone_gc_ts => (tombstone_gc_ts, Vec::new()),
            None => return false,
        };
        let mut visited = 0;
        let mut deleted = Vec::new();
        let change_index =
            Timeline { table: Table::ChangeIndex, range: &replica.range, after: self.tombstones, until };
        let stopped_at = change_index.scan(io.disk.store(), &cursor, |row| {
            if visited == io.tuning.chunk_rows {
                return ControlFlow::Break(());
            }
            visited += 1;
            if row.value == INDEXED_DELETION {
                deleted.push((row.key(), row.at));
            }
            ControlFlow::Continue(())
        });
        match stopped_at {
            Some(cursor) => self.search = Some((until, cursor)),
            None => self.tombstones = until,
        }
        let mut batch = Vec::new();
        for (key, at) in deleted {
            if collect_tombstone(io, replica, &key, at, &mut batch) {
                io.count(Event::TombstonesCollected);
            }
        }
        io.disk.write(batch);
        true
    }
}

/// Deletes some more of a timeline up to `gc_ts`. Returns how many runs of rows that was, or `None` if it was done
/// already.
fn clear(
    io: &mut Io,
    replica: &Replica,
    table: Table,
    done_to: &mut Timestamp,
    gc_ts: Timestamp,
) -> Option<u64> {
    let until = whole_buckets(gc_ts);
    if until <= *done_to {
        return None;
    }
    let timeline = Timeline { table, range: &replica.range, after: *done_to, until };
    let (ends, deletions): (Vec<_>, Vec<_>) = timeline.clear(io.disk.store()).take(RUNS_PER_STEP).unzip();
    *done_to = ends.get(RUNS_PER_STEP - 1).copied().unwrap_or(until);
    io.disk.write(deletions);
    Some(ends.len() as u64)
}
