//! How packets share a link: liveness first, and no standing queue of requests or replies.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Each lane has a connection of its own, so that none waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Probes, heartbeats, reports of waiting renewals, changes of view and roll calls, but only while the main lane to
    /// their peer is backed up. Otherwise they share its packets.
    Liveness,
    Main,
    /// Large packets that are in no hurry. Their senders wait for answers before they send more, so they never expire.
    Bulk,
    /// Copies of segments. They never expire either, and get only what the other lanes leave of the link.
    Copy,
}

impl Lane {
    /// The main lane is backed up once a packet has waited this long for its connection.
    pub const BACKED_UP_AFTER: Duration = Duration::from_millis(50);
    /// So many bytes on a bulk lane count as a delivery. A line that loses all large packets still passes a few.
    pub const TELLING_BYTES: usize = 4 << 10;
    /// By then the caller has asked another member, or will ask again.
    const MAX_WAIT: Duration = Duration::from_millis(500);

    pub fn is_bulk(self) -> bool {
        matches!(self, Self::Bulk | Self::Copy)
    }

    /// Whether a packet that has waited this long behind others is dropped.
    pub fn has_expired(self, waited: Duration) -> bool {
        !self.is_bulk() && waited > Self::MAX_WAIT
    }
}

/// What a relay and the receiver must know of a packet that goes round a broken link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Detoured {
    pub lane: Lane,
    /// The sender gets no direct packets from the receiver, and so wants the answers to come this way.
    pub is_wanted: bool,
}
