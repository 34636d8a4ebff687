//! The way that a Chord# lookup takes, retraced along the pointers that the nodes reported.

use std::collections::HashMap;
use std::iter;

use torc_protocol::identity::NodeId;
use torc_protocol::keys::Key;
use torc_protocol::report::Report;

use crate::Topology;

impl Topology {
    /// The nodes from the entrance to the one whose stretch has `key` on `arc`, both included. Each passes
    /// the lookup to the furthest live node that it points to and that does not lie beyond the key.
    pub fn route(&self, arc: u8, key: &Key) -> Vec<NodeId> {
        let nodes: HashMap<_, _> = self.nodes_and_gateways().map(|node| (node.peer.id, node)).collect();
        let target = (arc, key.clone());
        let goal = (Some(&target), NodeId(u64::MAX));
        let next_hop = |here: &&Report| {
            let clockwise = |to| (to <= here.place(), to);
            let known = here.pointers.iter().chain(&here.successors).filter_map(|id| nodes.get(id).copied());
            known
                .filter(|node| clockwise(node.place()) <= clockwise(goal))
                .max_by_key(|node| clockwise(node.place()))
        };
        iter::successors(nodes.get(&self.entrance).copied(), next_hop).map(|node| node.peer.id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{node, topology};

    /// Node `n` of 30 begins at the key `n % 10` of arc `n / 10`.
    fn route(dead: Option<u16>, origin: u64, arc: u8, key: &'static str) -> Vec<u64> {
        let placed = |number: u16| Report {
            position: Some(((number / 10) as u8, (number % 10).to_string().into())),
            pointers: [1, 2, 4, 8, 16].map(|ahead| NodeId((u64::from(number) + ahead) % 30)).into(),
            ..node(number, [])
        };
        let ring = topology(Vec::from_iter((0..30).filter(|&number| Some(number) != dead).map(placed)));
        Topology { entrance: NodeId(origin), ..ring }.route(arc, &key.into()).iter().map(|id| id.0).collect()
    }

    #[test]
    fn halves_the_way_at_each_hop_and_goes_round_the_dead() {
        assert_eq!(route(None, 0, 2, "3x"), [0, 16, 20, 22, 23]);
        assert_eq!(route(Some(16), 0, 2, "3x"), [0, 8, 12, 20, 22, 23]);
        assert_eq!(route(None, 28, 0, "1"), [28, 0, 1]);
        assert_eq!(route(None, 5, 0, "5"), [5]);
    }
}
