//! Spreads out the changes of view that the loss of a site, or its return, brings to nearly every group at once.

/// A backlog is worked off evenly within this many ticks.
const TICKS: f32 = 24.0;
/// Keeps the few offers of a short backlog from waiting long.
const HEAD_START: usize = 2;

#[derive(Debug, Default)]
pub(crate) struct OfferPace {
    /// The most offers that have been waiting since none was.
    backlog: usize,
    /// How many offers have been made ahead of the pace. The first after a quiet spell never waits.
    debt: f32,
}

impl OfferPace {
    /// How many of the `waiting` offers to make at this tick.
    pub fn tick(&mut self, waiting: usize) -> usize {
        self.backlog = if waiting == 0 { 0 } else { self.backlog.max(waiting) };
        self.debt -= (self.backlog + HEAD_START) as f32 / TICKS;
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
        for (backlog, least_ticks, most_ticks) in [(1, 1, 1), (6, 15, 24), (100, 20, 24), (700, 20, 24)] {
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
