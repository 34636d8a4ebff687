//! The members of a group tell each other where they stand, once a beat. That is how a laggard hears
//! of new views, how floors rise, and how a relieved node learns that it may let go.
//!
//! In a large ring hardly two of a node's segments have a member in common, and most see little traffic.
//! Their standings would be most of its packets, so they rest, and speak only every few beats.

use std::collections::BTreeMap;

use super::{Upkeep, sweep};
use crate::identity::{NodeId, Peer, Sender};
use crate::keys::{Key, KeyRange};
use crate::local::Local;
use crate::message::Message;
use crate::replica::layout::whole_buckets;
use crate::ring::{Lookup, Partner, REST, Ring};
use crate::runtime::{Context, Haste};
use crate::segment::{Contents, Holdings, Joining, Standing};
use crate::time::Timestamp;

/// In probe intervals: how long data that nobody counts on is kept, in case an offer is renewed.
const KEEP_UNNEEDED: u32 = 10;
/// In beats: how often a resting segment lets go of old versions, since each time costs a sync and a few scans.
const SWEEP_AT_REST: u64 = 20;
/// With no more partners than this, a packet to each at every beat costs little.
const FEW_PARTNERS: usize = 8;

impl Upkeep {
    pub(super) fn partners(&self, cx: &Context, holdings: &Holdings) -> BTreeMap<NodeId, Partner> {
        let mut partners = BTreeMap::new();
        for (seat, _) in holdings.seats(cx) {
            let desk = self.desks.get(&seat.range.start);
            for peer in seat.view.peers().filter(|peer| peer.id != cx.me.peer.id) {
                let partner = partners.entry(peer.id).or_insert(Partner { peer, is_resting: true });
                partner.peer = peer;
                partner.is_resting &= desk.is_some_and(|desk| desk.hears_of_rest(peer.id));
            }
        }
        partners
    }

    /// Standings are promises, so they wait for the disk.
    pub(super) fn send_standings(&mut self, cx: &mut Context, local: &Local, ring: &Ring, range: &KeyRange) {
        let me = cx.me.peer.id;
        let is_full = local.holdings.load_of_seats(cx).bytes > cx.tuning.max_bytes;
        let may_rest = ring.partners.len() > FEW_PARTNERS && !is_full && !ring.card.leaving;
        let mut by_peer: BTreeMap<Peer, Vec<Standing>> = BTreeMap::new();
        for holding in local.holdings.overlapping(range).filter(|holding| holding.view.mentions(me)) {
            let Some(desk) = self.desks.get_mut(&holding.range.start) else { continue };
            let mut standing = local.standing(cx, holding);
            (standing.is_offering, standing.is_full) = (self.balancer.is_giving(&holding.range), is_full);
            standing.progress.level = standing.progress.level.min(desk.pinned_level(cx.now));
            standing.is_resting = may_rest
                && standing.voting
                && !standing.is_offering
                && holding.load().work < cx.tuning.light_work
                && desk.is_uneventful(cx, &holding.view);
            let has_said_so = std::mem::replace(&mut desk.is_resting, standing.is_resting);
            if !(standing.is_resting && has_said_so) || self.beats.is_multiple_of(REST.into()) {
                holding.view.peers().for_each(|peer| by_peer.entry(peer).or_default().push(standing.clone()));
            }
        }
        for (peer, standings) in by_peer {
            let peer = cx.detector.locate(cx.now, peer);
            cx.send_synced_soon(Haste::Unhurried, peer, Message::Standings(standings));
        }
    }

    pub fn on_standing(&mut self, cx: &mut Context, local: &mut Local, from: Sender, standing: Standing) {
        let key = standing.segment.key.clone();
        let epoch = local.holdings.epoch_at(&key);
        if epoch < standing.segment.epoch {
            return cx.send(from.peer, Message::Lookup(Lookup::direct(cx.me.peer, key, epoch)));
        }
        let Some(holding) = local.holdings.get_mut(&key) else { return };
        if epoch > standing.segment.epoch {
            return cx.send(from.peer, Message::Views(vec![holding.view.clone()]));
        }
        let Some(desk) = self.desks.get_mut(&key).filter(|_| holding.is_intact()) else { return };
        if holding.view.arc_of(from.peer.id).is_some() {
            holding.latest = holding.latest.max(standing.latest);
            let forgotten = standing.progress.forgotten;
            desk.hear(cx.now, from, standing);
            local.raise_forgotten(cx, &key, forgotten);
        } else if holding
            .view
            .relievers_of(from.peer.id)
            .any(|arc| holding.view.members[arc].peer.id == cx.me.peer.id)
        {
            let standings = local.holdings.get(&key).map(|holding| local.standing(cx, holding));
            cx.send_synced_soon(
                Haste::Unhurried,
                from.peer,
                Message::Standings(standings.into_iter().collect()),
            );
        }
    }

    /// Acts on what has been heard about one segment.
    pub(super) fn review(&mut self, cx: &mut Context, local: &mut Local, key: &Key) {
        let (Some(desk), Some(holding)) = (self.desks.get_mut(key), local.holdings.get_mut(key)) else {
            return;
        };
        let view = holding.view.clone();
        let me = cx.me.peer.id;
        let is_deserted =
            desk.healthy(cx).len() < view.majority() && cx.now - desk.opened > 2 * cx.tuning.probe_interval;
        // Members who are heard but send no standings mostly have slow disks, and lookups only add to the strain.
        let is_heard = |peer: &Peer| cx.detector.heard_within(cx.now, peer.id, 4 * cx.tuning.probe_interval);
        let is_urgent = view.peers().filter(is_heard).count() < view.slack();
        if is_deserted && view.mentions(me) && (is_urgent || cx.rng.u8(..8) == 0) {
            // The group may have moved on, and all who knew us may be gone.
            cx.directory.look_up(cx.now, key);
        }
        if view.arc_of(me).is_none() {
            let mut relievers = view.relievers_of(me).map(|arc| view.members[arc].peer.id).peekable();
            let is_unneeded = match relievers.peek() {
                Some(_) if holding.tenure.is_some() => relievers.all(|reliever| desk.is_complete(reliever)),
                _ => cx.now - desk.last_busy > cx.tuning.probe_interval * KEEP_UNNEEDED,
            };
            if is_unneeded && desk.chore.is_none() && holding.contents != Contents::Nothing {
                local.drop_contents(cx, key);
            }
            return;
        }
        if holding.is_serving(cx.me) {
            if view.joining != Joining::No {
                holding.latest = holding.latest.max(cx.timestamp());
            }
            let progress = holding.progress;
            let levels = desk.healthy(cx).into_iter().map(|(_, standing)| standing.progress.level);
            holding.common_level = levels.fold(progress.level, Timestamp::min);
            holding.lacks_room = desk.healthy(cx).iter().any(|(_, standing)| standing.is_full);
            let now = cx.timestamp();
            if holding.latest > progress.level {
                local.replica.mark(cx, now);
            }
            if holding.latest > progress.forgotten {
                local.manager.raise_floor(cx, whole_buckets(now - cx.tuning.max_lateness));
            }
            // A member that is cut off cannot know of holds, and gets no writes that would pile up.
            let holds_still = is_deserted || desk.is_resting && !self.beats.is_multiple_of(SWEEP_AT_REST);
            let horizon = if holds_still { progress.horizon } else { cx.oldest_kept() };
            let forgotten = sweep::raise_floors(cx, holding, horizon, desk.everyone(&view));
            local.raise_forgotten(cx, key, forgotten);
        }
    }
}
