//! What a recovery tells its operator about a plan.

use crate::types::{KeyRange, Location, Loss, Peer, Timestamp};

const PAIRS_NAMED: usize = 12;

/// What would happen if the operator confirmed.
#[derive(Clone, Debug)]
pub struct Forecast {
    pub signers: Vec<(Peer, Location)>,
    /// The members and witnesses that have not answered. Any of them that has a seat or a copy will be out.
    pub silent: Vec<(Peer, Location)>,
    pub losses: Vec<Loss>,
    /// What earlier plans of this recovery have given up, whichever command issued them. That cannot be undone.
    pub earlier_losses: Vec<Loss>,
    /// The ring's time.
    pub clock: Timestamp,
    /// The keys that are not being served.
    pub stuck: Vec<KeyRange>,
    /// Whether this recovery has paused the ring already.
    pub is_sealed: bool,
    /// Whether the operator has confirmed a plan already, and this one gives up more writes or more nodes.
    pub exceeds_consent: bool,
}

/// Why no plan can be made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error(
        "two groups hold the keys {range:?}: one is at {}, and the other at {}; stop the nodes of the one that is to be given up",
        addresses(&sides[0]),
        addresses(&sides[1])
    )]
    TwoLines { range: Box<KeyRange>, sides: [Vec<Peer>; 2] },
    #[error("two recoveries have made two rings of this one; ask a node of the ring that is to be kept")]
    TwoEras,
    #[error("too few nodes answer to make a majority; start {needed} more, with empty folders")]
    TooFewNodes { needed: usize },
    #[error(
        "{} pairs of nodes run but do not reach each other, such as {}; mend the network, or stop the nodes on one side of the break",
        .0.len(),
        Vec::from_iter(.0.iter().take(PAIRS_NAMED).map(|pair| addresses(pair))).join(", ")
    )]
    BrokenLinks(Vec<[Peer; 2]>),
    #[error("the node has not joined a ring yet")]
    NoRing,
}

fn addresses(peers: &[Peer]) -> String {
    Vec::from_iter(peers.iter().map(|peer| peer.address.to_string())).join(" and ")
}
