//! Splits and merges segments, so that a node's share is a handful of them and a hot spot has one to itself.

use std::collections::BTreeMap;

use super::expectations::Expectations;
use super::profile::Profile;
use super::scale::Scale;
use crate::io::Io;
use crate::membership::{MAX_LISTED, ViewProposal};
use crate::quorum::Context;
use crate::reconciler::Reconciler;
use crate::replica::{Replica, Replicas, Server};
use crate::types::keys::{MAX_KEY_BYTES, prefix_range};
use crate::types::{Key, Timestamp};
use crate::wire::{Covers, Heartbeat, Load, Merging, View};

/// In probe intervals: how old a segment's view must be before it may merge, and how long it then tries.
const MERGE_TIMEOUT: u32 = 20;
/// In probe intervals: how long a split may take.
const SPLIT_TIMEOUT: u32 = 4;
/// As a fraction of the most that a segment should have: two segments may merge if together they have less.
const MERGEABLE: f64 = 0.6;
/// In the same unit: a segment with less is worth moving to its neighbour's nodes, in order to merge with it.
pub(super) const TINY: f64 = 0.125;
/// A segment counts as quickly copied if the bandwidth suffices for this many of it in a second.
const QUICK_COPIES_PER_SECOND: u64 = 8;
/// No key gives a border that long, but an earlier release could take one from the bounds of a read. Every heartbeat names it.
const OVERLONG_BORDER_BYTES: usize = MAX_KEY_BYTES + 256;

impl Replica {
    /// If so, it joins its left neighbour, whatever either of them holds.
    pub(crate) fn has_overlong_border(&self) -> bool {
        self.range.start.len() > OVERLONG_BORDER_BYTES
    }
}

impl Scale {
    /// Whether a copy that begins now is unlikely to be undone by a split. What has not been split in
    /// good time probably cannot be.
    pub(super) fn is_ripe(&self, io: &Io, replica: &Replica, reconciler: &Reconciler) -> bool {
        self.is_below(replica.load(), 1.0)
            || self.is_known(replica) && io.now - reconciler.opened > io.tuning.probe_interval * SPLIT_TIMEOUT
    }

    /// Whether most of this node's segments are tiny. A few do less harm than moving them would.
    pub(crate) fn is_fragmented(&self, io: &Io, replicas: &Replicas) -> bool {
        let tiny = replicas.seats(io).filter(|(seat, _)| self.is_below(seat.load(), TINY));
        4 * tiny.count() > 3 * replicas.seats(io).count()
    }

    pub(super) fn is_below(&self, load: Load, part: f64) -> bool {
        (load.bytes as f64) < self.segment.bytes as f64 * part
            && (load.work as f64) < self.segment.work as f64 * part
    }

