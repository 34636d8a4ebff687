//! The runs whose last state no disk is sure to have. The simulator keeps this account itself, and asks no node.

use std::collections::BTreeMap;
use std::rc::Rc;

use torc_protocol::identity::NodeId;
use torc_protocol::keys::{Key, KeyRange};

use super::{MachineId, World};

#[derive(Default)]
pub(super) struct Runs {
    /// The incarnations of each node, on whichever copy of its disk.
    started: BTreeMap<NodeId, Vec<u64>>,
    /// Each with the views of the moment at which it was forgotten.
    forgotten: BTreeMap<u64, Rc<[SeatedRuns]>>,
}

/// One member's view of one range.
type SeatedRuns = (KeyRange, Vec<u64>);

impl Runs {
    pub fn note_start(&mut self, node: NodeId, run: u64) {
        self.started.entry(node).or_default().push(run);
    }
}

impl World {
    /// The machine's disk is about to be rolled back or to go. Only a twin that is running keeps its run.
    pub(super) fn forget_runs_on(&mut self, id: MachineId) {
        let spared = self.twin_of(id).and_then(|twin| self.node(twin)).map(|twin| twin.incarnation());
        let others =
            self.running().into_iter().filter(|&other| other != id).filter_map(|other| self.node(other));
        let views = Rc::from_iter(others.flat_map(|node| {
            node.report()
                .seats
                .into_iter()
                .map(|seat| (seat.range.clone(), node.seated_runs(&seat.range.start)))
        }));
        let runs = self.node_on(id).and_then(|node| self.runs.started.get(&node)).into_iter().flatten();
        for &run in runs.filter(|&&run| Some(run) != spared) {
            self.runs.forgotten.entry(run).or_insert_with(|| views.clone());
        }
    }

    /// Whether the node's disk, or a copy of it, has been destroyed or rolled back since that run ended.
    pub(crate) fn is_forgotten(&self, run: u64) -> bool {
        self.runs.forgotten.contains_key(&run)
    }

    /// Whether the run was forgotten before the running members for `key` all knew it to be seated.
    pub(crate) fn is_seated_late(&self, run: u64, key: &Key) -> bool {
        self.runs.forgotten.get(&run).is_some_and(|views| {
            let mut views = views.iter().filter(|(range, _)| range.contains(key)).peekable();
            views.peek().is_none() || views.any(|(_, seated)| !seated.contains(&run))
        })
    }
}
