//! Tries the links that a plan's merges would need, before anything is sealed.
//!
//! A merge waits for every copy that its view names. So one broken link between two signers would stop ranges that serve now.
//! Only the operator can choose which of the two is to be left out.

use std::collections::{BTreeMap, BTreeSet};

use super::plan::EraPlan;
use crate::types::{Instant, NodeId, Peer};
use crate::wire::Response;

#[derive(Debug)]
pub(super) struct Links(BTreeMap<NodeId, End>);

#[derive(Debug)]
struct End {
    peer: Peer,
    unreached: BTreeSet<Peer>,
    answered_at: Option<Instant>,
}

impl Links {
    pub fn of(plan: &EraPlan, signers: impl Iterator<Item = Peer>) -> Self {
        let end = |peer: Peer| (peer.id, End { peer, unreached: BTreeSet::new(), answered_at: None });
        let mut ends = BTreeMap::from_iter(signers.map(end));
        for view in plan.assignments.iter().map(|it| &it.view) {
            let named = view.peers().chain(view.relieved().map(|(_, peer)| peer));
            let named = Vec::from_iter(named.filter(|peer| ends.contains_key(&peer.id)));
            for member in view.peers() {
                let others = named.iter().filter(|peer| peer.id != member.id);
                ends.entry(member.id).and_modify(|end| end.unreached.extend(others));
            }
        }
        Self(ends)
    }

    /// What is left to ask of this node, if it is a signer.
    pub fn unreached_by(&self, node: NodeId) -> Option<Vec<Peer>> {
        Some(self.0.get(&node)?.unreached.iter().copied().collect())
    }

    pub fn note(&mut self, now: Instant, response: &Response) {
        if let Some((end, unreached)) = self.0.get_mut(&response.peer.id).zip(response.unreached.as_ref()) {
            end.unreached.retain(|peer| unreached.contains(peer));
            end.answered_at = Some(now);
        }
    }

    pub fn all_work(&self) -> bool {
        self.0.values().all(|end| end.unreached.is_empty())
    }

    /// Those whose ends have both answered the command lately. A node that has died will show at the sealing.
    pub fn broken(&self, is_recent: impl Fn(Instant) -> bool) -> Vec<[Peer; 2]> {
        let is_alive = |node: NodeId| self.0[&node].answered_at.is_some_and(&is_recent);
        let pairs = self
            .0
            .values()
            .flat_map(|end| end.unreached.iter().map(|&it| [it.min(end.peer), it.max(end.peer)]));
        BTreeSet::from_iter(pairs.filter(|pair| pair.iter().all(|peer| is_alive(peer.id))))
            .into_iter()
            .collect()
    }
}
