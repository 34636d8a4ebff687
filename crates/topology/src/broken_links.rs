//! The pairs of nodes that reach each other only through a third.

use std::collections::{BTreeMap, BTreeSet};

use torc_protocol::report::Report;

use crate::concern::{NODES_NAMED, name_some};
use crate::segments::MISSED_HEARTBEATS;
use crate::{Concern, Severity, Topology};

impl Topology {
    /// Each pair comes once. A node that restarts or stalls may be reached by a detour for a moment, which does not count.
    pub fn broken_links(&self) -> Vec<[&Report; 2]> {
        let by_id = BTreeMap::from_iter(self.nodes.iter().map(|node| (node.peer.id, node)));
        let mut pairs = BTreeSet::new();
        for node in &self.nodes {
            let lasting =
                node.detours.iter().filter(|(to, secs)| *secs >= MISSED_HEARTBEATS && by_id.contains_key(to));
            pairs.extend(lasting.map(|&(to, _)| [node.peer.id.min(to), node.peer.id.max(to)]));
        }
        pairs.into_iter().map(|pair| pair.map(|id| by_id[&id])).collect()
    }
}

/// One for each pair of sites.
pub(crate) fn concerns(topology: &Topology) -> Vec<Concern> {
    let mut by_sites = BTreeMap::<_, Vec<_>>::new();
    for mut ends in topology.broken_links() {
        ends.sort_by_key(|node| (&node.location.site, &node.location.host));
        let [one, other] = ends.map(|node| &node.location);
        by_sites
            .entry((&one.site, &other.site))
            .or_default()
            .push(format!("{} with {}", one.host, other.host));
    }
    let concern = |((one, other), links)| {
        let place = if one == other {
            format!("within the site {one:?}")
        } else {
            format!("between the sites {one:?} and {other:?}")
        };
        let text = format!(
            "Some links {place} are broken, so their packets go through other nodes, which the ring then needs: {}. \
             Look for a firewall or a missing route.",
            name_some(links, NODES_NAMED)
        );
        Concern { severity: Severity::Notice, text }
    };
    by_sites.into_iter().map(concern).collect()
}

#[cfg(test)]
mod tests {
    use torc_protocol::identity::NodeId;

    use super::*;
    use crate::fixtures::{node, seat, topology};

    fn ring_where_the_first_has(detours: &[(u64, u64)]) -> Topology {
        let mut nodes = [1, 2, 3].map(|number| node(number, [seat("", "", 1, [1, 2, 3])]));
        nodes[0].detours = detours.iter().map(|&(to, secs)| (NodeId(to), secs)).collect();
        topology(nodes)
    }

    #[test]
    fn only_a_lasting_detour_to_a_live_node_is_a_concern() {
        assert_eq!(ring_where_the_first_has(&[(9, 60)]).verdict().severity, Severity::Well);
        assert!(concerns(&ring_where_the_first_has(&[(2, 1)])).is_empty());
        let verdict = ring_where_the_first_has(&[(2, 60)]).verdict();
        assert!(verdict.concerns.iter().any(|it| it.text.contains("host-1 with host-2")), "{verdict:?}");
    }

    #[test]
    fn a_segment_needs_the_member_that_joins_the_others() {
        let ring = ring_where_the_first_has(&[(2, 0)]);
        let is_needed = |id| ring.segments[0].needs(|member| member.peer.id == NodeId(id));
        assert_eq!([1, 2, 3].map(is_needed), [false, false, true]);
    }
}
