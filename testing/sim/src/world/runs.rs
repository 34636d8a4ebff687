//! The runs whose last state no disk is sure to have. The simulator keeps this account itself, and asks no node.

use std::collections::{BTreeMap, BTreeSet};

use torc_protocol::Node;
use torc_protocol::identity::NodeId;

use super::{MachineId, World};
use crate::topology::Topology;

#[derive(Default)]
pub(super) struct Runs {
    /// The incarnations of each node, on whichever copy of its disk.
    started: BTreeMap<NodeId, Vec<u64>>,
    forgotten: BTreeSet<u64>,
}

impl Runs {
    pub fn note_start(&mut self, node: NodeId, run: u64) {
        self.started.entry(node).or_default().push(run);
    }
}

impl World {
    /// The machine's disk is about to be rolled back or to go. Only a twin that is running keeps its run.
    pub(super) fn forget_runs_on(&mut self, id: MachineId) {
        let spared = self.twin_of(id).and_then(|twin| self.node(twin)).map(|twin| twin.incarnation());
        let runs = self.node_on(id).and_then(|node| self.runs.started.get(&node)).into_iter().flatten();
        self.runs.forgotten.extend(runs.filter(|&&run| Some(run) != spared));
    }

    /// The nodes of which an accepted proposal would seat a forgotten run, if it can still be chosen.
    pub(crate) fn casualties_in_proposals(&self, topology: &Topology) -> BTreeSet<NodeId> {
        let proposals = self.machines().into_iter().flat_map(|id| match self.node(id) {
            Some(node) => node.accepted_proposals(),
            None => self.node_from_disk(id).as_ref().map_or(Vec::new(), Node::accepted_proposals),
        });
        let open = proposals.filter(|(range, epoch, _)| {
            topology.groups.iter().any(|group| group.range.overlaps(range) && group.epoch <= *epoch)
        });
        let seated = open.flat_map(|(.., runs)| runs);
        seated.filter(|(_, run)| self.runs.forgotten.contains(run)).map(|(node, _)| node).collect()
    }
}
