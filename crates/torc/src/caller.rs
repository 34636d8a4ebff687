//! Calls to a node's operator routes. None of them waits long for a dead node.

use std::collections::HashSet;
use std::fmt::{self, Display};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures_util::future::select_ok;
use futures_util::stream::{self, FuturesOrdered};
use futures_util::{FutureExt, StreamExt};
use tokio::sync::Notify;
use tokio::time::timeout;
use torc_node::backup_calls::{RESTORED, Restored};
use torc_protocol::digests::{DigestQuery, Digests};
use torc_protocol::era::Leaps;
use torc_protocol::identity::Era;
use torc_protocol::keys::KeyRange;
use torc_protocol::report::{ContactReport, Report};
use torc_tls::{Connector, Flags, Forbidden, explain_refusal};
use torc_topology::{KEYLESS_REPORTS, Topology, UNKNOWN_CLIENT_ADDRESS};

const TIMEOUT: Duration = Duration::from_secs(2);
/// A client port that has been silent for this long is probably behind a firewall.
const RELAY_AFTER: Duration = Duration::from_secs(1);
/// A node may have to wait for many silent ones while it collects the reports of a large ring.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(30);
pub const PORTS_AT_ONCE: usize = 128;

#[derive(Clone)]
pub struct Caller(pub Connector);

/// Whom a call is meant for, written as its query. Nodes of the eras that descend from this one answer too.
#[derive(Clone, Copy)]
pub struct RingInEra {
    pub ring: u64,
    pub term: u64,
}

impl Display for RingInEra {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "ring={}", self.ring)?;
        if self.term == Era::FIRST.term() { Ok(()) } else { write!(f, "&term={}", self.term) }
    }
}

/// How a node's report came.
enum Way {
    Direct,
    Relayed,
}

impl Caller {
    pub fn new(certificates: &Flags) -> Result<Self> {
        certificates.connector().map(Self)
    }

    pub async fn is_healthy(&self, node: SocketAddr) -> bool {
        self.check_health(node).await.is_ok()
    }

    pub async fn check_health(&self, node: impl Display) -> Result<()> {
        soon(self.0.get(node, "/health?exclude=NOSPACE")).await.map(drop)
    }

    /// Asks every node itself, so the picture is fresh and does not depend on what one node can reach.
    pub async fn topology(&self, endpoints: &[String]) -> Result<Topology> {
        self.look(endpoints, false).await
    }

    pub async fn look(&self, endpoints: &[String], only_once: bool) -> Result<Topology> {
        let (entrance, first) = self.choose_entrance(endpoints).await?;
        let ring = ring_of(&first);
        let may_dial = self.may_dial_peers_of(&first);
        let relayed = Arc::new(Mutex::new(HashSet::new()));
        let ask = |contact: &ContactReport| {
            let caller = self.clone();
            let entrance = entrance.clone();
            let contact = contact.clone();
            let relayed = relayed.clone();
            async move {
                let (report, way) = caller.reach(&contact, &entrance, ring, may_dial).await?;
                if let Way::Relayed = way {
                    relayed.lock().expect("nothing panics with it").insert(report.peer.id);
                }
                Some(report)
            }
        };
        let mut topology =
            if only_once { Topology::glance(first, ask).await } else { Topology::take(first, ask).await };
        topology.endpoint = Some(entrance.clone());
        topology.relayed.clone_from(&relayed.lock().expect("nothing panics with it"));
        Ok(topology)
    }

