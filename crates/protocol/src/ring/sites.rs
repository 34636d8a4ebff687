//! Tells a site that is away from one that has only lost a few machines.
//!
//! A site is away once a node there has vanished, and no other there has been heard for a while, although some were
//! asked. It comes back piecemeal, as connections are made again or machines boot. So it stays away until most of its
//! nodes have been heard, and a little longer.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::chord::{Outage, Ring};
use crate::quorum::Context;
use crate::types::transitions::Transition;
use crate::types::{NodeId, Peer};

/// In probe intervals: how long a site stays away after most of its nodes are back.
const LINGERS: u32 = 8;
/// In probe intervals: this long after the first node is back, any that has been heard counts as back, even if it is
/// doubtful. Behind a lossy line, most nodes are doubtful at any one time.
const DOUBTS_COUNT_FOR: u32 = 20;
/// In probe intervals: nodes that are still missing this long after the first is back are taken to be lost.
const MAX_RETURN: u32 = 120;
const PROBED_AT_ONCE: usize = 2;

impl Ring {
    /// Runs at every tick, before the groups are looked after.
    pub fn survey_sites(&mut self, cx: &mut Context) {
        let now = cx.io.now;
        let interval = cx.io.tuning.probe_interval;
        let detector = &cx.peers.detector;
        if self.outages.is_empty() && !self.partners.keys().any(|&node| detector.is_doubtful(node)) {
            return;
        }
        let long_enough = interval * 7 / 4;
        for (site, nodes) in self.nodes_at_other_sites() {
            let is_unheard_for = |span| nodes.keys().all(|&node| !detector.heard_within(now, node, span));
            let trusted: Vec<Peer> =
                nodes.values().copied().filter(|peer| !detector.is_doubtful(peer.id)).collect();
            let has_vanished = |&node: &NodeId| detector.silent_for(now, node) >= Some(long_enough);
            if nodes.keys().any(has_vanished) && is_unheard_for(long_enough) {
                if !self.outages.contains_key(&site) {
                    cx.io.log(Transition::SiteAway { site: site.clone() });
                }
                let since = self.outages.get(&site).map_or(now, |outage| outage.since);
                self.outages.insert(site, Outage { since, all_missing_at: now, most_missing_at: now });
            } else if let Some(outage) = self.outages.get_mut(&site) {
                let returning_for = now - outage.all_missing_at;
                let is_back = |&&node: &&NodeId| {
                    !detector.is_doubtful(node)
                        || returning_for >= interval * DOUBTS_COUNT_FOR
                            && detector.heard_within(now, node, returning_for)
                };
                if 2 * nodes.keys().filter(is_back).count() < nodes.len() {
                    outage.most_missing_at = now;
                }
            }
            if trusted.len() < nodes.len() && is_unheard_for(interval / 2) {
                for peer in cx.io.rng.choose_multiple(trusted, PROBED_AT_ONCE) {
                    self.watch(peer);
                }
            }
        }
        self.outages.retain(|site, outage| {
            let is_away = now - outage.most_missing_at < interval * LINGERS
                && now - outage.all_missing_at < interval * MAX_RETURN;
            if !is_away {
                cx.io.log(Transition::SiteBack { site: site.clone() });
            }
            is_away
        });
        cx.peers
            .detector
            .set_away_sites(self.outages.iter().map(|(site, outage)| (site.clone(), outage.since)).collect());
    }

    /// Whether some site is away, or is only just coming back.
    pub fn misses_a_site(&self) -> bool {
        !self.outages.is_empty()
    }

    fn nodes_at_other_sites(&self) -> BTreeMap<Arc<str>, BTreeMap<NodeId, Peer>> {
        let contacts = self.contacts.all().map(|descriptor| (descriptor.peer, &descriptor.location.site));
        let partners = self.partners.values().map(|partner| (partner.peer, &partner.site));
        let mut sites: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
        for (peer, site) in partners.chain(contacts) {
            if *site != self.descriptor.location.site {
                sites.entry(site.clone()).or_default().insert(peer.id, peer);
            }
        }
        sites
    }
}
