//! The seeded random number generator, which is a run's only source of chance.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::distr::Distribution;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

#[derive(Clone)]
pub struct Dice(SmallRng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    pub fn seed(&mut self) -> u64 {
        self.0.random()
    }

    pub fn rng(&mut self) -> &mut SmallRng {
        &mut self.0
    }

    /// Dice whose rolls do not disturb these.
    pub fn fork(&mut self) -> Self {
        Self::new(self.seed())
    }

    pub fn chance(&mut self, share: f64) -> bool {
        self.0.random::<f64>() < share
    }

    pub fn among(&mut self, range: RangeInclusive<usize>) -> usize {
        self.0.random_range(range)
    }

    pub fn between(&mut self, low: f64, high: f64) -> f64 {
        low + (high - low) * self.0.random::<f64>()
    }

    /// Every order of magnitude between the bounds is equally likely.
    pub fn magnitude(&mut self, low: f64, high: f64) -> f64 {
        self.between(low.ln(), high.ln()).exp()
    }

    /// A [`magnitude`](Self::magnitude) of time, in whole microseconds.
    pub fn millis(&mut self, low: f64, high: f64) -> Duration {
        Duration::from_micros((self.magnitude(low, high) * 1e3).ceil() as u64)
    }

    pub fn sample<T>(&mut self, distribution: impl Distribution<T>) -> T {
        self.0.sample(distribution)
    }

    pub fn pick<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        items.choose(&mut self.0).copied()
    }

    pub fn one_of<T: Copy, const N: usize>(&mut self, items: [T; N]) -> T {
        items[self.among(0..=N - 1)]
    }

    pub fn shuffled<T>(&mut self, mut items: Vec<T>) -> Vec<T> {
        items.shuffle(&mut self.0);
        items
    }
}
