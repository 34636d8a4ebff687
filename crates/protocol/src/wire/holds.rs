//! Keeps a timestamp readable beyond the history window, for as long as somebody keeps asking for it.
//!
//! Every packet repeats the holds that its sender knows of, so one reaches the whole ring, and reaches a
//! learner or a restarted node before any data does. A hold is only a hint: a replica that has missed
//! it lets the past go and then refuses to be read there, as it would without.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::Timestamp;

/// How many holds are kept. Beyond that the two youngest become one, which keeps a little more than either asked for.
const MOST: usize = 8;

/// Keeps the timestamp `at` readable until the ring's time reaches `until`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hold {
    pub at: Timestamp,
    pub until: Timestamp,
    /// Whether a client has asked for it, as a backup does. Only such a hold outranks a compaction.
    pub is_requested: bool,
}

impl Hold {
    fn covers(&self, other: &Hold) -> bool {
        self.at <= other.at && self.until >= other.until && self.is_requested >= other.is_requested
    }
}

/// Oldest first, and none covers another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holds(Vec<Hold>);

impl Holds {
    pub fn add(&mut self, hold: Hold) {
        if !self.0.iter().any(|known| known.covers(&hold)) {
            self.0.retain(|known| !hold.covers(known));
            self.0.insert(self.0.partition_point(|known| known.at < hold.at), hold);
            if self.0.len() > MOST {
                self.0[MOST - 1].until = self.0[MOST].until;
                self.0.truncate(MOST);
            }
        }
    }

    pub fn hear(&mut self, theirs: Holds) {
        theirs.0.into_iter().for_each(|hold| self.add(hold));
    }

    /// A hold that was made for a timestamp beyond this node's clock already allows for the jump, hence `latest`.
    pub fn prolong(&mut self, by: Duration, latest: Timestamp) {
        for hold in &mut self.0 {
            hold.until = (hold.until + by).min(latest).max(hold.until);
        }
    }

    pub fn in_force(&mut self, now: Timestamp) -> &Self {
        self.0.retain(|hold| hold.until > now);
        self
    }

    pub fn oldest(&self) -> Timestamp {
        self.0.first().map_or(Timestamp::MAX, |hold| hold.at)
    }

    pub fn oldest_requested(&self) -> Timestamp {
        self.0.iter().find(|hold| hold.is_requested).map_or(Timestamp::MAX, |hold| hold.at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_hold_does_not_prolong_an_earlier_one() {
        let mut holds = Holds::default();
        for (at, until) in [(5, 30), (1, 10), (1, 20), (2, 15)] {
            holds.add(Hold { at: Timestamp(at), until: Timestamp(until), is_requested: true });
        }
        let oldest = [19, 20, 30].map(|now| holds.in_force(Timestamp(now)).oldest());
        assert_eq!(oldest, [Timestamp(1), Timestamp(5), Timestamp::MAX]);
    }

    #[test]
    fn no_hold_is_crowded_out_and_a_crowd_keeps_nothing_for_ever() {
        const LASTS: u64 = 3 * MOST as u64;
        let mut holds = Holds::default();
        for now in 1..1000 {
            holds.add(Hold { at: Timestamp(now), until: Timestamp(now + LASTS), is_requested: true });
            let oldest = holds.in_force(Timestamp(now)).oldest().0;
            assert!(oldest <= (now + 1).saturating_sub(LASTS).max(1) && oldest + 2 * LASTS > now);
        }
    }

    #[test]
    fn a_jump_from_a_clock_that_was_never_set_does_not_make_a_hold_last_for_ever() {
        let mut holds = Holds::default();
        holds.add(Hold { at: Timestamp(1000), until: Timestamp(1005), is_requested: true });
        holds.prolong(Duration::from_micros(1002), Timestamp(1007));
        let oldest = [1006, 1007].map(|now| holds.in_force(Timestamp(now)).oldest());
        assert_eq!(oldest, [Timestamp(1000), Timestamp::MAX]);
    }
}
