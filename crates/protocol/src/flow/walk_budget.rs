//! Limits how many long walks of a timeline one turn takes. Each is bounded, but a node may have hundreds of segments that
//! all catch up at once.

use std::task::Poll;
use std::time::Duration;

use crate::io::Io;

const PAUSE_BETWEEN_WALKS: Duration = Duration::from_millis(4);
/// A node has two such budgets, and a walk may be made twice, since a dry run comes first.
const WALKS_PER_TURN: u32 = 8;

/// It is made anew for each turn.
#[derive(Debug, Default)]
pub(crate) struct WalkBudget {
    taken: u32,
    pub refusals: u32,
}

impl WalkBudget {
    /// Returns whether this turn has room for one more walk, and counts that.
    pub fn take(&mut self) -> bool {
        let has_room = self.taken < WALKS_PER_TURN;
        self.taken += u32::from(has_room);
        self.refusals += u32::from(!has_room);
        has_room
    }

    /// Wakes the running task in a later turn, unless this one has room.
    pub fn poll_room(&self, io: &mut Io) -> Poll<()> {
        if self.taken < WALKS_PER_TURN {
            Poll::Ready(())
        } else {
            io.sleep_until(io.now + PAUSE_BETWEEN_WALKS)
        }
    }
}
