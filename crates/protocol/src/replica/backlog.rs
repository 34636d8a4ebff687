//! The leases whose renewals other nodes have reported as waiting.
//!
//! It is kept in memory, since a report must get through when commits do not. A lost one is repeated while its renewal waits.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::api::BACKLOG_REMEMBERED;
use crate::types::{Instant, LeaseId, Value};

/// Beyond so many, the older half is forgotten early.
const MAX_REPORTS: usize = 1 << 18;
const SWEPT_EVERY: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct BacklogReports {
    /// By the lease and the client's rights, so that a client which may not renew it displaces no report of one that may.
    heard_at: BTreeMap<(LeaseId, Value), Instant>,
    swept_at: Instant,
}

impl BacklogReports {
    pub(super) fn note(&mut self, now: Instant, leases: &[LeaseId], rights: &Value) {
        // It may be a small part of a large packet.
        let rights = Value::copy_from_slice(rights);
        self.heard_at.extend(leases.iter().map(|&lease| ((lease, rights.clone()), now)));
        if self.heard_at.len() > MAX_REPORTS {
            let median =
                *Vec::from_iter(self.heard_at.values().copied()).select_nth_unstable(MAX_REPORTS / 2).1;
            self.heard_at.retain(|_, at| *at > median);
        }
    }

    pub(super) fn of(&self, now: Instant, leases: &[LeaseId]) -> Vec<(LeaseId, Value, Duration)> {
        let reports = leases.iter().flat_map(|&lease| {
            self.heard_at.range((lease, Value::new())..).take_while(move |((id, _), _)| *id == lease)
        });
        reports.map(|((lease, rights), &at)| (*lease, rights.clone(), now - at)).collect()
    }

    pub fn forget_old(&mut self, now: Instant) {
        if now - self.swept_at >= SWEPT_EVERY {
            self.swept_at = now;
            self.heard_at.retain(|_, at| now - *at < BACKLOG_REMEMBERED);
        }
    }
}
