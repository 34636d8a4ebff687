//! What nodes say about themselves and about the ring.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::epoch::Epoch;
use super::load::{BalanceHints, Load};
use crate::types::{Incarnation, Instant, Key, Location, NodeId, Peer, Timestamp};

/// A place on the ring: `arc` whole copies of the key space, and then `key`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub arc: u8,
    pub key: Key,
}

/// Orders nodes round the ring. Spares have no position, and come before the first arc.
pub(crate) type RingPlace<'a> = (Option<&'a Position>, NodeId);

/// What a node says about itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeDescriptor {
    pub peer: Peer,
    pub incarnation: Incarnation,
    pub client_address: SocketAddr,
    pub location: Location,
    /// It answers lookups from here to its successor's position. A spare has none.
    pub position: Option<Position>,
    /// The sum of its seats' loads.
    pub load: Load,
    /// What others need to know before they offer it a seat.
    pub terms: BalanceHints,
    /// How much of a full share of seats it can carry, in percent.
    pub capacity: u8,
    /// Whether it is handing its seats over.
    pub leaving: bool,
    /// Whether its disk holds its id and its ring. Until then a crash would make it another node, so
    /// nobody may count on it.
    pub is_enrolled: bool,
    /// A gateway never enrols.
    pub is_gateway: bool,
    /// Whether its last few runs were all short, so that it should hold no seats.
    pub keeps_restarting: bool,
    /// Whether it has long been slower than its peers, so that it should hold no seats that others could have.
    pub is_sick: bool,
    /// Whether it is out of room, so that its seats should go to any node that has some.
    pub is_full: bool,
    /// Whether it has restarted so recently that this run may yet end before a slow copy would.
    pub has_restarted_lately: bool,
    /// How many microseconds its wall clock is ahead of the ring's time, once it knows that.
    pub wall_lead: Option<i64>,
    /// Of two descriptors of one node, the later is right.
    pub issued: Timestamp,
}

impl NodeDescriptor {
    pub fn place(&self) -> RingPlace<'_> {
        (self.position.as_ref(), self.peer.id)
    }

    pub fn may_stop(&self) -> bool {
        self.leaving || self.keeps_restarting || self.is_sick
    }

    pub fn is_weak(&self) -> bool {
        self.capacity < 100
    }

    pub fn is_spare(&self) -> bool {
        self.position.is_none()
    }
}

/// Checks that a node is alive, and keeps the ring's pointers up to date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    pub descriptor: Arc<NodeDescriptor>,
    /// The sender's own time, which the reply repeats so that the round trip can be measured.
    pub sent: Instant,
    /// Asks for the receiver's pointer of this rank, for the sender's neighbours and for gossip.
    /// Without it, the probe only asks whether the receiver is alive.
    pub rank: Option<u8>,
    /// Descriptors of other nodes.
    pub gossip: Vec<Arc<NodeDescriptor>>,
    /// Nodes that do not answer the sender.
    pub missed: Vec<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ProbeReply {
    pub descriptor: Arc<NodeDescriptor>,
    pub sent: Instant,
    /// The rank that was asked for, and the replier's pointer of that rank if it has one.
    pub pointer: Option<(u8, Option<Arc<NodeDescriptor>>)>,
    pub gossip: Vec<Arc<NodeDescriptor>>,
    /// Those of the missed nodes that the replier hears, and how long ago it last did.
    pub sightings: Vec<(NodeId, Duration)>,
}

/// Travels round the ring to the owner of `target`, who sends the view there to `origin`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Lookup {
    pub origin: Peer,
    pub target: Position,
    /// Only a later view than this is worth an answer.
    pub known: Epoch,
    pub hops: u8,
    /// The node that sent it last. A node that has moved hands the lookup back, which corrects that node's descriptor
    /// of it.
    pub passed_by: Option<Arc<NodeDescriptor>>,
}

impl Lookup {
    /// For a peer that is known to have a later view; it goes no further.
    pub fn direct(origin: Peer, key: Key, known: Epoch) -> Self {
        Self { origin, target: Position { arc: 0, key }, known, hops: u8::MAX, passed_by: None }
    }
}

