//! What the clients know of the bots' updates and purges.
//!
//! A bot writes without a comparison, so its updates form no chain. Each entry has a list of those that are known, by
//! revision. One entry that is read tells of the whole update, so a page that shows only a part of one is caught.

use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;

use parking_lot::{Mutex, RwLock};
use torc_workload::{Listing, Record, Stamp};

use super::versions::Commit;
use super::{Anomaly, Flaw, Oracle};

const PURGE_ENTRIES: usize = 100;

#[derive(Default)]
pub(super) struct Bots {
    updates: RwLock<Updates>,
    past: Mutex<Past>,
}

#[derive(Default)]
struct Updates {
    /// By the update's number.
    revisions: HashMap<u64, i64>,
    /// By revision.
    of_entry: HashMap<(Listing, u32), Vec<Commit>>,
}

/// Which of this process's articles have their entry in the past of recent changes.
#[derive(Default)]
struct Past {
    present: BTreeSet<u32>,
    in_doubt: BTreeSet<u32>,
}

impl Oracle {
    pub fn begin_bot_update(&self) -> Vec<Record> {
        self.site.bot_update(self.next_edit())
    }

    pub fn bot_update_done(&self, record: Record, revision: i64) -> Result<(), Anomaly> {
        self.written_by_bot(record, revision).map_err(|flaw| flaw.at(&self.site.key(record)))
    }

    /// Takes evidence that `record`, and so all of its update, was written at `revision`.
    pub(super) fn written_by_bot(&self, record: Record, revision: i64) -> Result<(), Flaw> {
        let number = record.stamp.edit;
        if !self.bots.updates.read().revisions.contains_key(&number) {
            let records = self.site.bot_update(number);
            let mut updates = self.bots.updates.write();
            updates.revisions.entry(number).or_insert(revision);
            for Record { listing, stamp } in records {
                let commits = updates.of_entry.entry((listing, stamp.article)).or_default();
                if let Err(place) = commits.binary_search_by_key(&revision, |commit| commit.revision) {
                    commits.insert(place, Commit::known_now(stamp, revision, None));
                }
            }
        }
        let updates = self.bots.updates.read();
        if updates.revisions[&number] != revision {
            return Err(Flaw::WrongMetadata);
        }
        let commits = updates.of_entry.get(&(record.listing, record.stamp.article));
        let mut newest_first = commits.into_iter().flatten().rev();
        newest_first.any(|commit| commit.stamp == record.stamp).then_some(()).ok_or(Flaw::Phantom)
    }

    /// The known updates and edits that have written a busy category's entry after `revision`.
    pub(super) fn writes_after(&self, record: Record, revision: i64) -> Vec<Commit> {
        let is_later = |commit: &&Commit| commit.revision > revision;
        let mut later: Vec<Commit> = self
            .versions(record.stamp.article)
            .commits()
            .iter()
            .rev()
            .take_while(is_later)
            .copied()
            .collect();
        let updates = self.bots.updates.read();
        let commits = updates.of_entry.get(&(record.listing, record.stamp.article));
        later.extend(commits.into_iter().flatten().rev().take_while(is_later));
        later
    }

    /// Takes in which articles have their entry in the past, before any purge.
    pub fn set_past(&self, articles: impl IntoIterator<Item = u32>) {
        let own = articles.into_iter().filter(|&article| self.owns(Stamp::past(article)));
        self.bots.past.lock().present = own.collect();
    }

    /// The oldest of this process's entries, and how many they are. There are none once all have been purged.
    pub fn begin_purge(&self) -> Option<(RangeInclusive<u32>, usize)> {
        let mut past = self.bots.past.lock();
        let oldest: Vec<u32> = std::iter::from_fn(|| past.present.pop_first()).take(PURGE_ENTRIES).collect();
        past.in_doubt.extend(&oldest);
        Some((*oldest.first()?..=*oldest.last()?, oldest.len()))
    }

    pub fn purge_done(
        &self,
        articles: RangeInclusive<u32>,
        expected: usize,
        deleted: i64,
    ) -> Result<(), Anomaly> {
        self.bots.past.lock().in_doubt.retain(|article| !articles.contains(article));
        let first = self.site.key_at(Listing::Recent, (*articles.start()).into());
        match deleted.cmp(&(expected as i64)) {
            std::cmp::Ordering::Less => Err(Flaw::Missing.at(&first)),
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Greater => Err(Flaw::Phantom.at(&first)),
        }
    }

    pub(super) fn past_records(&self) -> Vec<Record> {
        let record = |&article| Record { listing: Listing::Recent, stamp: Stamp::past(article) };
        self.bots.past.lock().present.iter().map(record).collect()
    }

    /// Whether it is an entry of the past whose purge got no answer.
    pub(super) fn is_purge_in_doubt(&self, stamp: Stamp) -> bool {
        stamp.is_past() && self.bots.past.lock().in_doubt.contains(&stamp.article)
    }
}
