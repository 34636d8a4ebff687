//! Finds the rate at which a connection takes only what other traffic leaves of its path.
//!
//! Like LEDBAT (RFC 6817), it goes by how much longer a round trip takes than the shortest. That shows a queue wherever it
//! is, at either end or between two sites, and long before it overflows. `journal/decisions/copies-on-the-link.md` has the measurements.

use std::time::Duration;

/// In seconds: the queue that all the copies on a link may keep between them.
const TARGET_DELAY: f64 = 0.003;
/// Each connection may add so many bytes to that. A slow one then bears more delay than a fast one, and so they even out.
const OWN_QUEUE_BYTES: f64 = 3000.0;
/// The copies of segments on one link divide these bytes among them instead, if that gives each more. Jitter looks like a queue
/// that no slowing shortens, and this leaves them about 20 Mbit/s beside 20 ms of it. See `journal/decisions/copies-under-jitter.md`.
const COPIES_QUEUE_BYTES: f64 = 48e3;
/// In seconds: the most that those bytes add, so that copies still leave a link which clients fill.
const LONGEST_COPIES_QUEUE: f64 = 0.022;
/// In bytes a second. Dozens of connections may begin together, or be held at the least rate.
const FIRST_RATE: f64 = 256e3;
const LEAST_RATE: f64 = 64e3;
/// The same where no client has to wait. A connection then gives way neither to a path's jitter, nor much to a queue that only
/// its acknowledgements pass. See `journal/decisions/bulk-load.md`.
const TARGET_DELAY_ALONE: f64 = 0.035;
const OWN_QUEUE_BYTES_ALONE: f64 = 12e3;
const LEAST_RATE_ALONE: f64 = 192e3;
/// The logarithm of the rate rises by this in a second without a queue, and falls by this for each target's worth too much.
const RISE: f64 = 1.0;
const FALL: f64 = 1.5;
const MOST_EXCESS: f64 = 4.0;
/// A queue that is shorter than the target shows only in losses.
const KEPT_AFTER_LOSS: f64 = 0.85;

/// What a connection has to share its path with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Competition {
    /// Whether neither end has clients to yield to.
    pub is_alone: bool,
    /// If it copies segments, how many connections do so at the busier of its ends.
    pub copies: Option<u16>,
}

/// What has happened on a connection since the last sample.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub elapsed: Duration,
    pub round_trip: Duration,
    pub shortest_round_trip: Duration,
    pub delivered_bytes: u64,
    pub has_lost: bool,
    /// Whether bytes are waiting to be sent. If not, the rate has not been put to the test.
    pub has_backlog: bool,
    pub competition: Competition,
}

#[derive(Debug)]
pub struct Scavenger {
    /// What the path can bear in the long run.
    rate: f64,
    /// The part of that which the present queue allows. A burst of calls gets its room at once, and is forgotten afterwards.
    share: f64,
    /// A moving average, in bytes a second.
    delivery: f64,
    /// The last few samples' delays. Only the least of them is a standing queue.
    delays: [f64; 3],
    is_starting: bool,
}

impl Default for Scavenger {
    fn default() -> Self {
        Self { rate: FIRST_RATE, share: 1.0, delivery: FIRST_RATE, delays: [0.0; 3], is_starting: true }
    }
}

impl Scavenger {
    /// In bytes a second.
    pub fn rate(&self) -> f64 {
        (self.rate * self.share).max(LEAST_RATE)
    }

