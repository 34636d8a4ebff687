//! Sums up a replica's own rows as of a timestamp that it has resolved, where all replicas must agree.

use std::ops::ControlFlow;

use super::mvcc::history;
use super::mvcc::layout::parse;
use super::mvcc::versions::scan_current;
use super::state::Replica;
use crate::io::Io;
use crate::types::digests::{Digest, KeyDigest, NoDigest};
use crate::types::{Direction, End, Key, KeyRange, Store, Timestamp, Tuning, fingerprint};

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
    if replica.is_thin() {
        Err(NoDigest::Thin)
    } else if at < replica.watermarks.history_gc_ts {
        Err(NoDigest::Collected)
    } else if at > replica.cursor() {
        replica.last_activity_ts = replica.last_activity_ts.max(at);
        Err(NoDigest::Unresolved)
    } else {
        Ok(digest_of(store, &io.tuning, &range.intersect(&replica.range), at, lists_keys))
    }
}

pub(super) fn digest_of(
    store: &dyn Store,
    tuning: &Tuning,
    range: &KeyRange,
    at: Timestamp,
    lists_keys: bool,
) -> Digest {
    let mut digest = Digest { end: range.end.clone(), hash: 0, count: 0, bytes: 0, keys: Vec::new() };
    let most_bytes = CHUNKS_PER_DIGEST * tuning.chunk_bytes;
    let (mut visited, mut visited_bytes) = (0, 0);
    scan_current(store, range, Direction::Ascending, |key, newest| {
        let is_full = digest.count as usize >= tuning.page_rows || digest.bytes as usize >= most_bytes;
        let has_gone_far = visited >= VISITED_PER_COUNTED * tuning.page_rows
            || visited_bytes >= VISITED_PER_COUNTED * most_bytes;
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
            let listed = || KeyDigest { key: Key::copy_from_slice(key), modified: version.at, hash };
            digest.keys.extend(lists_keys.then(listed));
        }
        ControlFlow::Continue(())
    });
    digest
}
