//! A node that has been slow for long is *sick*: it gives up its seats, and sends its clients elsewhere.
//!
//! Without its load a weak machine may well look healthy. So each time that it falls sick again, it has to look healthy
//! for twice as long before it is trusted.

use std::time::Duration;

use crate::types::{Ailment, Instant};

/// The probation grows to this many times `Tuning::sick_after`. As long a time in good health wipes the record.
const LONGEST_PROBATION: u32 = 256;

#[derive(Debug, Default)]
pub(crate) struct Sickness {
    /// What made the node sick, for as long as it is.
    cause: Option<Ailment>,
    /// Since when the node has been slow although it is not sick, or the other way round.
    changing_since: Option<Instant>,
    probation: Duration,
    recovered_at: Instant,
}

impl Sickness {
    pub fn cause(&self) -> Option<Ailment> {
        self.cause
    }

    /// `is_alone` says whether the trouble is this node's own, and not one that many share.
    pub fn tick(&mut self, now: Instant, sick_after: Duration, ailment: Option<Ailment>, is_alone: bool) {
        let is_changing = match self.cause {
            Some(_) => ailment.is_none(),
            None => ailment.is_some() && is_alone,
        };
        if !is_changing {
            self.changing_since = None;
            return;
        }
        let lasted = now - *self.changing_since.get_or_insert(now);
        if self.cause.is_some() && lasted >= self.probation {
            self.cause = None;
            self.changing_since = None;
            self.recovered_at = now;
        } else if self.cause.is_none() && lasted >= sick_after {
            let longest = sick_after * LONGEST_PROBATION;
            let is_relapse = now - self.recovered_at < longest;
            self.probation =
                if is_relapse { (self.probation * 2).clamp(sick_after, longest) } else { sick_after };
            self.cause = ailment;
            self.changing_since = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each sign is a second, in which the node is slow (x), is slow together with many others (=), or is well.
    fn course(signs: &str) -> String {
        let mut sickness = Sickness::default();
        let states = (0..).zip(signs.chars()).map(|(second, sign)| {
            let ailment = (sign != '.').then_some(Ailment::SlowDisk);
            sickness.tick(Instant(second * 1_000_000), Duration::from_secs(2), ailment, sign == 'x');
            if sickness.cause().is_some() { 'S' } else { '.' }
        });
        states.collect()
    }

    #[test]
    fn only_lasting_trouble_of_its_own_makes_a_node_sick() {
        assert_eq!(course("xx.xx=====xxx"), "............S");
    }

    #[test]
    fn each_relapse_doubles_the_probation() {
        assert_eq!(course("xxx...xxx.....xxx........."), "..SSS...SSSSS...SSSSSSSSS.");
    }
}
