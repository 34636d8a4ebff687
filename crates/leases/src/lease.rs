//! Granting, finding, renewing, inspecting and listing leases.

use std::collections::BTreeSet;
use std::time::Duration;

use torc_protocol::api::{Detail, Entry, LeaseId, Operation, Read, Refusal, Transaction};
use torc_protocol::changes::is_leap_ahead;
use torc_protocol::keys::{End, Key, KeyRange, prefix_range};
use torc_protocol::reserved::LEASES;
use torc_protocol::time::Timestamp;

use crate::call::{Call, Error, pages};
use crate::expiry::scan_after_leap;
use crate::host::Host;
use crate::rows::{Lease, Renewal, attached_key, is_unchanged, span_of};

const SHORTEST_TTL: Duration = Duration::from_secs(1);
/// The same as etcd's, which is some 285 years.
pub const LONGEST_TTL: Duration = Duration::from_secs(9_000_000_000);
const LOOKS_PER_SCAN: u32 = 4;
const KEYS_PER_CHECK: usize = 2048;
const LISTS_PER_READ: usize = 256;

/// How a lease stood at `revision`.
#[derive(Clone, Debug)]
pub struct Standing {
    /// An estimate. The lease may well last longer.
    pub remaining: Duration,
    /// Empty unless they were asked for.
    pub keys: Vec<Key>,
    pub revision: Timestamp,
}

/// An id for a lease whose client has not chosen one.
pub fn random_id(host: &impl Host) -> LeaseId {
    LeaseId((host.random() >> 1).max(1).cast_signed())
}

