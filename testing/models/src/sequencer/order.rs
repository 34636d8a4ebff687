//! Searches for a serial order that explains the answers so far and agrees with real time.

use super::{OTHER_WRITER, READERS, Sequencer, State, WRITER};
use crate::set::Set;

impl Sequencer {
    pub(super) fn has_serial_order(&self, state: &State) -> bool {
        let mut all = state.ended;
        if state.is_chosen {
            all.add(WRITER);
        }
        self.can_complete(state, Set::default(), all)
    }

    fn can_complete(&self, state: &State, placed: Set, all: Set) -> bool {
        placed == all
            || all.iter().any(|next| {
                let mut longer = placed;
                longer.add(next);
                longer != placed
                    && self.may_come_next(state, placed, next)
                    && self.can_complete(state, longer, all)
            })
    }

    fn may_come_next(&self, state: &State, placed: Set, next: u8) -> bool {
        if placed.union(state.follows[usize::from(next)]) != placed {
            return false;
        }
        if next >= READERS {
            return true;
        }
        let agrees_on = |writer| state.readers[usize::from(next)].shows.has(writer) == placed.has(writer);
        agrees_on(WRITER) && (!self.takes_snapshot(next) || agrees_on(OTHER_WRITER))
    }
}
