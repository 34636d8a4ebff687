//! What one node says of one of its segments, in the report that `torc status` also reads.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::Browser;

#[derive(Deserialize)]
struct Report {
    seats: Vec<Seat>,
}

#[derive(Deserialize)]
pub struct Seat {
    range: Range,
    members: Vec<(Peer, IgnoredAny)>,
    pub epoch: u64,
    pub voting: bool,
}

#[derive(Deserialize)]
struct Range {
    start: Vec<u8>,
    end: End,
}

#[derive(Deserialize)]
enum End {
    Before(Vec<u8>),
    Open,
}

#[derive(Deserialize)]
struct Peer {
    address: SocketAddr,
}

impl Seat {
    pub fn has_member(&self, peer_address: SocketAddr) -> bool {
        self.members.iter().any(|(peer, _)| peer.address == peer_address)
    }

    fn contains(&self, key: &[u8]) -> bool {
        let is_below_end = match &self.range.end {
            End::Before(end) => *key < **end,
            End::Open => true,
        };
        *self.range.start <= *key && is_below_end
    }
}

impl Browser {
    /// Takes a moment, whereas `torc status` would wait for every node that is paused.
    pub async fn seat(&self, node: SocketAddr, key: &[u8]) -> Result<Seat> {
        let report: Report = serde_json::from_str(&self.get(node, "node").await?)?;
        report.seats.into_iter().find(|seat| seat.contains(key)).context("it has no seat there")
    }
}
