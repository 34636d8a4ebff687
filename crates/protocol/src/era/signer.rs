//! One node's answer to a survey or a seal, and whether its disk can be believed.

use std::collections::{BTreeMap, BTreeSet};

use crate::types::{Era, Incarnation, NodeId, Peer};
use crate::wire::{Holding, Inventory, Milestone, PlanSummary, Response};

#[derive(Clone, Copy, Debug)]
pub(super) struct Signer<'a> {
    pub peer: Peer,
    /// That of its views. It is behind the others' if it has not installed the last plan.
    pub era: Era,
    pub sealed_in: Incarnation,
    pub inventory: &'a Inventory,
    /// Whether another signer has witnessed a milestone that this disk never passed.
    pub is_refuted: bool,
    /// So many of its oldest runs wrote to other files, which may have gone on.
    copied_runs: usize,
}

pub(super) type Signers<'a> = BTreeMap<NodeId, Signer<'a>>;

/// A signer's replica.
#[derive(Clone, Copy, Debug)]
pub(super) struct Held<'a> {
    pub signer: Signer<'a>,
    pub holding: &'a Holding,
}

/// Leaves out the responses that have no inventory. `last` sums up the newest plan that any of them has installed.
pub(super) fn signers<'a>(
    responses: &[&'a Response],
    last: &PlanSummary,
    was_moved: impl Fn(&Inventory) -> bool,
) -> Signers<'a> {
    let inventories = responses.iter().filter_map(|&response| Some((response, response.inventory.as_ref()?)));
    let by_id = BTreeMap::from_iter(inventories.map(|answer| (answer.0.peer.id, answer)));
    let mut refuted = BTreeSet::new();
    for (witness, inventory) in by_id.values() {
        for &(node, milestone) in &inventory.witnessed {
            if let Some((response, inventory)) = by_id.get(&node)
                // A plan clears the witnesses' rows, and with them their objections.
                && response.era <= witness.era
                && !has_passed(response, inventory, milestone)
            {
                refuted.insert(node);
            }
        }
    }
    let signer = |(node, (response, inventory)): (NodeId, (&Response, &'a Inventory))| {
        let was_refuted = response.era < last.era && last.signature_of(node).is_some_and(|it| it.is_refuted);
        let is_refuted = was_refuted || refuted.contains(&node);
        (
            node,
            Signer {
                peer: response.peer,
                era: response.era,
                sealed_in: response.sealed_in.unwrap_or_default(),
                inventory,
                is_refuted,
                copied_runs: if was_moved(inventory) { 0 } else { inventory.runs.copied },
            },
        )
    };
    by_id.into_iter().map(signer).collect()
}

fn has_passed(response: &Response, inventory: &Inventory, milestone: Milestone) -> bool {
    // A node that is not sealed may have gone on between its own answer and its witness's.
    let is_under_way = response.seals.is_empty() && milestone.run == inventory.incarnation;
    let disk = &inventory.runs;
    is_under_way || milestone.is_among(disk.floor, &disk.runs)
}

impl Signer<'_> {
    /// Whether its disk has everything that `run` wrote, unless it is refuted. A disk that hears an objection forgets its runs.
    pub fn has_run(&self, run: Incarnation) -> bool {
        self.inventory.runs.runs.iter().any(|it| it.run == run)
    }

    /// Whether its disk has never been objected to or copied, as far as it can still tell.
    pub fn has_every_run(&self) -> bool {
        (self.inventory.runs.floor, self.copied_runs) == (0, 0)
    }

    /// Whether its files have been copied since `run`, so that the originals may have gone on.
    pub fn is_copied_since(&self, run: Incarnation) -> bool {
        self.inventory.runs.runs.iter().take(self.copied_runs).any(|it| it.run == run)
    }
}

impl Held<'_> {
    pub fn node(&self) -> NodeId {
        self.signer.peer.id
    }
}

impl PartialEq for Held<'_> {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self.holding, other.holding)
    }
}
