//! Looks after the node's segments: changes their views, catches up, repairs, balances and sweeps.
//!
//! Nothing here is on the path of a client's request. All of it is one task, which compares what
//! each view says with what the node has, and starts whichever chore closes the gap.

mod balance;
mod change;
mod chore;
mod desk;
mod founding;
mod handoff;
mod home;
mod intake;
mod leave;
mod ledger;
mod level;
mod merge;
mod offers;
mod placement;
mod pull;
mod standings;
mod steward;
mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use balance::Balancer;
pub(crate) use change::{ViewPromise, on_ballot};

use desk::{Desk, Past};
pub(crate) use founding::{first_view, view_anew};
use handoff::Handoff;
pub(crate) use handoff::Invitation;
use intake::Throttle;
pub(crate) use ledger::{LedgerCursor, LedgerPage, on_ledger};
pub(crate) use merge::{Survey, on_survey};
pub(crate) use pull::{Chunk, PullCursor};

use crate::config::Bug;
use crate::identity::{NodeId, Peer};
use crate::keys::{Key, KeyRange};
use crate::local::Local;
use crate::message::Reply;
use crate::report::CopyReport;
use crate::ring::Ring;
use crate::runtime::Context;
use crate::segment::{Contents, Holding, Holdings};
use crate::time::{Instant, Timestamp};

const SWEEP_PAUSE: Duration = Duration::from_millis(4);

#[derive(Debug, Default)]
pub(crate) struct Upkeep {
    /// By the start of the holding's range.
    desks: BTreeMap<Key, Desk>,
    downlink: Throttle,
    uplink: Throttle,
    balancer: Balancer,
    /// Nodes that have declined an offer, and until when they get no other.
    shunned: BTreeMap<NodeId, Instant>,
    /// Nodes that an operator has given up.
    pub lost: BTreeSet<NodeId>,
    /// The last sign that a leave is getting anywhere.
    last_progress: Instant,
    next_sweep: Instant,
    beats: u64,
    last_beat: Instant,
}

impl Upkeep {
    /// Once every probe interval.
    pub fn beat(&mut self, cx: &mut Context, local: &mut Local, ring: &mut Ring) {
        self.beats += 1;
        if cx.planted(Bug::TakeFromSuspects) {
            let contacts = ring.contacts.all().map(|card| card.peer.id);
            self.lost.extend(contacts.filter(|&node| cx.detector.suspects(node)));
        }
        self.open_desks(cx, local);
        for key in self.keys() {
            self.review(cx, local, &key);
        }
        ring.partners = self.partners(cx, &local.holdings);
        self.measure_traffic(cx, local);
        self.update_card(cx, &local.holdings, ring);
        self.make_offers(cx, local, ring);
        self.send_standings(cx, local, ring, &KeyRange::ALL);
        self.announce_seats(cx, &local.holdings, ring);
    }

    pub fn on_view_change(
        &mut self,
        cx: &mut Context,
        local: &mut Local,
        ring: &mut Ring,
        touched: &KeyRange,
    ) {
        self.desks.retain(|key, desk| match local.holdings.get(key) {
            _ if !touched.contains(key) => true,
            Some(holding) if holding.range.start == key => {
                desk.carry_over(cx, holding, &ring.card);
                true
            }
            _ => false,
        });
        self.open_desks(cx, local);
        self.send_standings(cx, local, ring, touched);
        self.update_card(cx, &local.holdings, ring);
        self.last_progress = cx.now;
    }

    pub fn on_pull(
        &mut self,
        cx: &mut Context,
        holding: &Holding,
        puller: NodeId,
        cursor: &PullCursor,
    ) -> Reply {
        if let Some(desk) =
            self.desks.get_mut(&holding.range.start).filter(|_| cursor.until == Timestamp::MAX)
        {
            desk.pin(cx.now, puller, cursor.after.min(holding.progress.level).max(holding.progress.swept));
            self.last_progress = cx.now;
        }
        pull::on_pull(cx, holding, cursor, &mut self.uplink)
    }

    pub fn advance(&mut self, cx: &mut Context, local: &mut Local, ring: &Ring) {
        self.advance_chores(cx, local, ring);
        if cx.sleep_until(self.next_sweep).is_ready() && self.sweep_a_little(cx, local) {
            self.next_sweep = cx.now + SWEEP_PAUSE;
            cx.wake_at(self.next_sweep);
        }
    }

    pub fn healthy_members(&self, cx: &Context, holding: &Holding) -> usize {
        self.desks.get(&holding.range.start).map_or(0, |desk| desk.healthy(cx).len())
    }

    /// For each member.
    pub fn silences(&self, cx: &Context, holding: &Holding) -> Vec<Duration> {
        let desk = self.desks.get(&holding.range.start);
        let silence = |peer: Peer| desk.map_or(Duration::ZERO, |desk| cx.now - desk.last_heard(peer.id));
        holding.view.peers().map(silence).collect()
    }

    pub fn misses_past(&self, holding: &Holding) -> bool {
        self.desks.get(&holding.range.start).is_some_and(|desk| desk.past != Past::Undoubted)
    }

    pub fn give_up_past(&mut self, holdings: &Holdings, range: &KeyRange) {
        for holding in holdings.overlapping(range) {
            if let Some(desk) =
                self.desks.get_mut(&holding.range.start).filter(|desk| desk.past == Past::Missing)
            {
                desk.past = Past::GivenUp;
            }
        }
    }

    pub fn copies(&self) -> Vec<CopyReport> {
        self.handoffs().map(Handoff::report).collect()
    }

    fn handoffs(&self) -> impl Iterator<Item = &Handoff> {
        self.desks.values().filter_map(Desk::handoff)
    }

    fn keys(&self) -> Vec<Key> {
        self.desks.keys().cloned().collect()
    }

    fn open_desks(&mut self, cx: &Context, local: &Local) {
        let matters = |holding: &Holding| {
            holding.contents != Contents::Nothing || holding.view.arc_of(cx.me.peer.id).is_some()
        };
        self.desks.retain(|key, desk| desk.chore.is_some() || local.holdings.get(key).is_some_and(matters));
        for holding in local.holdings.iter().filter(|holding| matters(holding)) {
            self.desks.entry(holding.range.start.clone()).or_insert_with(|| Desk::new(cx.now, &holding.view));
        }
    }

    /// Returns whether there was anything to do.
    fn sweep_a_little(&mut self, cx: &mut Context, local: &mut Local) -> bool {
        self.desks.iter_mut().any(|(key, desk)| {
            let holding = local.holdings.get_mut(key).filter(|holding| holding.contents == Contents::Whole);
            holding.is_some_and(|holding| desk.sweeper.step(cx, holding))
        })
    }

    fn measure_traffic(&mut self, cx: &Context, local: &mut Local) {
        let elapsed =
            (cx.now - std::mem::replace(&mut self.last_beat, cx.now)).max(cx.tuning.probe_interval / 2);
        for key in self.desks.keys() {
            if let Some(holding) = local.holdings.get_mut(key).filter(|holding| holding.is_serving(cx.me)) {
                holding.traffic.beat(elapsed);
            }
        }
    }
}
