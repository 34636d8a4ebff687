//! The replicas that are on their way from one node to another.

use torc_protocol::identity::NodeId;
use torc_protocol::report::Purpose;

use crate::Topology;

pub struct Move {
    /// An index into the topology's segments.
    pub segment: usize,
    pub arc: u8,
    /// The member that is being replaced. It may be dead, and then others supply the data.
    pub from: NodeId,
    pub to: NodeId,
    pub purpose: Purpose,
}

impl Topology {
    /// In key order.
    pub fn moves(&self) -> Vec<Move> {
        let copies = self.nodes.iter().flat_map(|node| node.copies.iter().map(|copy| (node.peer.id, copy)));
        let under_way = copies.filter_map(|(to, copy)| {
            let segment = self.segment_at(&copy.start)?;
            let from = self.segments[segment].members.get(usize::from(copy.arc))?.peer.id;
            (from != to).then_some(Move { segment, arc: copy.arc, from, to, purpose: copy.purpose })
        });
        let mut moves = Vec::from_iter(under_way);
        moves.sort_by_key(|it| (it.segment, it.arc));
        moves
    }
}
