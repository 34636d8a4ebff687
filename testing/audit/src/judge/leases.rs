//! A lease must not end early, must end on time on a calm ring, and must take all its keys with it.

use std::collections::{BTreeMap, BTreeSet};

use super::Verdict;
use super::timeline::Timeline;
use crate::record::{Call, Lease, Micros, Op, Outcome, QUEUES, Record, Request, Revision, SECOND};

/// The promised second, and another for the commit that ends the lease on a machine which all the nodes share.
const LATENESS: Micros = 2 * SECOND;

/// What the clients know of a lease whose grant was answered.
#[derive(Default)]
pub struct Life<'a> {
    ttl: Micros,
    /// Its TTL by the fastest clock.
    least: Micros,
    /// The grant, and every attempt at a renewal.
    renewals: Vec<&'a Call>,
    revoked: Option<Micros>,
    /// The answers that said that it exists.
    alive: Vec<&'a Call>,
    /// When clients learned that it had ended, and how.
    ends: Vec<(Micros, String)>,
    /// The first answer after which none of its keys may be left.
    cleared: Option<Micros>,
    deletions: BTreeSet<Revision>,
}

pub fn check<'a>(
    record: &'a Record,
    timeline: &Timeline,
    verdict: &mut Verdict,
) -> BTreeMap<Lease, Life<'a>> {
    let mut lives = lives(record);
    for (key, changes) in timeline.keys.iter().filter(|(key, _)| !key.starts_with(QUEUES)) {
        for (revision, change) in changes.iter().filter(|(_, it)| it.row.is_none() && it.writer.is_none()) {
            if let Some(life) = timeline.row_at(key, revision - 1).and_then(|row| lives.get_mut(&row.lease)) {
                life.ends.push((change.known, format!("{key} was deleted at revision {revision}")));
                life.deletions.insert(*revision);
            }
        }
    }
    for (lease, life) in &lives {
        life.check_end(*lease, record, verdict);
        life.check_lateness(*lease, record, verdict);
    }
    for call in &record.calls {
        let Request::Txn(txn) = &call.request else { continue };
        let Some(reply) = call.outcome.reply() else { continue };
        if matches!(&txn.success[..], [Op::Read(read)] if read.revision == 0) {
            for row in reply.rows().filter(|row| row.lease != 0) {
                let cleared = lives.get(&row.lease).and_then(|life| life.cleared);
                verdict.check(&[47], call.ended, cleared.is_none_or(|at| at >= call.began), || {
                    format!("{row:?} has outlived its lease, which was gone at {cleared:?} µs: {call}")
                });
            }
        }
    }
    lives
}

fn lives(record: &Record) -> BTreeMap<Lease, Life<'_>> {
    let mut lives = BTreeMap::new();
    for call in &record.calls {
        if let (Request::Grant { lease, seconds }, Some(_)) = (&call.request, call.outcome.reply()) {
            let (ttl, least) = (seconds * SECOND, record.at_the_fastest(seconds * SECOND));
            lives.insert(*lease, Life { ttl, least, renewals: vec![call], ..Life::default() });
        }
    }
    for call in &record.calls {
        let Some(life) = lease_of(&call.request).and_then(|lease| lives.get_mut(&lease)) else { continue };
        let is_alive = call.outcome.reply().map(|reply| reply.succeeded);
        match (&call.request, is_alive) {
            (Request::Revoke(_), Some(_)) | (Request::Renew(_) | Request::Inspect(_), Some(false)) => {
                life.cleared = Some(life.cleared.map_or(call.ended, |at| at.min(call.ended)));
                life.ends.push((call.ended, call.to_string()));
            }
            (Request::Inspect(_), Some(true)) => life.alive.push(call),
            _ if call.outcome.says("lease not found") || call.outcome.says("does not exist") => {
                life.ends.push((call.ended, call.to_string()));
            }
            _ => {}
        }
        match call.request {
            Request::Renew(_) => life.renewals.push(call),
            Request::Revoke(_) => {
                life.revoked = Some(life.revoked.map_or(call.began, |at| at.min(call.began)))
            }
            _ => {}
        }
    }
    lives
}

fn lease_of(request: &Request) -> Option<Lease> {
    match request {
        Request::Renew(lease) | Request::Inspect(lease) | Request::Revoke(lease) => Some(*lease),
        Request::Lock { lease, .. } => Some(*lease),
        Request::Txn(txn) => txn.success.iter().find_map(|op| match op {
            Op::Put { lease: lease @ 1.., .. } => Some(*lease),
            _ => txn.name.as_ref().map(|name| name.lease),
        }),
        _ => None,
    }
}

impl Life<'_> {
    /// Until then the lease is promised to last.
    pub fn sure_until(&self) -> Micros {
        self.due_by_renewals_before(Micros::MAX).min(self.revoked.unwrap_or(Micros::MAX))
    }

    fn due_by_renewals_before(&self, time: Micros) -> Micros {
        let acknowledged =
            self.renewals.iter().filter(|call| call.outcome.reply().is_some_and(|it| it.succeeded));
        acknowledged
            .filter(|call| call.ended < time)
            .map(|call| call.began + self.least)
            .max()
            .unwrap_or_default()
    }

    fn check_end(&self, lease: Lease, record: &Record, verdict: &mut Verdict) {
        let Some((ended, how)) = self.ends.iter().min() else { return };
        verdict.check(&[44], *ended, *ended >= self.sure_until(), || {
            format!("lease {lease} had to last until {} µs, but {how}", self.sure_until())
        });
        if !self.deletions.is_empty() {
            verdict.check(&[47], *ended, self.deletions.len() == 1, || {
                format!("the keys of lease {lease} went at the revisions {:?}", self.deletions)
            });
        }
        for outage in record.outages.iter().filter(|_| self.revoked.is_none_or(|revoked| revoked > *ended)) {
            if self.due_by_renewals_before(outage.began) > outage.began {
                verdict.check(
                    &[46],
                    *ended,
                    *ended >= outage.ended + record.at_the_fastest(self.ttl.min(60 * SECOND)),
                    || {
                        format!(
                            "lease {lease} of {} s was alive when {outage:?} began, but {how}",
                            self.ttl / SECOND
                        )
                    },
                );
            }
        }
    }

    fn check_lateness(&self, lease: Lease, record: &Record, verdict: &mut Verdict) {
        let may_be_renewed = self.renewals.iter().any(|call| matches!(call.outcome, Outcome::Unknown(_)));
        let longest = record.at_the_slowest(self.ttl + LATENESS);
        let due = self.renewals.iter().map(|call| call.ended + longest).max().unwrap_or_default();
        let is_calm =
            record.calms.iter().any(|calm| calm.began <= self.renewals[0].began && due <= calm.ended);
        if is_calm
            && !may_be_renewed
            && self.revoked.is_none()
            && self.ttl <= 60 * SECOND
            && !self.alive.is_empty()
        {
            let late = self.alive.iter().find(|call| call.began > due);
            verdict.check(&[45], due, late.is_none(), || {
                format!("lease {lease} had to end by {due} µs: {late:?}")
            });
        }
    }
}
