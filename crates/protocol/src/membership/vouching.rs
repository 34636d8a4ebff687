//! Whether a quorum of promises shows that its view has not ended long ago.
//!
//! A roll call assumes that only a minority of the disks is old. That holds for a segment's present members. But those of
//! a former view can all come back, on old disks or from an absence, and none of them need remember its end. So enough
//! of them must be vouched for that one was in any quorum which accepted a next view.

use super::next_view::Promise;
use crate::types::WitnessVerdict;
use crate::wire::{Origin, Standing, View};

/// Why a roll call that has had all its answers may not choose a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Unvouched {
    /// Nothing, if the witnesses are not what stands in the way.
    pub witnesses: Option<WitnessVerdict>,
    /// Whether it cannot do without disks that are from before they held their seats, or that have been copied file by file.
    pub is_outdated: bool,
    /// Whether nothing is missing but the end of the time for objections.
    pub is_provisional: bool,
}

/// The promises must be a quorum.
pub(super) fn check(view: &View, promises: &[Promise]) -> Result<(), Unvouched> {
    let (mut vouched, mut unconfirmed, mut refuted, mut outdated) = (0, 0, 0, 0);
    let (mut is_any_refuted, mut provisional) = (false, 0);
    // A ring may be moved as a whole, so such a group is left to its witnesses.
    let is_moved_whole = promises.iter().all(|(_, promise)| promise.standing == Standing::Copied);
    for (from, promise) in promises {
        let Some(member) = view.member(from.peer.id).filter(|member| !member.is_lost()) else { continue };
        // Such a disk can see that it is old, or may be, even if it has no witnesses.
        let is_outdated = member.origin == Origin::Established && !promise.complete && !promise.is_continuous
            || promise.standing == Standing::Copied && !is_moved_whole;
        is_any_refuted |= promise.standing == Standing::Refuted;
        match promise.standing {
            _ if is_outdated => outdated += 1,
            Standing::Vouched | Standing::Copied => vouched += 1,
            Standing::Unconfirmed => unconfirmed += 1,
            Standing::Provisional => (unconfirmed, provisional) = (unconfirmed + 1, provisional + 1),
            Standing::Refuted => refuted += 1,
        }
    }
    // A quorum that ended the view had a majority, or else all who are not lost. Where a recovery has given up so many that
    // the rest cannot overlap it, all the rest must be vouched for.
    let present = view.members.iter().filter(|member| !member.is_lost()).count();
    let needed =
        (present.saturating_sub(view.majority()) + 1).min(vouched + unconfirmed + refuted + outdated);
    if vouched >= needed {
        Ok(())
    } else if vouched + unconfirmed >= needed {
        let is_provisional = vouched + provisional >= needed;
        Err(Unvouched { witnesses: Some(WitnessVerdict::Awaited), is_outdated: false, is_provisional })
    } else {
        let witnesses = is_any_refuted.then_some(WitnessVerdict::Objection);
        Err(Unvouched { witnesses, is_outdated: outdated > 0, is_provisional: false })
    }
}
