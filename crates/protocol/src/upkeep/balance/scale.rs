//! Puts bytes and work on one scale, from the loads of the nodes that this one knows.
//!
//! Weights add up, so a stretch weighs what its segments do. In an idle ring they are all bytes. In a
//! busy one they are mostly work, because the busiest node sets the capacity of the whole ring.

use crate::config::Tuning;
use crate::ring::{Card, Load};
use crate::segment::{Holding, Spot};

/// In a busy ring, the mean bytes weigh this much of the mean work.
const BYTES_SHARE: f64 = 1.0 / 8.0;
/// How far above the mean a node may be before anything moves for its sake.
const WORK_SLACK: f64 = 0.08;
const BYTES_SLACK: f64 = 0.3;
/// Measured work wavers by about one and a half times its square root.
const NOISE_SLACK: f64 = 5.0;
/// Balancing ends with nodes just inside the slack, where every newcomer would tip them over again.
const SETTLED_LEEWAY: f64 = 1.3;

#[derive(Clone, Copy, Debug)]
pub(super) struct Scale {
    per_byte: f64,
    per_work: f64,
    pub mean_bytes: u64,
    pub mean: f64,
    /// The mean, but no less than a load that is worth a node.
    pub share: f64,
    /// Smaller differences are not worth a copy.
    pub slack: f64,
    /// A node is heavy from this many slacks above the mean.
    leeway: f64,
}

impl Scale {
    pub fn new(tuning: &Tuning, cards: &[&Card]) -> Self {
        let count = cards.len() as f64;
        let bytes = cards.iter().map(|card| card.load.bytes as f64).sum::<f64>() / count;
        let rough =
            Self::around(tuning, bytes, cards.iter().map(|card| card.load.work as f64).sum::<f64>() / count);
        // A spot that is too much for one node cannot be shared out, so it is no part of the others' due.
        let shared = |card: &&Card| {
            if rough.is_pinned(card) {
                card.load.work.saturating_sub(card.terms.spot_work)
            } else {
                card.load.work
            }
        };
        Self::around(tuning, bytes, cards.iter().map(|card| shared(card) as f64).sum::<f64>() / count)
    }

    fn around(tuning: &Tuning, bytes: f64, work: f64) -> Self {
        let bytes_weight = (work * BYTES_SHARE).max(tuning.light_work.max(1) as f64);
        let per_byte = bytes_weight / bytes.max(tuning.min_segment_bytes.max(1) as f64);
        Self {
            per_byte,
            per_work: 1.0,
            mean_bytes: bytes as u64,
            mean: work + bytes * per_byte,
            share: work + bytes_weight,
            slack: work * WORK_SLACK + work.sqrt() * NOISE_SLACK + bytes_weight * BYTES_SLACK,
            leeway: 1.0,
        }
    }

    pub fn settled(self) -> Self {
        Self { leeway: SETTLED_LEEWAY, ..self }
    }

    pub fn bytes_only(self) -> Self {
        Self { per_work: 0.0, ..self }
    }

    pub fn work_only(self) -> Self {
        Self { per_byte: 0.0, ..self }
    }

    pub fn weigh(&self, load: Load) -> f64 {
        self.weigh_bytes(load.bytes) + self.weigh_work(load.work as f64)
    }

    pub fn weigh_bytes(&self, bytes: u64) -> f64 {
        bytes as f64 * self.per_byte
    }

    pub fn weigh_work(&self, work: f64) -> f64 {
        work * self.per_work
    }

    pub fn is_heavy(&self, weight: f64) -> bool {
        weight > self.mean + self.slack * self.leeway
    }

    /// Whether one spot gives the node all the work that it should have.
    pub fn is_pinned(&self, card: &Card) -> bool {
        card.terms.spot_work as f64 > self.share
    }

    /// The segment's spot, if it is busy enough to deserve a segment of its own.
    pub fn hot_spot<'a>(&self, holding: &'a Holding) -> Option<&'a Spot> {
        holding.traffic.spot().filter(|(_, work)| *work > self.share / 4.0).map(|(spot, _)| spot)
    }

    pub fn has_tail(&self, holding: &Holding) -> bool {
        self.hot_spot(holding).is_some_and(|spot| spot.first != spot.last)
    }

    /// Whether a hot spot in the segment would have been noticed by now.
    pub fn is_known(&self, holding: &Holding) -> bool {
        holding.traffic.is_charted() || holding.traffic.rate() <= self.share / 4.0
    }

    /// Whether the segment can be cut wherever its weight suggests.
    pub fn is_divisible(&self, holding: &Holding) -> bool {
        self.is_known(holding) && self.hot_spot(holding).is_none()
    }
}
