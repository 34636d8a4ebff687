//! Splits and joins segments, so that a node's share is a handful of them and a hot spot has one to itself.

use super::profile::Profile;
use super::scale::Scale;
use crate::io::Io;
use crate::maintenance::placement::candidates::Candidates;
use crate::maintenance::placement::spread::fits;
use crate::maintenance::reconciler::Reconciler;
use crate::maintenance::transfer::handoff::SeatOffer;
use crate::maintenance::views::change::ViewProposal;
use crate::quorum::Context;
use crate::replica::{Replica, Replicas};
use crate::ring::Ring;
use crate::types::{Key, Timestamp};
use crate::wire::{Heartbeat, Load, Merging, Reason};

/// In probe intervals: how long a segment keeps its view before it may join, and how long it then tries.
const MERGE_TIMEOUT: u32 = 20;
/// In probe intervals: how long a split may take.
const SPLIT_TIMEOUT: u32 = 4;
/// In parts of the most that a segment should have: two may join if they come to less than the first, and
/// one below the second is a crumb, which seeks its neighbour out.
const MERGEABLE: f64 = 0.6;
const CRUMB: f64 = 0.125;
const QUICK_COPIES_PER_SECOND: u64 = 8;

impl Scale {
    /// Whether a copy that begins now is unlikely to be undone by a split. What has not been split in
    /// good time probably cannot be.
    pub(super) fn is_ripe(&self, io: &Io, replica: &Replica, reconciler: &Reconciler) -> bool {
        self.is_below(replica.load(), 1.0)
            || self.is_known(replica) && io.now - reconciler.opened > io.tuning.probe_interval * SPLIT_TIMEOUT
    }

    /// A few crumbs do less harm than moving them would.
    pub(crate) fn is_cluttered(&self, io: &Io, replicas: &Replicas) -> bool {
        let crumbs = replicas.seats(io).filter(|(seat, _)| self.is_below(seat.load(), CRUMB));
        4 * crumbs.count() > 3 * replicas.seats(io).count()
    }

    fn is_below(&self, load: Load, part: f64) -> bool {
        (load.bytes as f64) < self.segment.bytes as f64 * part
            && (load.work as f64) < self.segment.work as f64 * part
    }

    /// Every reader of a log's end must visit all its segments, so one with a spot may grow as large as
    /// a whole share. Then the past is cut off in one piece.
    fn border(&self, io: &Io, replica: &Replica) -> Option<Key> {
        let (load, by_bytes) = (replica.load(), || Profile::of_bytes(io, replica));
        let spares_pages = |border: &Key| !replica.stats.traffic.is_read_across(border);
        let spares_listing = |border: &Key| {
            replica.stats.traffic.listing.range().is_none_or(|range| !range.is_divided_by(border))
        };
        match self.hot_spot(replica) {
            Some(spot) if load.bytes > self.share.bytes.min(io.tuning.max_segment_bytes) => {
                let profile = by_bytes();
                let is_too_large = load.bytes > io.tuning.max_segment_bytes;
                profile.border_beside(spot, 0.0).or_else(|| profile.middle().filter(|_| is_too_large))
            }
            Some(spot) => {
                let profile = Profile::of_work(replica);
                let beside = profile.border_beside(spot, replica.stats.traffic.rate() / 5.0);
                (profile.border_of_listing(spot).filter(|_| self.has_tail(replica)))
                    .or(beside.filter(|border| replica.stats.traffic.straddles(border)).filter(spares_pages))
                    .filter(spares_listing)
            }
            None if load.bytes > io.tuning.max_segment_bytes => by_bytes().middle(),
            None if !self.is_known(replica) => None,
            None if load.bytes > self.segment.bytes => by_bytes().middle(),
            None if load.work > self.segment.work => {
                Profile::of_work(replica).middle().filter(spares_pages).filter(spares_listing)
            }
            None => None,
        }
    }

    /// A tail's rows are small and many, and its dockets pile up for as long as a member is missing. So its
    /// past is cut off before a seat is handed on, and the end is whole again in a moment.
    pub(crate) fn border_before_copying(&self, io: &Io, replica: &Replica) -> Option<Key> {
        let quickly_copied =
            (io.tuning.copy_bandwidth / QUICK_COPIES_PER_SECOND).max(io.tuning.min_segment_bytes);
        let is_due = self.has_tail(replica)
            && replica.stats.bytes > quickly_copied
            && replica.view.merging == Merging::No;
        let tail = self.hot_spot(replica).filter(|_| is_due)?;
        Profile::of_bytes(io, replica).border_beside(tail, quickly_copied as f64 / 2.0)
    }

    /// A join takes three changes of view, which busy keys are better off without.
    fn are_slight(&self, left: &Replica, right: &Replica) -> bool {
        self.is_below(left.load() + right.load(), MERGEABLE)
            || self.is_below(right.load(), CRUMB) && self.is_below(left.load(), 1.0)
    }