    /// Where to split the segment, if it should be split.
    ///
    /// Every reader of a log's end must visit all of the log's segments. So one with a hot spot may grow as large as
    /// a whole share, and its older entries are then split off in one piece.
    fn border(&self, io: &Io, replica: &Replica) -> Option<Key> {
        let load = replica.load();
        let by_bytes = || Profile::of_bytes(io, replica);
        let spares_pages = |border: &Key| !replica.stats.traffic.is_read_across(border);
        let spares_listing = |border: &Key| {
            replica.stats.traffic.listing.range().is_none_or(|range| !range.is_divided_by(border))
        };
        match self.hot_spot(replica) {
            Some(spot) if load.bytes > self.share.bytes.min(io.tuning.max_segment_bytes) => {
                let profile = by_bytes();
                let is_too_large = load.bytes > io.tuning.max_segment_bytes;
                profile
                    .border_beside(spot, 0.0)
                    .or_else(|| if is_too_large { profile.middle() } else { None })
            }
            Some(spot) => {
                let profile = Profile::of_work(replica);
                let beside = profile.border_beside(spot, replica.stats.traffic.rate() / 5.0);
                let of_listing = if self.has_tail(replica) { profile.border_of_listing(spot) } else { None };
                of_listing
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

    /// A tail's rows are small and many, and its transaction records pile up for as long as a member is missing.
    /// So its older entries are split off before a seat is handed on, and the busy end is repaired in a moment.
    pub(crate) fn border_before_copying(&self, io: &Io, replica: &Replica) -> Option<Key> {
        let quickly_copied =
            (io.tuning.copy_bandwidth / QUICK_COPIES_PER_SECOND).max(io.tuning.min_segment_bytes);
        let is_due = self.has_tail(replica)
            && replica.stats.bytes > quickly_copied
            && replica.view.merging == Merging::No;
        if !is_due {
            return None;
        }
        let tail = self.hot_spot(replica)?;
        Profile::of_bytes(io, replica).border_beside(tail, quickly_copied as f64 / 2.0)
    }

    /// Where to split a segment with an overlong border, so that only a sliver has to join the neighbour.
    fn end_of_sliver(&self, replica: &Replica) -> Option<Key> {
        if !replica.has_overlong_border() || self.is_below(replica.load(), TINY) {
            return None;
        }
        let ends = [64, MAX_KEY_BYTES].map(|bytes| prefix_range(&replica.range.start[..bytes]).end);
        ends.iter().filter_map(|end| end.key()).find(|end| replica.range.is_divided_by(end)).cloned()
    }

    pub(super) fn is_sliver(&self, replica: &Replica) -> bool {
        replica.has_overlong_border() && self.end_of_sliver(replica).is_none()
    }

    /// A merge takes three changes of view, which busy keys are better off without.
    fn are_worth_merging(&self, left: &Replica, right: &Replica) -> bool {
        let most = if self.is_below(right.load(), TINY) { 1.0 } else { MERGEABLE };
        self.is_sliver(right)
            || !left.has_overlong_border() && self.is_below(left.load() + right.load(), most)
    }

    /// The split, or the step of a merge, that the segment's steward should propose now.
    pub(crate) fn reshaping(
        &self,
        cx: &Context,
        server: &Server,
        replica: &Replica,
        reconcilers: &BTreeMap<Key, Reconciler>,
        expectations: &Expectations,
        oldest_kept: Timestamp,
    ) -> Option<ViewProposal> {
        let (replicas, reconciler) = (&server.replicas, reconcilers.get(&replica.range.start)?);
        // A merged segment has the gaps of both histories, and a recovery must not end its neighbour's.
        let gap_in = |half: &Replica| {
            let gap = half.view.ancestry.gap();
            [gap.start, gap.end].map(|bound| bound.max(oldest_kept))
        };
        let is_aligned = |other: &&Replica| {
            other.is_serving(cx.io.me)
                && !expectations.governs(&cx.io, other)
                && have_same_full_members(&other.view, &replica.view)
                && gap_in(other) == gap_in(replica)
        };
        let left = replicas.below(&replica.range.start).filter(is_aligned);
        let right = replica.range.end.key().and_then(|end| replicas.get(end)).filter(is_aligned);
        match replica.view.merging {
            Merging::No if expectations.governs(&cx.io, replica) => None,
            // A split would make another member's copy start again, so it waits unless it is long overdue.
            Merging::No if reconciler.hears_of_an_offer(cx) && self.is_below(replica.load(), 2.0) => None,
            Merging::No
                if let Some(border) =
                    self.end_of_sliver(replica).or_else(|| self.border(&cx.io, replica)) =>
            {
                Some(ViewProposal::Split(border))
            }
            Merging::No if let Some(left) = left.filter(|left| left.view.merging == Merging::Absorbing) => {
                Some(ViewProposal::SetMerging(Merging::Pledged(left.view.epoch)))
            }
            Merging::No => {
                let right = right.filter(|right| right.view.merging == Merging::No)?;
                let theirs = reconcilers.get(&right.range.start)?;
                let is_ready = is_settled(&cx.io, reconciler)
                    && is_settled(&cx.io, theirs)
                    && theirs.all_healthy(cx, &right.view);
                (is_ready && self.are_worth_merging(replica, right) && fit_into_one(server, replica, right))
                    .then_some(ViewProposal::SetMerging(Merging::Absorbing))
            }
            Merging::Absorbing => {
                // Every member must vote in both halves, because one that misses the merge keeps its vote.
                if let Some(right) = right
                    && right.view.merging == Merging::Pledged(replica.view.epoch)
                    && let Some(ours) = reconciler.everyone(&replica.view)
                    && let Some(theirs) =
                        reconcilers.get(&right.range.start).and_then(|it| it.everyone(&right.view))
                    && fit_into_one(server, replica, right)
                    && watermarks_allow_merge(&[ours, theirs].concat())
                {
                    return Some(ViewProposal::Merge(right.view.clone()));
                }
                let timeout = cx.io.tuning.probe_interval * MERGE_TIMEOUT + cx.io.tuning.max_lateness;
                (cx.io.now - reconciler.opened > timeout).then_some(ViewProposal::SetMerging(Merging::No))
            }
            // `ViewChange::begin` holds this back until the pledge has lapsed.
            Merging::Pledged(_) => Some(ViewProposal::SetMerging(Merging::No)),
        }
    }
}

/// Whether the merged segment would keep the bounds that each half keeps by itself.
fn fit_into_one(server: &Server, left: &Replica, right: &Replica) -> bool {
    server.participant.has_room_for_drops(&left.range.hull(&right.range))
        && Covers::of_both(&left.view, &right.view).listed.len() <= MAX_LISTED
}

fn have_same_full_members(one: &View, other: &View) -> bool {
    let mut pairs = one.members.iter().zip(&other.members);
    !one.has_thin_seat()
        && !other.has_thin_seat()
        && pairs.all(|(ours, theirs)| ours.peer == theirs.peer && ours.incarnation == theirs.incarnation)
}

pub(super) fn is_settled(io: &Io, reconciler: &Reconciler) -> bool {
    io.now - reconciler.opened > io.tuning.probe_interval * MERGE_TIMEOUT
}

/// A merged segment has one set of watermarks, so each half must be resolved up to what the other has collected.
fn watermarks_allow_merge(heartbeats: &[&Heartbeat]) -> bool {
    let highest = |watermark: fn(&Heartbeat) -> Timestamp| {
        heartbeats.iter().map(|heartbeat| watermark(heartbeat)).max().unwrap_or_default()
    };
    let tombstone_gc_ts = highest(|heartbeat| heartbeat.watermarks.tombstone_gc_ts);
    let txn_gc_ts = highest(|heartbeat| heartbeat.watermarks.txn_gc_ts);
    heartbeats.iter().all(|heartbeat| {
        heartbeat.watermarks.resolved_ts >= tombstone_gc_ts && heartbeat.txn_resolved_ts >= txn_gc_ts
    })
}
