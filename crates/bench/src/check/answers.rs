//! Checks of reads as they are answered. A right answer also becomes evidence against later ones.

use torc_etcd_api::pb::{KeyValue, RangeResponse};
use torc_workload::{Listing, PAGE_ENTRIES, Page, Record, Stamp};

use super::{Anomaly, Flaw, Oracle, Snapshot};

impl Oracle {
    /// Checks the answer to a read of `article`, and returns the version read with its `mod_revision`.
    pub fn check_read(
        &self,
        article: u32,
        answer: &RangeResponse,
        snapshot: Snapshot,
    ) -> Result<(Stamp, i64), Anomaly> {
        let position = u64::from(article);
        let page = Page { listing: Listing::Articles, positions: position..position + 1, limit: 1 };
        let (records, _) = self.check_range(&page, answer, snapshot)?;
        Ok((records[0].stamp, answer.kvs[0].mod_revision))
    }

    /// Checks a page, and returns the next one if enough entries remain to be worth turning to.
    /// The `snapshot` of a later page is that of the first.
    pub fn check_page(
        &self,
        page: &Page,
        answer: &RangeResponse,
        snapshot: Snapshot,
    ) -> Result<Option<Page>, Anomaly> {
        let (records, remaining) = self.check_range(page, answer, snapshot)?;
        Ok(records
            .last()
            .filter(|_| remaining >= *PAGE_ENTRIES.start())
            .map(|last| page.after(last.position())))
    }

