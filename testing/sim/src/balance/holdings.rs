//! How evenly the stretches of the key space lie on the nodes.

use std::collections::BTreeMap;

use crate::topology::Topology;
use crate::world::World;

/// The keys are cut into so many stretches of equal bytes. Tallgrass's articles are one of twelve.
pub const STRETCHES: usize = 12;

/// The bytes that each running node holds of each stretch.
pub struct Holdings(Vec<[f64; STRETCHES]>);

impl Holdings {
    pub fn of(world: &World) -> Self {
        let mut sizes = BTreeMap::new();
        for seat in world.running().into_iter().filter_map(|id| world.report(id)).flat_map(|it| it.seats) {
            let size: &mut f64 = sizes.entry(seat.range.start).or_default();
            *size = size.max(seat.bytes as f64);
        }
        let groups = Topology::of(world).groups;
        let sizes =
            Vec::from_iter(groups.iter().map(|it| sizes.get(&it.range.start).copied().unwrap_or(0.0)));
        let stretch = sizes.iter().sum::<f64>() / STRETCHES as f64;
        let mut held = BTreeMap::from_iter(world.running().into_iter().map(|id| (id, [0.0; STRETCHES])));
        let mut start: f64 = 0.0;
        for (group, size) in groups.iter().zip(sizes) {
            for id in group.holding_machines() {
                for (index, bytes) in held.get_mut(&id).into_iter().flatten().enumerate() {
                    let from = index as f64 * stretch;
                    *bytes += ((start + size).min(from + stretch) - start.max(from)).max(0.0);
                }
            }
            start += size;
        }
        Self(held.into_values().collect())
    }

    /// The node with the most, as a multiple of the mean, if a byte of each stretch has this weight.
    pub fn peak(&self, weight_of: impl Fn(usize) -> f64) -> f64 {
        let weigh = |held: &[f64; STRETCHES]| (0..STRETCHES).map(|it| held[it] * weight_of(it)).sum::<f64>();
        let (most, total) =
            self.0.iter().map(weigh).fold((0.0, 0.0), |(most, sum), it| (it.max(most), sum + it));
        most * self.0.len() as f64 / f64::max(total, 1.0)
    }

    pub fn peak_of(&self, stretch: usize) -> f64 {
        self.peak(|it| f64::from(it == stretch))
    }

    pub fn worst_peak(&self) -> f64 {
        (0..STRETCHES).map(|stretch| self.peak_of(stretch)).fold(0.0, f64::max)
    }
}
