//! Whose bulk data reaches this node. A peer may answer every probe and still deliver none, since that travels in
//! larger packets and on other connections.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use super::strikes::Strikes;
use crate::types::{Instant, Peer};
use crate::wire::Lane;

/// Longer than any download waits for its next bytes.
const REMEMBERED_FOR: Duration = Duration::from_secs(300);

#[derive(Debug, Default)]
pub(crate) struct Deliveries {
    /// When each connection last brought bytes. One from behind a proxy has no known address, and may be anybody's.
    bytes_at: BTreeMap<(Option<SocketAddr>, Lane), Instant>,
    /// The sources that have answered pings, and yet not brought what they were asked for.
    pub failures: Strikes,
}

impl Deliveries {
    pub fn note_bytes(&mut self, now: Instant, from: Option<SocketAddr>, lane: Lane) {
        if self.bytes_at.insert((from, lane), now).is_none() {
            self.bytes_at.retain(|_, at| now - *at < REMEMBERED_FOR);
        }
    }

    pub fn last_bytes(&self, from: Peer, lane: Lane) -> Instant {
        let at = |address| self.bytes_at.get(&(address, lane)).copied().unwrap_or_default();
        at(Some(from.address)).max(at(None))
    }
}
