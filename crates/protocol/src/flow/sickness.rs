//! A node that has been slow for long is *sick*: it gives up its seats, and sends its clients elsewhere.
//!
//! Without its load a weak machine may well look healthy. So each time that it falls sick again, it has to look healthy
//! for twice as long before it is trusted.

use std::time::Duration;

use crate::types::{Ailment, Instant};

/// The probation grows to this many times `Tuning::sick_after`. As long a time in good health wipes the record.
const MAX_PROBATION: u32 = 256;

/// One pause of the whole node, however long, counts as no more than this.
const MAX_TICK: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Sickness {
    /// What made the node sick, for as long as it is.
    cause: Option<Ailment>,
    last_tick: Instant,
    /// Time spent slow adds to this and time spent well takes from it, so a short respite does not start the count anew.
    slow_for: Duration,
    last_slow: Instant,
    probation: Duration,
    recovered_at: Instant,
}

impl Sickness {
    pub fn cause(&self) -> Option<Ailment> {
        self.cause
    }

    /// `is_alone` says whether the trouble is this node's own, and not one that many share. A node that `is_recovering`
    /// has shed enough of its load already, so it falls sick only if the trouble comes back.
    pub fn tick(
        &mut self,
        now: Instant,
        sick_after: Duration,
        ailment: Option<Ailment>,
        is_alone: bool,
        is_recovering: bool,
    ) {
        let elapsed = (now - self.last_tick).min(MAX_TICK);
        self.last_tick = now;
        if ailment.is_some() {
            self.last_slow = now;
        }
        if self.cause.is_some() {
            if now - self.last_slow >= self.probation {
                self.cause = None;
                self.recovered_at = now;
            }
        } else if ailment.is_some() && is_alone {
            self.slow_for += elapsed;
        } else {
            self.slow_for = self.slow_for.saturating_sub(elapsed);
        }
        self.slow_for = self.slow_for.min(sick_after);
        if self.slow_for == sick_after && !is_recovering {
            let longest = sick_after * MAX_PROBATION;
            let is_relapse = now - self.recovered_at < longest;
            self.probation =
                if is_relapse { (self.probation * 2).clamp(sick_after, longest) } else { sick_after };
            self.cause = ailment;
            self.slow_for = Duration::ZERO;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each sign is a second, in which the node is slow (x), is slow together with many others (=), is recovering (r), or is well.
    fn course(signs: &str) -> String {
        let mut sickness = Sickness::default();
        let states = (1..).zip(signs.chars()).map(|(second, sign)| {
            let ailment = (sign != '.').then_some(Ailment::SlowDisk);
            sickness.tick(
                Instant(second * 1_000_000),
                Duration::from_secs(3),
                ailment,
                sign != '=',
                sign == 'r',
            );
            if sickness.cause().is_some() { 'S' } else { '.' }
        });
        states.collect()
    }

    #[test]
    fn only_lasting_trouble_of_its_own_makes_a_node_sick() {
        assert_eq!(course("xx..xx=====xx.xx"), "...............S");
    }

    #[test]
    fn a_node_that_is_recovering_falls_sick_only_if_its_trouble_comes_back() {
        assert_eq!([course("xxrr.."), course("xxrrx")], ["......", "....S"]);
    }

    #[test]
    fn each_relapse_doubles_the_probation() {
        assert_eq!(course("xxx...xxx......xxx............"), "..SSS...SSSSSS...SSSSSSSSSSSS.");
    }
}
