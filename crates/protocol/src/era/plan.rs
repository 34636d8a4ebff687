//! Makes the first views of a new era from the signers' inventories, and from nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::findings::Obstacle;
use super::orphans::Orphans;
use super::past::kept_to;
use super::pieces::{PlannedRange, pieces};
use super::seating::Seating;
use super::signer::Signers;
use crate::replica::whole_buckets;
use crate::types::leaps::Leaps;
use crate::types::{Era, KeyRange, Location, Loss, NodeId, Peer, Timestamp};
use crate::wire::{Assignment, GivenUp, Merging, PlanSummary, Share, ShortLists, Signature, View};

#[derive(Debug)]
pub(super) struct EraPlan {
    pub summary: Arc<PlanSummary>,
    /// In the order of their keys, which they cover.
    pub assignments: Vec<Assignment>,
    pub losses: Vec<Loss>,
    /// It tears no transaction up to this.
    pub torn_after: Timestamp,
    /// The members and witnesses that have not signed.
    pub silent: Vec<(Peer, Location)>,
    /// Those of them that have a seat or a copy.
    pub put_out: BTreeSet<NodeId>,
    /// Those that have put its signers out, now or before an earlier plan.
    discarded_eras: BTreeSet<Era>,
    short_lists: ShortLists,
    leaps: Leaps,
    /// The signers' time, before any leap.
    pub clock: Timestamp,
    /// The plan holds only if the inventories have the details of these ranges.
    pub needs_details: Vec<KeyRange>,
}

impl EraPlan {
    /// `last` sums up the newest plan that any signer has installed.
    pub fn new(era: Era, last: &PlanSummary, signers: &Signers, replicas: usize) -> Result<Self, Obstacle> {
        let too_few = |wanted: usize| Obstacle::TooFewNodes { needed: wanted - signers.len() };
        if signers.len() <= replicas / 2 {
            return Err(too_few(replicas / 2 + 1));
        }
        let pieces = pieces(signers, last)?;
        let silent = silent(signers, &pieces);
        let clock = signers.values().map(|it| it.inventory.clock).fold(last.began_at, Ord::max);
        let leap = leap_from(clock, era, last, signers);

        let mut seating = Seating::new(signers, &silent, replicas, era.nonce);
        let mut views = Vec::new();
        for PlannedRange { range, epoch, past, .. } in &pieces {
            let mut view = View {
                range: range.clone(),
                epoch: epoch.next(),
                members: seating.members(past).ok_or_else(|| too_few(replicas))?,
                merging: Merging::No,
                // Every signer's clock passes those of all the roots, so the covers can close at once.
                covers: Default::default(),
                ancestry: Default::default(),
                txn_gc_ts: past.view.map(|old| old.txn_gc_ts).unwrap_or_default(),
            };
            if let Some(old) = past.view {
                view.ancestry.inherit_gap(&old.ancestry);
            }
            if past.loss.is_some() {
                view.ancestry.note_loss(past.in_doubt_from..leap);
            }
            if past.forgets_records {
                view.txn_gc_ts = view.txn_gc_ts.max(leap);
            }
            views.push(view);
        }
        let orphans = Orphans::trace(signers, &pieces, &views);
        // A healthy range may drop its part of a commit that the lossy range had already resolved.
        let dropped = orphans.iter().flat_map(|it| &it.gap).map(|gap| gap.start.previous());
        let lossy = pieces.iter().filter(|it| it.past.loss.is_some()).map(|it| it.past.torn_after);
        let torn_after = lossy.chain(dropped).fold(Timestamp::MAX, Ord::min);
        let detailed =
            pieces.iter().zip(&orphans).filter(|(it, orphans)| it.past.needs_details || orphans.exist);
        let needs_details = detailed.map(|(it, _)| it.range.clone()).collect();
        let assignments = Vec::from_iter(
            orphans
                .into_iter()
                .zip(views)
                .zip(&pieces)
                .map(|((it, view), piece)| it.assign(view, &piece.past)),
        );

        let mut counts = BTreeMap::from_iter(signers.keys().map(|&node| (node, 0)));
        for node in assignments.iter().flat_map(|it| it.view.mentioned()) {
            counts.entry(node).and_modify(|count| *count += 1);
        }
        let summary = Arc::new(PlanSummary {
            era,
            former: last.former.iter().copied().chain([last.era]).collect(),
            signatures: counts
                .into_iter()
                .map(|(node, assignments)| Signature {
                    node,
                    sealed_in: signers[&node].sealed_in,
                    assignments,
                    is_refuted: signers[&node].is_refuted,
                })
                .collect(),
            began_at: assignments.iter().map(|it| it.view.ancestry.given_up_at).fold(clock, Ord::max),
            later_epochs: pieces.iter().flat_map(|it| it.later_epochs.iter().cloned()).collect(),
        });
        let named = pieces.iter().filter_map(|it| it.past.view).flat_map(|view| view.mentioned());
        let put_out = named.filter(|node| !signers.contains_key(node)).collect();
        let losses = pieces.into_iter().filter_map(|PlannedRange { range, past, .. }| {
            Some(Loss { range, kind: past.loss?, kept_to: kept_to(&past.sources), distrust: past.distrust })
        });
        let (losses, silent) = (losses.collect(), silent.into_values().collect());
        let inventories = signers.values().map(|it| it.inventory);
        let discarded = inventories.flat_map(|it| it.put_out_by.iter().chain(&it.given_up.eras)).copied();
        let discarded_eras = discarded.filter(|it| *it != era && !summary.former.contains(it)).collect();
        let short_lists = short_lists(last, signers, &assignments);
        let known = signers.values().map(|it| &it.inventory.given_up.leaps);
        let mut leaps = known.max_by_key(|it| it.0.len()).cloned().unwrap_or_default();
        leaps.0.extend((summary.began_at > clock).then_some(clock..summary.began_at));
        Ok(Self {
            leaps,
            short_lists,
            summary,
            assignments,
            losses,
            torn_after,
            discarded_eras,
            silent,
            put_out,
            clock,
            needs_details,
        })
    }

