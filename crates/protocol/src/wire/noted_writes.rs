//! Describes a commit's writes without their keys and values, so that a recovery can find those in the intents of an aborted attempt.
//!
//! A member that was cut off between two attempts has only such an intent. It is known by its contents and not by its id, since any
//! number of attempts may have come first, and other nodes may have made them.

use std::iter::repeat_n;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::range_write::RangeWrite;
use super::row::Row;
use super::txn::{Decision, Inherited, TxnPart, Write};
use crate::types::bulk_file::BulkFile;
use crate::types::reserved::TICKETS;
use crate::types::store::encode;
use crate::types::{KeyRange, Timestamp, fingerprint};

/// Beyond so many writes, several share a fingerprint.
const MOST_BLOCKS: usize = 1024;
const MOST_BYTES_OF_ROWS: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NotedWrites {
    /// The mean number of writes in a block.
    block_size: NonZeroU32,
    /// From the first written key of each part to its last, and what it loads from a file.
    spans: Vec<KeyRange>,
    /// In the order of their fingerprints, with what dates each write, run-length encoded. A file's block dates nothing.
    blocks: Vec<(u64, Vec<(Dating, usize)>)>,
    drops: Vec<KeyRange>,
    /// The versions themselves, if the commit is small and has been held up. Its survivors may have heard of the abort and no more.
    pub rows: Vec<Row>,
}

/// A write's `ticks_early`, and what it inherits.
type Dating = (u16, Option<Inherited>);

impl NotedWrites {
    /// There are none unless it writes several parts, since nothing else can be torn.
    pub fn of<'a>(
        parts: impl Iterator<Item = &'a TxnPart> + Clone,
        decision: &Decision,
        was_held_up: bool,
    ) -> Option<Self> {
        parts.clone().filter(|part| span_of(part).is_some() || !part.ranges.is_empty()).nth(1)?;
        let count: usize = parts.clone().map(|part| part.writes.len()).sum();
        let block_size = NonZeroU32::MIN.saturating_add((count / MOST_BLOCKS) as u32);
        let mut noted =
            Self { block_size, spans: Vec::new(), blocks: Vec::new(), drops: Vec::new(), rows: Vec::new() };
        let has_rows = was_held_up
            && parts.clone().map(|it| Write::weigh(&it.writes)).sum::<usize>() <= MOST_BYTES_OF_ROWS;
        noted
            .blocks
            .extend(parts.clone().find_map(TxnPart::file).map(|it| (fingerprint_of_file(it), Vec::new())));
        for part in parts {
            noted.spans.extend(span_of(part));
            for RangeWrite { range, file, .. } in &part.ranges {
                if file.is_some() { &mut noted.spans } else { &mut noted.drops }.push(range.clone());
            }
            let writes = without_tickets(&part.writes);
            if has_rows {
                noted.rows.extend(decision.rows(&writes));
            }
            let mut versions = decision.rows(&writes).map(|row| row.version);
            for block in blocks_of(&writes, block_size) {
                let datings = Vec::from_iter(block.iter().zip(&mut versions).map(|(write, it)| {
                    (write.ticks_early, (it.generation > 1).then_some((it.created, it.generation)))
                }));
                let runs = datings.chunk_by(PartialEq::eq).map(|run| (run[0], run.len()));
                noted.blocks.push((fingerprint_of(block), runs.collect()));
            }
        }
        noted.blocks.sort_unstable();
        Some(noted)
    }

    /// It has written nothing outside of these.
    pub fn ranges(&self) -> impl Iterator<Item = &KeyRange> {
        self.spans.iter().chain(&self.drops)
    }

    pub fn drops(&self) -> &[KeyRange] {
        &self.drops
    }

    pub fn has_loaded(&self, file: &BulkFile) -> bool {
        self.blocks_with(fingerprint_of_file(file)).next().is_some()
    }

    /// The versions that the commit has made in `range` of one attempt's writes. The `parts` are in key order.
    pub fn rows_of(&self, parts: &[&TxnPart], range: &KeyRange, at: Timestamp) -> Vec<Row> {
        let (decision, mut rows) = (Decision::Commit { at, key_metas: Vec::new() }, Vec::new());
        // Splits and merges may have divided the two attempts differently, and blocks end where the commit's parts do.
        for span in self.spans.iter().filter(|it| it.overlaps(range)) {
            let writes = without_tickets(parts.iter().flat_map(|part| part.writes_within(span)));
            for block in blocks_of(&writes, self.block_size) {
                for runs in self.blocks_with(fingerprint_of(block)) {
                    let datings = runs.iter().flat_map(|&(dating, count)| repeat_n(dating, count));
                    for (write, (ticks_early, inherited)) in block.iter().zip(datings) {
                        rows.extend(decision.rows(&[Write { ticks_early, inherited, ..write.clone() }]));
                    }
                }
            }
        }
        rows.retain(|row| range.contains(&row.key));
        rows
    }

    /// A batch may have the same write several times.
    fn blocks_with(&self, fingerprint: u64) -> impl Iterator<Item = &[(Dating, usize)]> {
        let from = &self.blocks[self.blocks.partition_point(|it| it.0 < fingerprint)..];
        from.iter().take_while(move |it| it.0 == fingerprint).map(|it| &it.1[..])
    }
}

