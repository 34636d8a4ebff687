//! Chooses a way round to a silent peer that another node still hears.

use super::chord::Ring;
use super::sightings::may_relay;
use crate::quorum::Context;
use crate::types::{Event, Peer};
use crate::wire::Health;

impl Ring {
    /// Runs at every tick, before the groups are looked after. Begins a detour to each peer that is still silent although
    /// another node has heard it.
    pub fn tend_detours(&mut self, cx: &mut Context) {
        let now = cx.io.now;
        cx.peers.detours.end_needless(now);
        for (node, hearer) in cx.peers.detector.take_heard_by_others() {
            // That news is from before the detour.
            if cx.peers.detours.is_new(now, node, cx.io.tuning.probe_interval * 3 / 2) {
                continue;
            }
            let is_first = !cx.peers.detours.leads_to(node);
            let relay = is_first.then(|| self.neighbour_of(cx, hearer)).flatten().unwrap_or(hearer);
            cx.peers.detours.begin(now, node, relay);
            cx.io.count(Event::DetourBegun);
            cx.peers.detector.last_known(node).into_iter().for_each(|peer| self.ping(cx, peer));
        }
    }

    /// Any fit node at the same site. Links mostly break between sites, and the few nodes that were asked could not carry
    /// the traffic for a whole one.
    fn neighbour_of(&self, cx: &mut Context, hearer: Peer) -> Option<Peer> {
        let site = &self.contacts.get(hearer.id)?.location.site;
        let sequencer = cx.io.appointments.sequencer().map(|it| it.peer);
        let mut fit = self.contacts.live(cx);
        fit.retain(|it| {
            it.location.site == *site
                && !it.may_stop()
                && !it.is_weak()
                && Some(it.peer) != sequencer
                && cx.health_of(it.peer.id) == Health::default()
                && may_relay(cx, it.peer.id)
        });
        cx.io.rng.choice(fit).map(|it| it.peer)
    }
}
