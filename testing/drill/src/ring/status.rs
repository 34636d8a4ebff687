//! What the ring says of itself, through `torc status`, `/health` and `/metrics`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Deserializer, de};
use tokio::process::Command;
use tokio::time::timeout;
use torc_tls::{Connector, Flags};

const STATUS_TIMEOUT: Duration = Duration::from_secs(15);
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default, Deserialize)]
pub struct Status {
    nodes: Vec<Listed>,
    segments: Vec<Segment>,
}

#[derive(Deserialize)]
struct Listed {
    client: SocketAddr,
}

#[derive(Deserialize)]
struct Segment {
    #[serde(flatten)]
    borders: Borders,
    members: BTreeSet<SocketAddr>,
}

/// The last segment's open end is empty, like the first one's start.
#[derive(Clone, Deserialize)]
pub struct Borders {
    #[serde(deserialize_with = "from_base64")]
    pub start: Vec<u8>,
    #[serde(deserialize_with = "from_base64")]
    end: Vec<u8>,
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
        let mut command = Command::new(torc);
        command.args(["status", "--once", "--json", "--endpoint", &endpoint.to_string()]).kill_on_drop(true);
        for variable in Flags::VARIABLES {
            command.env_remove(variable);
        }
        let output = timeout(STATUS_TIMEOUT, command.output()).await.context("torc status hangs")??;
        ensure!(
            output.status.success(),
            "torc status failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        serde_json::from_slice(&output.stdout).context("torc status printed no status")
    }

    pub fn segments_on(&self, nodes: &BTreeSet<SocketAddr>) -> Vec<Borders> {
        let held = self.segments.iter().filter(|segment| !segment.members.is_disjoint(nodes));
        held.map(|segment| segment.borders.clone()).collect()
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
        for Segment { borders, members } in &self.segments {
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

    async fn get(&self, node: SocketAddr, page: &str) -> Result<String> {
        let body = timeout(PAGE_TIMEOUT, self.0.get(node, &format!("/{page}"))).await??;
        Ok(String::from_utf8(body.into())?)
    }
}
