//! Keeps a story from depending on the luck of one seed, since any change to the protocol reshuffles them all.

use std::iter::repeat_with;
use std::ops::RangeInclusive;

use rayon::prelude::*;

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
