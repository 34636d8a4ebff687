//! The leases whose renewals other nodes have reported as waiting.
//!
//! It is kept in memory, since a report must get through when commits do not. A lost one is repeated while its renewal waits.

use std::collections::BTreeMap;
use std::time::Duration;

use super::replicas::Replicas;
use crate::io::Io;
use crate::types::api::BACKLOG_REMEMBERED;
use crate::types::keys::prefix_range;
use crate::types::reserved::LEASES;
use crate::types::{Instant, KeyRange, LeaseId, Value};
use crate::wire::Reply;

/// Beyond so many, the older half is forgotten early.
const MAX_REPORTS: usize = 1 << 18;
const SWEPT_EVERY: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct BacklogReports {
    /// By the lease and the client's rights, so that a client which may not renew it displaces no report of one that may.
    heard_at: BTreeMap<(LeaseId, Value), Instant>,
    swept_at: Instant,
    /// Since when this run has had each of its seats among the rows of leases.
    seated_at: BTreeMap<KeyRange, Instant>,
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

    /// Reports of [`LeaseId::NONE`] concern all leases.
    pub(super) fn of(&self, now: Instant, seat: &KeyRange, leases: &[LeaseId]) -> Reply {
        let reports = leases.iter().chain([&LeaseId::NONE]).flat_map(|&lease| {
            self.heard_at.range((lease, Value::new())..).take_while(move |((id, _), _)| *id == lease)
        });
        Reply::Backlog {
            reports: reports.map(|((lease, rights), &at)| (*lease, rights.clone(), now - at)).collect(),
            remembers: self.seated_at.get(seat).map_or(Duration::ZERO, |&at| now - at),
        }
    }

    pub fn tick(&mut self, io: &Io, replicas: &Replicas) {
        let (now, rows) = (io.now, prefix_range(LEASES));
        let seats = replicas.overlapping(&rows).filter(|it| it.view.arc_of(io.me.peer.id).is_some());
        self.seated_at =
            seats.map(|it| (it.range.clone(), *self.seated_at.get(&it.range).unwrap_or(&now))).collect();
        if now - self.swept_at >= SWEPT_EVERY {
            self.swept_at = now;
            self.heard_at.retain(|_, at| now - *at < BACKLOG_REMEMBERED);
        }
    }
}