impl<H: Host> Call<'_, H> {
    /// Chooses the id if `id` is [`LeaseId::NONE`]. The time to live is in whole seconds, and at least one.
    pub async fn grant(&self, id: LeaseId, ttl: Duration, owner: &[KeyRange]) -> Result<Lease, Error> {
        let id = if id == LeaseId::NONE { random_id(self.host) } else { id };
        let ttl = Duration::from_secs(ttl.as_secs()).max(SHORTEST_TTL);
        let is_absent = |key| is_unchanged(&key, Timestamp::ZERO);
        let grant = Transaction {
            conditions: vec![is_absent(id.key()), is_absent(Renewal::key_after_end(id))],
            then: vec![Lease::put(id, ttl, owner), Renewal::put(Renewal::key(ttl, id), ttl)],
            otherwise: Vec::new(),
        };
        loop {
            let answer = self.execute(grant.clone()).await?;
            if answer.outcome.conditions_held {
                return Ok(Lease {
                    id,
                    ttl,
                    owner: owner.to_vec(),
                    granted: answer.timestamp,
                    is_revived: false,
                });
            }
            match self.find(id).await {
                Ok(_) => return Err(Error::Exists),
                Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(error),
            }
        }
    }

    pub async fn find(&self, id: LeaseId) -> Result<Lease, Error> {
        match self.get(&id.key()).await? {
            (Some(entry), _) => Ok(Lease::from_entry(&entry)),
            (None, _) => Err(self.not_found(id).await),
        }
    }

    /// Finds most of the leases, in their order. It may miss one that is new, and show one that has just ended.
    pub async fn find_recent(&self, ids: &[LeaseId]) -> Result<Vec<Option<Lease>>, Refusal> {
        let reads = ids.iter().map(|id| Read::of(KeyRange::single(&id.key()))).collect();
        let rows = pages(self.read_recent(reads).await?);
        Ok(rows.map(|page| page.entries.first().map(Lease::from_entry)).collect())
    }

    /// Once this succeeds, the lease lasts its whole time to live from when the call began.
    pub async fn renew(&self, lease: &Lease) -> Result<Timestamp, Error> {
        match self.renew_all(std::slice::from_ref(lease)).await? {
            Some(revision) => Ok(revision),
            None => Err(self.not_found(lease.id).await),
        }
    }

    /// Renews different leases in one commit, or none of them if one has ended.
    pub async fn renew_all(&self, leases: &[Lease]) -> Result<Option<Timestamp>, Refusal> {
        let conditions = leases.iter().map(Lease::exists).collect();
        let then = leases.iter().map(|lease| Renewal::put(lease.renewal_key(), lease.ttl)).collect();
        let answer = self.execute(Transaction { conditions, then, otherwise: Vec::new() }).await?;
        Ok(answer.outcome.conditions_held.then_some(answer.timestamp))
    }

    pub async fn inspect(&self, lease: &Lease, with_keys: bool) -> Result<Standing, Error> {
        let rest = scan_after_leap(lease.ttl);
        let mut stale = BTreeSet::new();
        if with_keys {
            self.await_whole_list(lease.id).await?;
        }
        loop {
            match self.read_standing(lease, with_keys).await? {
                Some((standing, mut attachments)) => {
                    attachments.retain(|it| !stale.contains(&(it.key.clone(), it.modified)));
                    let found = self.stale_attachments(lease.id, &attachments).await?;
                    if found.is_empty() {
                        let keys = attachments.iter().map(|it| attached_key(lease.id, it)).collect();
                        return Ok(Standing { keys, ..standing });
                    }
                    stale.extend(found);
                }
                None if self.time_left() > rest => self.host.sleep(rest / LOOKS_PER_SCAN).await,
                None => return Err(Refusal::Unavailable.into()),
            }
        }
    }

    /// A key that is dropped with its range leaves its attachment behind. Gives such rows, each with its timestamp.
    pub(crate) async fn stale_attachments(
        &self,
        id: LeaseId,
        attachments: &[Entry],
    ) -> Result<Vec<(Key, Timestamp)>, Refusal> {
        let read = |range| Operation::Read(Read { detail: Detail::Keys, ..Read::of(range) });
        let mut stale = Vec::new();
        for some in attachments.chunks(KEYS_PER_CHECK) {
            let keys = Vec::from_iter(some.iter().map(|attachment| attached_key(id, attachment)));
            let then = span_of(some)
                .into_iter()
                .chain(keys.iter().map(|key| KeyRange::single(key)))
                .map(read)
                .collect();
            let mut pages = pages(self.execute(Transaction { then, ..Transaction::default() }).await?);
            let rows = pages.next().unwrap_or_default().entries;
            let detached =
                keys.iter().zip(pages).filter(|(_, page)| page.entries.iter().all(|it| it.lease != id));
            let detached = BTreeSet::from_iter(detached.map(|(key, _)| key));
            let rows = rows.into_iter().filter(|row| detached.contains(&attached_key(id, row)));
            stale.extend(rows.map(|row| (row.key, row.modified)));
        }
        Ok(stale)
    }

    /// Gives the attachments in place of the keys. It gives nothing across a leap of the ring's time, where the row's age says
    /// nothing. The next scan writes it anew.
    async fn read_standing(
        &self,
        lease: &Lease,
        with_keys: bool,
    ) -> Result<Option<(Standing, Vec<Entry>)>, Error> {
        let mut then = vec![Operation::Read(Read::of(KeyRange::single(&lease.renewal_key())))];
        if with_keys {
            then.push(Operation::Read(Read { detail: Detail::Keys, ..Read::of(lease.id.attachments()) }));
        }
        let answer = self
            .execute(Transaction { conditions: vec![lease.exists()], then, otherwise: Vec::new() })
            .await?;
        let (revision, exists) = (answer.timestamp, answer.outcome.conditions_held);
        let mut entries = pages(answer).flat_map(|page| page.entries);
        let Some(renewal) = entries.next().filter(|entry| entry.key == lease.renewal_key()) else {
            if !exists {
                return Err(self.not_found(lease.id).await);
            }
            // A recovery has lost the row, and without one the lease would never end.
            return self.renew(lease).await.map(|_| None);
        };
        let renewal = Renewal::from_entry(&renewal);
        if is_leap_ahead(revision, renewal.written) {
            return Ok(None);
        }
        let standing = Standing { remaining: renewal.remaining_at(revision), keys: Vec::new(), revision };
        Ok(Some((standing, entries.collect())))
    }

    /// In the order in which they would have expired without renewals, much as etcd lists them.
    pub async fn list(&self, readable: &[KeyRange]) -> Result<(Vec<Lease>, Timestamp), Error> {
        self.await_revivals(prefix_range(LEASES)).await?;
        let (page, revision) = self.read(Read::of(prefix_range(LEASES))).await?;
        let mut leases = Vec::from_iter(page.entries.iter().map(Lease::from_entry));
        let mut closed = self.closed_leases().await?;
        for keys in readable {
            let listed = BTreeSet::from_iter(leases.iter().map(|lease| lease.id));
            closed.retain(|id| !listed.contains(id));
            for some in closed.chunks(LISTS_PER_READ) {
                leases.extend(self.with_keys_left(some, keys).await?);
            }
        }
        leases.sort_by_key(|lease| lease.granted + lease.ttl);
        Ok((leases, revision))
    }

    /// A closed lease is listed until its keys are gone. Its owner is forgotten, so whoever may read one of those sees it.
    async fn with_keys_left(&self, closed: &[LeaseId], keys: &KeyRange) -> Result<Vec<Lease>, Refusal> {
        let first = |id: &LeaseId| {
            let end = keys.end.key().map_or(id.attachments().end, |end| End::Before(id.attachment(end)));
            let range = KeyRange { start: id.attachment(&keys.start), end };
            Operation::Read(Read { limit: Some(1), detail: Detail::Keys, ..Read::of(range) })
        };
        let then = closed.iter().map(first).collect();
        let lists = pages(self.execute(Transaction { then, ..Transaction::default() }).await?);
        let left = closed.iter().zip(lists).filter(|(_, page)| !page.entries.is_empty());
        let (ttl, granted) = (Duration::ZERO, Timestamp::ZERO);
        Ok(left
            .map(|(&id, _)| Lease { id, ttl, owner: vec![keys.clone()], granted, is_revived: false })
            .collect())
    }
}
