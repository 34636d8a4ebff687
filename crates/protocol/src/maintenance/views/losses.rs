//! Says which choices of a view may give up writes that clients have seen.

use super::next_view::Promise;
use super::proposal::{Consent, ViewProposal};
use crate::io::Io;
use crate::types::Timestamp;
use crate::wire::{Member, Origin, View};

/// Where the history begins anew, if it does. That is above every revision which a client may have from the lost past.
pub(super) fn given_up_at(
    io: &mut Io,
    view: &View,
    promises: &[Promise],
    proposal: &ViewProposal,
) -> Option<Timestamp> {
    may_lose_writes(view, promises, proposal).then(|| match proposal {
        ViewProposal::Recover { latest_time, .. } => io.timestamp().max(*latest_time),
        // The two groups have met, and so have their clocks.
        _ => io.timestamp(),
    })
}

fn may_lose_writes(view: &View, promises: &[Promise], proposal: &ViewProposal) -> bool {
    let ViewProposal::Recover { kept_to, consent, .. } = proposal else {
        return matches!(proposal, ViewProposal::Prevail(_));
    };
    let keeps_its_past = |member: &&Member| {
        let is_complete =
            promises.iter().any(|(from, promise)| from.peer.id == member.peer.id && promise.complete);
        let is_excused = matches!(
            member.origin,
            Origin::Excused | Origin::Lost { .. } | Origin::Relieves { is_excused: true, .. }
        );
        is_complete || !is_excused && !member.stays().any(|stay| proposal.gives_up(stay.peer.id))
    };
    matches!(consent, Consent::OutdatedDisks | Consent::RefutedDisks)
        || kept_to.is_some_and(|kept_to| view.bases().any(|(_, base)| kept_to < base))
        || view.members.iter().filter(keeps_its_past).count() < view.majority()
}
