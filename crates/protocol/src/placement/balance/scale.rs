//! A node's fair share of the bytes and of the work, from the descriptors of the nodes that this one knows.

use crate::replica::{HotSpot, Replica};
use crate::types::Tuning;
use crate::wire::{Load, NodeDescriptor};

/// A segment is split when its bytes or its work exceed a share divided by this.
const SEGMENTS_PER_SHARE: u64 = 3;
/// Nor may it exceed a disk's limit divided by this, or a nearly full ring would have no room to move it.
const SEGMENTS_PER_DISK: u64 = 8;
/// In units of light work: no share is smaller. A node with less is nearly idle, and every move leaves a stale view in
/// the cache of every other node.
const MIN_SHARE: u64 = 5;
/// How far above its share a node's work may be before anything moves for its sake.
const WORK_SLACK: f64 = 0.1;
/// Measured work varies by about its square root, and the slack grows by this multiple of that.
const NOISE_SLACK: f64 = 2.0;
/// So large a part of the nodes may be weak, and each still give seats away as fast as a lone one.
const RARELY_WEAK: f64 = 0.01;
/// In units of the smallest segment: such a seat is worth moving, however large a share is.
const LARGE_SEAT: u64 = 32;
/// In shares: a seat that is not large and has less is *slight*.
const SLIGHT_SEAT: f64 = 0.04;
/// In units of crowding: what a change of view costs beside the copy of a seat that is not large, and of a slight one.
const SURCHARGE: f64 = 0.3;
const SLIGHT_SURCHARGE: f64 = 1.0;

/// A load in shares, so that the mean node has 1 in both.
#[derive(Clone, Copy, Debug)]
pub(super) struct Weight {
    pub bytes: f64,
    pub work: f64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Scale {
    /// The mean load, but no less than a minimum below which balancing is not worth its cost.
    pub(super) share: Load,
    /// The most that one segment should have.
    pub(super) segment: Load,
    /// In shares: how far above its share a node's work may be.
    pub(super) work_slack: f64,
    mean_work: u64,
    /// The part of a lone weak node's pace at which each gives large seats away. If many are weak, the cause is seldom their load.
    pub(super) pace_of_the_weak: f64,
}

impl Scale {
    pub fn new<'a>(tuning: &Tuning, descriptors: impl Iterator<Item = &'a NodeDescriptor> + Clone) -> Self {
        let total: Load = descriptors.clone().map(|descriptor| descriptor.load).sum();
        let count = descriptors.clone().count() as u64;
        let mean_capacity = descriptors.clone().map(|it| u64::from(it.capacity.max(1))).sum::<u64>() / count;
        let weak = descriptors.clone().filter(|it| it.is_weak()).count().max(1);
        let pace_of_the_weak = ((count as f64 * RARELY_WEAK).max(1.0) / weak as f64).min(1.0);
        let for_full_capacity = |mean: u64| mean.saturating_mul(100) / mean_capacity;
        let least_work = (MIN_SHARE * tuning.light_work).max(1);
        let mean_work = (total.work / count).max(least_work);
        // A hot spot that is too much for one node cannot be shared out, so it does not count towards the others'
        // shares. The bytes that its node has given away to make room for it do count.
        let saturated = descriptors.filter(|descriptor| descriptor.terms.spot_work > mean_work);
        let unshared = saturated
            .clone()
            .map(|descriptor| descriptor.terms.spot_work.min(descriptor.load.work))
            .fold(0, u64::saturating_add);
        let emptied =
            saturated.clone().filter(|descriptor| descriptor.load.bytes < total.bytes / count).count() as u64;
        let saturated = saturated.count() as u64;
        let share = Load {
            history: 0,
            bytes: for_full_capacity(total.bytes / (count - emptied).max(1))
                .max(tuning.min_segment_bytes)
                .max(1),
            work: for_full_capacity((total.work - unshared) / (count - saturated).max(1)).max(least_work),
        };
        let segment = Load {
            history: 0,
            bytes: (share.bytes / SEGMENTS_PER_SHARE)
                .min(tuning.max_bytes / SEGMENTS_PER_DISK)
                .min(tuning.max_segment_bytes)
                .max(tuning.min_segment_bytes),
            work: share.work / SEGMENTS_PER_SHARE,
        };
        let work_slack = WORK_SLACK + NOISE_SLACK / (share.work as f64).sqrt();
        Self { share, segment, work_slack, mean_work, pace_of_the_weak }
    }

