//! Whom an ideal read asks. The simulator and the test bench each make such reads beside torc's, as the floor.

use rand::prelude::*;

/// Five of the nodes, which are given by site: one at a random site, and two at each of the others, as a segment has them.
pub fn ideal_group<T: Copy>(nodes: &[Vec<T>; 3], rng: &mut impl Rng) -> Vec<T> {
    let single = rng.random_range(0..nodes.len());
    let mut group = Vec::new();
    for (site, nodes) in nodes.iter().enumerate() {
        group.extend(nodes.sample(rng, if site == single { 1 } else { 2 }));
    }
    group
}
