//! Names the nodes that answer, and yet send or receive no bulk data. Each node knows only whom it has tried in vain.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use torc_protocol::report::{CopyFailure, Report};

use crate::Topology;
use crate::concern::{Concern, NODES_NAMED, Severity, name_some};

/// By their peer addresses.
#[derive(Debug, Default)]
pub(crate) struct FailedCopies {
    /// Several nodes get nothing from each of these.
    mute: BTreeSet<SocketAddr>,
    /// These get nothing from several sources.
    deaf: BTreeSet<SocketAddr>,
    /// The source and the receiver, where either may be at fault.
    pairs: BTreeSet<(SocketAddr, SocketAddr)>,
    /// These have got nowhere with a seat, for no known reason.
    stalled: BTreeSet<SocketAddr>,
}

impl FailedCopies {
    pub fn of(topology: &Topology) -> Self {
        let answering = BTreeSet::from_iter(topology.nodes.iter().map(|node| node.peer.address));
        let complaints = |kind| {
            let all = topology
                .nodes
                .iter()
                .flat_map(|node| node.vitals.unreachable_peers.iter().map(|peer| (peer, node.peer.address)));
            let current = all
                .filter(|(peer, _)| peer.copy_failure() == Some(kind) && answering.contains(&peer.address));
            BTreeSet::from_iter(current.map(|(peer, witness)| (peer.address, witness)))
        };
        let mut pairs = complaints(CopyFailure::SendsNothing);
        let mute = repeated(pairs.iter().map(|&(source, _)| source));
        pairs.retain(|(source, _)| !mute.contains(source));
        let deaf = repeated(pairs.iter().map(|&(_, receiver)| receiver));
        pairs.retain(|(_, receiver)| !deaf.contains(receiver));
        let mut found = Self { mute, deaf, pairs, stalled: BTreeSet::new() };
        let stalled = complaints(CopyFailure::Stalls).into_iter().map(|(candidate, _)| candidate);
        found.stalled = stalled.filter(|&node| !found.involve(node)).collect();
        found
    }

    pub fn involve(&self, node: SocketAddr) -> bool {
        [&self.mute, &self.deaf, &self.stalled].iter().any(|nodes| nodes.contains(&node))
            || self.pairs.iter().any(|&(_, receiver)| receiver == node)
    }

    /// One failure may be chance, so it is told only while some range `is_short`.
    pub fn concerns(&self, topology: &Topology, is_short: bool) -> Vec<Concern> {
        let describe =
            |node: &Report| (node.peer.address, format!("{} ({})", node.location.host, node.client_address));
        let names = BTreeMap::from_iter(topology.nodes.iter().map(describe));
        let named = |nodes: &BTreeSet<_>| Vec::from_iter(nodes.iter().map(|node| names[node].clone()));
        let pairs = self
            .pairs
            .iter()
            .map(|(source, receiver)| format!("from {} to {}", names[source], names[receiver]));
        let lines = "Look at the firewall and the MTU of the line there.";
        let findings = [
            (true, "No copies arrive from the torc on", named(&self.mute), lines),
            (true, "No copies reach the torc on", named(&self.deaf), lines),
            (is_short, "No copies arrive", pairs.collect(), lines),
            (
                is_short,
                "Seats have been offered in vain to the torc on",
                named(&self.stalled),
                "Its log may say why.",
            ),
        ];
        let told = findings.into_iter().filter(|(is_told, _, nodes, _)| *is_told && !nodes.is_empty());
        let concern = |(_, finding, nodes, advice)| Concern {
            severity: Severity::Notice,
            text: format!(
                "{finding} {}. The ring turns to other nodes where it can. {advice}",
                name_some(nodes, NODES_NAMED)
            ),
        };
        told.map(concern).collect()
    }
}

fn repeated(nodes: impl Iterator<Item = SocketAddr>) -> BTreeSet<SocketAddr> {
    let mut seen = BTreeSet::new();
    nodes.filter(|&node| !seen.insert(node)).collect()
}

#[cfg(test)]
mod tests {
    use torc_protocol::report::UnreachablePeer;

    use super::*;
    use crate::fixtures::{node, seat, topology};

    #[test]
    fn the_node_that_most_failures_have_in_common_is_named() {
        let told = |failures: &[(u16, u16)]| {
            let nodes = [1, 2, 3].map(|at| {
                let mut report = node(at, [seat("", "", 1, [1, 2, 3])]);
                for source in failures.iter().filter(|(_, to)| *to == at).map(|&(from, _)| node(from, [])) {
                    let failure = CopyFailure::SendsNothing;
                    let complaint =
                        UnreachablePeer::for_copies(source.peer.address, source.location, failure);
                    report.vitals.unreachable_peers.push(complaint);
                }
                report
            });
            String::from_iter(topology(nodes).verdict().concerns.into_iter().map(|concern| concern.text))
        };
        let third = format!("the torc on {} (127.0.0.1:3).", node(3, []).location.host);
        assert!(told(&[(3, 1), (3, 2)]).starts_with(&format!("No copies arrive from {third}")));
        assert!(told(&[(1, 3), (2, 3)]).starts_with(&format!("No copies reach {third}")));
        assert_eq!(told(&[(1, 3)]) + &told(&[(4, 1), (4, 2)]), "");
    }
}
