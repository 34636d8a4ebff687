//! How much work a segment has been lately, and where among its keys that work falls.
//!
//! Work is counted in reads of one key by one replica. The sample of keys is bounded, and costs a
//! request one comparison unless its key is drawn.

use std::collections::VecDeque;
use std::time::Duration;

use super::listing::Listing;
use crate::types::{Key, KeyRange};

const WORK_PER_WRITE: u64 = 5;
/// The anchor of a stamped write also manages its commit, and has readers wait for it.
const WORK_PER_STAMP: u64 = 10;
const ROWS_PER_WORK: u64 = 10;
/// A donor's link runs out before its processor does, if the rows are large.
const BYTES_PER_WORK: u64 = 1024;
/// The rate is the mean of so many ticks, without the busiest and the idlest third. So a burst or a
/// passing scan, which would be over before anything could move, counts for nothing.
const TICKS_KEPT: usize = 18;
/// A sample is closed at the first tick at which it has this many keys. It is thinned when it reaches `MAX_KEYS`.
const MIN_KEYS: usize = 48;
const MAX_KEYS: usize = 128;
/// The recent samples say where the work is now, and the others where it has been for a while.
const RECENT_SAMPLES: usize = 3;
const SAMPLES_KEPT: usize = 8;
/// Chance alone hardly ever puts this share of one sample between two neighbours in another.
const SPOT_SHARE: f64 = 0.25;

/// Of this many recent pages, a new border may cross `PAGES_CROSSED` at most.
const PAGES_KEPT: usize = 32;
const PAGES_CROSSED: usize = 2;

/// Work that no split could divide. It falls on one key, or on a place that keeps moving, such as the end of a log.
/// It may also fall all over a [`Listing`], as it does at the end of a log whose writers are seconds late.
#[derive(Clone, Debug)]
pub(crate) struct HotSpot {
    pub first: Key,
    pub last: Key,
    share: f64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Traffic {
    /// Work a second: as a whole, and in each of the last ticks.
    rate: f64,
    ticks: [f64; TICKS_KEPT],
    /// Oldest first, and each sorted.
    samples: VecDeque<Vec<Key>>,
    /// Whether the samples have ever sufficed to look for a spot.
    has_enough_samples: bool,
    spot: Option<HotSpot>,
    /// What the latest reads of several rows have covered.
    pages: VecDeque<KeyRange>,
    pub listing: Listing,

    total: u64,
    total_at_tick: u64,
    drawn: Vec<Key>,
    next_draw: u64,
    /// One key is drawn for about 2 to this power units of work.
    thinning: u32,
}

impl Traffic {
    pub fn note_read(&mut self, first: &Key, rows: usize) {
        self.note(first, 1 + rows as u64 / ROWS_PER_WORK);
    }

    pub fn note_bytes_sent(&mut self, first: &Key, bytes: usize) {
        self.note(first, bytes as u64 / BYTES_PER_WORK);
    }

    pub fn note_page(&mut self, covered: KeyRange) {
        self.pages.truncate(PAGES_KEPT - 1);
        self.pages.push_front(covered);
    }

    /// Whether a border here would have many readers visit both sides, which is more work and not less.
    pub fn is_read_across(&self, border: &Key) -> bool {
        self.pages.iter().filter(|page| page.is_divided_by(border)).count() > PAGES_CROSSED
    }

    pub fn note_write(&mut self, key: &Key) {
        self.note(key, WORK_PER_WRITE);
    }

    pub fn note_stamp(&mut self, key: &Key) {
        self.note(key, WORK_PER_STAMP);
    }

    fn note(&mut self, key: &Key, work: u64) {
        self.total += work;
        while self.next_draw < self.total {
            // A copy, since the key may be a slice of a large packet.
            self.drawn.push(Key::copy_from_slice(key));
            if self.drawn.len() >= MAX_KEYS {
                self.drawn = self.drawn.drain(..).step_by(2).collect();
                self.thinning += 1;
            }
            // Uneven strides keep the draws from falling in step with a client's pattern.
            let stride = 1 << self.thinning;
            let scrambled = self.next_draw.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            self.next_draw += 1 + stride / 2 + (scrambled >> 32) % stride;
        }
    }

