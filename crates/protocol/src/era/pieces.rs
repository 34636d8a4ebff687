//! Divides the keys into the segments of a new era.

use std::collections::BTreeSet;
use std::ops::Range;

use super::findings::Obstacle;
use super::past::Past;
use super::signer::{Held, Signers};
use crate::types::{End, Key, KeyRange, NodeId};
use crate::wire::{Epoch, PlanSummary};

/// Keys that will be one segment. No source has a border within them.
pub(super) struct PlannedRange<'a> {
    pub range: KeyRange,
    /// The highest that any signer has heard of.
    pub epoch: Epoch,
    pub past: Past<'a>,
    pub later_epochs: BTreeSet<(NodeId, KeyRange, Epoch)>,
}

/// Judges the keys between each two borders of any replica, and joins the neighbours that are alike. So half a split stands,
/// and a merge that a source has missed is undone.
pub(super) fn pieces<'a>(
    signers: &Signers<'a>,
    last: &PlanSummary,
) -> Result<Vec<PlannedRange<'a>>, Obstacle> {
    let held = || {
        signers
            .values()
            .flat_map(|&signer| signer.inventory.holdings.iter().map(move |holding| Held { signer, holding }))
    };
    let borders =
        held().flat_map(|it| [&it.holding.range.start].into_iter().chain(it.holding.range.end.key()));
    let starts = Vec::from_iter(BTreeSet::from_iter(borders.cloned().chain([Key::new()])));
    let mut covering = vec![Vec::new(); starts.len()];
    let mut heard = vec![Vec::new(); starts.len()];
    let mut note_epoch = |node: NodeId, range: &KeyRange, epoch: Epoch| {
        heard[overlapping(&starts, range)].iter_mut().for_each(|all| all.push((node, epoch)));
    };
    for it in held() {
        covering[overlapping(&starts, &it.holding.range)].iter_mut().for_each(|all| all.push(it));
        note_epoch(it.node(), &it.holding.range, it.holding.view.epoch);
        it.holding.outranked_by.iter().for_each(|view| note_epoch(it.node(), &view.range, view.epoch));
    }
    for (&node, signer) in signers {
        signer.inventory.records.iter().for_each(|(range, epoch)| note_epoch(node, range, *epoch));
    }
    last.later_epochs.iter().for_each(|(node, range, epoch)| note_epoch(*node, range, *epoch));

    let mut pieces: Vec<PlannedRange> = Vec::new();
    for (index, start) in starts.iter().enumerate() {
        let end = starts.get(index + 1).cloned().map_or(End::Open, End::Before);
        let range = KeyRange { start: start.clone(), end };
        let epoch = heard[index].iter().map(|&(_, epoch)| epoch).max().unwrap_or_default();
        let past = Past::of(&range, &covering[index], &heard[index], signers)?;
        let later =
            heard[index].iter().filter(|&&(_, epoch)| past.view.is_some_and(|view| epoch > view.epoch));
        let mut later_epochs = later.map(|&(node, epoch)| (node, range.clone(), epoch)).collect();
        match pieces.last_mut().filter(|before| before.past == past) {
            Some(before) => {
                (before.range.end, before.epoch) = (range.end, epoch.max(before.epoch));
                before.later_epochs.append(&mut later_epochs);
            }
            None => pieces.push(PlannedRange { range, epoch, past, later_epochs }),
        }
    }
    Ok(pieces)
}

/// The indexes of the ranges that overlap `range`, among those that begin at `starts` and cover all keys.
pub(super) fn overlapping(starts: &[Key], range: &KeyRange) -> Range<usize> {
    let first = starts.partition_point(|start| *start <= range.start) - 1;
    first..starts.partition_point(|start| range.end.is_above(start)).max(first)
}
