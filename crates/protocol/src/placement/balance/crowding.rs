//! One measure that spreads every stretch of keys over all nodes, and with it any work that is smooth in the keys.
//!
//! A node's *crowding* at a key is the bytes of its seats, each weighted by how near to that key it lies, over what the node
//! would have there if its share lay evenly. So it is about 1 everywhere in a well spread ring, and a seat goes to the node that
//! is least crowded at its keys. `journal/decisions/crowding.md` has the reasons for the constants.

use std::sync::Arc;

use super::seat_map::{Point, SeatMap};
use crate::replica::Replica;
use crate::types::Tuning;
use crate::wire::NodeDescriptor;

/// Balance fills a disk up to this fraction of its limit. The rest is for growth and repairs.
pub(super) const DISK_FILLED: f64 = 0.8;
/// This part of a seat's weight does not depend on its distance, so that the nodes' totals even out too.
const AT_ANY_DISTANCE: f64 = 0.1;
/// In shares: how far above its share a node's bytes may be, if they have to be copied and if they are only planned.
pub(super) const SLACK: f64 = 0.25;
const PLANNED_SLACK: f64 = 0.02;
/// In shares: a node with less is worth filling.
const LIGHT: f64 = 0.8;
/// In shares: the most that the usual node is taken to hold while others are empty or missing.
const MOST_USUAL: f64 = 1.2;
/// In shares: a node that was just within its limit before a failure must not seem to be beyond it afterwards.
const LEEWAY: f64 = 0.05;
/// If a planned load does not fit, a node may be so many times as full as the mean.
const SHORTAGE_SLACK: f64 = 1.05;

/// How many bytes each node should hold once the planned loads are in. Shares go by the capacity that a node has measured for
/// itself, as far as its quota and its disk allow.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Shares {
    /// For a node of full capacity that has room.
    level: f64,
    /// Of all the nodes' limits.
    fullness: f64,
    /// The part of all bytes that is only planned.
    planned: f64,
}

impl Shares {
    /// `nodes` says of each whether it takes seats. The others' bytes count all the same.
    pub fn new<'a>(tuning: &Tuning, nodes: impl Iterator<Item = (&'a NodeDescriptor, bool)> + Clone) -> Self {
        let total: f64 = nodes.clone().map(|(node, _)| node.terms.final_bytes() as f64).sum();
        let planned: f64 = nodes.clone().map(|(node, _)| node.terms.bytes_to_come as f64).sum();
        let takers = nodes.filter(|(_, takes_seats)| *takes_seats);
        let mut takers = Vec::from_iter(takers.map(|(node, _)| (strength(node), node.terms.limit as f64)));
        takers.sort_by(|a, b| (a.1 / a.0).total_cmp(&(b.1 / b.0)));
        let fullness = total / takers.iter().map(|(_, limit)| limit).sum::<f64>().max(1.0);
        let (mut rest, mut strengths) = (total, takers.iter().map(|(strength, _)| strength).sum::<f64>());
        let mut level = 0.0;
        // The nodes with the least room get what they can hold, until the others can share the rest.
        for (strength, limit) in takers {
            level = rest / strengths;
            rest -= (level * strength).min(limit * fullness.max(DISK_FILLED));
            strengths -= strength;
        }
        Self {
            level: level.max(tuning.min_segment_bytes as f64),
            fullness,
            planned: planned / total.max(1.0),
        }
    }

    pub fn is_light(&self, node: &NodeDescriptor, bytes: u64) -> bool {
        (bytes as f64) < LIGHT * self.of(node)
    }

    pub fn of(&self, node: &NodeDescriptor) -> f64 {
        (self.level * strength(node)).min(node.terms.limit as f64 * self.fullness.max(DISK_FILLED)).max(1.0)
    }
}

fn strength(node: &NodeDescriptor) -> f64 {
    f64::from(node.capacity.max(1)) / 100.0
}