    /// For a monitor, which gets no node's own report. One node collects them all, and puts numbers in place of their keys.
    pub async fn look_without_keys(&self, endpoints: &[String]) -> Result<Topology> {
        let (mut chosen, mut failures) = (None, Vec::new());
        for endpoint in endpoints {
            let collect = async {
                soon(self.0.get(endpoint, "/livez")).await?;
                let json = timeout(COLLECTION_TIMEOUT, self.0.get(endpoint, KEYLESS_REPORTS)).await??;
                anyhow::Ok(Topology {
                    endpoint: Some(endpoint.clone()),
                    ..Topology::from_keyless_reports(&json)?
                })
            };
            match collect.await {
                Ok(topology) if is_in_touch(topology.report_of_entrance()) => {
                    chosen = Some(topology);
                    break;
                }
                Ok(topology) => _ = chosen.get_or_insert(topology),
                Err(failure) => failures.push(failure.context(format!("{endpoint} gives no reports"))),
            }
        }
        let mut topology = chosen.ok_or_else(|| all_of(failures))?;
        let may_dial = self.may_dial_peers_of(topology.report_of_entrance());
        let if_out_of_reach = async |node: &Report| {
            let is_in_reach = may_dial && soon(self.0.get(node.client_address, "/livez")).await.is_ok();
            (!is_in_reach).then_some(node.peer.id)
        };
        let tries = stream::iter(&topology.nodes).map(if_out_of_reach).buffer_unordered(PORTS_AT_ONCE);
        topology.relayed = tries.filter_map(async |node| node).collect().await;
        Ok(topology)
    }

    /// A gateway may take plain clients for a ring with TLS. Whatever else answers those in plain text is not of that ring.
    fn may_dial_peers_of(&self, entrance: &Report) -> bool {
        self.0.scheme() == "https" || entrance.vitals.invitation_secs.is_none()
    }

