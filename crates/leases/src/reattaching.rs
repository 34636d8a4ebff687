//! After a recovery that has given up writes, goes through all keys and gives each leased one its rows back.
//!
//! A key and its lease's rows lie in different segments, so either can outlast the other. But a key's version names its lease. Until the
//! search is done, no lease ends whose list of keys may be short, and none is said to be gone whose row may have been lost.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use torc_protocol::api::{
    Condition, Detail, Entry, LeaseId, Operand, Operation, Read, Refusal, Relation, Transaction, Upkeep,
};
use torc_protocol::keys::{Key, KeyRange, Value, prefix_range, successor};
use torc_protocol::reserved::{ATTACHMENTS, CLIENT_KEYS, ENDINGS, REATTACHED, REATTACHING, RENEWALS, Search};
use torc_protocol::time::Timestamp;

use crate::call::{Call, pages};
use crate::ending::all_of;
use crate::host::Host;
use crate::rows::{Lease, Renewal, decode, delete, encode, is_attached, is_unchanged, span_of};
use crate::strays::mend_stray_rows;

/// A lost lease's time to live is unknown, and too short a guess would end it early.
const REVIVED_TTL: Duration = Duration::from_secs(24 * 3600);
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// A replica that sees another make progress leaves the work to that for so long.
const STAND_BY: Duration = Duration::from_secs(5);
const BETWEEN_LOOKS: Duration = Duration::from_millis(200);
const PAGES_PER_STEP: usize = 16;
const KEYS_PER_COMMIT: usize = 16;

/// The row `REATTACHED`.
#[derive(Default)]
struct Progress {
    search: Search,
    /// The `given_up_at` of the last search that was finished.
    finished_for: Timestamp,
    written: Timestamp,
}

/// The lease and the time to live of each renewal. They are listed once, and only if some lease is to be granted again.
#[derive(Default)]
struct OldRenewals(Option<BTreeSet<(LeaseId, Duration)>>);

impl OldRenewals {
    /// A renewal may outlast its lease's row. Nothing would renew it after a revival, so it would end the lease early.
    async fn deletions(&mut self, host: &impl Host, id: LeaseId) -> Result<Vec<Operation>, Refusal> {
        let all = match &mut self.0 {
            Some(all) => all,
            unlisted => unlisted.insert(list_renewals(host).await?),
        };
        let own = all.range((id, Duration::ZERO)..=(id, Duration::MAX)).map(|&(_, ttl)| ttl);
        let stale = own.filter(|&ttl| !ttl.is_zero() && ttl != REVIVED_TTL);
        Ok(stale.map(|ttl| delete(&Renewal::key(ttl, id))).collect())
    }
}

async fn list_renewals(host: &impl Host) -> Result<BTreeSet<(LeaseId, Duration)>, Refusal> {
    let (mut range, limit) = (prefix_range(RENEWALS), Some(host.settings().rows_per_page));
    let mut all = BTreeSet::new();
    loop {
        let (page, _) = Call::new(host, STEP_TIMEOUT).read(Read { limit, ..Read::of(range.clone()) }).await?;
        all.extend(page.entries.iter().map(Renewal::from_entry).map(|it| (it.id, it.ttl)));
        match page.entries.last() {
            Some(last) if page.more => range.start = successor(&last.key),
            _ => return Ok(all),
        }
    }
}

/// The replicas of the first renewals do this. Once in a run is enough, since every recovery restarts them.
pub(crate) async fn reattach_keys(host: &impl Host, renewals: &KeyRange) {
    if !renewals.contains(&Key::from_static(RENEWALS)) {
        return;
    }
    let mut old = OldRenewals::default();
    while search(host, &mut old).await.is_err() {
        host.sleep(BETWEEN_LOOKS).await;
    }
}

async fn search(host: &impl Host, old: &mut OldRenewals) -> Result<(), Refusal> {
    let call = || Call::new(host, STEP_TIMEOUT);
    let given_up_at = call().given_up_at(KeyRange::ALL).await?;
    if given_up_at == Timestamp::ZERO {
        return Ok(());
    }
    let mut last_seen = None;
    loop {
        let progress = call().progress().await?;
        if progress.search.has_passed(given_up_at) {
            return forget_endings(host).await;
        }
        if last_seen.replace(progress.written).is_some_and(|written| written != progress.written) {
            host.sleep(STAND_BY).await;
            continue;
        }
        let Progress { search, finished_for, .. } = progress;
        let start =
            search.next_key.filter(|_| search.given_up_at >= given_up_at).unwrap_or(CLIENT_KEYS.start);
        let next_key = search_from(host, start, finished_for..given_up_at, old).await?;
        if next_key.is_none() {
            mend_stray_rows(host, STEP_TIMEOUT).await?;
        }
        let key = Key::from_static(REATTACHED);
        let conditions = vec![is_unchanged(&key, progress.written)];
        let then =
            vec![Operation::Put { key, value: encode(&(Search { given_up_at, next_key }, finished_for)) }];
        let answer = call().execute(Transaction { conditions, then, otherwise: Vec::new() }).await?;
        if answer.outcome.conditions_held {
            last_seen = Some(answer.timestamp);
        }
    }
}

