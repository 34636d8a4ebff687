//! What the ring says of itself, through `torc status`, `/health` and `/metrics`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Deserializer, de};
use tokio::process::Command;
use tokio::time::timeout;
use torc_tls::{Connector, Flags};

use crate::child_command;

const STATUS_TIMEOUT: Duration = Duration::from_secs(15);
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default, Deserialize)]
pub struct Status {
    nodes: Vec<Listed>,
    pub segments: Vec<Segment>,
    #[serde(default)]
    pub keeps_restarting: BTreeSet<SocketAddr>,
}

#[derive(Deserialize)]
struct Listed {
    client: SocketAddr,
    site: String,
    clock_offset_ms: Option<i64>,
}

#[derive(Deserialize)]
pub struct Segment {
    #[serde(flatten)]
    pub borders: Borders,
    pub members: BTreeSet<SocketAddr>,
    pub bytes: u64,
}

/// The last segment's open end is empty, like the first one's start.
#[derive(Clone, Deserialize)]
pub struct Borders {
    #[serde(deserialize_with = "from_base64")]
    pub start: Vec<u8>,
    #[serde(deserialize_with = "from_base64")]
    pub end: Vec<u8>,
}

impl Borders {
    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && (self.end.is_empty() || *key < *self.end)
    }
}

fn from_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(de::Error::custom)
}

impl Status {
    pub async fn ask(torc: &Path, endpoint: SocketAddr) -> Result<Self> {
        Self::ask_with(torc, endpoint, &Flags::default()).await
    }

    pub async fn ask_with(torc: &Path, endpoint: SocketAddr, certificates: &Flags) -> Result<Self> {
        let options = [vec!["--json".to_owned()], certificates.arguments()].concat();
        let json = Self::print(torc, endpoint, &options).await?;
        serde_json::from_str(&json).context("torc status printed no status")
    }

    /// What `torc status` prints with these further options.
    pub async fn print(torc: &Path, endpoint: SocketAddr, options: &[String]) -> Result<String> {
        let mut command = Command::from(child_command(&[], torc));
        command
            .args(["status", "--once", "--endpoint", &endpoint.to_string()])
            .args(options)
            .kill_on_drop(true);
        let output = timeout(STATUS_TIMEOUT, command.output()).await.context("torc status hangs")??;
        // The text comes with this exit code while the ring needs a person, as it may in the middle of a fault.
        ensure!(
            output.status.success() || output.status.code() == Some(4),
            "torc status failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(String::from_utf8(output.stdout)?)
    }

    pub fn clock_offset_ms(&self, node: SocketAddr) -> Option<i64> {
        self.nodes.iter().find(|listed| listed.client == node)?.clock_offset_ms
    }

    pub fn is_member_at(&self, key: &[u8], node: SocketAddr) -> bool {
        self.segments.iter().any(|segment| segment.borders.contains(key) && segment.members.contains(&node))
    }

    pub fn segments_on(&self, nodes: &BTreeSet<SocketAddr>) -> Vec<Borders> {
        let held = self.segments.iter().filter(|segment| !segment.members.is_disjoint(nodes));
        held.map(|segment| segment.borders.clone()).collect()
    }

    pub fn segments_shared_by(&self, nodes: &BTreeSet<SocketAddr>) -> Vec<Borders> {
        let shared = self.segments.iter().filter(|segment| segment.members.is_superset(nodes));
        shared.map(|segment| segment.borders.clone()).collect()
    }

    /// The most that a node holds of any twelfth of the data in key order, in multiples of an even share.
    pub fn fullest_share_of_a_twelfth(&self) -> f64 {
        let all: u64 = self.segments.iter().map(|segment| segment.bytes).sum();
        let (mut twelfths, mut before) = (BTreeMap::<u64, BTreeMap<SocketAddr, u64>>::new(), 0);
        for Segment { members, bytes, .. } in &self.segments {
            let held = twelfths.entry((12 * (before + bytes / 2) / all.max(1)).min(11)).or_default();
            members.iter().for_each(|&member| *held.entry(member).or_default() += bytes);
            before += bytes;
        }
        let fullest = |held: &BTreeMap<_, u64>| {
            let even = held.values().sum::<u64>() as f64 / self.nodes.len() as f64;
            held.values().max().map_or(0.0, |&most| most as f64 / even)
        };
        twelfths.values().map(fullest).fold(0.0, f64::max)
    }

    /// Fails if one site holds a majority of some segment.
    pub fn ensure_spread(&self, replicas: usize) -> Result<()> {
        for Segment { borders, members, .. } in &self.segments {
            let sites = Vec::from_iter(
                self.nodes.iter().filter(|it| members.contains(&it.client)).map(|it| &it.site),
            );
            let has_majority = |site| sites.iter().filter(|other| *other == site).count() > replicas / 2;
            let start = borders.start.escape_ascii();
            ensure!(!sites.iter().any(has_majority), "the segment from \"{start}\" is at {sites:?}");
        }
        Ok(())
    }

    /// Fails unless the `running` nodes are one ring, in which each segment has all its members caught up.
    pub fn ensure_whole(&self, running: &BTreeSet<SocketAddr>, replicas: usize) -> Result<()> {
        let listed = self.nodes.iter().map(|node| node.client).collect();
        let missing: Vec<_> = running.difference(&listed).collect();
        ensure!(missing.is_empty(), "the ring lacks {missing:?}");
        let successors = self.segments.iter().cycle().skip(1);
        let adjoin = self
            .segments
            .iter()
            .zip(successors)
            .all(|(segment, next)| segment.borders.end == next.borders.start);
        ensure!(adjoin && !self.segments.is_empty(), "the segments leave a gap");
        for Segment { borders, members, .. } in &self.segments {
            let start = borders.start.escape_ascii();
            let caught_up = members.intersection(running).count();
            ensure!(
                caught_up >= replicas,
                "the segment from \"{start}\" has {caught_up} of {replicas} members"
            );
        }
        Ok(())
    }
}

/// Fetches the pages on the nodes' client ports.
#[derive(Default)]
pub struct Browser(Connector);

impl Browser {
    pub fn new(connector: Connector) -> Self {
        Self(connector)
    }

    pub async fn ensure_healthy(&self, node: SocketAddr) -> Result<()> {
        self.get(node, "health").await.map(drop).with_context(|| format!("{node} is not healthy"))
    }

    /// What the node has counted since it started.
    pub async fn events(&self, node: SocketAddr) -> Result<Vec<(String, u64)>> {
        let event = |line: &str| {
            let (name, count) = line.strip_prefix("torc_events_total{event=\"")?.split_once("\"} ")?;
            Some((name.to_owned(), count.trim().parse().ok()?))
        };
        Ok(self.get(node, "metrics").await?.lines().filter_map(event).collect())
    }

    pub async fn gauge(&self, node: SocketAddr, name: &str) -> Result<Option<f64>> {
        let page = self.get(node, "metrics").await?;
        Ok(page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()))
    }

    pub async fn get(&self, node: SocketAddr, page: &str) -> Result<String> {
        let body = timeout(PAGE_TIMEOUT, self.0.get(node, &format!("/{page}"))).await??;
        Ok(String::from_utf8(body.into())?)
    }
}
