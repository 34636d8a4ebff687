//! A key goes only with the lease of its last put, and all the keys of a lease go together.

use std::collections::{BTreeMap, BTreeSet};

use super::history::{Call, Entry, LeaseId, QUEUE, Reply, Request, Violation};
use super::lifetimes::Lifetimes;
use crate::history::{Key, Revision, Value};

/// For each key, the puts that may have had an effect.
pub(super) struct Writes<'a>(BTreeMap<&'a Key, Vec<Put<'a>>>);

struct Put<'a> {
    call: &'a Call,
    value: &'a Value,
    lease: LeaseId,
}

impl<'a> Writes<'a> {
    pub fn of(history: &'a [Call]) -> Self {
        let mut writes: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for call in history {
            if let Request::Put { key, value, lease } = &call.request {
                let puts = writes.entry(key).or_default();
                if call.may_have_effect() {
                    puts.push(Put { call, value, lease: *lease });
                }
            }
        }
        Self(writes)
    }

    pub fn check(
        &self,
        call: &Call,
        lifetimes: &Lifetimes,
        deletes_in_batches: bool,
    ) -> Result<(), Violation> {
        match (&call.request, &call.reply) {
            (_, Reply::Entries { revision, entries }) => {
                let scan = Scan { call, revision: *revision, entries };
                for (key, puts) in &self.0 {
                    match entries.iter().find(|entry| entry.key == **key) {
                        Some(entry) => scan.check_shown(entry, puts)?,
                        None => scan.check_absent(key, puts, lifetimes, deletes_in_batches)?,
                    }
                }
                scan.check_queue()
            }
            (&Request::Inspect { lease }, Reply::Keys(keys)) => self.check_list(call, lease, keys),
            _ => Ok(()),
        }
    }

    fn check_list(&self, call: &Call, lease: LeaseId, listed: &[Key]) -> Result<(), Violation> {
        if let Some(key) = listed.iter().find(|key| !self.0.contains_key(key)) {
            return Err(Violation::new(format!("a lease lists {key}, which nobody has put"), [call]));
        }
        for (key, puts) in &self.0 {
            let settled = puts
                .iter()
                .filter(|put| put.call.ended < call.began)
                .filter_map(|put| put.call.revision())
                .max();
            let may_be_last = |put: &&Put| {
                put.call.began <= call.ended
                    && put.call.revision().is_none_or(|revision| Some(revision) >= settled)
            };
            let leases: BTreeSet<LeaseId> = puts.iter().filter(may_be_last).map(|put| put.lease).collect();
            let is_listed = listed.contains(key);
            let must_be_listed = settled.is_some() && leases == BTreeSet::from([lease]);
            if (is_listed && !leases.contains(&lease)) || (!is_listed && must_be_listed) {
                let evidence = puts.iter().filter(may_be_last).map(|put| put.call).chain([call]);
                return Err(Violation::new(format!("a lease's list of keys is wrong about {key}"), evidence));
            }
        }
        Ok(())
    }
}

struct Scan<'a> {
    call: &'a Call,
    revision: Revision,
    entries: &'a [Entry],
}

impl Scan<'_> {
    /// The last put that is known to come before the scan.
    fn last<'p>(&self, puts: &'p [Put<'p>]) -> Option<&'p Put<'p>> {
        let is_before = |put: &&Put| {
            put.call
                .revision()
                .is_some_and(|revision| revision <= self.revision || put.call.ended < self.call.began)
        };
        puts.iter().filter(is_before).max_by_key(|put| put.call.revision())
    }

    fn check_shown(&self, entry: &Entry, puts: &[Put]) -> Result<(), Violation> {
        let wrote_it = |put: &Put| {
            *put.value == entry.value
                && put.lease == entry.lease
                && put.call.revision().is_none_or(|revision| revision == entry.mod_revision)
        };
        if !puts.iter().any(wrote_it) || entry.mod_revision > self.revision {
            return Err(Violation::new(format!("no put explains {entry:?}"), [self.call]));
        }
        match self.last(puts) {
            Some(last) if last.call.revision() > Some(entry.mod_revision) => {
                Err(Violation::new(format!("a scan missed a put of {}", entry.key), [last.call, self.call]))
            }
            _ => Ok(()),
        }
    }

    fn check_absent(
        &self,
        key: &Key,
        puts: &[Put],
        lifetimes: &Lifetimes,
        deletes_in_batches: bool,
    ) -> Result<(), Violation> {
        let Some(last) = self.last(puts) else { return Ok(()) };
        let in_doubt =
            puts.iter().filter(|put| put.call.reply == Reply::Unknown && put.call.began <= self.call.ended);
        let ended: Vec<LeaseId> = in_doubt
            .chain([last])
            .map(|put| put.lease)
            .filter(|&lease| lifetimes.may_have_ended(lease, self.call.ended))
            .collect();
        if ended.is_empty() {
            let evidence = lifetimes.last_renewal(last.lease).into_iter().chain([last.call, self.call]);
            let explanation = match last.lease {
                0 => format!("{key} vanished without a lease"),
                _ => format!("{key} vanished, so it was deleted wrongly or its lease ended early"),
            };
            return Err(Violation::new(explanation, evidence));
        }
        let has_keys = |lease: &LeaseId| self.entries.iter().any(|entry| entry.lease == *lease);
        if !deletes_in_batches && ended.iter().all(has_keys) {
            return Err(Violation::new(
                format!("{key} vanished before the other keys of its lease"),
                [last.call, self.call],
            ));
        }
        Ok(())
    }

    /// Two waiters with one revision would each find nobody ahead of it, and both would take the lock.
    fn check_queue(&self) -> Result<(), Violation> {
        let mut revisions = BTreeSet::new();
        for entry in self.entries.iter().filter(|entry| entry.key.contains(QUEUE)) {
            if !revisions.insert(entry.create_revision) {
                return Err(Violation::new(
                    format!("{} shares its place in the queue", entry.key),
                    [self.call],
                ));
            }
        }
        Ok(())
    }
}
