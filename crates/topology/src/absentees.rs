//! The nodes that are not properly in the ring: those that have left it, and those that peers cannot connect to.

use std::collections::{BTreeMap, HashSet};

use torc_protocol::report::UnreachablePeer;

use crate::Topology;

impl Topology {
    /// Peers remember a node for a while after it has left. One that said it was leaving, and that no segment
    /// counts on any more, is not missed.
    pub(crate) fn forget_departed(&mut self) {
        let contacts = self.nodes.iter().flat_map(|node| &node.contacts);
        let mut departed: HashSet<_> =
            contacts.filter(|contact| contact.leaving).map(|contact| contact.peer.id).collect();
        for peer in self.segments.iter().flat_map(|segment| segment.missing()) {
            departed.remove(&peer.id);
        }
        self.silent.retain(|contact| !departed.contains(&contact.peer.id));
    }

    /// The nodes that run, but that peers cannot connect to. A node that could never join is known only from
    /// what the others say. Each reason is one or more whole sentences.
    pub fn unreachable(&self) -> Vec<UnreachablePeer> {
        let mut found = BTreeMap::new();
        let complaints = self.nodes.iter().flat_map(|node| &node.vitals.unreachable_peers);
        for peer in complaints.filter(|peer| peer.copy_failure().is_none()) {
            let reason =
                format!("A peer tried to connect, and {}. The node's own log says more.", peer.reason);
            found.insert(
                (peer.address, peer.location.host.clone()),
                UnreachablePeer { reason, ..peer.clone() },
            );
        }
        // What a node says of itself is the latest word.
        for node in self.nodes_and_gateways() {
            let address = node.peer.address;
            let name = (address, node.location.host.clone());
            match node.vitals.unreachable.clone() {
                Some(reason) => {
                    found.insert(name, UnreachablePeer { address, location: node.location.clone(), reason })
                }
                None => found.remove(&name),
            };
        }
        found.into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use torc_protocol::report::{ContactReport, Report};

    use super::*;
    use crate::fixtures::{node, seat};

    #[test]
    fn a_node_that_was_leaving_is_missed_only_while_a_segment_counts_on_it() {
        let contact = |number, leaving| ContactReport { leaving, ..node(number, []).as_contact() };
        let contacts = vec![contact(3, true), contact(4, true), contact(5, false)];
        let member = |number| node(number, [seat("", "", 1, [1, 2, 3])]);
        let nodes = vec![member(1), Report { contacts, ..member(2) }];
        let topology = Topology::of(nodes, Vec::from([3, 4, 5].map(|number| contact(number, false))));
        assert_eq!(Vec::from_iter(topology.silent.iter().map(|contact| contact.peer.id.0)), [3, 5]);
    }

    #[test]
    fn a_node_that_says_it_is_reachable_again_is_believed() {
        let complaint = |number| {
            let Report { peer, location, .. } = node(number, []);
            UnreachablePeer { address: peer.address, location, reason: "was refused".into() }
        };
        let mut witness = node(1, []);
        witness.vitals.unreachable_peers = vec![complaint(2), complaint(3)];
        let unreachable = Topology::of(vec![witness, node(2, [])], Vec::new()).unreachable();
        assert_eq!(Vec::from_iter(unreachable.iter().map(|peer| &*peer.location.host)), ["host-3"]);
    }
}
