//! Limits how many long walks of a timeline one turn takes. Each is bounded, but a node may have hundreds of segments that
//! all catch up at once.

/// A node has two such budgets, and a walk may be made twice, since a dry run comes first.
const WALKS_PER_TURN: u32 = 8;

/// It is made anew for each turn.
#[derive(Debug, Default)]
pub(crate) struct WalkBudget {
    taken: u32,
}

impl WalkBudget {
    /// Returns whether this turn has room for one more walk, and counts that.
    pub fn take(&mut self) -> bool {
        let has_room = self.taken < WALKS_PER_TURN;
        self.taken += u32::from(has_room);
        has_room
    }
}
