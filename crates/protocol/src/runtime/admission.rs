//! Limits the requests in progress while the ring as a whole is offered more than it can do.
//!
//! Refusing a share of requests leaves the queues to swing, since the right share is never known in time.
//! A limit on what is in progress bounds them at once. It applies only after some node has reported
//! strain, and then shrinks while most rounds take much longer than they used to, and grows while not.

use std::time::Duration;

use crate::time::Instant;

/// How much longer than usual a round may take.
const TOLERABLE_QUEUEING: Duration = Duration::from_millis(18);
const WINDOW: Duration = Duration::from_millis(20);
const FEWEST_ROUNDS: usize = 16;
const LOWEST_LIMIT: usize = 48;
/// The limit is lifted once it is this many times what is in progress.
const AMPLE: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Admission {
    limit: Option<usize>,
    /// Follows the median round while there is no strain, more readily down than up.
    usual: Duration,
    window_began: Instant,
    rounds: Vec<Duration>,
    most_in_progress: usize,
}

impl Admission {
    pub fn admits(&mut self, in_progress: usize) -> bool {
        self.most_in_progress = self.most_in_progress.max(in_progress);
        self.limit.is_none_or(|limit| in_progress < limit)
    }

    /// A majority has answered a round that involves no disk. The `distance` to the farthest of them is no
    /// queue, and grows for every round at once when a site is lost.
    pub fn note_round(&mut self, began: Instant, distance: Duration, now: Instant, is_strained: bool) {
        // Earlier ones say nothing of the present limit.
        if began >= self.window_began || self.limit.is_none() {
            self.rounds.push((now - began).saturating_sub(distance));
        }
        if self.rounds.len() < FEWEST_ROUNDS || now - self.window_began < WINDOW {
            return;
        }
        let middle = self.rounds.len() / 2;
        let median = *self.rounds.select_nth_unstable(middle).1;
        let (queueing, in_progress) = (median.saturating_sub(self.usual), self.most_in_progress);
        self.limit = match self.limit {
            None if !is_strained => {
                self.usual = if median < self.usual { median } else { self.usual + queueing / 64 };
                None
            }
            // So few requests make no queue: the rounds have become longer for another reason.
            Some(LOWEST_LIMIT) if queueing > TOLERABLE_QUEUEING && !is_strained => {
                self.usual += queueing / 4;
                self.limit
            }
            limit if queueing > TOLERABLE_QUEUEING => {
                let share = TOLERABLE_QUEUEING.div_duration_f32(queueing).max(0.25);
                Some(LOWEST_LIMIT.max((in_progress.min(limit.unwrap_or(usize::MAX)) as f32 * share) as usize))
            }
            limit => limit.map(|limit| limit + limit / 8).filter(|&limit| limit < AMPLE * in_progress),
        };
        (self.window_began, self.most_in_progress) = (now, 0);
        self.rounds.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the last round's length, on a ring that takes `distance` and a tenth of a millisecond for each request.
    fn run(admission: &mut Admission, now: &mut Instant, distance: u64, offered: usize) -> u64 {
        let mut round = Duration::ZERO;
        for _ in 0..200 {
            let admitted = (0..offered).take_while(|&open| admission.admits(open)).count();
            round = Duration::from_micros(1000 * distance + 100 * admitted as u64);
            let began = std::mem::replace(now, *now + round);
            (0..admitted).for_each(|_| admission.note_round(began, Duration::ZERO, *now, admitted > 500));
        }
        round.as_millis() as u64
    }

    #[test]
    fn keeps_queues_short_under_overload_and_leaves_a_distant_ring_alone() {
        let (admission, now) = (&mut Admission::default(), &mut Instant(0));
        run(admission, now, 5, 20);
        assert!((20..35).contains(&run(admission, now, 5, 5000)));
        run(admission, now, 5, 20);
        assert_eq!(run(admission, now, 80, 400), 120);
    }
}