/// How far a node has narrowed its window, in sixteenths of a halving.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Pressure(u8);

impl Pressure {
    /// The window of a node that is not overloaded. It keeps one segment from using up a coordinator's `max_requests`.
    pub const OPEN_WINDOW: f32 = 2048.0;
    pub const MAX_HALVINGS: f32 = u8::MAX as f32 / Self::STEPS;
    const STEPS: f32 = 16.0;

    pub fn of_halvings(halvings: f32) -> Self {
        Self((halvings * Self::STEPS) as u8)
    }

    /// How many requests each coordinator may have in progress in each of the node's segments.
    pub fn window(self) -> f32 {
        Self::OPEN_WINDOW / (f32::from(self.0) / Self::STEPS).exp2()
    }

    /// A limit that binds only once the window has become narrow.
    pub fn wide_window(self) -> f32 {
        let window = self.window();
        (window * window).clamp(window, Self::OPEN_WINDOW)
    }
}

/// What a node says of itself in every packet. Lower is healthier, and readers prefer the healthier replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Health {
    pub is_stopping: bool,
    pub has_slow_disk: bool,
    pub condition: Condition,
    /// On reads. There is some whenever its processor, its link or its loads from the disk are overloaded.
    pub pressure: Pressure,
    /// Full syncs show only in this.
    pub write_pressure: Pressure,
    /// By how many tenths of a second its syncs take longer than the fixed timeouts allow for.
    pub sync_overrun: u8,
    /// The same for its ticks and turns, while it is short of processor.
    pub tick_overrun: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Condition {
    #[default]
    Usual,
    /// Its symptoms are much worse than its peers'.
    Slow,
    /// Its thread has lately used so much of a core, which is more than [`BUSY_PERCENT`](Self::BUSY_PERCENT).
    Busy { cpu_percent: u8 },
}

impl Condition {
    pub const BUSY_PERCENT: u8 = 50;

    pub fn of(is_slow: bool, cpu_share: f32) -> Self {
        match (100.0 * cpu_share) as u8 {
            _ if is_slow => Self::Slow,
            ..=Self::BUSY_PERCENT => Self::Usual,
            cpu_percent => Self::Busy { cpu_percent },
        }
    }
}

impl Health {
    pub fn is_slow(self) -> bool {
        self.condition == Condition::Slow
    }

    /// Zero unless it is busy.
    pub fn cpu_percent(self) -> u8 {
        if let Condition::Busy { cpu_percent } = self.condition { cpu_percent } else { 0 }
    }

    /// To be busy is no trouble.
    pub fn is_untroubled(self) -> bool {
        !self.is_slow() && self == Self { condition: self.condition, ..Self::default() }
    }

    pub fn is_overloaded(self) -> bool {
        self.pressure > Pressure::default()
    }
}

/// How a node has fared in the last few seconds. Each node compares its own with its peers'.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Symptoms {
    /// How many in a thousand of the packets to or from it were late.
    pub late_permille: u16,
    /// How long its disk takes for a sync or a read.
    pub disk_millis: u16,
}

/// What every packet carries so that both its ends can judge their own health.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Pulse {
    /// By the sender's monotonic clock.
    pub sent_at: Instant,
    /// How many of the receiver's packets have come late since the sender last told it.
    pub late_packets: u8,
    /// Arrival less departure of the receiver's last packet, in microseconds and each by its own clock, if that was recent.
    pub last_transit: Option<i64>,
    pub symptoms: Symptoms,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_only_busy_is_untroubled() {
        let of =
            |is_slow, cpu_share| Health { condition: Condition::of(is_slow, cpu_share), ..Health::default() };
        assert!(of(false, 0.1).is_untroubled() && of(false, 0.9).is_untroubled());
        assert!(!of(true, 0.1).is_untroubled() && !of(true, 0.9).is_untroubled());
        assert!(!Health { is_stopping: true, ..of(false, 0.9) }.is_untroubled());
    }
}
