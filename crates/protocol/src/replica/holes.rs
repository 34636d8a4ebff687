//! A hole is a range of keys whose versions a replica has lost to damage on its disk.
//!
//! Holes appear only at the start of a run, when no replica votes yet, and a replica with a hole does not catch up. Nobody
//! may copy a hole's keys from it. All else that it has is still good, so replicas with different holes can fill them from
//! each other. `docs/design/damage.md` has the argument.

use std::ops::ControlFlow;

use super::lost_rows::{change_by_rows, holes_of, rebuild_indexes};
use super::mvcc::versions::{deletion_of, exact};
use super::replicas::Replicas;
use super::server::Server;
use super::state::{Contents, Hole, Replica, holes_within};
use super::transfer::failed::Failed;
use crate::io::Io;
use crate::types::{Change, Direction, Key, KeyRange, RangeMap, Table, Timestamp, decode};
use crate::wire::{Chunk, TxnStatePage};

const PREFIX: &[u8] = b"hole/";
const PREFIX_END: &[u8] = b"hole0";

impl Replica {
    pub fn has_hole_in(&self, range: &KeyRange) -> bool {
        self.holes.iter().any(|hole| hole.keys.overlaps(range))
    }

    /// The keys whose newest versions it has lost.
    pub fn lost_keys(&self) -> impl Iterator<Item = &KeyRange> {
        self.holes.iter().filter(|hole| !hole.is_in_history()).map(|hole| &hole.keys)
    }

    /// Replaces the rows of the holes in its range.
    pub(super) fn hole_records(&self) -> Vec<Change> {
        let row_at = |key: &Key| [PREFIX, key].concat();
        let end = self.range.end.key().map_or(PREFIX_END.to_vec(), row_at);
        let former =
            Change::DeleteRange { table: Table::Meta, start: row_at(&self.range.start), end: Some(end) };
        let rows = self.holes.iter().map(|hole| Change::put(Table::Meta, row_at(&hole.keys.start), hole));
        [former].into_iter().chain(rows).collect()
    }
}

impl Replicas {
    /// Must come before any version is read. It takes the rows that the store has lost for holes.
    pub(super) fn load_holes(&mut self, io: &mut Io) {
        let lost = io.disk.store().lost_rows();
        rebuild_indexes(io, self, &lost);
        let mut holes = holes_of(io.disk.store(), &lost);
        io.disk.store().scan(Table::Meta, PREFIX, Some(PREFIX_END), Direction::Ascending, &mut |_, hole| {
            holes.push(decode(hole));
            ControlFlow::Continue(())
        });
        let holes = apart(holes);
        let whole = self.iter().filter(|replica| replica.contents == Contents::Whole);
        for range in Vec::from_iter(whole.map(|replica| replica.range.clone())) {
            let replica = self.get_mut(&range.start).expect("it has just been found");
            replica.holes = holes_within(holes.overlapping(&range), &range);
            replica.holes.retain(|hole| hole.until > replica.watermarks.history_gc_ts);
        }
        if !lost.is_empty() {
            io.disk.write(self.iter().flat_map(Replica::hole_records).collect());
            // If an earlier start was cut short here, the change index may no longer name the holes that it found.
            delete_versions(io, &holes);
        }
        io.disk.forget_lost_rows();
    }

    /// Closes some holes in the history by taking their versions for collected. Returns whether there were any.
    pub fn give_up_history(&mut self, io: &mut Io, key: &Key, is_chosen: impl Fn(&Hole) -> bool) -> bool {
        let Some(replica) = self.get_mut(key) else { return false };
        let closed = replica.holes.extract_if(.., |hole| hole.is_in_history() && is_chosen(hole));
        let Some(until) = closed.map(|hole| hole.until).max() else { return false };
        replica.watermarks.history_gc_ts = replica.watermarks.history_gc_ts.max(until);
        io.disk.write([replica.record()].into_iter().chain(replica.hole_records()).collect());
        true
    }
}

/// Where holes overlap, the one that has lost more counts.
fn apart(mut holes: Vec<Hole>) -> RangeMap<Hole> {
    holes.sort_by_key(|hole| hole.until);
    let mut apart = RangeMap::default();
    for hole in holes.into_iter().filter(|hole| !hole.keys.is_empty()) {
        apart.carve(&hole.keys);
        apart.insert(hole);
    }
    apart
}

/// A key's versions are a chain from the newest back. Those behind a lost one cannot be read, and would not fit together with
/// those that come back. There may be thousands of holes, so each timeline is read once for all.
fn delete_versions(io: &mut Io, holes: &RangeMap<Hole>) {
    for table in [Table::Current, Table::Sample] {
        let lost_keys = holes.iter().filter(|hole| !hole.is_in_history());
        io.disk.write(lost_keys.map(|hole| deletion_of(table, &hole.keys)).collect());
    }
    for table in [Table::History, Table::ChangeIndex, Table::Deletions] {
        change_by_rows(io, table, |store, row| {
            let is_in_hole = holes.get(&row.key()).is_some_and(|hole| row.at <= hole.until);
            let is_lost =
                is_in_hole && (table == Table::History || exact(store, row.key(), row.at).is_none());
            is_lost.then(|| Change::Delete { table, key: row.table_key.to_vec() })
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
    /// Whether that source may lack some of the lost versions.
    pub needs_intents: bool,
    /// The key whose further versions lie below a deletion that this replica has collected.
    deleted: Option<Key>,
}

impl Filling {
    /// Gives the copy up if it is too old to be kept, since a source has `collected` deletions that it never saw.
    pub fn begin(
        io: &mut Io,
        server: &mut Server,
        key: &Key,
        holes: Vec<Hole>,
        (resolved_ts, collected): (Timestamp, Timestamp),
    ) -> Result<Self, Failed> {
        let replica = server.replicas.get_mut(key).ok_or(Failed)?;
        if collected > replica.cursor() {
            _ = replica.poll_wipe(io);
            return Err(Failed);
        }
        let needs_intents = holes.iter().any(|hole| hole.until > resolved_ts);
        if needs_intents {
            // The sources may have a later write only as an intent, which must then still be applied here.
            let cursor = replica.thin_cursor.as_mut().unwrap_or(&mut replica.watermarks.resolved_ts);
            *cursor = resolved_ts.max(replica.watermarks.tombstone_gc_ts).min(*cursor);
            replica.save(io);
        }
        let holes = holes.into_iter().map(|hole| hole.keys).collect();
        Ok(Self { holes, resolved_ts, needs_intents, deleted: None })
    }

    /// This replica may have applied such a write, let go of its own intent, and then lost the version.
    pub fn inherit(
        &self,
        io: &mut Io,
        server: &mut Server,
        key: &Key,
        mut page: TxnStatePage,
    ) -> Result<(), Failed> {
        page.intents.retain(|(it, _)| self.holes.iter().any(|hole| it.part.changed_key_in(hole).is_some()));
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
        if is_most_complete {
            replica.repair_round = replica.repair_round.min(chunk.repair_round);
        }
        replica.save(io);
        for tombstone in &chunk.range_tombstones {
            server.participant.store_tombstone(io, replica, tombstone);
        }
        for row in &chunk.file.rows().ok_or(Failed)? {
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
        replica.holes.retain(|hole| !self.holes.contains(&hole.keys));
        io.disk.write(replica.hole_records());
        Ok(())
    }
}
