//! A graceful leave. The node only says on its card that it is leaving; the stewards move its seats.

use super::Upkeep;
use super::chore::Chore;
use crate::local::Local;
use crate::ring::Ring;
use crate::runtime::{Context, Stop};
use crate::segment::Holding;

/// In probe intervals: how long a leave may stand still with, and without, anyone to take over.
const LEAVE_PATIENCE: u32 = 60;
const LONELY_LEAVE_PATIENCE: u32 = 4;

impl Upkeep {
    pub fn begin_leave(&mut self, cx: &mut Context, ring: &mut Ring) {
        if !ring.card.leaving {
            ring.update_card(cx, |card| card.leaving = true);
            self.last_progress = cx.now;
            for desk in self.desks.values_mut() {
                desk.chore.take_if(|chore| matches!(chore, Chore::Handoff(_)));
            }
        }
    }

    /// For a node that is leaving: whether it is time to go, and how it went.
    pub fn departure(&self, cx: &Context, local: &Local, ring: &Ring) -> Option<Stop> {
        let is_needed = |holding: &&Holding| {
            let is_seated = holding.view.arc_of(cx.me.peer.id).is_some();
            is_seated || holding.tenure.is_some() && holding.view.mentions(cx.me.peer.id)
        };
        let needed: Vec<&Holding> = local.holdings.iter().filter(is_needed).collect();
        let live = ring.contacts.live(cx);
        let has_heir = |holding: &&Holding| {
            let is_outside = |node| holding.view.arc_of(node).is_none();
            is_outside(cx.me.peer.id) || live.iter().any(|card| !card.leaving && is_outside(card.peer.id))
        };
        let patience = if needed.iter().any(has_heir) { LEAVE_PATIENCE } else { LONELY_LEAVE_PATIENCE };
        match needed.is_empty() {
            true => Some(Stop::HandedOver),
            false => (cx.now - self.last_progress > cx.tuning.probe_interval * patience)
                .then_some(Stop::NobodyToTakeOver),
        }
    }
}