    /// The change of shape, if any, that the steward of a healthy segment should propose.
    pub(crate) fn reshaping<'a>(
        &self,
        cx: &Context,
        replicas: &Replicas,
        replica: &Replica,
        reconciler_of: impl Fn(&Key) -> Option<&'a Reconciler>,
    ) -> Option<ViewProposal> {
        let reconciler = reconciler_of(&replica.range.start)?;
        let is_twin = |other: &&Replica| {
            let runs = |replica: &Replica| {
                replica
                    .view
                    .members
                    .iter()
                    .map(|member| (member.peer, member.incarnation))
                    .collect::<Vec<_>>()
            };
            other.is_serving(cx.io.me) && runs(other) == runs(replica)
        };
        let left = replicas.below(&replica.range.start).filter(is_twin);
        let right = replica.range.end.key().and_then(|end| replicas.get(end)).filter(is_twin);
        match replica.view.merging {
            Merging::No if reconciler.hears_of_an_offer(cx) && self.is_below(replica.load(), 2.0) => None,
            Merging::No if let Some(border) = self.border(&cx.io, replica) => {
                Some(ViewProposal::Split(border))
            }
            Merging::No if let Some(left) = left.filter(|left| left.view.merging == Merging::Absorbing) => {
                Some(ViewProposal::Mark(Merging::Pledged(left.view.epoch)))
            }
            Merging::No => {
                let right = right.filter(|right| right.view.merging == Merging::No)?;
                let is_ready = reconciler_of(&right.range.start)
                    .is_some_and(|theirs| is_settled(&cx.io, theirs) && theirs.all_healthy(cx, &right.view));
                (is_ready && is_settled(&cx.io, reconciler) && self.are_slight(replica, right))
                    .then_some(ViewProposal::Mark(Merging::Absorbing))
            }
            Merging::Absorbing => {
                let right = right.filter(|right| right.view.merging == Merging::Pledged(replica.view.epoch));
                // Nothing less than everyone will do: a member that misses the join keeps its vote on the strength of this.
                let heartbeats = |right: &Replica| {
                    Some(
                        [
                            reconciler.everyone(&replica.view)?,
                            reconciler_of(&right.range.start)?.everyone(&right.view)?,
                        ]
                        .concat(),
                    )
                };
                match right.filter(|right| heartbeats(right).is_some_and(|all| floors_hold_for_both(&all))) {
                    Some(right) => Some(ViewProposal::Merge(right.view.clone())),
                    None => (cx.io.now - reconciler.opened
                        > cx.io.tuning.probe_interval * MERGE_TIMEOUT + cx.io.tuning.max_lateness)
                        .then_some(ViewProposal::Mark(Merging::No)),
                }
            }
            Merging::Pledged(_) => Some(ViewProposal::Mark(Merging::No)),
        }
    }
}

fn is_settled(io: &Io, reconciler: &Reconciler) -> bool {
    io.now - reconciler.opened > io.tuning.probe_interval * MERGE_TIMEOUT
}

/// Only segments with the same members can join, so a crumb's seats go one by one to those who hold the
/// segment below it. Where they are in each other's way, one steps aside.
pub(crate) fn gathering<'a>(
    cx: &mut Context,
    replica: &'a Replica,
    reconciler: &Reconciler,
    candidates: &Candidates,
    ring: &mut Ring,
) -> Option<SeatOffer<'a>> {
    let scale = &candidates.scale;
    if !scale.is_below(replica.load(), CRUMB) || !is_settled(&cx.io, reconciler) {
        return None;
    }
    let proposal = |arc, to| SeatOffer { replica, arc, reason: Reason::Balance, ceiling: None, to };
    if let Some(offer) = reconciler.offer.filter(|offer| candidates.descriptor_of(offer.candidate).is_some())
    {
        return Some(proposal(offer.arc, offer.candidate));
    }
    // A crumb that cannot be gathered should cost little.
    if cx.io.rng.u8(..4) > 0 {
        return None;
    }
    cx.peers.views.look_up(cx.io.now, &replica.range.just_below()?);
    let below = cx.peers.views.view_below(&replica.range.start)?;
    let mut strays = Vec::new();
    for (arc, (ours, theirs)) in replica.view.peers().zip(below.peers()).enumerate() {
        let descriptor =
            if theirs == cx.io.me.peer { Some(&ring.descriptor) } else { candidates.descriptor_of(theirs) }
                .cloned();
        ring.watch(theirs);
        strays.extend((ours != theirs).then_some((arc, descriptor)));
    }
    let strays: Vec<_> =
        strays.into_iter().map(|(arc, descriptor)| Some((arc, descriptor?))).collect::<Option<_>>()?;
    if strays.iter().any(|(_, descriptor)| {
        scale.is_pinned(descriptor)
            || descriptor.keeps_restarting
            || descriptor.terms.room <= replica.stats.bytes
    }) {
        return None;
    }
    let direct = strays.iter().find(|(arc, descriptor)| fits(replica, *arc, descriptor));
    direct.map(|(arc, descriptor)| proposal(*arc, descriptor.peer)).or_else(|| {
        let &(arc, _) = cx.io.rng.choice(&strays)?;
        let others = candidates
            .steady()
            .filter(|descriptor| fits(replica, arc, descriptor) && !scale.is_pinned(descriptor));
        Some(proposal(arc, cx.io.rng.choice(others.collect::<Vec<_>>())?.peer))
    })
}

/// A joined segment has one set of floors, so each half must have passed the other's.
fn floors_hold_for_both(heartbeats: &[&Heartbeat]) -> bool {
    let highest = |floor: fn(&Heartbeat) -> Timestamp| {
        heartbeats.iter().map(|heartbeat| floor(heartbeat)).max().unwrap_or_default()
    };
    let (tombstone_gc_ts, txn_gc_ts) = (
        highest(|heartbeat| heartbeat.watermarks.tombstone_gc_ts),
        highest(|heartbeat| heartbeat.watermarks.txn_gc_ts),
    );
    heartbeats.iter().all(|heartbeat| {
        heartbeat.watermarks.resolved_ts >= tombstone_gc_ts && heartbeat.txn_resolved_ts >= txn_gc_ts
    })
}