    pub fn note(&mut self, sample: Sample) {
        let distance = sample.shortest_round_trip.as_secs_f64();
        let delay = sample.round_trip.saturating_sub(sample.shortest_round_trip).as_secs_f64();
        // A change of rate shows after about this long. To react any faster would make it swing.
        let feedback = distance + 0.02;
        let gain = (0.02 / feedback).sqrt();
        let elapsed = sample.elapsed.as_secs_f64().max(1e-6);
        let step = elapsed.min(2.0 * feedback);
        self.delivery += (sample.delivered_bytes as f64 / elapsed - self.delivery) * step / (2.0 * feedback);
        self.delays = [delay, self.delays[0], self.delays[1]];

        let Competition { is_alone, copies } = sample.competition;
        let guaranteed_bytes = copies.map_or(0.0, |copies| COPIES_QUEUE_BYTES / f64::from(copies.max(1)));
        let own_queue =
            (guaranteed_bytes / self.rate).min(LONGEST_COPIES_QUEUE).max(OWN_QUEUE_BYTES / self.rate);
        let (target, least_rate) = match is_alone {
            true => (TARGET_DELAY_ALONE + OWN_QUEUE_BYTES_ALONE / self.rate, LEAST_RATE_ALONE),
            false => (TARGET_DELAY + own_queue, LEAST_RATE),
        };
        let excess = (self.delays.into_iter().fold(delay, f64::min) / target - 1.0).min(MOST_EXCESS);
        if excess > 0.0 || sample.has_lost {
            let has_overshot = std::mem::take(&mut self.is_starting) || sample.has_lost;
            self.rate *= if has_overshot { KEPT_AFTER_LOSS } else { (-FALL * gain * excess * step).exp() };
        } else if sample.has_backlog && self.rate < 3.0 * self.delivery {
            let rise = if self.is_starting { RISE.max(0.25 / feedback) } else { RISE * gain };
            self.rate *= (-rise * excess * step).exp();
        }
        self.rate = self.rate.max(least_rate);
        self.share = (1.0 - (delay - target) / feedback).clamp(0.1, 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: f64 = 12.5e6;
    const MILLIS: usize = 20_000;

    /// Copies with these round trips in milliseconds share a link with clients, behind a queue without a bound. Returns the
    /// longest delay in each second, in milliseconds, and the copies' share of the link in it.
    fn share_link(
        round_trips: &[usize],
        is_bulk: bool,
        clients_at: impl Fn(usize) -> f64,
    ) -> Vec<(f64, f64)> {
        let mut copies = Vec::from_iter(round_trips.iter().map(|_| Scavenger::default()));
        let (mut delays, mut shares) = (vec![0.0_f64], vec![0.0]);
        for now in 1..MILLIS {
            shares.push(copies.iter().map(Scavenger::rate).sum::<f64>() / LINK);
            delays.push((delays[now - 1] + shares[now] + clients_at(now) - 1.0).max(0.0));
            for (copy, &millis) in copies.iter_mut().zip(round_trips).filter(|_| now % 10 == 0) {
                let shortest_round_trip = Duration::from_millis(millis as u64);
                let delay =
                    Duration::from_secs_f64(delays[now.saturating_sub(millis + delays[now] as usize)] / 1e3);
                copy.note(Sample {
                    elapsed: Duration::from_millis(10),
                    round_trip: shortest_round_trip + delay,
                    shortest_round_trip,
                    delivered_bytes: (copy.rate() / 100.0) as u64,
                    has_lost: false,
                    has_backlog: true,
                    competition: Competition {
                        is_alone: false,
                        copies: (!is_bulk).then_some(round_trips.len() as u16),
                    },
                });
            }
        }
        let longest = delays.chunks(1000).map(|second| second.iter().copied().fold(0.0, f64::max));
        longest.zip(shares.chunks(1000).map(|second| second.iter().sum::<f64>() / 1e3)).collect()
    }

    /// Each once as copies of segments, and once as bulk jobs.
    fn mixes() -> impl Iterator<Item = (Vec<usize>, bool)> {
        let mixes = [vec![1], vec![60], vec![1, 20, 40, 60], vec![1; 14], [1, 20, 40, 60].repeat(8)];
        mixes.into_iter().flat_map(|mix| [(mix.clone(), false), (mix, true)])
    }

    #[test]
    fn any_number_of_copies_takes_what_clients_leave_and_keeps_the_queue_short() {
        // Every half second, a large value takes all of the link for 20 ms.
        let clients_at = |now| if now % 500 < 20 { 1.0 } else { 0.375 };
        for (round_trips, is_bulk) in mixes() {
            let seconds = share_link(&round_trips, is_bulk, clients_at);
            assert!(seconds.iter().all(|&(delay, _)| delay < 35.0), "{round_trips:?}: {seconds:.2?}");
            assert!(
                seconds[3..].iter().all(|&(_, share)| share > 0.85 * 0.6),
                "{round_trips:?}: {seconds:.2?}"
            );
        }
    }

    #[test]
    fn copies_yield_when_clients_want_more_and_come_back_afterwards() {
        for (round_trips, is_bulk) in mixes() {
            let seconds =
                share_link(
                    &round_trips,
                    is_bulk,
                    |now| if (5000..12_000).contains(&now) { 0.75 } else { 0.2 },
                );
            assert!(seconds[6..].iter().all(|&(delay, _)| delay < 45.0), "{round_trips:?}: {seconds:.2?}");
            assert!(seconds[15..].iter().all(|&(_, share)| share > 0.7), "{round_trips:?}: {seconds:.2?}");
        }
    }

    /// The share of the link that a connection takes after so many seconds, if its round trips always take 20 ms too long.
    fn share_under_jitter(competition: Competition, seconds: usize) -> f64 {
        let mut copy = Scavenger::default();
        for _ in 0..100 * seconds {
            copy.note(Sample {
                elapsed: Duration::from_millis(10),
                round_trip: Duration::from_millis(60),
                shortest_round_trip: Duration::from_millis(40),
                delivered_bytes: (copy.rate().min(LINK) / 100.0) as u64,
                has_lost: false,
                has_backlog: true,
                competition,
            });
        }
        copy.rate() / LINK
    }

    #[test]
    fn jitter_holds_a_bulk_job_back_only_if_there_are_clients() {
        let [yielding, alone] =
            [false, true].map(|is_alone| share_under_jitter(Competition { is_alone, copies: None }, 3));
        assert!(yielding < 0.05 && alone >= 1.0, "{yielding}, {alone}");
    }

    #[test]
    fn jitter_leaves_the_copies_on_a_link_a_fifth_of_it_however_many_they_are() {
        for copies in [1, 2, 8] {
            let each = share_under_jitter(Competition { is_alone: false, copies: Some(copies) }, 15);
            assert!((0.2..0.25).contains(&(each * f64::from(copies))), "{copies} have {each} each");
        }
    }

    #[test]
    fn a_copy_keeps_a_small_share_of_a_full_link() {
        for is_bulk in [false, true] {
            let (_, share) = share_link(&[20], is_bulk, |_| 1.01)[19];
            assert!((0.005..0.01).contains(&share), "{share}");
        }
    }
}