    /// Checks a page of whatever lies from the key `from` on, in which each of `expected` must be, unless the page ends before it.
    /// Returns those that are left for later pages.
    pub fn check_crawled<'a>(
        &self,
        from: &[u8],
        mut expected: &'a [Record],
        answer: &RangeResponse,
        snapshot: Snapshot,
    ) -> Result<&'a [Record], Anomaly> {
        let mut least = from.to_vec();
        for entry in &answer.kvs {
            let listing =
                self.site.listing_of(&entry.key, &entry.value).ok_or_else(|| Flaw::Corrupt.at(&entry.key))?;
            self.check_entry(listing, entry, snapshot)?;
            if entry.key < least {
                return Err(Flaw::Misplaced.at(&entry.key));
            }
            least = [&entry.key[..], &[0]].concat();
            match expected.first().map(|&record| self.site.key(record)) {
                Some(key) if entry.key > key => return Err(Flaw::Missing.at(&key)),
                Some(key) if entry.key == key => expected = &expected[1..],
                _ => {}
            }
        }
        match expected.first() {
            _ if answer.more && answer.kvs.is_empty() => Err(Flaw::WrongMore.at(from)),
            Some(&record) if !answer.more => Err(Flaw::Missing.at(&self.site.key(record))),
            _ => Ok(expected),
        }
    }

    /// Returns the records shown, and how many are known to follow them.
    fn check_range(
        &self,
        page: &Page,
        answer: &RangeResponse,
        snapshot: Snapshot,
    ) -> Result<(Vec<Record>, usize), Anomaly> {
        let records = self.check_order(page, &answer.kvs, snapshot)?;
        if self.site.is_busy(page.listing) {
            self.check_not_overwritten(&records, &answer.kvs, snapshot)?;
        }
        let shown = records.iter().map(|record| record.position());
        let remaining = match page.listing {
            Listing::Articles | Listing::Links(_) => {
                self.check_against(page, answer, shown, page.positions.clone())?
            }
            Listing::Category(category) => {
                let members = self.site.members(category);
                let before = members.partition_point(|&member| u64::from(member) < page.positions.start);
                self.check_against(
                    page,
                    answer,
                    shown,
                    members[before..].iter().map(|&member| member.into()),
                )?
            }
            Listing::History(article) => {
                let mut end = page.positions.end;
                if end == Listing::END {
                    let newest = records.first().map_or(0, |record| record.stamp.version);
                    let current = self.versions(article).current(newest, snapshot);
                    end = u64::from(newest) + 1;
                    current.map_err(|flaw| self.at_position(page, newest.into(), flaw))?;
                }
                self.check_against(page, answer, shown, (1..end).rev())?
            }
            Listing::Recent => self.check_recent(page, answer, &records, snapshot).map(|()| 0)?,
        };
        Ok((records, remaining))
    }

    /// Checks that each entry is sound, within the page's bounds and after the one before it.
    fn check_order(
        &self,
        page: &Page,
        entries: &[KeyValue],
        snapshot: Snapshot,
    ) -> Result<Vec<Record>, Anomaly> {
        let mut rest = page.clone();
        let mut records = Vec::with_capacity(entries.len());
        for entry in entries {
            let record = self.check_entry(page.listing, entry, snapshot)?;
            if records.len() == page.limit || !rest.positions.contains(&record.position()) {
                return Err(Flaw::Misplaced.at(&entry.key));
            }
            rest = rest.after(record.position());
            records.push(record);
        }
        Ok(records)
    }

    /// It comes after all the page's entries have been taken as evidence, since any of them may tell of a bot's update.
    fn check_not_overwritten(
        &self,
        records: &[Record],
        entries: &[KeyValue],
        snapshot: Snapshot,
    ) -> Result<(), Anomaly> {
        for (&record, entry) in records.iter().zip(entries) {
            for later in self.writes_after(record, entry.mod_revision) {
                later.may_be_absent_from(snapshot).map_err(|flaw| flaw.at(&entry.key))?;
            }
        }
        Ok(())
    }

    /// Checks a page against all the positions that exist in its range. Returns how many follow it.
    fn check_against(
        &self,
        page: &Page,
        answer: &RangeResponse,
        mut shown: impl Iterator<Item = u64>,
        mut existing: impl Iterator<Item = u64>,
    ) -> Result<usize, Anomaly> {
        if let Some(gap) = existing.by_ref().take(page.limit).find(|&position| shown.next() != Some(position))
        {
            return Err(self.at_position(page, gap, Flaw::Missing));
        }
        let remaining = existing.count();
        if answer.more != (remaining > 0) {
            return Err(self.at_position(page, page.positions.start, Flaw::WrongMore));
        }
        Ok(remaining)
    }

    /// Edits that lose leave gaps in this listing, so only known commits can be missed from it.
    fn check_recent(
        &self,
        page: &Page,
        answer: &RangeResponse,
        records: &[Record],
        snapshot: Snapshot,
    ) -> Result<(), Anomaly> {
        if answer.more && records.len() < page.limit {
            return Err(self.at_position(page, page.positions.start, Flaw::WrongMore));
        }
        let oldest = records.last().filter(|_| answer.more).map_or(0, |record| record.position());
        for (&edit, commit) in self.commits.read().range(oldest..) {
            if records.binary_search_by(|record| edit.cmp(&record.position())).is_err() {
                commit.may_be_absent_from(snapshot).map_err(|flaw| self.at_position(page, edit, flaw))?;
            }
        }
        Ok(())
    }

    /// Checks that an entry is whole, comes from a write that took effect, and belongs to `snapshot`.
    fn check_entry(&self, listing: Listing, entry: &KeyValue, snapshot: Snapshot) -> Result<Record, Anomaly> {
        let check = || {
            let record = self.site.recognize(listing, &entry.key, &entry.value).ok_or(Flaw::Corrupt)?;
            let (stamp, ours) = (record.stamp, self.owns(record.stamp));
            let is_edit = !stamp.is_appended() && !stamp.is_by_bot();
            let mut versions = is_edit.then(|| self.versions(stamp.article));
            match &mut versions {
                Some(versions) => self.written(versions, stamp, entry.mod_revision, ours)?,
                None if stamp.is_by_bot() => self.written_by_bot(record, entry.mod_revision)?,
                None => self.appended(stamp, entry.mod_revision, ours)?,
            }
            if !self.may_have_been_written(record, entry.version) {
                return Err(Flaw::WrongMetadata);
            }
            if entry.mod_revision > snapshot.revision {
                return Err(Flaw::OutsideSnapshot);
            }
            let Some(versions) = &mut versions else { return Ok(record) };
            if let Some(commit) = versions.commit(stamp.version) {
                commit.may_be_present_in(snapshot)?;
            }
            if listing.is_rewritten() {
                versions.current(stamp.version, snapshot)?;
            }
            Ok(record)
        };
        check().map_err(|flaw| flaw.at(&entry.key))
    }

    /// Whether the record's key can have been written so many `times` when it held this record: etcd's `version`.
    pub(super) fn may_have_been_written(&self, record: Record, times: i64) -> bool {
        if record.stamp.is_by_bot() {
            times > 1
        } else if self.site.is_busy(record.listing) {
            times >= self.writes(record)
        } else {
            times == self.writes(record)
        }
    }

    /// How often the load and the edits had written the record's key when it held this record.
    pub(super) fn writes(&self, Record { listing, stamp }: Record) -> i64 {
        let edits = || i64::from(stamp.version) - i64::from(self.site.article(stamp.article).loaded_version);
        match listing {
            Listing::Articles | Listing::Category(_) => 1 + edits(),
            Listing::Links(_) => edits(),
            Listing::History(_) | Listing::Recent => 1,
        }
    }

    fn at_position(&self, page: &Page, position: u64, flaw: Flaw) -> Anomaly {
        flaw.at(&self.site.key_at(page.listing, position))
    }
}
