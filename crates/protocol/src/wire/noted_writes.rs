//! Describes a commit's writes without their keys and values, so that a recovery can find those in the intents of an aborted attempt.
//!
//! A member that was cut off between two attempts has only such an intent. It is known by its contents and not by its id, since any
//! number of attempts may have come first, and other nodes may have made them.

use std::iter::repeat_n;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::row::Row;
use super::txn::{Decision, Inherited, TxnPart, Write};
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
    /// From the first written key of each part to its last.
    spans: Vec<KeyRange>,
    /// In the order of their fingerprints, with what dates each write, run-length encoded.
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
        for part in parts {
            noted.spans.extend(span_of(part));
            noted.drops.extend(part.ranges.iter().filter(|it| it.file.is_none()).map(|it| it.range.clone()));
            let writes = without_tickets(part);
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

    pub fn overlaps(&self, range: &KeyRange) -> bool {
        self.spans.iter().chain(&self.drops).any(|it| it.overlaps(range))
    }

    /// The versions that the commit has made of these writes, if it has made all of them, and all the part's drops.
    pub fn rows_of(&self, part: &TxnPart, at: Timestamp) -> Option<Vec<Row>> {
        part.ranges.iter().all(|it| it.file.is_none() && self.drops.contains(&it.range)).then_some(())?;
        let (decision, mut rows) = (Decision::Commit { at, key_metas: Vec::new() }, Vec::new());
        for block in blocks_of(&without_tickets(part), self.block_size) {
            let (_, runs) =
                &self.blocks[self.blocks.binary_search_by_key(&fingerprint_of(block), |it| it.0).ok()?];
            let datings = runs.iter().flat_map(|&(dating, count)| repeat_n(dating, count));
            for (write, (ticks_early, inherited)) in block.iter().zip(datings) {
                rows.extend(decision.rows(&[Write { ticks_early, inherited, ..write.clone() }]));
            }
        }
        Some(rows)
    }
}

fn span_of(part: &TxnPart) -> Option<KeyRange> {
    let mut keys = part.writes.iter().map(|write| &write.key).filter(|key| !key.starts_with(TICKETS));
    let first = keys.next()?;
    Some(KeyRange::single(first).hull(&KeyRange::single(keys.next_back().unwrap_or(first))))
}

/// Each forwarding of a write has another ticket.
fn without_tickets(part: &TxnPart) -> Vec<Write> {
    part.writes.iter().filter(|write| !write.key.starts_with(TICKETS)).cloned().collect()
}

/// The keys decide where blocks begin, so that a piece of a part has mostly the same blocks as the whole.
fn blocks_of(writes: &[Write], size: NonZeroU32) -> impl Iterator<Item = &[Write]> {
    writes.chunk_by(move |_, next| !xxh3_64(&next.key).is_multiple_of(size.get().into()))
}

fn fingerprint_of(block: &[Write]) -> u64 {
    let contents = block.iter().map(|it| (&it.key, it.lease, it.is_packed, &it.value));
    u64::from_le_bytes(fingerprint(&encode(&Vec::from_iter(contents))))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::types::LeaseId;
    use crate::wire::{KeyMeta, Ticket};

    const AT: Timestamp = Timestamp(1 << 30);

    fn put(key: &str, value: &'static str) -> Write {
        Write::new(key.to_owned().into(), LeaseId::NONE, Some(value.into()))
    }

    /// Checks that `intent` is given the rows that `writes` have committed, if `is_found`, and otherwise none.
    fn check(writes: &[Write], intent: &[Write], is_found: bool) {
        let key_meta = |it: &Write| KeyMeta { key: it.key.clone(), created: Timestamp(1), generation: 7 };
        let decision =
            Decision::Commit { at: AT, key_metas: writes.iter().step_by(3).map(key_meta).collect() };
        let parts = [writes.to_vec(), vec![put("z", "")]].map(|writes| TxnPart::whole(Vec::new(), writes));
        let noted = NotedWrites::of(parts.iter(), &decision, false).unwrap();
        assert!(noted.blocks.len() <= MOST_BLOCKS * 5 / 4);
        let rows = noted.rows_of(&TxnPart::whole(Vec::new(), intent.into()), AT).unwrap_or_default();
        assert_eq!(rows.len(), if is_found { intent.len() } else { 0 });
        let committed = BTreeMap::from_iter(decision.rows(writes).map(|it| ((it.key, it.value), it.version)));
        rows.into_iter().for_each(|row| assert_eq!(committed[&(row.key, row.value)], row.version));
    }

    #[test]
    fn an_intent_is_found_only_if_the_commit_has_all_its_writes() {
        for count in [5, 20_000] {
            let writes = Vec::from_iter((0..count).map(|number| put(&format!("k{number:05}"), "new")));
            check(&writes, &writes, true);
            let mut other = writes.clone();
            other[3].value = None;
            check(&writes, &other, false);
        }
    }

    #[test]
    fn so_is_a_piece_of_a_part() {
        let writes = ["a", "b", "c", "d", "e"].map(|key| put(key, "new"));
        check(&writes, &writes[1..4], true);
    }

    #[test]
    fn a_write_that_went_on_to_a_batch_gets_its_own_revision() {
        let early = |ticks_early, value| Write { ticks_early, ..put("k", value) };
        let batch = [Ticket::default().tombstone(), early(2, "one"), early(1, "two"), early(0, "three")];
        check(&batch, &[put("k", "two")], true);
    }
}