/// It waits for the closings that are under way. One that takes even longer leaves its row for the next run.
async fn forget_endings(host: &impl Host) -> Result<(), Refusal> {
    host.sleep(2 * STEP_TIMEOUT).await;
    loop {
        let (call, limit) = (Call::new(host, STEP_TIMEOUT), Some(host.settings().rows_per_page));
        let (page, _) = call.read(Read { limit, ..Read::of(prefix_range(ENDINGS)) }).await?;
        let Some(range) = span_of(&page.entries) else { return Ok(()) };
        call.execute(Operation::Delete { range }.into()).await?;
    }
}

/// Mends what the recoveries of the time `unsearched` have given up. Gives the key at which to go on.
async fn search_from(
    host: &impl Host,
    mut start: Key,
    unsearched: Range<Timestamp>,
    old: &mut OldRenewals,
) -> Result<Option<Key>, Refusal> {
    let call = || Call::new(host, STEP_TIMEOUT);
    for _ in 0..PAGES_PER_STEP {
        let (range, limit) = (KeyRange { start, ..CLIENT_KEYS }, Some(host.settings().rows_per_page));
        let (page, _) = call().read(Read { limit, detail: Detail::Keys, ..Read::of(range) }).await?;
        // A put that keeps a key's lease does not write its attachment again.
        let leased =
            page.entries.iter().filter(|it| it.lease != LeaseId::NONE && it.created < unsearched.end);
        for entries in call().lacking_rows(Vec::from_iter(leased)).await?.chunks(KEYS_PER_COMMIT) {
            call().reattach(entries, unsearched.start, old).await?;
        }
        match page.entries.last() {
            Some(last) if page.more => start = successor(&last.key),
            _ => return Ok(None),
        }
    }
    Ok(Some(start))
}

fn if_absent(row: &Key, then: Vec<Operation>, otherwise: Vec<Operation>) -> Operation {
    Operation::Nested(Transaction { conditions: vec![is_unchanged(row, Timestamp::ZERO)], then, otherwise })
}

