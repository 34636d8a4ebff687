//! A lease never ends early, and once it has ended it stays so.

use std::collections::BTreeMap;

use super::history::{Call, LeaseId, Reply, Request, Violation};
use crate::history::Time;

pub(super) struct Lifetimes<'a>(BTreeMap<LeaseId, Lifetime<'a>>);

struct Lifetime<'a> {
    /// Its time to live, as the fastest clock would count it.
    ttl: Time,
    /// Of the grant and the renewals that succeeded, the one that began last.
    last_renewal: &'a Call,
    /// When the first revocation began that may have had an effect.
    first_revoked: Time,
    /// The first call to end that showed the lease to be gone.
    gone: Option<&'a Call>,
    /// The same, among the calls after which its keys must be gone too.
    emptied: Option<&'a Call>,
}

impl<'a> Lifetimes<'a> {
    pub fn of(history: &'a [Call], clock_drift: f64) -> Self {
        let mut lifetimes = BTreeMap::new();
        for call in history {
            if let Request::Grant { lease, seconds } = call.request {
                let ttl = (seconds as f64 * 1e6 / (1.0 + clock_drift)) as Time;
                let lifetime =
                    Lifetime { ttl, last_renewal: call, first_revoked: Time::MAX, gone: None, emptied: None };
                lifetimes.insert(lease, lifetime);
            }
        }
        for call in history {
            if let Some(lease) = call.request.needs() {
                lifetimes.get_mut(&lease).expect("only granted leases are named").note(call);
            }
        }
        Self(lifetimes)
    }

    /// Whether the lease is allowed to have ended by then.
    pub fn may_have_ended(&self, lease: LeaseId, by: Time) -> bool {
        let Some(lifetime) = self.0.get(&lease) else { return false };
        lifetime.first_revoked <= by || lifetime.last_renewal.began + lifetime.ttl <= by
    }

    pub fn last_renewal(&self, lease: LeaseId) -> Option<&'a Call> {
        self.0.get(&lease).map(|lifetime| lifetime.last_renewal)
    }

    pub fn check(&self, call: &Call) -> Result<(), Violation> {
        let before = |other: Option<&'a Call>| other.filter(|other| other.ended < call.began);
        if let Reply::Entries { entries, .. } = &call.reply {
            for entry in entries {
                if let Some(emptied) = self.0.get(&entry.lease).and_then(|lifetime| before(lifetime.emptied))
                {
                    return Err(Violation::new(format!("{} outlived its lease", entry.key), [emptied, call]));
                }
            }
        }
        let Some(lease) = call.request.needs() else { return Ok(()) };
        let lifetime = &self.0[&lease];
        match call.reply {
            Reply::NoLease if !self.may_have_ended(lease, call.ended) => {
                Err(Violation::new("a lease ended early", [lifetime.last_renewal, call]))
            }
            Reply::Done { .. } | Reply::Keys(_) | Reply::Ran { .. } => match before(lifetime.gone) {
                Some(gone) => Err(Violation::new("a lease came back after its end", [gone, call])),
                None => Ok(()),
            },
            _ => Ok(()),
        }
    }
}

impl<'a> Lifetime<'a> {
    fn note(&mut self, call: &'a Call) {
        let is_done = matches!(call.reply, Reply::Done { .. });
        let is_revocation = matches!(call.request, Request::Revoke { .. });
        if is_done && matches!(call.request, Request::Renew { .. }) && call.began > self.last_renewal.began {
            self.last_renewal = call;
        }
        if is_revocation && call.may_have_effect() {
            self.first_revoked = self.first_revoked.min(call.began);
        }
        if call.reply == Reply::NoLease || (is_revocation && is_done) {
            keep_first(&mut self.gone, call);
            if !matches!(call.request, Request::Put { .. }) {
                keep_first(&mut self.emptied, call);
            }
        }
    }
}

fn keep_first<'a>(first: &mut Option<&'a Call>, call: &'a Call) {
    if first.is_none_or(|first| call.ended < first.ended) {
        *first = Some(call);
    }
}