    /// A weak node's share is smaller.
    pub(in crate::placement) fn for_node(&self, descriptor: &NodeDescriptor) -> Self {
        let part = |share: u64| (share.saturating_mul(descriptor.capacity.into()) / 100).max(1);
        Self {
            share: Load { bytes: part(self.share.bytes), work: part(self.share.work), history: 0 },
            ..*self
        }
    }

    pub(super) fn weigh(&self, load: Load) -> Weight {
        let share = self.share;
        Weight { bytes: load.bytes as f64 / share.bytes as f64, work: load.work as f64 / share.work as f64 }
    }

    pub(super) fn load_of(&self, weight: Weight) -> Load {
        let part = |shares: f64, share: u64| (shares * share as f64) as u64;
        Load {
            bytes: part(weight.bytes, self.share.bytes),
            work: part(weight.work, self.share.work),
            history: 0,
        }
    }

    pub(in crate::placement) fn most_work(&self) -> f64 {
        self.share.work as f64 * (1.0 + self.work_slack)
    }

    /// A node takes a seat for the sake of another's bytes only up to this, so that it need not pass any on.
    pub(in crate::placement) fn easy_work(&self) -> u64 {
        (self.share.work as f64 * (1.0 + self.work_slack / 2.0)) as u64
    }

    pub(super) fn has_large_seats(&self, tuning: &Tuning) -> bool {
        is_large(tuning, self.segment.bytes)
    }

    pub(super) fn is_slight(&self, tuning: &Tuning, seat: &Replica) -> bool {
        !is_large(tuning, seat.stats.bytes) && self.weigh(seat.load()).bytes <= SLIGHT_SEAT
    }

    /// A small seat is placed mainly to fill light nodes. Any other taker counts as more crowded by this much.
    pub(in crate::placement) fn surcharge(&self, tuning: &Tuning, seat: &Replica) -> f64 {
        match is_large(tuning, seat.stats.bytes) {
            true => 0.0,
            false if self.is_slight(tuning, seat) => SLIGHT_SURCHARGE,
            false => SURCHARGE,
        }
    }

    /// Whether one hot spot gives the node all the work that it should have.
    pub fn is_saturated(&self, descriptor: &NodeDescriptor) -> bool {
        descriptor.terms.spot_work > self.mean_work
    }

    /// This is well beyond saturated, so that a node whose load varies does not keep giving seats away and taking
    /// them back.
    pub(super) fn is_swamped_by(&self, spot_work: u64) -> bool {
        spot_work / 3 > self.mean_work / 2
    }

    /// Whether one more seat would probably have to be passed on.
    pub fn is_busy(&self, descriptor: &NodeDescriptor) -> bool {
        let weight = self.for_node(descriptor).weigh(descriptor.terms.prospect);
        weight.bytes.max(weight.work) > 1.0 + self.work_slack / 2.0
    }

    /// The segment's hot spot, if it is busy enough to deserve a segment of its own.
    pub(super) fn hot_spot<'a>(&self, replica: &'a Replica) -> Option<&'a HotSpot> {
        replica
            .stats
            .traffic
            .spot()
            .filter(|(_, work)| 2.0 * work > self.segment.work as f64)
            .map(|(spot, _)| spot)
    }

    pub fn has_tail(&self, replica: &Replica) -> bool {
        self.hot_spot(replica).is_some_and(|spot| spot.first != spot.last)
    }

    /// Whether a hot spot in the segment would have been noticed by now.
    pub(super) fn is_known(&self, replica: &Replica) -> bool {
        replica.stats.traffic.is_charted() || replica.load().work <= self.segment.work
    }
}

pub(super) fn is_large(tuning: &Tuning, bytes: u64) -> bool {
    bytes > tuning.min_segment_bytes.saturating_mul(LARGE_SEAT)
}
