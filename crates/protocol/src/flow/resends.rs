//! The budget for hedges and repeats. They help when a few replies are late, and multiply the load when all are.

/// The budget is kept in calls. So many of them pay for one further request, and so many requests can be saved up. That is
/// enough for a wide read that has lost a connection.
const USUAL: (u32, u32) = (5, 2048);
/// The answer to a needless hedge takes no place in any window, so few are allowed while windows are needed.
const IN_OVERLOAD: (u32, u32) = (20, 8);
/// So that a node whose calls are all stuck goes on repeating some.
const EARNED_IN_A_TICK: u32 = 40;

#[derive(Debug, Default)]
pub(crate) struct ResendBudget {
    spent: u32,
}

impl ResendBudget {
    pub fn note_call(&mut self) {
        self.spent = self.spent.saturating_sub(1);
    }

    pub fn tick(&mut self) {
        self.spent = self.spent.saturating_sub(EARNED_IN_A_TICK);
    }

    /// Returns whether one more request may be sent.
    pub fn take(&mut self, is_overloaded: bool) -> bool {
        let (cost, burst) = if is_overloaded { IN_OVERLOAD } else { USUAL };
        let has_room = self.spent + cost <= burst * cost;
        self.spent = (self.spent + cost * u32::from(has_room)).min(burst * cost);
        has_room
    }
}
