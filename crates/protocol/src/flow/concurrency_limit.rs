//! Limits the requests in progress while the ring as a whole is offered more than it can do.
//!
//! Refusing a share of requests lets the queues swing, because the right share is never known in time. A limit on
//! what is in progress bounds them at once. The limit is imposed when quorum rounds have become slow and there is a
//! second sign of overload. It then adapts so that rounds take only a little longer than they used to.

use std::time::Duration;

use crate::types::Instant;

/// How much longer than usual a round may take.
const TOLERABLE_QUEUEING: Duration = Duration::from_millis(18);
/// The aim once a limit is in force. It is lower because requests also queue before and after their rounds.
const QUEUEING_UNDER_LIMIT: Duration = Duration::from_millis(6);
const WINDOW: Duration = Duration::from_millis(40);
const FEWEST_ROUNDS: usize = 16;
const LOWEST_LIMIT: usize = 48;
/// This many requests in progress are a sign of overload, which comes well before any node reports one.
const MANY_REQUESTS: usize = 512;
/// The limit is lifted once it has held nothing back for this long.
const LIFTED_AFTER: Duration = Duration::from_secs(1);
/// The usual length of a round rises by at most this in a window, so that a growing overload is not taken as usual.
const DRIFT: Duration = Duration::from_micros(200);

#[derive(Debug, Default)]
pub(crate) struct ConcurrencyLimit {
    limit: Option<usize>,
    imposed_at: Instant,
    held_back_at: Instant,
    in_progress: usize,
    /// The usual length of a round: a moving average of the slower ones while there is no limit.
    usual: Duration,
    window_began: Instant,
    rounds: Vec<Duration>,
}

impl ConcurrencyLimit {
    pub fn admits(&mut self, now: Instant, in_progress: usize) -> bool {
        self.in_progress = in_progress;
        if now - self.held_back_at > LIFTED_AFTER {
            self.limit = None;
        }
        let is_full = self.limit.is_some_and(|limit| in_progress >= limit);
        if is_full {
            self.held_back_at = now;
        }
        !is_full
    }

    /// Notes that a majority has answered a round that involves no disk. The `distance` to the farthest of them is
    /// subtracted: it is not queueing, and it grows for every round at once when a site is lost.
    pub fn note_round(&mut self, began: Instant, distance: Duration, now: Instant, is_overloaded: bool) {
        // Rounds that began before the limit was imposed say nothing about its effect.
        if began >= self.imposed_at {
            self.rounds.push((now - began).saturating_sub(distance));
        }
        if self.rounds.len() >= FEWEST_ROUNDS && now - self.window_began >= WINDOW {
            self.adjust(now, is_overloaded);
            self.window_began = now;
            self.rounds.clear();
        }
    }

    fn adjust(&mut self, now: Instant, is_overloaded: bool) {
        // The median would hide the busiest replica's queue, which a third of the requests may have to pass.
        let rank = self.rounds.len() * 4 / 5;
        let slow = *self.rounds.select_nth_unstable(rank).1;
        let aim = self.usual + if self.limit.is_some() { QUEUEING_UNDER_LIMIT } else { TOLERABLE_QUEUEING };
        let limit = match self.limit {
            None if slow <= aim || !(is_overloaded || self.in_progress >= MANY_REQUESTS) => {
                self.usual = ((self.usual * 7 + slow) / 8).min(self.usual + DRIFT);
                return;
            }
            None => {
                self.imposed_at = now;
                self.held_back_at = now;
                self.in_progress.min(MANY_REQUESTS)
            }
            // So few requests make no queue: the rounds have become longer for another reason.
            Some(LOWEST_LIMIT) if slow > aim && !is_overloaded => {
                self.usual += (slow - aim) / 4;
                return;
            }
            // Rounds reflect the limit as it was when they began, so each window makes only part of the correction.
            Some(limit) => (limit as f32 * aim.div_duration_f32(slow).powf(0.3).clamp(0.7, 1.3)) as usize,
        };
        self.limit = Some(limit.max(LOWEST_LIMIT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the last round's length, on a ring that takes `delay` and a tenth of a millisecond for each request.
    fn run(concurrency_limit: &mut ConcurrencyLimit, now: &mut Instant, delay: u64, offered: usize) -> u64 {
        let mut round = Duration::ZERO;
        for _ in 0..200 {
            let admitted = (0..offered).take_while(|&open| concurrency_limit.admits(*now, open)).count();
            round = Duration::from_micros(1000 * delay + 100 * admitted as u64);
            let began = std::mem::replace(now, *now + round);
            (0..admitted)
                .for_each(|_| concurrency_limit.note_round(began, Duration::ZERO, *now, admitted > 500));
        }
        round.as_millis() as u64
    }

    #[test]
    fn keeps_queues_short_under_overload_and_leaves_a_distant_ring_alone() {
        let concurrency_limit = &mut ConcurrencyLimit::default();
        let now = &mut Instant(0);
        run(concurrency_limit, now, 5, 20);
        assert!((8..15).contains(&run(concurrency_limit, now, 5, 5000)));
        run(concurrency_limit, now, 5, 20);
        assert_eq!(run(concurrency_limit, now, 80, 400), 120);
    }
}
