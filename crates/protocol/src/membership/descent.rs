//! Records in each new view where it has come from.

use super::next_view::Promise;
use crate::types::Timestamp;
use crate::wire::{Ancestor, Ballot, Promisers, Standing, View};

/// Where there is a choice, it leaves out the seats that another run of the same disk is most likely to have answered for.
/// One such pair is within the limits, and should not need a person.
pub(super) fn promisers(view: &View, promises: &[Promise], ballot: Ballot, now: Timestamp) -> Promisers {
    let mut seats = Vec::from_iter(promises.iter().filter_map(|(from, promise)| {
        let arc = view.arc_of(from.peer.id)?;
        // A twin may have taken the address too, but its disk knows nothing of the run that has been seated since.
        let is_refuted = promise.standing == Standing::Refuted;
        Some((!promise.is_continuous, is_refuted, from.peer != view.members[arc].peer, arc))
    }));
    seats.sort();
    Promisers::new(seats.into_iter().map(|(.., arc)| arc).take(view.majority()), ballot, now)
}

/// The last step in drawing `next`, which still has the ancestry of the first of its `parents`. Only a merge has two.
pub(super) fn record_descent(next: &mut View, parents: &[&View], promisers: Promisers) {
    if let Some(parent) = parents.first() {
        next.ancestry.descend(Ancestor { id: parent.id(), was_given_up: false, promisers });
    }
    if let Some(right) = parents.get(1) {
        let mut theirs = right.ancestry.clone();
        // Nobody has promised anything there, so any member may be the one that has a write.
        let promisers = Promisers::new(0..right.members.len(), Ballot::default(), Timestamp::ZERO);
        theirs.descend(Ancestor { id: right.id(), was_given_up: false, promisers });
        next.ancestry.merge(&theirs);
    }
    next.take_digest();
}
