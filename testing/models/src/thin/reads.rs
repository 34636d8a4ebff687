//! What readers and writers conclude from a majority's replies. These are the protocol's rules as they are, and
//! none of them knows which members are thin.

use super::disk::is_live;
use super::{Disk, Flaw, State, Thin, Timestamp};
use crate::set::Set;

impl State {
    /// The version that a client must see.
    pub(super) fn truth(&self) -> Option<Timestamp> {
        Some(self.now).filter(|&version| is_live(version))
    }
}

impl Thin {
    /// With the `lie` as the model's flaw, thin members claim their bases in these replies.
    fn replies(&self, state: &State, voters: Set, lie: Flaw) -> impl Iterator<Item = Disk> + Clone {
        let is_lying = self.has(lie);
        voters.iter().map(move |seat| {
            let disk = state.disk(seat);
            match state.seat(seat).thin {
                Some(thin) if is_lying && lie == Flaw::CollectedUpToBase => {
                    Disk { collected: thin.base, ..disk }
                }
                Some(thin) if is_lying => Disk { resolved: thin.base, ..disk },
                _ => disk,
            }
        })
    }

    /// As in `read/fetch.rs`: one reply is believed if no other names a write that is beyond its reach.
    /// A member that has not noted the last write may name none.
    pub(super) fn point_reads_are_right(&self, state: &State) -> bool {
        state.majorities().all(|voters| {
            let replies = self.replies(state, voters, Flaw::ResolvedInPointReads);
            let written = |disk: Disk| disk.row.unwrap_or(disk.collected);
            let looking = voters.iter().filter(|&seat| state.seat(seat).member.has_noted_write);
            let latest = looking.map(|seat| written(state.disk(seat))).max();
            let mut believed = replies.filter(|&disk| Some(written(disk).max(disk.resolved)) >= latest);
            believed.all(|disk| disk.live_row() == state.truth())
        })
    }

    /// As in `read/pages.rs`. A page shows only live rows, and may have left out a late tombstone of another key.
    /// A key that this leaves in doubt is asked for again with its tombstones, and then judged as a lock's is.
    pub(super) fn pages_are_right(&self, state: &State) -> bool {
        state.majorities().all(|voters| {
            let replies = self.replies(state, voters, Flaw::ResolvedInPages);
            let Some(shown) = replies.clone().filter_map(|disk| disk.live_row()).max() else {
                return state.truth().is_none();
            };
            let mut silent = replies.filter(|disk| disk.live_row().is_none());
            if state.truth() == Some(shown) {
                silent.all(|disk| shown > disk.resolved.max(disk.collected))
            } else {
                state.truth().is_none()
                    && silent.any(|disk| shown <= disk.collected || Some(shown) < disk.row)
            }
        })
    }

    /// As in `Locked::found`: the newest version counts, unless a replica that lacks the key has collected past it.
    pub(super) fn locks_are_right(&self, state: &State) -> bool {
        state.majorities().all(|voters| {
            let replies = self.replies(state, voters, Flaw::CollectedUpToBase);
            let is_collected =
                |version| replies.clone().any(|disk| disk.row.is_none() && version <= disk.collected);
            let newest = replies.clone().filter_map(|disk| disk.row).max();
            newest.filter(|&version| is_live(version) && !is_collected(version)) == state.truth()
        })
    }
}
