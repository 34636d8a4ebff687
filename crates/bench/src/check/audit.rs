//! The final audit. With no article in doubt the ledger knows every byte that the store must hold, so a
//! lost edit, a partial one and the trace of a refused one are all plain differences.

use std::ops::Range;

use itertools::{EitherOrBoth, Itertools};
use torc_etcd_api::pb::KeyValue;

use super::{Anomaly, Flaw, Ledger};
use crate::site::Record;

const STRETCH_ENTRIES: usize = 1_000;
const STRETCH_BYTES: usize = 2 << 20;

/// A range of keys, and all that it must hold.
pub struct Stretch {
    pub keys: Range<Vec<u8>>,
    pub records: Vec<Record>,
}

impl Ledger {
    /// Stretches that cover the site's key range without a gap, so that a stray key falls in one.
    pub fn stretches(&self) -> Vec<Stretch> {
        let batches = self.batches(STRETCH_ENTRIES, STRETCH_BYTES);
        let Range { start, end } = self.site.key_range();
        let inner_borders = batches.iter().skip(1).map(|batch| self.site.key(batch[0]));
        let borders: Vec<_> = [start].into_iter().chain(inner_borders).chain([end]).collect();
        let ranges = borders.into_iter().tuple_windows().map(|(start, end)| start..end);
        ranges.zip(batches).map(|(keys, records)| Stretch { keys, records }).collect()
    }

    /// Every difference between what a stretch must hold and what a scan of it `found`.
    pub fn audit(&self, stretch: &Stretch, found: &[KeyValue]) -> Vec<Anomaly> {
        let expected = stretch.records.iter().map(|&record| (self.site.key(record), record));
        let pairs = expected.merge_join_by(found, |(key, _), entry| key[..].cmp(&entry.key));
        pairs
            .filter_map(|pair| match pair {
                EitherOrBoth::Left((key, _)) => Some(Flaw::Missing.at(&key)),
                EitherOrBoth::Right(entry) => Some(Flaw::Phantom.at(&entry.key)),
                EitherOrBoth::Both((key, record), entry) => {
                    self.difference(record, entry).map(|flaw| flaw.at(&key))
                }
            })
            .collect()
    }

    fn difference(&self, expected: Record, entry: &KeyValue) -> Option<Flaw> {
        let Some(Record { stamp, .. }) = self.site.recognize(expected.listing, &entry.key, &entry.value)
        else {
            return Some(Flaw::Corrupt);
        };
        if stamp != expected.stamp {
            return Some(if stamp.version < expected.stamp.version { Flaw::Stale } else { Flaw::Phantom });
        }
        let written = self.versions(stamp.article).written(stamp, entry.mod_revision);
        written.err().or((entry.version != self.writes(expected)).then_some(Flaw::WrongMetadata))
    }
}
