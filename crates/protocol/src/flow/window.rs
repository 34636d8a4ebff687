//! Sets this node's *window*: how many requests each coordinator may have in progress in each of its segments.
//!
//! The window narrows while the node lags, and widens while it does not. One limit for all segments holds back only
//! those with the most requests in progress, so the node need not find out which of them cause the trouble.

use std::time::Duration;

use crate::types::Instant;
use crate::wire::Pressure;

/// A node that lags by more than this is overloaded.
const TOLERABLE_LAG: Duration = Duration::from_millis(15);
/// It then aims lower, since a request waits for several nodes in turn.
pub(super) const TARGET_LAG: Duration = Duration::from_millis(7);
/// It does so for this long. On a crowded machine no window may reach that aim, and the node would be overloaded for good.
const AIMS_LOWER_FOR: Duration = Duration::from_secs(20);
/// A node that lags by this much declines new work as a replica too, and leaves it to the other members.
const FAR_BEHIND: Duration = Duration::from_millis(150);
/// The lag is averaged over about this long.
const MEMORY: Duration = Duration::from_millis(40);
/// An open window is far wider than what is in use, so the first step is to divide this among the coordinators.
const FIRST_TOTAL: f32 = 384.0;
/// A narrower window than this also holds back requests that have done no harm.
const NARROW: f32 = 4.0;
/// At twice the lag that it aims at, the window halves in this time. A narrow one takes eight times as long.
const HALVING_TIME: Duration = Duration::from_millis(150);
/// Without any lag it doubles in this time at first, and then ever faster.
const DOUBLING_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct WindowControl {
    lag: Duration,
    sampled_at: Instant,
    /// When the lag was last above the aim.
    lagged_at: Instant,
    aims_lower_until: Instant,
    /// How often the open window has been halved.
    halvings: f32,
}

impl WindowControl {
    /// A node that is not `is_busy` lags through no fault of its requests, and refusing them would not help.
    pub fn note_lag(
        &mut self,
        now: Instant,
        sample: Duration,
        is_busy: bool,
        coordinators: impl Fn() -> u64,
    ) {
        let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
        // A backlog takes time to drain, during which a narrower window would gain nothing.
        let is_draining = sample < self.lag * 7 / 8;
        // One sample can only do so much, so that a pause is sat out.
        let weight = elapsed.div_duration_f32(MEMORY).min(0.4);
        self.lag = self.lag.mul_f32(1.0 - weight) + sample.min(4 * self.lag.max(TARGET_LAG)).mul_f32(weight);

        if self.lag > TOLERABLE_LAG {
            self.aims_lower_until = now + AIMS_LOWER_FOR;
        }
        let is_open = self.halvings == 0.0;
        let is_narrow = self.pressure().window() < NARROW;
        let ratio = match (is_open, is_narrow) {
            (false, false) if now < self.aims_lower_until => self.lag.div_duration_f32(TARGET_LAG),
            (_, true) if !is_busy => 0.0,
            _ => self.lag.div_duration_f32(TOLERABLE_LAG),
        };
        if ratio <= 1.0 {
            let speed = 1.0 + 4.0 * (now - self.lagged_at).div_duration_f32(DOUBLING_TIME);
            self.halvings =
                (self.halvings - (1.0 - ratio) * speed * elapsed.div_duration_f32(DOUBLING_TIME)).max(0.0);
            return;
        }
        self.lagged_at = now;
        let step = (ratio.log2() * elapsed.div_duration_f32(HALVING_TIME)).min(1.0);
        if is_open {
            let first_window = (FIRST_TOTAL / coordinators() as f32).max(NARROW);
            self.halvings = (Pressure::OPEN_WINDOW / first_window).log2();
        } else if !is_draining {
            self.halvings =
                (self.halvings + if is_narrow { step / 8.0 } else { step }).min(Pressure::MOST_HALVINGS);
        }
    }

    pub fn pressure(&self) -> Pressure {
        Pressure::of_halvings(self.halvings)
    }

    /// This node's clients may be what overloads it, so they have a limit in every segment, whoever holds that. It is
    /// wider, so that it binds only once narrowing the window for all has not helped.
    pub fn for_own_clients(&self) -> f32 {
        let window = self.pressure().window();
        (window * window).clamp(window, Pressure::OPEN_WINDOW)
    }

    pub fn is_far_behind(&self) -> bool {
        self.lag > FAR_BEHIND
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Trial {
        control: WindowControl,
        now: Instant,
        is_idle: bool,
    }

    impl Trial {
        /// Returns the window after so many turns, each of which lags by its own length.
        fn turns(&mut self, count: u32, millis: u64) -> f32 {
            for _ in 0..count {
                self.now = self.now + Duration::from_millis(millis);
                self.control.note_lag(self.now, Duration::from_millis(millis), !self.is_idle, || 10);
            }
            self.control.pressure().window()
        }
    }

    #[test]
    fn sits_out_a_pause_narrows_under_overload_and_opens_again() {
        let mut trial = Trial::default();
        assert_eq!(trial.turns(1, 30_000), Pressure::OPEN_WINDOW);
        assert_eq!(trial.turns(500, 1), Pressure::OPEN_WINDOW);
        assert!(trial.turns(60, 50) < 1.0);
        assert_eq!(trial.turns(7_000, 1), Pressure::OPEN_WINDOW);
    }

    #[test]
    fn a_starved_node_with_little_to_do_refuses_nothing() {
        let mut trial = Trial { is_idle: true, ..Trial::default() };
        for _ in 0..1000 {
            assert!(trial.turns(1, 100) > 1.0);
        }
    }

    #[test]
    fn a_lag_that_was_tolerable_before_an_overload_is_so_afterwards() {
        for is_idle in [true, false] {
            let mut trial = Trial { is_idle, ..Trial::default() };
            assert_eq!(trial.turns(1000, 10), Pressure::OPEN_WINDOW);
            trial.is_idle = false;
            assert!(trial.turns(60, 50) < 1.0);
            trial.is_idle = is_idle;
            assert_eq!(trial.turns(6000, 10), Pressure::OPEN_WINDOW, "it is overloaded for good");
        }
    }

    #[test]
    fn finds_a_window_at_which_the_lag_is_tolerable() {
        for millis_a_request in [0.1, 1.0, 50.0] {
            let (mut trial, mut millis) = (Trial::default(), 100);
            for _ in 0..5000 {
                millis = 1 + (trial.turns(1, millis) * millis_a_request) as u64;
            }
            assert!((5..=17).contains(&millis), "{millis} ms at {millis_a_request} ms a request");
        }
    }
}
