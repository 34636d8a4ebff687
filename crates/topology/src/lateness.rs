//! Whether many reads are late, and which node or link most of them have in common.

use std::collections::BTreeMap;

use torc_protocol::report::{LateReads, Report};

use crate::{Concern, Severity, Topology};

const TOLERABLE_SHARE: f64 = 0.01;
/// One stall makes so many late.
const FEWEST: u64 = 100;

fn late_at(node: &Report) -> u64 {
    node.vitals.late_reads.by_cause.iter().map(|(_, count)| count).sum()
}

/// The one with the highest sum.
fn commonest<T: Ord>(counts: impl Iterator<Item = (T, u64)>) -> Option<(T, u64)> {
    let mut sums = BTreeMap::new();
    counts.for_each(|(thing, count)| *sums.entry(thing).or_default() += count);
    sums.into_iter().max_by_key(|&(_, sum)| sum)
}

impl Topology {
    pub(crate) fn late_reads(&self) -> Option<Concern> {
        let counts = || self.nodes_and_gateways().map(|node| &node.vitals.late_reads);
        let reads: u64 = counts().map(|it| it.reads).sum();
        let late: u64 = self.nodes_and_gateways().map(late_at).sum();
        let share = late as f64 / reads as f64;
        if late < FEWEST || share <= TOLERABLE_SHARE {
            return None;
        }
        let (cause, _) =
            commonest(counts().flat_map(|it| &it.by_cause).map(|(cause, count)| (cause, *count)))?;
        let text = format!(
            "{:.0}% of the latest reads of one key have taken over {:?}, most often by {cause}. {}",
            100.0 * share,
            LateReads::AFTER,
            self.culprit(late, reads)
                .unwrap_or_else(|| "No one node or link accounts for most of them.".into())
        );
        Some(Concern { severity: Severity::Notice, text })
    }

    fn culprit(&self, late: u64, reads: u64) -> Option<String> {
        let name = |node: &Report| format!("{} ({})", node.location.host, node.peer.address);
        let by_id = BTreeMap::from_iter(self.nodes.iter().map(|node| (node.peer.id, node)));
        let waits = || {
            self.nodes_and_gateways().flat_map(|via| {
                let by_peer = via.vitals.late_reads.by_peer.iter();
                by_peer
                    .filter_map(|(peer, count)| Some((*by_id.get(peer)?, *count)))
                    .map(move |wait| (via, wait))
            })
        };
        if let Some((peer, count)) = commonest(waits().map(|(_, (peer, count))| (peer.peer.id, count)))
            && 2 * count > late
        {
            return Some(format!("Most of them waited for {}.", name(by_id[&peer])));
        }
        let via = self.nodes_and_gateways().max_by_key(|node| late_at(node))?;
        if 2 * late_at(via) > late && 2 * via.vitals.late_reads.reads <= reads {
            return Some(format!("Most of them came through {}.", name(via)));
        }
        let links = waits().map(|(via, (peer, count))| {
            let (one, other) = (&via.location.site, &peer.location.site);
            ((one.min(other), one.max(other)), count)
        });
        let ((one, other), count) = commonest(links)?;
        (one != other && 3 * count > 2 * late)
            .then(|| format!("Most of them waited between the sites {one:?} and {other:?}."))
    }
}

#[cfg(test)]
mod tests {
    use torc_protocol::identity::NodeId;

    use super::*;
    use crate::fixtures::{node, topology};

    /// Six nodes have 1,000 reads each. A wait is a coordinator, the peer that it waited for, and how often.
    fn said_of(waits: &[(u16, u64, u64)]) -> String {
        let nodes = [1, 2, 3, 4, 5, 6].map(|number| {
            let own = waits.iter().filter(|(via, ..)| *via == number);
            let by_peer = Vec::from_iter(own.map(|&(_, peer, count)| (NodeId(peer), count)));
            let by_cause = [("read/peer_silent".into(), by_peer.iter().map(|(_, count)| count).sum())].into();
            let mut node = node(number, []);
            node.vitals.late_reads = LateReads { reads: 1000, by_cause, by_peer };
            node
        });
        topology(nodes).late_reads().map(|concern| concern.text).unwrap_or_default()
    }

    #[test]
    fn names_the_replica_the_coordinator_or_the_link_that_most_late_reads_share() {
        assert_eq!(said_of(&[(1, 2, 50)]), "");
        for (waits, words) in [
            (&[(1, 2, 150), (3, 2, 150)][..], "5% of the latest reads of one key have taken over 100ms"),
            (&[(1, 2, 150), (3, 2, 150)], "by read/peer_silent. Most of them waited for host-2"),
            (&[(1, 2, 100), (1, 3, 100), (1, 4, 100)], "came through host-1"),
            (&[(1, 2, 100), (4, 5, 100), (2, 4, 100)], r#"between the sites "site-1" and "site-2""#),
            (&[(1, 2, 100), (2, 3, 100), (3, 1, 100)], "No one node or link"),
        ] {
            assert!(said_of(waits).contains(words), "{}", said_of(waits));
        }
    }
}