fn span_of(part: &TxnPart) -> Option<KeyRange> {
    let mut keys = part.writes.iter().map(|write| &write.key).filter(|key| !key.starts_with(TICKETS));
    let first = keys.next()?;
    Some(KeyRange::single(first).hull(&KeyRange::single(keys.next_back().unwrap_or(first))))
}

/// Each forwarding of a write has another ticket.
fn without_tickets<'a>(writes: impl IntoIterator<Item = &'a Write>) -> Vec<Write> {
    writes.into_iter().filter(|write| !write.key.starts_with(TICKETS)).cloned().collect()
}

/// The keys decide where blocks begin, so that a piece of a part has mostly the same blocks as the whole.
fn blocks_of(writes: &[Write], size: NonZeroU32) -> impl Iterator<Item = &[Write]> {
    writes.chunk_by(move |_, next| !xxh3_64(&next.key).is_multiple_of(size.get().into()))
}

fn fingerprint_of(block: &[Write]) -> u64 {
    let contents = block.iter().map(|it| (&it.key, it.lease, it.is_packed, &it.value));
    u64::from_le_bytes(fingerprint(&encode(&Vec::from_iter(contents))))
}

fn fingerprint_of_file(file: &BulkFile) -> u64 {
    u64::from_le_bytes(fingerprint(file.bytes()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::types::{Key, LeaseId};
    use crate::wire::{KeyMeta, Ticket};

    const AT: Timestamp = Timestamp(1 << 30);

    fn put(key: &str, value: &'static str) -> Write {
        Write::new(key.to_owned().into(), LeaseId::NONE, Some(value.into()))
    }

    /// The keys of the `intent` that are given a row, which must be one that the `committed` parts have made.
    fn found(committed: &[&[Write]], intent: &[&[Write]]) -> Vec<Key> {
        let part = |writes: &&[Write]| TxnPart::whole(Vec::new(), writes.to_vec());
        let writes = committed.concat();
        let key_meta = |it: &Write| KeyMeta { key: it.key.clone(), created: Timestamp(1), generation: 7 };
        let decision =
            Decision::Commit { at: AT, key_metas: writes.iter().step_by(3).map(key_meta).collect() };
        let parts = Vec::from_iter(committed.iter().map(part).chain([part(&&[put("z", "")][..])]));
        let noted = NotedWrites::of(parts.iter(), &decision, false).unwrap();
        assert!(noted.blocks.len() <= MOST_BLOCKS * 5 / 4);
        let intent = Vec::from_iter(intent.iter().map(part));
        let rows = noted.rows_of(&Vec::from_iter(&intent), &KeyRange::ALL, AT);
        let made =
            BTreeMap::from_iter(decision.rows(&writes).map(|it| ((it.key.clone(), it.version.at), it)));
        for Row { key, version, value } in &rows {
            let row = &made[&(key.clone(), version.at)];
            assert_eq!((&row.version, &row.value), (version, value));
        }
        rows.into_iter().map(|row| row.key).collect()
    }

    fn puts(count: usize) -> Vec<Write> {
        (0..count).map(|number| put(&format!("k{number:05}"), "new")).collect()
    }

    #[test]
    fn a_write_is_found_only_if_the_commit_has_it() {
        for count in [5, 20_000] {
            let writes = puts(count);
            assert_eq!(found(&[&writes], &[&writes]).len(), count);
            let mut other = writes.clone();
            other[3].value = None;
            let keys = found(&[&writes], &[&other]);
            assert!(!keys.contains(&other[3].key) && keys.len() > count / 2);
        }
    }

    #[test]
    fn so_is_a_piece_of_a_part() {
        let writes = puts(5);
        assert_eq!(found(&[&writes], &[&writes[1..4]]).len(), 3);
    }

    #[test]
    fn so_is_a_large_part_that_only_one_of_the_attempts_has_in_halves() {
        let writes = puts(20_000);
        for middle in 10_000..10_004 {
            let (left, right) = writes.split_at(middle);
            assert_eq!(found(&[left, right], &[&writes]).len(), writes.len());
            assert_eq!(found(&[&writes], &[left, right]).len(), writes.len());
        }
    }

    #[test]
    fn a_write_that_went_on_to_a_batch_gets_its_own_revision() {
        let early = |ticks_early, value| Write { ticks_early, ..put("k", value) };
        let batch = [Ticket::default().tombstone(), early(2, "one"), early(1, "two"), early(0, "one")];
        assert_eq!(found(&[&batch], &[&[put("k", "two")]]).len(), 1);
        assert_eq!(found(&[&batch], &[&[put("k", "one"), put("k", "in an earlier batch only")]]).len(), 2);
    }
}
