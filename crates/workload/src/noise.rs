//! The stalls and the network jitter of donors' machines, fitted to those measured on 45 virtual machines.
//!
//! In a *stall* a machine's processes stand still. In a *hold* they run, but its link passes nothing in either direction, and
//! then catches up. Holds make jitter that keeps packets in order, and that does not depend on how many are sent.
//! The fit is in journal/decisions/noisy-days.md.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::prelude::*;
use rand_distr::{Exp1, StandardNormal};

/// The share of its time that a machine spends in stalls, and the share of the machines that are worse.
const STALLED_SHARES: Tail =
    Tail(&[(0.0003, 1.0), (0.003, 0.75), (0.009, 0.5), (0.028, 0.25), (0.12, 0.1), (0.24, 0.03)]);
/// Milliseconds, and the share of the stalls that are longer.
const STALLS: Tail = Tail(&[
    (5.0, 1.0),
    (7.0, 0.5),
    (10.0, 0.24),
    (15.0, 0.1),
    (25.0, 0.03),
    (36.0, 0.01),
    (75.0, 1e-3),
    (130.0, 1e-4),
    (200.0, 1e-5),
]);
const MEAN_STALL_MS: f64 = 9.15;
/// Stalls come in bursts, so a machine's share is drawn anew this often.
const BURST_MS: f64 = 10_000.0;
const MOST_STALLED_IN_A_BURST: f64 = 0.4;
/// With these, a round trip from a steady machine to a donor takes 4 ms beyond its distance at the median, 50 at 99% and 115
/// at 99.9%.
const HOLDS: Tail = Tail(&[(2.0, 1.0), (7.0, 0.6), (15.0, 0.14), (35.0, 0.013), (85.0, 1e-3), (200.0, 2e-5)]);
const MEAN_GAP_BETWEEN_HOLDS_MS: f64 = 2.5;

/// On overcommitted hosts, the share of the time in which others have a thread's core, and the share of the machines that are
/// worse. The median thread of journal/decisions/whole-site-again.md waited about as long as it ran.
const WITHHELD_SHARES: Tail = Tail(&[(0.15, 1.0), (0.45, 0.5), (0.6, 0.25), (0.7, 0.1), (0.8, 0.02)]);
/// How many milliseconds they keep it at a time. These were not measured.
const SLICES: Tail = Tail(&[(1.0, 1.0), (3.0, 0.5), (8.0, 0.1), (25.0, 0.01), (60.0, 1e-3)]);
const MEAN_SLICE_MS: f64 = 4.3;

/// A distribution that follows a power law between these points, each a value and the chance of a larger one.
struct Tail(&'static [(f64, f64)]);

impl Tail {
    fn exceeded_by(&self, chance: f64) -> f64 {
        let between = self.0.array_windows().find(|[_, (_, rarer)]| chance >= *rarer);
        between.map_or(self.0[self.0.len() - 1].0, |&[(low, often), (high, seldom)]| {
            low * (high / low).powf((chance / often).ln() / (seldom / often).ln())
        })
    }
}

/// The noise of a whole fleet. A machine's number and the seed decide everything that befalls it.
#[derive(Clone, Copy, Debug)]
pub struct Noise {
    /// Every stall and hold lasts this many times as long as measured.
    scale: f64,
    seed: u64,
}

impl Noise {
    /// Gives `None` for a scale of 0.
    pub fn new(scale: f64, seed: u64) -> Option<Self> {
        (scale > 0.0).then_some(Self { scale, seed })
    }

    pub fn parse_scale(text: &str) -> Result<f64, String> {
        let scale = text.parse().ok().filter(|scale| (0.0..=10.0).contains(scale));
        scale.ok_or_else(|| "it must be a number from 0 to 10".to_owned())
    }

    pub fn stalls(self, machine: usize) -> Interruptions {
        let usual_share = STALLED_SHARES.exceeded_by(self.rank(machine));
        self.interruptions(2 * machine, Cause::Stalls { usual_share, share: 0.0, burst_ends_ms: 0.0 })
    }

    /// In the place of its stalls, on a host that has too few cores.
    pub fn starvation(self, machine: usize) -> Interruptions {
        let share = WITHHELD_SHARES.exceeded_by(self.rank(machine));
        self.interruptions(
            2 * machine,
            Cause::Starvation { mean_gap_ms: MEAN_SLICE_MS * (1.0 / share - 1.0) },
        )
    }

    /// Steps of the golden ratio spread even a few machines evenly from the best to the worst.
    fn rank(self, machine: usize) -> f64 {
        let first: f64 = SmallRng::seed_from_u64(self.seed).random();
        (first + machine as f64 * std::f64::consts::GOLDEN_RATIO).fract()
    }

    pub fn holds(self, machine: usize) -> Interruptions {
        self.interruptions(2 * machine + 1, Cause::Holds)
    }

    fn interruptions(self, stream: usize, cause: Cause) -> Interruptions {
        let rng = SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ (stream as u64 + 1));
        Interruptions { cause, scale: self.scale, rng, drawn_until_ms: 0.0, ahead: VecDeque::new() }
    }
}

enum Cause {
    Stalls { usual_share: f64, share: f64, burst_ends_ms: f64 },
    Starvation { mean_gap_ms: f64 },
    Holds,
}

