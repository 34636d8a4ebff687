//! Keeps a story from depending on the luck of one seed, since any change to the protocol reshuffles them all.

use std::iter::repeat_with;
use std::ops::RangeInclusive;

use rayon::prelude::*;
use torc_protocol::config::Tuning;

use crate::script::{filler, write};
use crate::{Layout, MachineId, Scenario, Topology};

/// For a story that ends as soon as a planted or open bug shows, which it need not do in every seed.
pub const UNTIL_IT_SHOWS: RangeInclusive<u64> = 1..=2000;

const TRIES_FOR_A_SCENE: usize = 500;

/// Chance places seats, records and locks, so only some seeds set a scene. These are the scenes of those that do.
///
/// `stage` must decide by the story's premise alone, and never by anything that the story is to judge.
pub fn scenes<T>(mut stage: impl FnMut(u64) -> Option<T>) -> impl Iterator<Item = T> {
    let mut seeds = 1..;
    repeat_with(move || {
        let mut tries = seeds.by_ref().take(TRIES_FOR_A_SCENE);
        let (seed, scene) =
            tries.find_map(|seed| Some((seed, stage(seed)?))).expect("no seed sets the scene");
        println!("seed {seed} sets the scene");
        scene
    })
}

pub fn first_scene<T>(stage: impl FnMut(u64) -> Option<T>) -> T {
    scenes(stage).next().expect("scenes never end")
}

/// For a bound that an open bug breaks in a few seeds, which must stay few. [`assert_never_fails`] shows the bug itself.
pub fn assert_seldom_fails(most: usize, seeds: u64, story: impl Fn(u64) -> Result<(), String> + Sync) {
    let failures: Vec<_> = (0..seeds).into_par_iter().filter_map(|seed| failure(seed, &story)).collect();
    println!("{} of {seeds} seeds fail", failures.len());
    assert!(failures.len() <= most, "{}", failures.join("\n"));
}

/// For an expected failure. It ends at the first seed that fails.
pub fn assert_never_fails(story: impl Fn(u64) -> Result<(), String>) {
    if let Some(failure) = UNTIL_IT_SHOWS.into_iter().find_map(|seed| failure(seed, &story)) {
        panic!("{failure}");
    }
}

fn failure(seed: u64, story: impl Fn(u64) -> Result<(), String>) -> Option<String> {
    story(seed).err().map(|complaint| format!("seed {seed}: {complaint}"))
}

/// A ring in which the groups of the keys `a` and `z` share no node. Gives those, and a node that is in neither. The
/// segments must be as small as those of `small_and_forgetful`.
pub fn groups_apart(seed: u64, tuning: Tuning) -> (Scenario, [Vec<MachineId>; 2], MachineId) {
    let mut ring = Scenario::calm(seed, Layout::even(12, 3), tuning);
    write(&mut ring, MachineId(0), filler);
    let groups_of = |topology: Topology| ["a", "z"].map(|key| topology.group_of(key).machines());
    let mut groups = groups_of(ring.settle());
    // Balance may well give one node a seat in both. It is replaced, once others have taken its seats.
    for _ in 0..12 {
        let Some(&shared) = groups[0].iter().find(|node| groups[1].contains(node)) else { break };
        ring.leave(shared);
        ring.settle();
        let site = ring.site(shared);
        ring.add_machine_at(site);
        groups = groups_of(ring.settle());
    }
    assert!(groups[0].iter().all(|node| !groups[1].contains(node)), "the groups should be apart");
    let outsider = ring.running().into_iter().find(|node| !groups.concat().contains(node));
    (ring, groups, outsider.expect("two groups leave a node over"))
}
