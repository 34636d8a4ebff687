//! Which nodes are to be this one's witnesses.
//!
//! Any choice is safe for the runs that have ended, since those keep the witnesses that they had. A good one is spread
//! over the sites, so that most witnesses outlast the loss of any site, and has few dead nodes in it.

use std::collections::BTreeMap;

use crate::quorum::Context;
use crate::ring::Ring;
use crate::types::Peer;
use crate::witness::Witness;

const WITNESSES: usize = 15;
/// In probe intervals: how long a witness is suspected before another is wanted in its place.
const PATIENCE: u32 = 10;

/// Keeps the `present` ones as far as it can, and adds live contacts for which `is_eligible` holds. Silence alone
/// never leaves fewer than `fewest`.
pub(super) fn choose_witnesses(
    cx: &Context,
    ring: &Ring,
    present: &[Witness],
    fewest: usize,
    is_eligible: impl Fn(&Witness) -> bool,
) -> Vec<Witness> {
    let detector = &cx.peers.detector;
    let is_gone = |witness: &Witness| {
        let since = detector.suspected_since(witness.peer.id);
        since.is_some_and(|since| cx.io.now - since > cx.io.tuning.probe_interval * PATIENCE)
    };
    let (mut gone, mut chosen): (Vec<_>, Vec<_>) = present.iter().cloned().partition(is_gone);
    for witness in &mut chosen {
        if let Some(contact) = ring.contacts.get(witness.peer.id) {
            *witness = Witness { peer: contact.peer, location: contact.location.clone() };
        }
    }

    // Nearly always no contact could improve on the choice, and ranking them all was much of an idle node's work.
    let by_site = count_by_site(&chosen);
    let most = by_site.values().max().copied().unwrap_or(0);
    let has_too_few = |site: &str| by_site.get(site).copied().unwrap_or(0) + 1 < most;
    let may_improve =
        chosen.len() < WITNESSES || ring.contacts.all().any(|it| has_too_few(&it.location.site));
    let live = if may_improve { ring.contacts.live(cx) } else { Vec::new() };
    let live = live.into_iter().filter(|contact| !contact.leaving);
    let mut free = Vec::from_iter(
        live.filter(|contact| present.iter().all(|witness| witness.peer.id != contact.peer.id))
            .map(|contact| Witness { peer: contact.peer, location: contact.location.clone() })
            .filter(is_eligible),
    );
    // Each node has its own order, so that the work is shared out.
    free.sort_by_key(|witness| witness.peer.id.0 ^ cx.io.me.peer.id.0);
    spread_over_sites(&mut chosen, free);

    // A node that hears few of its witnesses may be cut off itself, and the silent ones may be all who know better.
    let silent = present.iter().filter(|witness| detector.suspects(witness.peer.id)).count();
    let room = if 2 * silent >= present.len() { WITNESSES } else { fewest };
    gone.truncate(room.saturating_sub(chosen.len()));
    chosen.extend(gone);
    chosen.sort_by_key(|witness| witness.peer.id);
    chosen
}

/// While one of the `present` ones is about to be dropped, gives the others that may be silent too. Each is otherwise probed so
/// rarely that a node which is cut off would drop them one by one, and never find half of them silent.
pub(super) fn due_for_probes(cx: &Context, present: &[Witness]) -> Vec<Peer> {
    let (detector, now) = (&cx.peers.detector, cx.io.now);
    let patience = cx.io.tuning.probe_interval * PATIENCE;
    let mut suspicions = present.iter().filter_map(|witness| detector.suspected_since(witness.peer.id));
    if !suspicions.any(|since| now - since <= patience) {
        return Vec::new();
    }
    let is_quiet =
        |peer: &Peer| !detector.suspects(peer.id) && !detector.heard_within(now, peer.id, patience / 2);
    present.iter().map(|witness| witness.peer).filter(is_quiet).collect()
}

fn count_by_site(witnesses: &[Witness]) -> BTreeMap<&str, usize> {
    let mut by_site = BTreeMap::new();
    witnesses.iter().for_each(|it| *by_site.entry(&*it.location.site).or_insert(0) += 1);
    by_site
}

/// Fills `chosen` up from the sites that have the fewest, and then swaps for as long as that evens them out.
fn spread_over_sites(chosen: &mut Vec<Witness>, mut free: Vec<Witness>) {
    while !free.is_empty() {
        let by_site = count_by_site(chosen);
        let at_site_of = |witness: &Witness| by_site.get(&*witness.location.site).copied().unwrap_or(0usize);
        let Some(best) = (0..free.len()).min_by_key(|&index| at_site_of(&free[index])) else { return };
        if chosen.len() >= WITNESSES {
            let is_crowded = |&index: &usize| at_site_of(&chosen[index]) > at_site_of(&free[best]) + 1;
            let crowded =
                (0..chosen.len()).filter(is_crowded).max_by_key(|&index| at_site_of(&chosen[index]));
            let Some(worst) = crowded else { return };
            chosen.remove(worst);
        }
        chosen.push(free.remove(best));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Location, NodeId};

    fn at_sites(sites: &str) -> Vec<Witness> {
        let peer = Peer { id: NodeId(0), address: ([127, 0, 0, 1], 1).into() };
        let location = |site: char| Location { site: site.to_string().into(), ..Location::default() };
        sites.chars().map(|site| Witness { peer, location: location(site) }).collect()
    }

    fn spread(chosen: &str, free: &str) -> String {
        let mut chosen = at_sites(chosen);
        spread_over_sites(&mut chosen, at_sites(free));
        chosen.sort_by_key(|witness| witness.location.site.clone());
        chosen.iter().map(|witness| &*witness.location.site).collect()
    }

    #[test]
    fn no_site_has_more_witnesses_than_it_must() {
        assert_eq!(spread("", "aaaaaaaaaaaaaaaabbbbbbcccccc"), "aaaaabbbbbccccc");
        assert_eq!(spread("aaaaaaaaaaaaaaa", "abbbbbbcc"), "aaaaaaabbbbbbcc");
        assert_eq!(spread("aaaaaaaabbbbbbb", "ab"), "aaaaaaaabbbbbbb");
        assert_eq!(spread("a", "ab"), "aab");
    }
}
