//! What those who count a lease down learn of its waiting renewals.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use torc_protocol::api::{Entry, LeaseId, Refusal, Upkeep};
use torc_protocol::keys::KeyRange;
use torc_protocol::reserved::CLIENT_KEYS;

use crate::call::{Call, pages};
use crate::host::{Host, OUTAGE};
use crate::rows::{covers_all, decode};
use crate::segments::by_segment;

/// Counts the leases whose ends a node has put off for their waiting renewals. Each of those holds a clone.
#[derive(Clone, Default)]
pub struct Spared(Arc<()>);

impl Spared {
    pub fn count(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

/// For each of the leases that has been reported, how long ago that last was. It is `None` if that cannot be told.
pub(crate) async fn last_reports(
    host: &impl Host,
    leases: Vec<LeaseId>,
) -> BTreeMap<LeaseId, Option<Duration>> {
    let groups = by_segment(host, leases, host.settings().rows_per_page, |lease| lease.key()).await;
    let mut ages = BTreeMap::new();
    for (group, reports) in groups.iter().zip(join_all(groups.iter().map(|group| ask(host, group))).await) {
        match reports {
            Ok(reports) => reports.into_iter().for_each(|(lease, age)| {
                let least = ages.entry(lease).or_insert(Some(age));
                *least = Some(age).min(*least);
            }),
            Err(_) => ages.extend(group.iter().map(|&lease| (lease, None))),
        }
    }
    ages
}

/// Leaves out the reports for clients that may not renew the lease.
async fn ask(host: &impl Host, leases: &[LeaseId]) -> Result<Vec<(LeaseId, Duration)>, Refusal> {
    let call = Call::new(host, OUTAGE);
    let answer = host.upkeep(Upkeep::AskBacklog(leases.to_vec()), OUTAGE).await?;
    let now = answer.timestamp;
    let mut reports = pages(answer).next().unwrap_or_default().entries;
    for any in Vec::from_iter(reports.extract_if(.., |report| report.lease == LeaseId::NONE)) {
        reports.extend(leases.iter().map(|&lease| Entry { lease, ..any.clone() }));
    }
    let may_write = |report: &Entry, keys: &[KeyRange]| covers_all(&decode::<Vec<_>>(&report.value), keys);
    let doubtful = Vec::from_iter(reports.extract_if(.., |report| !may_write(report, &[CLIENT_KEYS])));
    if !doubtful.is_empty() {
        let ids = Vec::from_iter(BTreeSet::from_iter(doubtful.iter().map(|report| report.lease)));
        let leases = call.find_recent(&ids).await?.into_iter().flatten();
        let owners = BTreeMap::from_iter(leases.map(|lease| (lease.id, lease.owner)));
        let is_owner = |report: &Entry| owners.get(&report.lease).is_some_and(|keys| may_write(report, keys));
        reports.extend(doubtful.into_iter().filter(is_owner));
    }
    Ok(reports
        .iter()
        .map(|report| (report.lease, Duration::from_micros(now.0 - report.modified.0)))
        .collect())
}
