//! The first view: one segment for all keys, on the founder and the first nodes to join it.

use std::sync::Arc;

use super::placement::Shortfall;
use crate::keys::KeyRange;
use crate::ring::{Card, Ring};
use crate::runtime::Context;
use crate::segment::{Epoch, Joining, Member, Origin, View};

/// Gives nothing until enough nodes have been heard from first-hand. Any will do: placement is
/// corrected as more arrive.
pub(crate) fn first_view(cx: &mut Context, ring: &Ring, replicas: usize) -> Option<View> {
    let mut free = ring.contacts.live(cx);
    free.retain(|card| {
        !card.leaving && cx.detector.heard_within(cx.now, card.peer.id, 4 * cx.tuning.probe_interval)
    });
    let mut chosen: Vec<&Arc<Card>> = vec![&ring.card];
    while chosen.len() < replicas {
        let shortfall = |card: &Arc<Card>| {
            Shortfall::of(chosen.iter().chain([&card]).map(|card| &card.location), replicas / 2)
        };
        let best = (0..free.len()).min_by_key(|&index| shortfall(free[index]))?;
        chosen.push(free.swap_remove(best));
    }
    let members = chosen.into_iter().map(|card| Member::new(cx, card, Origin::Founder)).collect();
    Some(View { range: KeyRange::ALL, epoch: Epoch::default().next(), members, joining: Joining::No })
}
