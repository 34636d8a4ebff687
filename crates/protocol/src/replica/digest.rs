//! Sums up a replica's own rows as of a timestamp that it has resolved, where all replicas must agree. Where they do not,
//! an operator can have them exchange those rows.
//!
//! No pull by the change index brings such a row. So a replica notes the last *round* of repair in which all its keys were
//! compared, and a copy with an earlier round goes through its source's keys before it votes.

use std::ops::ControlFlow;

use super::mvcc::history;
use super::mvcc::layout::parse;
use super::mvcc::versions::scan_current;
use super::participant::Participant;
use super::state::Replica;
use crate::io::{Allowance, Io};
use crate::types::digests::{Digest, KeyDigest, NoDigest};
use crate::types::{Direction, End, Key, KeyRange, Space, Store, Timestamp, Tuning, Value, fingerprint};
use crate::wire::{Caller, Reply, Row};

const CHUNKS_PER_DIGEST: usize = 4;
/// Replicas differ in their tombstones and in the newest keys. A digest seldom ends for those, so most end at the same key.
const VISITED_PER_COUNTED: usize = 4;

pub(super) fn on_digest(
    io: &Io,
    store: &dyn Store,
    replica: &mut Replica,
    range: &KeyRange,
    at: Timestamp,
    lists_keys: bool,
) -> Result<Digest, NoDigest> {
    has_all_of(replica, at)?;
    Ok(digest_of(store, &io.tuning, &range.intersect(&replica.range), at, lists_keys))
}

impl Participant {
    pub(super) fn on_digested_rows(
        &self,
        io: &mut Io,
        replica: &mut Replica,
        caller: Caller,
        range: &KeyRange,
        at: Timestamp,
    ) {
        let mut rows = Vec::new();
        if has_all_of(replica, at).is_ok() {
            let store = self.range_tombstones.mask(io.disk.store(), at);
            walk(&store, &io.tuning, &range.intersect(&replica.range), at, |key, record, _| {
                let (version, value) = parse(record);
                rows.push(Row {
                    key: Key::copy_from_slice(key),
                    version,
                    value: Value::copy_from_slice(value),
                });
            });
        }
        io.reply(caller, Reply::DigestedRows(rows));
    }

    /// No later write or deletion is undone. While `at` can be read, this replica has collected no tombstone above it, and
    /// versions can be stored in any order.
    pub(super) fn on_repair(
        &mut self,
        io: &mut Io,
        replica: &mut Replica,
        caller: Caller,
        rows: &[Row],
        at: Timestamp,
    ) {
        if has_all_of(replica, at).is_ok() && io.disk.space() < Space::Scarce {
            let range = replica.range.clone();
            for row in rows.iter().filter(|row| range.contains(&row.key)) {
                self.store(io, replica, row, None);
            }
        }
        io.reply_synced(caller, Reply::Synced);
    }
}

impl Replica {
    /// Notes that it agrees with a majority on `keys`. Returns false if the round has passed earlier keys without it.
    pub(super) fn note_compared(&mut self, io: &mut Io, round: Timestamp, keys: KeyRange) -> bool {
        match self.compared.as_deref_mut() {
            _ if self.repair_round >= round => return true,
            Some((own, compared)) if *own == round && End::Before(keys.start.clone()) <= compared.end => {
                *compared = compared.hull(&keys);
            }
            _ if keys.start <= self.range.start => self.compared = Some(Box::new((round, keys))),
            _ => return false,
        }
        if self.end_repair_round() {
            self.save(io);
        }
        true
    }

    /// Returns whether all its keys have just been compared.
    pub(super) fn end_repair_round(&mut self) -> bool {
        let ended = self.compared.take_if(|it| self.range.end <= it.1.end);
        ended.map(|it| self.repair_round = self.repair_round.max(it.0)).is_some()
    }
}

fn has_all_of(replica: &mut Replica, at: Timestamp) -> Result<(), NoDigest> {
    if replica.is_thin() {
        Err(NoDigest::Thin)
    } else if at < replica.watermarks.history_gc_ts {
        Err(NoDigest::Collected)
    } else if at > replica.cursor() {
        replica.last_activity_ts = replica.last_activity_ts.max(at);
        Err(NoDigest::Unresolved)
    } else {
        Ok(())
    }
}

pub(super) fn digest_of(
    store: &dyn Store,
    tuning: &Tuning,
    range: &KeyRange,
    at: Timestamp,
    lists_keys: bool,
) -> Digest {
    let mut keys = Vec::new();
    let digest = walk(store, tuning, range, at, |key, record, hash| {
        let listed = || KeyDigest { key: Key::copy_from_slice(key), modified: parse(record).0.at, hash };
        keys.extend(lists_keys.then(listed));
    });
    Digest { keys, ..digest }
}

/// Visits the key, the record and the hash of each row that the digest counts.
fn walk(
    store: &dyn Store,
    tuning: &Tuning,
    range: &KeyRange,
    at: Timestamp,
    mut visit: impl FnMut(&[u8], &[u8], u64),
) -> Digest {
    let mut digest = Digest { end: range.end.clone(), hash: 0, count: 0, bytes: 0, keys: Vec::new() };
    let most_bytes = CHUNKS_PER_DIGEST * tuning.chunk_bytes;
    let (mut visited, mut visited_bytes) = (0, 0);
    let allowance = Allowance::from_now(store, tuning);
    scan_current(store, range, Direction::Ascending, |key, newest| {
        let is_full = digest.count as usize >= tuning.page_rows || digest.bytes as usize >= most_bytes;
        let has_gone_far = visited >= VISITED_PER_COUNTED * tuning.page_rows
            || visited_bytes >= VISITED_PER_COUNTED * most_bytes
            || allowance.is_used_up();
        let modified = parse(newest).0.at;
        let older = (modified > at).then(|| history::as_of(store, key, modified, at));
        let record = older.as_ref().map_or(Some(newest), Option::as_deref).filter(|it| parse(it).0.is_live());
        if has_gone_far || is_full && record.is_some() {
            digest.end = End::Before(Key::copy_from_slice(key));
            return ControlFlow::Break(());
        }
        visited += 1;
        visited_bytes += key.len() + newest.len();
        if let Some(record) = record {
            let hash = u64::from_le_bytes(fingerprint([key, record].map(fingerprint::<16>).as_flattened()));
            digest.hash = digest.hash.wrapping_add(hash);
            digest.count += 1;
            let (version, value) = parse(record);
            digest.bytes += (key.len() + version.length_of(value)) as u64;
            visit(key, record, hash);
        }
        ControlFlow::Continue(())
    });
    digest
}
