//! Whom `MemberList` names. Clients that sync their endpoints take that list for theirs, and call all of them in turn.
//!
//! So it has only a few nodes, mostly of this site, each of which has just passed a health check at its client port. A gateway
//! names only itself.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use torc_protocol::report::{ContactReport, Report};
use torc_tls::Connector;

const LISTED: usize = 8;
const CHECKED: usize = 12;
/// Without some nodes of other sites, a client would have nobody left to ask once this site is lost.
const DISTANT_LISTED: usize = 2;
const CHECKED_DISTANT: usize = 6;
const CHECK_TIMEOUT: Duration = Duration::from_millis(1500);
/// A firewall may close the other sites' client ports, which must not make every list late.
const DISTANT_AWAITED_FOR: Duration = Duration::from_millis(300);
const CHECK_LASTS: Duration = Duration::from_secs(5);
const REMEMBERED_FOR: Duration = Duration::from_mins(10);

/// It goes on if its caller has stopped waiting.
#[derive(Clone)]
struct Check {
    is_healthy: Shared<BoxFuture<'static, bool>>,
    was_healthy: bool,
    began: Instant,
}

impl Check {
    fn begin(address: SocketAddr, connector: Connector, former: Option<&Self>) -> Self {
        let check = tokio::spawn(async move {
            matches!(timeout(CHECK_TIMEOUT, connector.get(address, "/readyz")).await, Ok(Ok(_)))
        });
        let was_healthy = former.is_some_and(|it| it.is_healthy.clone().now_or_never() == Some(true));
        Self {
            is_healthy: check.map(|it| it.unwrap_or(false)).boxed().shared(),
            was_healthy,
            began: Instant::now(),
        }
    }
}

#[derive(Default)]
pub struct MemberChecks(Mutex<HashMap<SocketAddr, Check>>);

impl MemberChecks {
    /// The nodes that the clients of the node with this `report` should use. It `is_fit` unless it sends its own away.
    pub async fn recommend(
        &self,
        report: &Report,
        is_fit: bool,
        connector: &Connector,
    ) -> Vec<ContactReport> {
        let own = report.as_contact();
        if report.is_gateway {
            return vec![own];
        }
        let is_candidate = |it: &&ContactReport| {
            !(it.suspected || it.leaving || it.keeps_restarting) && it.client_address != own.client_address
        };
        let mut candidates = Vec::from_iter(report.contacts.iter().filter(is_candidate).cloned());
        // Each node has an order of its own, so that clients spread over the site.
        candidates.sort_by_key(|it| it.peer.id.0 ^ own.peer.id.0);
        let (near, mut distant): (_, Vec<_>) =
            candidates.into_iter().partition(|it| it.location.site == own.location.site);
        take_sites_in_turn(&mut distant);
        distant.truncate(CHECKED_DISTANT);
        let mut members = self.healthy(near, connector, Duration::MAX).await;
        let patience = if members.is_empty() { Duration::MAX } else { DISTANT_AWAITED_FOR };
        let mut distant = self.healthy(distant, connector, patience).await;
        take_sites_in_turn(&mut distant);
        distant.truncate(DISTANT_LISTED);
        let names_itself = is_fit && !report.leaving;
        members.truncate(LISTED - usize::from(names_itself) - distant.len());
        members.extend(distant);
        if members.is_empty() {
            // It is this node or the whole ring that is in trouble, and clients must not forget the others over that.
            members = report.contacts.iter().filter(|it| !it.leaving).cloned().collect();
            members.sort_by_key(|it| (it.location.site != own.location.site, it.suspected));
        }
        // Some clients take an empty list for an order to call nobody.
        if names_itself || members.is_empty() {
            members.insert(0, own);
        }
        members.truncate(LISTED);
        members
    }

    /// A node whose check takes longer than `patience` is judged by the one before.
    async fn healthy(
        &self,
        mut nodes: Vec<ContactReport>,
        connector: &Connector,
        patience: Duration,
    ) -> Vec<ContactReport> {
        // Nodes behind one load balancer share their address.
        let mut addresses = HashSet::new();
        nodes.retain(|node| addresses.len() < CHECKED && addresses.insert(node.client_address));
        let verdicts = nodes
            .iter()
            .map(|node| self.check(node.client_address, connector))
            .map(async |check| timeout(patience, check.is_healthy).await.unwrap_or(check.was_healthy));
        let verdicts = join_all(Vec::from_iter(verdicts)).await;
        nodes.into_iter().zip(verdicts).filter_map(|(node, is_healthy)| is_healthy.then_some(node)).collect()
    }

    fn check(&self, address: SocketAddr, connector: &Connector) -> Check {
        let mut checks = self.0.lock();
        checks.retain(|_, check| check.began.elapsed() < REMEMBERED_FOR);
        if checks.get(&address).is_none_or(|check| check.began.elapsed() >= CHECK_LASTS) {
            let check = Check::begin(address, connector.clone(), checks.get(&address));
            checks.insert(address, check);
        }
        checks[&address].clone()
    }
}

fn take_sites_in_turn(nodes: &mut [ContactReport]) {
    let mut earlier = HashMap::new();
    nodes.sort_by_cached_key(|node| {
        *earlier.entry(node.location.site.clone()).and_modify(|it| *it += 1).or_insert(0)
    });
}
