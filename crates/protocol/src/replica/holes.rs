//! A hole is a range of keys whose versions a replica has lost to damage on its disk.
//!
//! Holes appear only at the start of a run, when no replica votes yet, and a replica with a hole does not catch up. Nobody
//! may copy a hole's keys from it. All else that it has is still good, so replicas with different holes can fill them from
//! each other. `docs/design/damage.md` has the argument.

use std::ops::ControlFlow;

use super::lost_rows::{change_by_rows, lost_keys, rebuild_indexes};
use super::mvcc::versions::deletion_of;
use super::replicas::Replicas;
use super::server::Server;
use super::state::{Contents, Replica};
use super::transfer::failed::Failed;
use crate::io::Io;
use crate::types::{Change, Direction, Key, KeyRange, Table, Timestamp, decode};
use crate::wire::{Chunk, TxnStatePage};

const PREFIX: &[u8] = b"hole/";
const PREFIX_END: &[u8] = b"hole0";

impl Replica {
    pub fn has_hole_in(&self, range: &KeyRange) -> bool {
        self.holes.iter().any(|hole| hole.overlaps(range))
    }

    /// Replaces the rows of the holes in its range.
    pub(super) fn hole_records(&self) -> Vec<Change> {
        let row_at = |key: &Key| [PREFIX, key].concat();
        let end = self.range.end.key().map_or(PREFIX_END.to_vec(), row_at);
        let former =
            Change::DeleteRange { table: Table::Meta, start: row_at(&self.range.start), end: Some(end) };
        let rows = self.holes.iter().map(|hole| Change::put(Table::Meta, row_at(&hole.start), hole));
        [former].into_iter().chain(rows).collect()
    }
}

impl Replicas {
    /// Must come before any version is read. It takes the rows that the store has lost for holes.
    pub(super) fn load_holes(&mut self, io: &mut Io) {
        let lost = io.disk.store().lost_rows();
        let mut holes = lost_keys(io.disk.store(), &lost);
        io.disk.store().scan(Table::Meta, PREFIX, Some(PREFIX_END), Direction::Ascending, &mut |_, hole| {
            holes.push(decode(hole));
            ControlFlow::Continue(())
        });
        let holes = in_order(holes);
        for hole in &holes {
            let whole = self.overlapping(hole).filter(|replica| replica.contents == Contents::Whole);
            for range in Vec::from_iter(whole.map(|replica| replica.range.clone())) {
                self.get_mut(&range.start)
                    .expect("it has just been found")
                    .holes
                    .push(hole.intersect(&range));
            }
        }
        if !lost.is_empty() {
            io.disk.write(self.iter().flat_map(Replica::hole_records).collect());
            // If an earlier start was cut short here, the change index may no longer name the holes that it found.
            delete_versions(io, &holes);
            rebuild_indexes(io, self, &lost);
        }
        io.disk.forget_lost_rows();
    }
}

/// Sorts the ranges, and joins those that overlap.
fn in_order(mut ranges: Vec<KeyRange>) -> Vec<KeyRange> {
    ranges.sort_by(|one, other| one.start.cmp(&other.start));
    ranges.dedup_by(|next, kept| kept.overlaps(next).then(|| *kept = kept.hull(next)).is_some());
    ranges
}

/// What is left of a lost key's versions would not fit together with those that come back. There may be thousands of holes,
/// so each timeline is read once for all.
fn delete_versions(io: &mut Io, holes: &[KeyRange]) {
    for table in [Table::Current, Table::Sample] {
        io.disk.write(holes.iter().map(|hole| deletion_of(table, hole)).collect());
    }
    let is_lost = |key: &Key| {
        holes[..holes.partition_point(|it| it.start <= *key)].last().is_some_and(|it| it.contains(key))
    };
    for table in [Table::History, Table::ChangeIndex, Table::Deletions] {
        change_by_rows(io, table, |row| {
            is_lost(&row.key()).then(|| Change::Delete { table, key: row.table_key.to_vec() })
        });
    }
}

/// Takes in what some sources have for some holes.
#[derive(Debug)]
pub(crate) struct Filling {
    pub holes: Vec<KeyRange>,
    /// That of the most complete source, which alone supplies the versions up to there. Any other may have a key that has
    /// since been deleted.
    pub resolved_ts: Timestamp,
    /// The key whose further versions lie below a deletion that this replica has collected.
    deleted: Option<Key>,
}

impl Filling {
    /// Gives the copy up if it is too old to be kept, since a source has `collected` deletions that it never saw.
    pub fn begin(
        io: &mut Io,
        server: &mut Server,
        key: &Key,
        holes: Vec<KeyRange>,
        (resolved_ts, collected): (Timestamp, Timestamp),
    ) -> Result<Self, Failed> {
        let replica = server.replicas.get_mut(key).ok_or(Failed)?;
        if collected > replica.cursor() {
            _ = replica.poll_wipe(io);
            return Err(Failed);
        }
        // The sources may have a later write only as an intent, which must then still be applied here.
        let cursor = replica.thin_cursor.as_mut().unwrap_or(&mut replica.watermarks.resolved_ts);
        *cursor = resolved_ts.max(replica.watermarks.tombstone_gc_ts).min(*cursor);
        replica.save(io);
        Ok(Self { holes, resolved_ts, deleted: None })
    }

    /// This replica may have applied such a write, let go of its own intent, and then lost the version.
    pub fn inherit(
        &self,
        io: &mut Io,
        server: &mut Server,
        key: &Key,
        mut page: TxnStatePage,
    ) -> Result<(), Failed> {
        page.intents.retain(|it| self.holes.iter().any(|hole| !it.part.writes_within(hole).is_empty()));
        let (txn_records, retained, txn_gc_ts) = Default::default();
        server.inherit(io, key, TxnStatePage { txn_records, retained, txn_gc_ts, ..page })
    }

    pub fn absorb(
        &mut self,
        io: &mut Io,
        server: &mut Server,
        key: &Key,
        chunk: &Chunk,
        is_most_complete: bool,
    ) -> Result<(), Failed> {
        let replica = server.replicas.get_mut(key).ok_or(Failed)?;
        let theirs = chunk.watermarks;
        if theirs.tombstone_gc_ts > replica.cursor()
            || is_most_complete && theirs.resolved_ts < self.resolved_ts
        {
            return Err(Failed);
        }
        io.clock.hear(io.now, chunk.clock);
        // What the source has collected never arrives.
        let is_thin = replica.is_thin();
        let ours = &mut replica.watermarks;
        ours.history_gc_ts = ours.history_gc_ts.max(theirs.history_gc_ts);
        if !is_thin {
            ours.tombstone_gc_ts = ours.tombstone_gc_ts.max(theirs.tombstone_gc_ts);
        }
        let collected = ours.tombstone_gc_ts.max(theirs.tombstone_gc_ts);
        replica.save(io);
        for row in &chunk.rows {
            if !row.version.is_live() && row.version.at <= collected {
                self.deleted = Some(row.key.clone());
            }
            if self.deleted.as_ref() != Some(&row.key) || row.version.at > collected {
                server.participant.store(io, replica, row, None);
            }
        }
        Ok(())
    }

    /// Each source must have given first its intents and then its versions.
    pub fn finish(&self, io: &mut Io, server: &mut Server, key: &Key) -> Result<(), Failed> {
        let replica = server.replicas.get_mut(key).ok_or(Failed)?;
        replica.holes.retain(|hole| !self.holes.contains(hole));
        io.disk.write(replica.hole_records());
        Ok(())
    }
}
