//! How much of a full share of the seats a node can carry.
//!
//! Nothing tells that in advance, since it depends on the traffic as much as on the machine. So the capacity falls for as long
//! as the node is strained, and then rises in small steps. After each relapse those come half as often.

use std::time::Duration;

/// In percent.
const FULL: f32 = 100.0;
const LEAST: f32 = 5.0;
const FALL: f32 = 0.7;
/// A node that is still strained after a fall is far weaker than its peers, unless it has only risen a step too far.
const STEEP_FALL: f32 = 0.5;
const RISE: f32 = 1.25;
/// The capacity falls so many times in `Tuning::sick_after`, of which the first is forgiven.
const FALLS: u32 = 6;
const MAX_RELAPSES: u32 = 8;

#[derive(Debug)]
pub(crate) struct Capacity {
    percent: f32,
    /// Time spent strained adds to this, and time spent well takes from it.
    strained_for: Duration,
    well_for: Duration,
    has_risen: bool,
    /// Since it last took note of its holdings.
    has_fallen: bool,
    relapses: u32,
}

impl Default for Capacity {
    fn default() -> Self {
        let (strained_for, well_for) = Default::default();
        Self { percent: FULL, strained_for, well_for, has_risen: false, has_fallen: false, relapses: 0 }
    }
}

impl Capacity {
    pub fn percent(&self) -> u8 {
        self.percent as u8
    }

    /// The capacity falls far sooner than seats can leave. A node that is well again while it still holds so many `percent` of a
    /// full share need give no more away.
    pub fn note_holdings(&mut self, sick_after: Duration, percent: f32) {
        if self.well_for >= 2 * sick_after / FALLS && std::mem::take(&mut self.has_fallen) {
            self.percent = self.percent.max(percent).min(FULL);
        }
    }

    pub fn tick(&mut self, elapsed: Duration, sick_after: Duration, is_strained: bool) {
        if is_strained {
            (self.strained_for, self.well_for) = (self.strained_for + elapsed, Duration::ZERO);
        } else {
            (self.strained_for, self.well_for) =
                (self.strained_for.saturating_sub(elapsed / 2), self.well_for + elapsed);
        }
        if self.strained_for >= 2 * sick_after / FALLS {
            self.strained_for = sick_after / FALLS;
            let fall =
                if self.percent == FULL || self.has_risen || self.relapses > 0 { FALL } else { STEEP_FALL };
            self.percent = (self.percent * fall).max(LEAST);
            self.has_fallen = true;
            self.relapses = MAX_RELAPSES.min(self.relapses + u32::from(std::mem::take(&mut self.has_risen)));
        } else if self.well_for >= sick_after * (1 << self.relapses) {
            self.well_for = Duration::ZERO;
            self.relapses = self.relapses.saturating_sub((self.percent == FULL).into());
            self.has_risen = self.percent < FULL;
            self.percent = (self.percent * RISE).min(FULL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: usize = 3600;

    /// The node's load in each second, in percent. It follows the capacity by a full share in a quarter of an hour.
    fn loads(seconds: usize, bearable_at: impl Fn(usize) -> f32) -> Vec<f32> {
        let (mut capacity, mut load) = (Capacity::default(), FULL);
        let step = |second| {
            capacity.tick(Duration::from_secs(1), Duration::from_secs(120), load > bearable_at(second));
            load += (capacity.percent - load).clamp(-0.11, 0.11);
            load
        };
        (0..seconds).map(step).collect()
    }

    #[test]
    fn a_weak_node_settles_near_what_it_can_carry() {
        let loads = &loads(48 * HOUR, |_| 20.0)[HOUR..];
        assert!(loads.iter().all(|load| (9.0..24.0).contains(load)));
        assert!(loads.iter().filter(|&&load| load > 20.0).count() < loads.len() / 200);
    }

    #[test]
    fn brief_trouble_costs_nothing_and_longer_trouble_is_forgiven() {
        assert!(
            loads(HOUR, |second| if second % 300 < 35 { 0.0 } else { FULL }).iter().all(|&load| load == FULL)
        );
        assert_eq!(loads(HOUR, |second| if second < 600 { 0.0 } else { FULL }).last(), Some(&FULL));
    }
}
