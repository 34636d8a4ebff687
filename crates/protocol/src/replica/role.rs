//! Whether a replica may vote, and how that may change.
//!
//! A role is not stored. It follows from the view and from the replica's record, so it cannot disagree with either.

use super::state::{Contents, Replica};
use crate::io::Io;
use crate::types::Sender;
use crate::wire::Attendance;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    // Only a new view ends these three.
    /// The view gives this node no seat. It is a candidate, a former member or the holder of a thin seat.
    Unseated,
    /// The view seats another run of this node.
    Restarted,
    /// The view does not let its seat vote, since it has stayed away.
    Suspended,

    /// It has lost some keys to damage, and must fetch them before it catches up.
    Damaged,
    /// It has yet to catch up with its seat in this run.
    Learner,

    /// It votes, and has only the recent writes.
    ThinVoter,
    Voter,

    // These have caught up, but serve no client.
    /// It has met a higher view that it will not adopt.
    Outranked,
    /// A later view has taken a part of its view's range.
    Superseded,
    /// A view of another line has a majority too.
    Halted,
}

impl Role {
    /// Whether the view seats this very run, and it has caught up.
    pub fn has_caught_up(self) -> bool {
        !matches!(self, Self::Unseated | Self::Restarted | Self::Suspended | Self::Damaged | Self::Learner)
    }

    pub fn serves_clients(self) -> bool {
        matches!(self, Self::ThinVoter | Self::Voter)
    }

    /// Within one view. A replica that has voted there keeps its copy, and one that has stopped stays stopped.
    fn may_become(self, next: Self) -> bool {
        use Role::*;
        self == next
            || match self {
                Unseated | Restarted | Suspended | Halted => false,
                Damaged => next == Learner,
                Learner | ThinVoter => next.has_caught_up(),
                Voter => matches!(next, Outranked | Superseded | Halted),
                Outranked => matches!(next, Superseded | Halted),
                Superseded => next == Halted,
            }
    }
}

impl Replica {
    pub fn role(&self, me: Sender) -> Role {
        let Some(seat) = self.view.member(me.peer.id) else { return Role::Unseated };
        if seat.incarnation != me.incarnation {
            Role::Restarted
        } else if seat.attendance != Attendance::Present {
            Role::Suspended
        } else if !self.vote.caught_up_this_run || Some(seat.replica_id) != self.replica_id {
            if self.holes.is_empty() { Role::Learner } else { Role::Damaged }
        } else if self.halted_by.is_some() {
            Role::Halted
        } else if !self.is_intact() {
            Role::Superseded
        } else if self.outranked_by.is_some() {
            Role::Outranked
        } else if self.is_thin() {
            Role::ThinVoter
        } else {
            Role::Voter
        }
    }

    pub fn is_voter(&self, me: Sender) -> bool {
        self.role(me).has_caught_up()
    }

    /// An outranked replica counts, although it turns clients away.
    pub fn is_serving(&self, me: Sender) -> bool {
        matches!(self.role(me), Role::ThinVoter | Role::Voter | Role::Outranked)
    }

    /// Whether it answers clients' requests, as far as an operator is concerned.
    pub fn is_voting(&self, io: &Io) -> bool {
        self.role(io.me).serves_clients() && self.is_catch_up_durable(io)
    }

    /// Makes a change that leaves the view as it is, and may alter the role.
    #[track_caller]
    pub(super) fn transition(&mut self, me: Sender, change: impl FnOnce(&mut Self)) {
        let before = self.role(me);
        change(self);
        let after = self.role(me);
        assert!(before.may_become(after), "a replica went from {before:?} to {after:?} within one view");
        self.assert_copy_fits_role(me);
    }

    #[track_caller]
    pub(super) fn assert_copy_fits_role(&self, me: Sender) {
        let is_whole = self.contents == Contents::Whole && self.holes.is_empty();
        assert!(is_whole || !self.role(me).has_caught_up(), "a replica votes without a whole copy");
    }
}

#[cfg(test)]
mod tests {
    use super::Role::{self, *};

    const ALL: [Role; 10] =
        [Unseated, Restarted, Suspended, Damaged, Learner, ThinVoter, Voter, Outranked, Superseded, Halted];

    #[test]
    fn only_a_learner_begins_to_serve_and_no_role_comes_back() {
        for (from, to) in ALL.into_iter().flat_map(|from| ALL.map(|to| (from, to))) {
            if from != to && from.may_become(to) {
                assert!(from as u8 <= to as u8, "{from:?} goes back to {to:?}");
                assert!(
                    !to.serves_clients() || from.serves_clients() || from == Learner,
                    "{from:?} to {to:?}"
                );
            }
        }
    }
}