impl<H: Host> Call<'_, H> {
    pub(crate) async fn given_up_at(&self, range: KeyRange) -> Result<Timestamp, Refusal> {
        Ok(self.host.upkeep(Upkeep::AskGivenUp(range), self.time_left()).await?.timestamp)
    }

    /// A grant cannot be a dropped orphan once a key has been attached, since that has read the lease's row.
    async fn row_lost_at(&self, id: LeaseId) -> Result<Timestamp, Refusal> {
        self.lost_at(KeyRange::single(&id.key())).await
    }

    async fn lost_at(&self, rows: KeyRange) -> Result<Timestamp, Refusal> {
        Ok(self.host.upkeep(Upkeep::AskLost(rows), self.time_left()).await?.timestamp)
    }

    /// Returns once every key of the lease is in its list.
    pub(crate) async fn await_whole_list(&self, id: LeaseId) -> Result<(), Refusal> {
        let given_up_at = self.given_up_at(id.attachments()).await?;
        if given_up_at > Timestamp::ZERO
            && self
                .get(&id.key())
                .await?
                .0
                .is_some_and(|it| it.modified < given_up_at || Lease::from_entry(&it).is_revived)
        {
            self.await_search(given_up_at).await?;
        }
        Ok(())
    }

    /// The same for all leases.
    pub(crate) async fn await_whole_lists(&self) -> Result<(), Refusal> {
        self.await_search(self.given_up_at(prefix_range(ATTACHMENTS)).await?).await
    }

    /// For a lease that has been found without a row. It fails if the search has granted that again.
    pub(crate) async fn rule_out_revival(&self, id: LeaseId) -> Result<(), Refusal> {
        let lost_at = self.row_lost_at(id).await?;
        if lost_at == Timestamp::ZERO
            || self.get(&id.ending()).await?.0.is_some_and(|it| it.modified > lost_at)
        {
            return Ok(());
        }
        self.await_search(lost_at).await?;
        match self.get(&id.key()).await?.0 {
            Some(entry) if Lease::from_entry(&entry).is_revived => Err(Refusal::Unavailable),
            _ => Ok(()),
        }
    }

    /// Whether a lease with one of these rows may yet be granted again.
    pub(crate) async fn may_revive(&self, rows: KeyRange) -> Result<bool, Refusal> {
        self.is_searching(self.lost_at(rows).await?).await
    }

    pub(crate) async fn await_revivals(&self, rows: KeyRange) -> Result<(), Refusal> {
        self.await_search(self.lost_at(rows).await?).await
    }

    async fn is_searching(&self, given_up_at: Timestamp) -> Result<bool, Refusal> {
        Ok(given_up_at > Timestamp::ZERO && !self.progress().await?.search.has_passed(given_up_at))
    }

    async fn await_search(&self, given_up_at: Timestamp) -> Result<(), Refusal> {
        while self.is_searching(given_up_at).await? {
            self.host.sleep(BETWEEN_LOOKS.min(self.time_left())).await;
        }
        Ok(())
    }

    async fn progress(&self) -> Result<Progress, Refusal> {
        let (Some(entry), _) = self.get(&Key::from_static(REATTACHED)).await? else {
            return Ok(Progress::default());
        };
        // The row of an earlier release ends after the search.
        let (search, earlier): (Search, _) =
            postcard::from_bytes(&entry.value).unwrap_or_else(|_| (decode(&entry.value), Timestamp::ZERO));
        let finished_for = if search.next_key.is_none() { search.given_up_at } else { earlier };
        Ok(Progress { search, finished_for, written: entry.modified })
    }

    /// Leaves out the keys that have all their rows, as nearly all do.
    async fn lacking_rows<'a>(&self, entries: Vec<&'a Entry>) -> Result<Vec<&'a Entry>, Refusal> {
        let ids = Vec::from_iter(BTreeSet::from_iter(entries.iter().map(|it| it.lease)));
        let leases = Vec::from_iter(self.find_recent(&ids).await?.into_iter().flatten());
        let rows = leases
            .iter()
            .map(Lease::renewal_key)
            .chain(entries.iter().map(|it| it.lease.attachment(&it.key)));
        let read =
            |row: Key| Operation::Read(Read { detail: Detail::Keys, ..Read::of(KeyRange::single(&row)) });
        let reads = Transaction { then: rows.map(read).collect(), ..Transaction::default() };
        let exists = Vec::from_iter(pages(self.execute(reads).await?).map(|page| !page.entries.is_empty()));
        let (are_renewed, are_listed) = exists.split_at(leases.len());
        let whole =
            BTreeSet::from_iter(leases.iter().zip(are_renewed).filter(|(_, is)| **is).map(|(it, _)| it.id));
        let lacking =
            entries.into_iter().zip(are_listed).filter(|(it, is)| !(**is && whole.contains(&it.lease)));
        Ok(lacking.map(|(entry, _)| entry).collect())
    }

    /// Every lease that was lost up to `searched_to` has been granted again already, so one that is missing now has ended since.
    async fn reattach(
        &self,
        entries: &[&Entry],
        searched_to: Timestamp,
        old: &mut OldRenewals,
    ) -> Result<(), Refusal> {
        let leases = self.find_recent(&Vec::from_iter(entries.iter().map(|it| it.lease))).await?;
        let mut mendings = Vec::new();
        for (&&Entry { ref key, lease: id, modified, .. }, lease) in entries.iter().zip(leases) {
            let row = id.attachment(key);
            let attach =
                if_absent(&row, vec![Operation::Put { key: row.clone(), value: Value::new() }], Vec::new());
            let mut if_open = vec![attach.clone()];
            if let Some(lease) = &lease {
                let renew = Renewal::put(lease.renewal_key(), lease.ttl);
                let conditions = vec![lease.exists(), is_unchanged(&lease.renewal_key(), Timestamp::ZERO)];
                if_open.push(Operation::Nested(Transaction {
                    conditions,
                    then: vec![renew],
                    otherwise: Vec::new(),
                }));
            }
            let lost_at = self.row_lost_at(id).await?;
            let if_gone = if lost_at > modified.max(searched_to) {
                let mut revival =
                    if lease.is_none() { old.deletions(self.host, id).await? } else { Vec::new() };
                if lease.is_none_or(|lease| lease.is_revived) {
                    self.host.note_revived(id, key);
                }
                let renew = Renewal::put(Renewal::key(REVIVED_TTL, id), REVIVED_TTL);
                revival.extend([
                    Lease::put_revived(id, REVIVED_TTL, &[KeyRange::single(key)]),
                    renew,
                    attach,
                ]);
                let (range, operand) =
                    (KeyRange::single(&id.ending()), Operand::Modified(lost_at.0.cast_signed()));
                let has_ended_since = Condition { range, relation: Relation::Greater, operand };
                let (conditions, then) = (vec![has_ended_since], vec![delete(key)]);
                vec![Operation::Nested(Transaction { conditions, then, otherwise: revival })]
            } else {
                // The lease has ended, and it is the key's deletion that was lost.
                vec![delete(key)]
            };
            let if_closed = vec![if_absent(&row, vec![delete(key)], Vec::new())];
            let without_row = if_absent(&Renewal::key_after_end(id), if_gone, if_closed);
            let then = vec![if_absent(&id.key(), vec![without_row], if_open)];
            mendings.push(Transaction {
                conditions: vec![is_attached(key, id)],
                then,
                otherwise: Vec::new(),
            });
        }
        mendings.push(Operation::Put { key: Key::from_static(REATTACHING), value: Value::new() }.into());
        self.execute(all_of(mendings)).await.map(drop)
    }
}