/// What this node knows of all the nodes' crowding, as of its last tick.
#[derive(Clone, Debug, Default)]
pub(crate) struct Crowding {
    pub(super) map: Arc<SeatMap>,
    pub(super) shares: Shares,
    /// Set while machines are being replaced: the mean shares of the nodes that are not light. Some bytes are then missing, and the new nodes
    /// are still light, so all others seem crowded. Repairs will mend both without a second copy.
    pub(super) usual_under_churn: Option<f64>,
}

impl Crowding {
    pub(super) fn note_churn(&mut self, has_churn: bool, nodes: &[&NodeDescriptor]) {
        let filled = nodes.iter().filter(|it| !self.is_light(it));
        let held = Vec::from_iter(filled.map(|it| it.terms.final_bytes() as f64 / self.shares.of(it)));
        let usual = held.iter().sum::<f64>() / held.len().max(1) as f64;
        self.usual_under_churn = has_churn.then_some(usual.clamp(1.0, MOST_USUAL));
    }

    pub(in crate::placement) fn is_light(&self, node: &NodeDescriptor) -> bool {
        self.shares.is_light(node, node.terms.final_bytes())
    }

    /// Where a seat of the segment would lie, and how much it would add.
    pub(in crate::placement) fn around(&self, replica: &Replica, bytes: u64) -> Surroundings<'_> {
        let (seat, unit) = (self.map.point(&replica.range.start, bytes), self.map.typical_seat());
        let length = self.map.end().max(unit);
        // The integral of `nearness` from the seat to an end of the key space.
        let towards = |distance: f64| 2.0 * unit * (1.0 - (1.0 + distance / unit).sqrt().recip());
        let mean_nearness = (towards(seat.place) + towards(length - seat.place)) / length;
        Surroundings { crowding: self, seat, unit, mean_nearness }
    }

    /// A node with more bytes gives seats away however they lie, and none is given so many.
    pub(in crate::placement) fn most_bytes(&self, node: &NodeDescriptor) -> f64 {
        let Shares { fullness, planned, .. } = self.shares;
        let share = self.shares.of(node);
        let copied = share
            * self.usual_under_churn.map_or(1.0, |usual| (usual + LEEWAY).min(MOST_USUAL))
            * (1.0 + SLACK);
        if planned == 0.0 {
            return copied;
        }
        let empty = share * (1.0 + PLANNED_SLACK) + self.map.typical_seat();
        let most = copied + (empty - copied) * planned;
        let room = node.terms.limit as f64 * (fullness * SHORTAGE_SLACK).max(DISK_FILLED);
        most.min(room).max(1.0)
    }
}

/// Weighs nodes for one seat.
pub(in crate::placement) struct Surroundings<'a> {
    crowding: &'a Crowding,
    seat: Point,
    unit: f64,
    mean_nearness: f64,
}

impl Surroundings<'_> {
    fn nearness(&self, place: f64) -> f64 {
        let distance = 1.0 + (place - self.seat.place).abs() / self.unit;
        (distance * distance.sqrt()).recip()
    }

    /// A byte at a random place weighs 1 on average.
    pub(super) fn weigh(&self, point: Point) -> f64 {
        point.bytes
            * (AT_ANY_DISTANCE + (1.0 - AT_ANY_DISTANCE) * self.nearness(point.place) / self.mean_nearness)
    }

    pub(super) fn own_weight(&self) -> f64 {
        self.weigh(self.seat)
    }

    /// The crowding of a node whose other seats have this `weight`. Half of the seat itself counts, so that the giver and the
    /// taker can be compared even if their shares differ.
    pub(super) fn with_weight(&self, node: &NodeDescriptor, weight: f64) -> f64 {
        (weight + self.own_weight() / 2.0) / self.crowding.shares.of(node)
    }

    /// Bytes of which only the node's descriptor has told so far are taken to lie evenly.
    pub(super) fn weight_of(&self, node: &NodeDescriptor) -> f64 {
        let points = self.crowding.map.points_of(node.peer.id).iter();
        let known: f64 = points.map(|&point| self.weigh(point) - point.bytes).sum();
        (known + node.terms.final_bytes() as f64).max(0.0)
    }

    pub(in crate::placement) fn crowding_of(&self, node: &NodeDescriptor) -> f64 {
        self.with_weight(node, self.weight_of(node))
    }
}
