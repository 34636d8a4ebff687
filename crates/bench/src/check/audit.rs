//! The final audit. With no article in doubt the oracle knows every byte that the store must hold, so a
//! lost edit, a partial one and the trace of a refused one are all plain differences.

use std::ops::Range;

use itertools::{EitherOrBoth, Itertools};
use torc_etcd_api::pb::KeyValue;
use torc_workload::{Listing, Record, Stamp};

use super::{Anomaly, Flaw, Oracle};

const STRETCH_ENTRIES: usize = 1_000;
const STRETCH_BYTES: usize = 2 << 20;
/// Each of more shares than this would read mostly the keys of others, and hold their records.
const FEW_SHARES: u32 = 8;
/// So that a sample meets every segment.
const SAMPLED_BLOCKS: usize = 256;

/// A range of keys, and all that it must hold of this process's articles.
pub struct Stretch {
    pub keys: Range<Vec<u8>>,
    pub records: Vec<Record>,
}

impl Oracle {
    /// Stretches that cover the site's key range without a gap, so that a stray key falls in one, except for
    /// those that lie wholly among other processes' keys.
    pub fn stretches(&self) -> Vec<Stretch> {
        if self.share.count() > FEW_SHARES {
            return self.stretches_among(self.own.clone(), &self.edits_among(&self.own));
        }
        let records = self.records();
        let batches = self.site.batches(&records, STRETCH_ENTRIES, STRETCH_BYTES);
        let Range { mut start, end } = self.site.key_range();
        let stretch = |(index, batch): (usize, &&[Record])| {
            let next = batches.get(index + 1).map(|next| next[0]);
            let end = next.map_or_else(|| end.clone(), |next| self.site.key(next));
            let keys = std::mem::replace(&mut start, end.clone())..end;
            let records: Vec<_> = batch.iter().copied().filter(|record| self.owns(record.stamp)).collect();
            (!records.is_empty() || next.is_none_or(|next| self.owns(next.stamp)))
                .then_some(Stretch { keys, records })
        };
        batches.iter().enumerate().filter_map(stretch).collect()
    }

    /// All keys of a random `percent` of this process's articles, and the body of each edited one, which shows its last edit.
    /// A large site has too many keys to list, and soon has edits in every stretch.
    pub fn sample(&self, percent: u32) -> Vec<Stretch> {
        let edits = self.edits_among(&self.own);
        let step = self.own.len().div_ceil(SAMPLED_BLOCKS).max(1);
        let block = |first: u32| {
            let room = step.min((self.own.end - first) as usize);
            let length = (room * percent as usize).div_ceil(100);
            let start = first + rand::random_range(0..=room - length) as u32;
            self.stretches_among(start..start + length as u32, &edits)
        };
        let edited = edits.iter().map(|stamp| stamp.article).unique();
        let body = |article| {
            let record = Record { listing: Listing::Articles, stamp: self.versions(article).latest() };
            let key = self.site.key(record);
            Stretch { keys: key.clone()..[&key[..], &[0]].concat(), records: vec![record] }
        };
        self.own.clone().step_by(step).flat_map(block).chain(edited.map(body)).collect()
    }

    /// Stretches with hardly any other articles' keys. A stray key between two of them goes unnoticed.
    fn stretches_among(&self, articles: Range<u32>, edits: &[Stamp]) -> Vec<Stretch> {
        let (site, records) = (&self.site, self.records_among(articles, edits));
        let stretch = |batch: &[Record]| {
            let last = batch[batch.len() - 1];
            // The next place in a history is where a refused edit would have left its trace.
            let is_latest =
                matches!(last.listing, Listing::History(it) if self.versions(it).latest() == last.stamp);
            let end = if is_latest { site.key_at(last.listing, Listing::END) } else { site.key(last) };
            Stretch { keys: site.key(batch[0])..[&end[..], &[0]].concat(), records: batch.to_vec() }
        };
        let runs = records.chunk_by(|&one, &next| site.are_adjacent(one, next));
        runs.flat_map(|run| site.batches(run, STRETCH_ENTRIES, STRETCH_BYTES)).map(stretch).collect()
    }

    /// Every difference between what a stretch must hold and what a scan of it `found`.
    pub fn audit(&self, stretch: &Stretch, found: &[KeyValue]) -> Vec<Anomaly> {
        let expected = stretch.records.iter().map(|&record| (self.site.key(record), record));
        let pairs = expected.merge_join_by(found, |(key, _), entry| key[..].cmp(&entry.key));
        pairs
            .filter_map(|pair| match pair {
                EitherOrBoth::Left((key, _)) => Some(Flaw::Missing.at(&key)),
                EitherOrBoth::Right(entry) => (!self.may_exist(entry)).then(|| Flaw::Phantom.at(&entry.key)),
                EitherOrBoth::Both((key, record), entry) => {
                    self.difference(record, entry).map(|flaw| flaw.at(&key))
                }
            })
            .collect()
    }

    /// Whether an entry is for another process to judge, or its append or its purge was never answered.
    fn may_exist(&self, entry: &KeyValue) -> bool {
        let is_whole = || self.site.recognize(Listing::Recent, &entry.key, &entry.value).is_some();
        let stamp = self.site.stamp_of(&entry.value);
        stamp.is_some_and(|stamp| {
            let is_in_doubt = self.open_appends.lock().contains_key(&stamp) || self.is_purge_in_doubt(stamp);
            !self.owns(stamp) || (is_in_doubt && is_whole())
        })
    }

    fn difference(&self, expected: Record, entry: &KeyValue) -> Option<Flaw> {
        let Some(Record { stamp, .. }) = self.site.recognize(expected.listing, &entry.key, &entry.value)
        else {
            return Some(Flaw::Corrupt);
        };
        // The last bots of other processes may still be at work, so what is found here is no evidence.
        if self.site.is_busy(expected.listing) && !self.writes_after(expected, entry.mod_revision).is_empty()
        {
            return Some(Flaw::Stale);
        }
        if stamp.is_by_bot() {
            return None;
        }
        if stamp != expected.stamp {
            return Some(if stamp.version < expected.stamp.version { Flaw::Stale } else { Flaw::Phantom });
        }
        let written = if stamp.is_appended() {
            self.appended(stamp, entry.mod_revision, true)
        } else {
            self.written(&mut self.versions(stamp.article), stamp, entry.mod_revision, true)
        };
        written
            .err()
            .or((!self.may_have_been_written(expected, entry.version)).then_some(Flaw::WrongMetadata))
    }
}