    /// Takes in the work of the tick that has just ended.
    pub fn tick(&mut self, elapsed: Duration) {
        let work = self.total - std::mem::replace(&mut self.total_at_tick, self.total);
        self.listing.tick(elapsed);
        self.ticks.rotate_right(1);
        self.ticks[0] = work as f64 / elapsed.as_secs_f64();
        let mut sorted = self.ticks;
        let third = TICKS_KEPT / 3;
        sorted.sort_by(f64::total_cmp);
        self.rate = sorted[third..2 * third].iter().sum::<f64>() / third as f64;
        if self.drawn.len() >= MIN_KEYS {
            let mut sample = std::mem::take(&mut self.drawn);
            sample.sort();
            if self.samples.len() == SAMPLES_KEPT {
                self.samples.pop_front();
            }
            self.samples.push_back(sample);
            self.thinning = self.thinning.saturating_sub(2);
            if let Some((old, new)) = self.old_and_new().filter(|(old, _)| old.len() >= MIN_KEYS / 2) {
                let spot = find_spot(old, new).or_else(|| spot_in(self.listing.range()?, new));
                self.has_enough_samples = true;
                self.spot = spot;
            }
        }
    }

    fn old_and_new(&self) -> Option<(&[Key], &[Key])> {
        Some((self.samples.iter().rev().take(RECENT_SAMPLES).skip(1).next_back()?, self.samples.back()?))
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// Starts from another replica's measurement, so that a seat weighs the same before and after a move.
    pub fn expect(&mut self, rate: u64) {
        *self = Self { rate: rate as f64, ticks: [rate as f64; TICKS_KEPT], ..Self::default() };
    }

    /// Whether it has been watched for long enough to tell a spot from a busy range.
    pub fn is_charted(&self) -> bool {
        self.has_enough_samples && self.keys().count() >= MIN_KEYS / 2
    }

    /// The spot, if there is one, and its work a second.
    pub fn spot(&self) -> Option<(&HotSpot, f64)> {
        self.spot.as_ref().map(|spot| (spot, spot.share * self.rate))
    }

    /// Recent keys, each with the work a second that it stands for. Where there is a spot, older
    /// samples are left out: they would show its trail as busy.
    pub fn keys(&self) -> impl Iterator<Item = (&Key, f64)> {
        let keys =
            self.samples.iter().rev().take(if self.spot.is_some() { 1 } else { RECENT_SAMPLES }).flatten();
        let each = self.rate / keys.clone().count() as f64;
        keys.map(move |key| (key, each))
    }

    /// Whether both sides of a border have been busy in every sample. That is never so behind the moving end of a
    /// log, however late some requests are.
    pub fn straddles(&self, border: &Key) -> bool {
        let is_divided = |sample: &Vec<Key>| {
            let below = sample.partition_point(|key| key < border);
            10 * below.min(sample.len() - below) > sample.len()
        };
        self.samples.len() == SAMPLES_KEPT && self.samples.iter().all(is_divided)
    }

    /// Keeps the part that falls in `range`.
    pub fn narrow(&mut self, range: &KeyRange) {
        let inside = self.keys().filter(|(key, _)| range.contains(key)).count();
        let all = self.keys().count();
        let share = if all == 0 { 0.5 } else { inside as f64 / all as f64 };
        self.ticks.iter_mut().chain([&mut self.rate]).for_each(|rate| *rate *= share);
        self.total_at_tick = self.total - ((self.total - self.total_at_tick) as f64 * share) as u64;
        for keys in self.samples.iter_mut().chain([&mut self.drawn]) {
            keys.retain(|key| range.contains(key));
        }
        self.listing.narrow(range);
        self.spot.take_if(|spot| !range.contains(&spot.last));
        // A part whose traffic is all new may be a tail that was hidden in the whole.
        self.has_enough_samples &=
            self.spot.is_some() || self.old_and_new().is_some_and(|(old, new)| 3 * old.len() > new.len());
        if let Some(spot) = &mut self.spot {
            spot.share = (spot.share / share).min(1.0);
        }
    }
}

/// Steady traffic spreads a new sample evenly over the gaps of an old one. A spot fills one gap.
fn find_spot(old: &[Key], new: &[Key]) -> Option<HotSpot> {
    let gap = |key: &Key| old.partition_point(|other| other < key);
    let crowd = new.chunk_by(|a, b| gap(a) == gap(b)).max_by_key(|crowd| crowd.len())?;
    spot_of(crowd, new)
}

fn spot_in(listing: &KeyRange, sample: &[Key]) -> Option<HotSpot> {
    let onward = &sample[sample.partition_point(|key| *key < listing.start)..];
    spot_of(&onward[..onward.partition_point(|key| listing.contains(key))], sample)
}

fn spot_of(crowd: &[Key], sample: &[Key]) -> Option<HotSpot> {
    // The fringes of the crowd may be other keys that happen to lie beside it.
    let fringe = crowd.len() / 8;
    let share = crowd.len() as f64 / sample.len() as f64;
    let edge = |index: usize| crowd[index].clone();
    (share >= SPOT_SHARE).then(|| HotSpot {
        first: edge(fringe),
        last: edge(crowd.len() - 1 - fringe),
        share,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten seconds of 1,000 writes a second.
    fn watch(mut key: impl FnMut(u32) -> String) -> Traffic {
        let mut traffic = Traffic::default();
        for write in 1..=10_000 {
            traffic.note_write(&key(write).into());
            if write % 500 == 0 {
                traffic.tick(Duration::from_millis(500));
            }
        }
        traffic
    }

    fn scattered(write: u32) -> u32 {
        write.wrapping_mul(2_654_435_761) % 1000
    }

    #[test]
    fn a_busy_range_divides_with_its_keys() {
        let mut traffic = watch(|write| format!("{:03}", scattered(write)));
        assert!(traffic.is_charted() && traffic.spot().is_none());
        traffic.narrow(&KeyRange::new("000", "250"));
        assert!((900.0..1600.0).contains(&traffic.rate()), "{}", traffic.rate());
    }

    #[test]
    fn a_popular_page_has_borders_only_around_it() {
        let mut traffic = Traffic::default();
        (0..100).for_each(|n| traffic.note_page(KeyRange::new("b", format!("c{n:02}"))));
        assert_eq!(
            ["a", "b", "c", "d"].map(|key| traffic.is_read_across(&key.into())),
            [false, false, true, false]
        );
    }

    #[test]
    fn a_burst_is_not_traffic() {
        let mut traffic = Traffic::default();
        for tick in 0..40 {
            (0..if tick < 6 { 1000 } else { 0 }).for_each(|_| traffic.note_write(&"key".into()));
            traffic.tick(Duration::from_millis(500));
            assert_eq!(traffic.rate(), 0.0);
        }
    }

    #[test]
    fn stragglers_do_not_make_a_trail_busy() {
        let traffic = watch(|n| format!("{:05}", n.saturating_sub(2 * scattered(n))));
        assert!((7000..10_000).step_by(100).all(|n| !traffic.straddles(&format!("{n:05}").into())));
    }

    #[test]
    fn tails_and_popular_keys_are_spots_even_among_other_traffic() {
        let spots: [fn(u32) -> String; 3] =
            [|n| format!("500/{n:05}"), |n| format!("500/{:05}", 99_999 - n), |_| "500/".into()];
        for spot_key in spots {
            let traffic = watch(|n| if n % 2 == 0 { spot_key(n) } else { format!("{:03}", scattered(n)) });
            let (spot, work) = traffic.spot().expect("half of the work is a spot");
            assert!(spot.first.starts_with(b"500/") && spot.last.starts_with(b"500/"));
            assert!(traffic.straddles(&"5".into()));
            assert!((1750.0..3250.0).contains(&work), "{work}");
        }
    }
}