    /// `losses` and `torn_after` cover this plan, and the unfinished ones that it builds on.
    pub fn shares(&self, losses: &[Loss], torn_after: Timestamp, arbiter: NodeId) -> BTreeMap<NodeId, Share> {
        let eras = self.discarded_eras.iter().copied().collect();
        let given_up = Arc::new(GivenUp {
            losses: losses.to_vec(),
            eras,
            short_lists: self.short_lists.clone(),
            leaps: self.leaps.clone(),
            torn_after,
        });
        let empty = || Share::without_assignments(self.summary.clone(), given_up.clone());
        let mut shares = BTreeMap::from_iter(self.summary.signatures.iter().map(|it| (it.node, empty())));
        for assignment in &self.assignments {
            for node in &assignment.view.mentioned() | &[arbiter].into() {
                shares.entry(node).and_modify(|share| share.assignments.push(assignment.clone()));
            }
        }
        shares
    }
}

fn short_lists(last: &PlanSummary, signers: &Signers, assignments: &[Assignment]) -> ShortLists {
    let orphans = BTreeSet::from_iter(assignments.iter().flat_map(|it| &it.unconfirmed).map(|it| it.id));
    let lists = signers.values().flat_map(|it| &it.inventory.lists_in_intents);
    let starts = lists.filter(|(id, _)| orphans.contains(id)).map(|(_, start)| start.clone()).collect();
    let any_up_to = signers.values().map(|it| it.inventory.summary.began_at).fold(last.began_at, Ord::max);
    ShortLists { any_up_to, starts }
}

/// A time beyond those of the nodes that are given up. Theirs may have run on while that of the signers stood still, and may
/// even run on from now.
fn leap_from(clock: Timestamp, era: Era, last: &PlanSummary, signers: &Signers) -> Timestamp {
    let mut wall_clocks = Vec::from_iter(signers.values().map(|it| it.inventory.wall_clock));
    wall_clocks.sort();
    // Spares do not log the ring's time, which every earlier era may have put a leap ahead of the wall clocks.
    let are_all_spares = signers.values().all(|it| it.inventory.holdings.is_empty());
    let recoveries = last.former.iter().chain([&last.era]).skip(1);
    let lead = recoveries.filter(|_| are_all_spares).map(|it| it.leap()).sum::<Duration>();
    whole_buckets(clock.max(wall_clocks[(wall_clocks.len() - 1) / 2] + lead) + era.leap())
}

fn silent(signers: &Signers, pieces: &[PlannedRange]) -> BTreeMap<NodeId, (Peer, Location)> {
    let members = pieces.iter().filter_map(|it| it.past.view).flat_map(|view| &view.members);
    let stays = members.clone().flat_map(|it| it.stays()).map(|stay| (stay.peer, stay.location));
    let holders = members.flat_map(|it| &it.thin).map(|thin| (thin.holder, thin.holder_location.clone()));
    let witnesses = signers.values().flat_map(|it| it.inventory.witnesses.iter().cloned());
    let named = witnesses.chain(holders).chain(stays);
    named.filter(|(peer, _)| !signers.contains_key(&peer.id)).map(|it| (it.0.id, it)).collect()
}
