//! Bounds how many new followers are finding out where to begin.
//!
//! Those of a segment that does not answer wait for their whole timeout. They have places of their own, so that they
//! keep out no followers of healthy keys.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::changes::FollowError;
use crate::types::{Instant, KeyRange};

/// Of each kind.
const PLACES: usize = 256;
/// A stall is remembered for so long after its last follower has given up, so that the next one can confirm it.
const REMEMBERED_FOR: Duration = Duration::from_secs(3);
/// A follower that requires a leader is ended by `Unavailable`, so a shorter stall counts only as a crowd.
const UNAVAILABLE_AFTER: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    Prompt,
    Stalled,
}

#[derive(Debug)]
struct Stall {
    since: Instant,
    until: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Beginnings {
    /// By lane.
    taken: [usize; 2],
    stalls: BTreeMap<KeyRange, Stall>,
}

impl Beginnings {
    pub fn enter(&mut self, now: Instant, range: &KeyRange) -> Result<Lane, FollowError> {
        self.stalls.retain(|_, stall| now < stall.until);
        let stalls = self.stalls.iter().filter(|(stalled, _)| stalled.overlaps(range));
        let stalled_for = stalls.map(|(_, stall)| now - stall.since).max();
        let lane = if stalled_for.is_some() { Lane::Stalled } else { Lane::Prompt };
        if self.taken[lane as usize] == PLACES {
            let is_lost = stalled_for >= Some(UNAVAILABLE_AFTER);
            return Err(if is_lost { FollowError::Unavailable } else { FollowError::Overloaded });
        }
        self.taken[lane as usize] += 1;
        Ok(lane)
    }

    pub fn leave(&mut self, lane: Lane) {
        self.taken[lane as usize] -= 1;
    }

    /// For a follower that waits for the `silent` ranges, up to its `deadline`.
    pub fn note_stall(&mut self, now: Instant, lane: &mut Lane, silent: Vec<KeyRange>, deadline: Instant) {
        for range in silent {
            if self.stalls.len() < PLACES || self.stalls.contains_key(&range) {
                let stall = self.stalls.entry(range).or_insert(Stall { since: now, until: now });
                stall.until = stall.until.max(deadline + REMEMBERED_FOR);
            }
        }
        if self.taken[Lane::Stalled as usize] < PLACES {
            self.leave(std::mem::replace(lane, Lane::Stalled));
            self.taken[Lane::Stalled as usize] += 1;
        }
    }

    pub fn note_answer(&mut self, range: &KeyRange) {
        self.stalls.retain(|stalled, _| !stalled.overlaps(range));
    }
}
