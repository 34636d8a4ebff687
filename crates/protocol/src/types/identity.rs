//! Who is who. All ids are drawn at random, so nobody has to hand them out.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

macro_rules! random_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{:04x}", self.0 >> 48)
            }
        }
    };
}

random_id! {
    /// Names the nodes that a founder has called together, before they are a ring.
    Gathering
}
random_id! {
    /// Names the run of the founder that drew the first view.
    RingId
}
random_id! {
    /// Names a disk: a machine that comes back empty is another node.
    NodeId
}
random_id! {
    /// Names one run of a node, from start to stop.
    Incarnation
}
random_id! {
    /// Names one node's unbroken membership of one replica group.
    ReplicaId
}

impl ReplicaId {
    /// The id in a merged segment. It holds a digest of each half's id, so a node that missed the merge can recognise
    /// its seat.
    pub(crate) fn merged(left: ReplicaId, right: ReplicaId) -> ReplicaId {
        ReplicaId(u64::from(left.digest()) << 32 | u64::from(right.digest()))
    }

    pub(crate) fn is_merged_from(self, half: ReplicaId) -> bool {
        [(self.0 >> 32) as u32, self.0 as u32].contains(&half.digest())
    }

    fn digest(self) -> u32 {
        xxh3_64(&self.0.to_le_bytes()) as u32
    }
}

/// A ring's life between two recoveries. Nodes of different eras do no work together.
///
/// A recovery's seal is the era that it means to begin. Seals are ordered like ballots, so an era is above its ancestors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Era {
    pub number: u32,
    pub nonce: u64,
}

impl Era {
    pub const FIRST: Era = Era { number: 0, nonce: 0 };

    /// Its name in clients' answers, as etcd's Raft term. That begins at 1 and only grows, which some clients check.
    pub fn term(self) -> u64 {
        1 + (u64::from(self.number) << 44 | self.nonce >> 20)
    }
}

impl fmt::Display for Era {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:04x}", self.number, self.nonce >> 48)
    }
}

/// A member's ring and eras. Every release understands it, since it is part of the hello that opens a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EraChain {
    pub ring: RingId,
    /// The eras from which the member's own descends, and then that one.
    pub eras: Vec<Era>,
}

/// A node, and where to reach it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Peer {
    pub id: NodeId,
    pub address: SocketAddr,
}

/// One run of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Sender {
    pub peer: Peer,
    pub incarnation: Incarnation,
}

/// A node's failure domains.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub site: Arc<str>,
    pub host: Arc<str>,
}

/// A site's name without case and spaces. Names that are the same in this form probably mean one place.
pub fn folded_site(name: &str) -> impl Iterator<Item = char> {
    name.chars().filter(|letter| !letter.is_whitespace()).flat_map(char::to_lowercase)
}

/// What a ring's founder fixed for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RingConfig {
    pub gathering: Gathering,
    /// Unknown until there is a first view. A founder that forgets it and draws another has made another ring.
    pub ring: Option<RingId>,
    /// The number of arcs, and so of replicas of each key: 3, 5 or 7.
    pub replicas: u8,
}

impl RingConfig {
    /// Whether both are of one ring, or may yet turn out to be.
    pub fn agrees_with(self, other: RingConfig) -> bool {
        RingConfig { ring: self.ring.or(other.ring), ..self }
            == RingConfig { ring: other.ring.or(self.ring), ..other }
    }
}