/// One machine's stalls or holds. They are drawn as they are needed, and their times count from when the noise began.
pub struct Interruptions {
    cause: Cause,
    scale: f64,
    rng: SmallRng,
    drawn_until_ms: f64,
    ahead: VecDeque<Range<Duration>>,
}

impl Interruptions {
    /// The one that lasts at `time`, or else the next.
    pub fn first_to_end_after(&mut self, time: Duration) -> Range<Duration> {
        while self.ahead.back().is_none_or(|last| last.end <= time) {
            let next = self.draw();
            self.ahead.push_back(next);
        }
        self.ahead[self.ahead.partition_point(|it| it.end <= time)].clone()
    }

    /// When something happens that is due at `time`.
    pub fn postpone(&mut self, time: Duration) -> Duration {
        let next = self.first_to_end_after(time);
        if next.start < time { next.end } else { time }
    }

    /// When so much `work` ends that begins at `time`.
    pub fn end_of_work(&mut self, mut time: Duration, mut work: Duration) -> Duration {
        loop {
            let next = self.first_to_end_after(time);
            let free = next.start.saturating_sub(time);
            if work <= free {
                return time + work;
            }
            (time, work) = (next.end, work - free);
        }
    }

    /// No earlier time will be asked about.
    pub fn forget_until(&mut self, time: Duration) {
        while self.ahead.pop_front_if(|it| it.end <= time).is_some() {}
    }

    fn draw(&mut self) -> Range<Duration> {
        let (start_ms, lengths) = match &mut self.cause {
            Cause::Holds => {
                (self.drawn_until_ms + MEAN_GAP_BETWEEN_HOLDS_MS * self.rng.sample::<f64, _>(Exp1), HOLDS)
            }
            Cause::Starvation { mean_gap_ms } => {
                (self.drawn_until_ms + *mean_gap_ms * self.rng.sample::<f64, _>(Exp1), SLICES)
            }
            Cause::Stalls { usual_share, share, burst_ends_ms } => loop {
                if self.drawn_until_ms >= *burst_ends_ms {
                    // The worst machines were bad all the time, and the others now and then.
                    let sigma = 1.5 * (1.0 - *usual_share / 0.25);
                    let factor = (sigma * (self.rng.sample::<f64, _>(StandardNormal) - sigma / 2.0)).exp();
                    *share = (*usual_share * factor).min(MOST_STALLED_IN_A_BURST);
                    *burst_ends_ms += BURST_MS;
                }
                let gap_ms = MEAN_STALL_MS * (1.0 / *share - 1.0) * self.rng.sample::<f64, _>(Exp1);
                if self.drawn_until_ms + gap_ms < *burst_ends_ms {
                    break (self.drawn_until_ms + gap_ms, STALLS);
                }
                self.drawn_until_ms = *burst_ends_ms;
            },
        };
        self.drawn_until_ms = start_ms + self.scale * lengths.exceeded_by(self.rng.random());
        let [start, end] = [start_ms, self.drawn_until_ms].map(|ms| Duration::from_micros((1e3 * ms) as u64));
        start..end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MACHINES: usize = 45;
    const SPAN: Duration = Duration::from_secs(460);

    fn assert_near<const N: usize>(mut values: Vec<f64>, measured: [(f64, f64); N]) {
        values.sort_by(f64::total_cmp);
        for (quantile, expected) in measured {
            let found = values[(quantile * values.len() as f64) as usize];
            assert!((0.75..1.25).contains(&(found / expected)), "{found} at {quantile}, and not {expected}");
        }
    }

    #[test]
    fn the_stalls_are_like_the_measured_ones() {
        let (mut shares, mut lengths) = (Vec::new(), Vec::new());
        for mut stalls in (0..MACHINES).map(|machine| Noise::new(1.0, 1).unwrap().stalls(machine)) {
            let all = std::iter::repeat_with(|| stalls.draw()).take_while(|stall| stall.end < SPAN);
            let own = Vec::from_iter(all.map(|stall| (stall.end - stall.start).as_secs_f64()));
            shares.push(own.iter().sum::<f64>() / SPAN.as_secs_f64());
            lengths.extend(own);
        }
        assert_near(vec![shares.iter().sum::<f64>() / MACHINES as f64], [(0.0, 0.033)]);
        assert_near(shares, [(0.5, 0.0085), (0.99, 0.24)]);
        assert_near(lengths, [(0.5, 0.007), (0.9, 0.015), (0.99, 0.036), (0.999, 0.075)]);
    }

    #[test]
    fn round_trips_are_as_late_as_the_measured_ones() {
        let noise = Noise::new(1.0, 1).unwrap();
        let mut machines = Vec::from_iter((0..MACHINES).map(|it| (noise.stalls(it), noise.holds(it))));
        let mut rng = SmallRng::seed_from_u64(1);
        let ping = |number: usize| {
            let ((stalls, holds), arrival) = (&mut machines[number % MACHINES], SPAN.mul_f64(rng.random()));
            let heard = stalls.postpone(holds.postpone(arrival));
            1e3 * (holds.postpone(heard) - arrival).as_secs_f64()
        };
        let extras = (0..200_000).map(ping).collect();
        assert_near(extras, [(0.5, 4.0), (0.9, 16.5), (0.99, 50.0), (0.999, 115.0)]);
    }
}