    /// The first endpoint whose node is in touch with its ring, or else the first that answers at all.
    pub async fn choose_entrance<'a>(&self, endpoints: &'a [String]) -> Result<(&'a String, Report)> {
        let ask = async |endpoint: &'a String| (endpoint, self.report_at(endpoint).await);
        let mut answers: FuturesOrdered<_> = endpoints.iter().map(ask).collect();
        let mut fallback = None;
        let mut failures = Vec::new();
        while let Some((endpoint, answer)) = answers.next().await {
            match answer {
                Ok(report) if is_in_touch(&report) => return Ok((endpoint, report)),
                Ok(report) => _ = fallback.get_or_insert((endpoint, report)),
                Err(failure) => failures.push(failure),
            }
        }
        fallback.ok_or_else(|| all_of(failures))
    }

    /// The report of the node at an endpoint that a person has named.
    pub async fn report_at(&self, endpoint: &str) -> Result<Report> {
        self.report(endpoint, "/node").await.map_err(|error| match explain_refusal(&error) {
            None if error.is::<Forbidden>() => error.context(format!("{endpoint} refuses")),
            None if error.downcast_ref().is_some_and(serde_json::Error::is_data) => {
                anyhow!("{endpoint} seems to run another release, so use its own binary: {error}")
            }
            Some(why) => anyhow!("cannot talk with {endpoint}: {why}"),
            None => anyhow!("no torc node answers at {endpoint}: {}", error.root_cause()),
        })
    }

    /// A donor may have forwarded only the peer port. The entry node can then fetch the report.
    async fn reach(
        &self,
        contact: &ContactReport,
        entrance: &str,
        ring: Option<u64>,
        may_dial: bool,
    ) -> Option<(Report, Way)> {
        let relay_path = format!("/node/{}", contact.peer.address);
        let mut contact = contact.clone();
        if contact.client_address == UNKNOWN_CLIENT_ADDRESS {
            contact = self.report(entrance, &relay_path).await.ok()?.as_contact();
        }
        let has_failed = Notify::new();
        let direct = async {
            // A private address may lead to quite another node from here, even to one with the same addresses in another ring.
            let is_ours = |report: &Report| report.peer.id == contact.peer.id || ring_of(report) == ring;
            let report =
                if may_dial { self.report(contact.client_address, "/node").await.ok() } else { None };
            match report {
                Some(report) if report.peer.address == contact.peer.address && is_ours(&report) => {
                    Ok((report, Way::Direct))
                }
                _ => {
                    has_failed.notify_one();
                    Err(())
                }
            }
        };
        let relayed = async {
            _ = timeout(RELAY_AFTER, has_failed.notified()).await;
            let report = self.report(entrance, &relay_path).await;
            report.map(|report| (report, Way::Relayed)).map_err(drop)
        };
        let ways = select_ok([direct.boxed(), relayed.boxed()]);
        let (answer, _) = timeout(TIMEOUT, ways).await.ok()?.ok()?;
        Some(answer)
    }

    async fn report(&self, node: impl Display, path: &str) -> Result<Report> {
        Ok(serde_json::from_slice(&soon(self.0.get(node, path)).await?)?)
    }

    /// The node reads `key` first, which may take longer than other calls do.
    pub async fn hold(&self, node: &str, ring: RingInEra, revision: i64, key: &[u8]) -> Result<()> {
        let path = format!("/hold/{revision}?{ring}");
        timeout(2 * TIMEOUT, self.0.post(node, &path, "application/octet-stream", key.into()))
            .await?
            .map(drop)
    }

    /// For a call that has only a path, and makes the node write to the ring.
    pub async fn tell(&self, node: &str, path: &str) -> Result<()> {
        timeout(2 * TIMEOUT, self.0.post(node, path, "text/plain", Vec::new())).await?.map(drop)
    }

    /// The revision of the latest backup of all keys, if there has been one.
    pub async fn last_backup(&self, node: &str) -> Result<Option<u64>> {
        Ok(serde_json::from_slice(&soon(self.0.get(node, "/last-backup")).await?)?)
    }

    pub async fn leaps(&self, node: &str) -> Result<Leaps> {
        Ok(serde_json::from_slice(&soon(self.0.get(node, "/leaps")).await?)?)
    }

    /// The node waits some seconds for the slowest replica.
    pub async fn digests(&self, node: &str, query: &DigestQuery) -> Result<Digests> {
        let answer = self.0.post(node, "/digests", "application/json", serde_json::to_vec(query)?);
        Ok(serde_json::from_slice(&timeout(10 * TIMEOUT, answer).await??)?)
    }

    /// The terms of the eras from which that of `term` descends. The node must be in that era or a later one.
    pub async fn terms_before(&self, node: &str, term: u64) -> Result<Vec<u64>> {
        let mut terms: Vec<u64> = serde_json::from_slice(&soon(self.0.get(node, "/eras")).await?)?;
        ensure!(terms.contains(&term), "the node is not of the same era");
        terms.retain(|&earlier| earlier < term);
        Ok(terms)
    }

    pub async fn end_restore(&self, node: &str, ring: RingInEra, call: &Restored) -> Result<()> {
        let path = format!("{RESTORED}?{ring}");
        let answer = self.0.post(node, &path, "application/json", serde_json::to_vec(call)?);
        timeout(4 * TIMEOUT, answer).await?.map(drop)
    }

    /// When an operator last gave up writes to some of these keys, or zero.
    pub async fn given_up_at(&self, node: &str, ring: RingInEra, range: &KeyRange) -> Result<i64> {
        let path = format!("/given-up?{ring}");
        let answer = self.0.post(node, &path, "application/json", serde_json::to_vec(range)?);
        Ok(serde_json::from_slice(&timeout(2 * TIMEOUT, answer).await??)?)
    }
}

fn is_in_touch(report: &Report) -> bool {
    report.contacts.iter().any(|contact| !contact.suspected)
}

/// None for a node that has not reached its ring yet.
pub fn ring_of(report: &Report) -> Option<u64> {
    Some(report.ring_config?.ring?.0)
}

/// One error that tells why each endpoint failed. A refusal stays its cause, since callers look for that.
pub fn all_of(mut failures: Vec<anyhow::Error>) -> anyhow::Error {
    failures.sort_by_key(|failure| failure.is::<Forbidden>());
    let last = failures.pop().unwrap_or_else(|| anyhow!("there are no endpoints"));
    if failures.is_empty() {
        return last;
    }
    let others = Vec::from_iter(failures.iter().map(|failure| format!("{failure:#}")));
    last.context(format!("none of the endpoints can be used:\n  {}\n  and lastly", others.join("\n  ")))
}

async fn soon<T>(call: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(TIMEOUT, call).await?
}
