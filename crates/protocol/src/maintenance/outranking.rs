//! The epoch of a recovery that gives up a majority.
//!
//! The lost members may have chosen views that the survivors have missed, and caches and latecomers may still know those.
//! So the recovery must outrank them all, which it does by taking its epoch from the clock. But it must not outrank a later
//! group that is whole and only out of reach. So it does that only if most of the proposer's witnesses answered when the
//! operator gave the word.

use std::collections::BTreeSet;
use std::task::{Poll, ready};

use super::views::founding::{epoch_at, latest_time};
use super::views::proposal::Consent;
use crate::quorum::Context;
use crate::ring::Ring;
use crate::types::NodeId;
use crate::wire::{Epoch, View};

/// The least epoch for the view that follows `view` without the `lost` nodes.
pub(super) fn least_epoch(
    cx: &mut Context,
    ring: &Ring,
    view: &View,
    lost: &BTreeSet<NodeId>,
    consent: Consent,
) -> Poll<Epoch> {
    // The later copies of these disks have had later views, which caches still hold. The operator says that none is served.
    if consent == Consent::RefutedDisks {
        return Poll::Ready(epoch_at(latest_time(cx, ring)));
    }
    let given_up = view.members.iter().filter(|member| !member.is_lost() && lost.contains(&member.peer.id));
    if given_up.count() <= view.slack() {
        return Poll::Ready(Epoch::default());
    }
    let is_in_touch = ready!(cx.io.testimony.poll_is_in_touch(view));
    Poll::Ready(if is_in_touch { epoch_at(latest_time(cx, ring)) } else { Epoch::default() })
}
