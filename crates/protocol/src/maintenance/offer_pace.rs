//! Spreads out the changes of view that the loss of a site, or its return, brings to nearly every group at once.

/// A backlog shrinks by this part at each tick, so that even a long one is worked off within a minute.
const SHARE_PER_TICK: f32 = 1.0 / 24.0;
/// Keeps the last few offers of a backlog from waiting long.
const HEAD_START: usize = 2;

#[derive(Debug, Default)]
pub(super) struct OfferPace {
    /// How many offers have been made ahead of the pace. The first after a quiet spell never waits.
    debt: f32,
}

impl OfferPace {
    /// How many of the `waiting` offers to make at this tick.
    pub fn tick(&mut self, waiting: usize) -> usize {
        self.debt -= (waiting + HEAD_START) as f32 * SHARE_PER_TICK;
        let allowed = waiting.min((-self.debt).ceil() as usize);
        self.debt = (self.debt + allowed as f32).max(0.0);
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_offer_is_made_at_once_and_many_are_spread_out() {
        for (backlog, least_ticks, most_ticks) in [(1, 1, 1), (6, 15, 30), (100, 60, 120)] {
            let mut pace = OfferPace::default();
            let mut waiting = backlog;
            let mut ticks = 0;
            while waiting > 0 {
                waiting -= pace.tick(waiting);
                ticks += 1;
            }
            assert!((least_ticks..=most_ticks).contains(&ticks), "{backlog} took {ticks}");
        }
    }
}
