//! Whom `MemberList` names. Clients that sync their endpoints take that list for theirs, and call all of them in turn.
//!
//! So it has only a few nodes, mostly of this site, each of which has just passed a health check at its client port. A gateway
//! names only itself.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};
use torc_protocol::report::{ContactReport, Report};
use torc_tls::Connector;

const LISTED: usize = 8;
const CHECKED: usize = 12;
/// Without some nodes of other sites, a client would have nobody left to ask once this site is lost.
const DISTANT_LISTED: usize = 2;
const CHECKED_DISTANT: usize = 6;
const CHECK_TIMEOUT: Duration = Duration::from_millis(1500);
const CHECK_LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct MemberChecks(Mutex<HashMap<SocketAddr, (bool, Instant)>>);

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
        let (mut members, mut distant) =
            (self.healthy(near, connector).await, self.healthy(distant, connector).await);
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

    async fn healthy(&self, mut nodes: Vec<ContactReport>, connector: &Connector) -> Vec<ContactReport> {
        // Nodes behind one load balancer share their address.
        let mut addresses = HashSet::new();
        nodes.retain(|node| addresses.len() < CHECKED && addresses.insert(node.client_address));
        let mut checks = self.0.lock().await;
        checks.retain(|_, (_, at)| at.elapsed() < CHECK_LASTS);
        addresses.retain(|address| !checks.contains_key(address));
        let check = async |address: SocketAddr| {
            let answer = timeout(CHECK_TIMEOUT, connector.get(address, "/readyz")).await;
            (address, (matches!(answer, Ok(Ok(_))), Instant::now()))
        };
        checks.extend(join_all(addresses.into_iter().map(check)).await);
        nodes.retain(|node| checks[&node.client_address].0);
        nodes
    }
}

fn take_sites_in_turn(nodes: &mut [ContactReport]) {
    let mut earlier = HashMap::new();
    nodes.sort_by_cached_key(|node| {
        *earlier.entry(node.location.site.clone()).and_modify(|it| *it += 1).or_insert(0)
    });
}
