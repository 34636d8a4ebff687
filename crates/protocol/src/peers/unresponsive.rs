//! What a node knows about a peer that seems to have vanished. Any packet from the peer ends the doubt.

use std::time::Duration;

use crate::types::{Instant, Peer, Timestamp};
use crate::wire::AlertScope;

/// However long a peer has been silent, a request that would have used it tries it this often.
const SLOWEST_TRY: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(crate) struct Unresponsive {
    /// When the doubt began.
    pub since: Instant,
    /// When this node sent the first of the probes that the peer has left unanswered, once there have been enough.
    pub unanswered_since: Option<Instant>,
    /// Whether another node has said that it gets no answer either.
    pub has_witness: bool,
    /// When this node sent the first request or probe that is overdue. An alert alone does not set this.
    pub overdue_since: Option<Instant>,
    /// A node that has heard the peer since then.
    pub heard_by: Option<Peer>,
    /// The time of the last alert of each reach that this node has passed on.
    busy_nodes_alerted_at: Option<Timestamp>,
    all_nodes_alerted_at: Option<Timestamp>,
    first_try: Option<Instant>,
    next_try: Instant,
}

impl Unresponsive {
    pub fn new(now: Instant) -> Self {
        Self { since: now, ..Self::default() }
    }

    /// How long this node has gone on asking the peer in vain.
    pub fn length(&self, now: Instant) -> Duration {
        let since = self.first_try.into_iter().chain(self.unanswered_since).min();
        since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn asked_in_vain_at(&self) -> Option<Instant> {
        self.overdue_since.into_iter().chain(self.first_try).min()
    }

    pub fn alerted_at(&mut self, reach: AlertScope) -> &mut Option<Timestamp> {
        match reach {
            AlertScope::BusyNodes => &mut self.busy_nodes_alerted_at,
            AlertScope::AllNodes => &mut self.all_nodes_alerted_at,
        }
    }

    /// Whether a request should go to the peer as well as to those that it relies on. Most doubts are wrong, so at
    /// first nearly every request does. The tries then become rarer.
    pub fn take_try(&mut self, now: Instant) -> bool {
        if now < self.next_try {
            return false;
        }
        let first_try = *self.first_try.get_or_insert(now);
        self.next_try = now + ((now - first_try) / 2).min(SLOWEST_TRY);
        true
    }
}
