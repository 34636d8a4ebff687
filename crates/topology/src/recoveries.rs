//! What there is to say before, during and after a `torc recover`.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use torc_protocol::report::{ContactReport, Report};

use crate::concern::{Concern, NODES_NAMED, Severity, name_some};
use crate::{Segment, Topology};

/// That of a contact which can be asked only through its peer port.
pub const UNKNOWN_CLIENT_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

/// A node that has restarted under a seal makes no contacts, and one that has just begun an era has few. So its fellow members and its witnesses stand in for them.
pub(crate) fn named_on_disk(node: &Report) -> impl Iterator<Item = ContactReport> {
    let named = node.seats.iter().flat_map(|seat| &seat.members).chain(&node.witnesses);
    named.filter(|_| node.era.seal.is_some() && node.contacts.is_empty() || node.era.unmerged > 0).map(
        |(peer, location)| ContactReport {
            peer: *peer,
            client_address: UNKNOWN_CLIENT_ADDRESS,
            location: location.clone(),
            ..node.as_contact()
        },
    )
}

/// Takes out the nodes of other eras than the first node's, whose views say nothing about its ring.
///
/// While a recovery is under way, some of its signers are in the era that it begins, and the rest have its seal.
pub(crate) fn split_off_other_eras(nodes: &mut Vec<Report>) -> Vec<Report> {
    let eras_of = |node: &Report| [Some(node.era.era), node.era.seal].into_iter().flatten();
    let ours = Vec::from_iter(eras_of(&nodes[0]));
    nodes.extract_if(.., |node| !eras_of(node).any(|era| ours.contains(&era))).collect()
}

impl Topology {
    /// Whether a recovery has paused some nodes, and has not brought all the segments back yet.
    pub fn is_recovering(&self) -> bool {
        let has_to_merge = |segment: &Segment| {
            let is_member = |node: &&Report| segment.members.iter().any(|it| it.peer.id == node.peer.id);
            !segment.serves() && self.nodes.iter().filter(is_member).any(|node| node.era.unmerged > 0)
        };
        self.nodes.iter().any(|node| node.era.seal.is_some()) || self.segments.iter().any(has_to_merge)
    }

    /// Whether nodes of the entrance's era have heard of a later one, and have been started again out of its reach.
    pub fn is_out(&self) -> bool {
        let entrance = self.nodes.iter().find(|node| node.peer.id == self.entrance);
        self.nodes.iter().any(|node| node.era.is_out && entrance.is_some_and(|it| it.era.era == node.era.era))
    }

    /// A node of a later era than the entrance's, if the entrance has missed a recovery.
    pub fn later_era(&self) -> Option<&Report> {
        let entrance = self.nodes.iter().find(|node| node.peer.id == self.entrance)?;
        self.of_other_eras.iter().find(|node| entrance.era.seal.is_none() && node.era.era > entrance.era.era)
    }

    /// Whether some segments wait only because their members have rebooted, and cannot vouch for their own disks.
    pub(crate) fn can_recover_without_loss(&self) -> bool {
        let stuck = || self.segments.iter().filter(|segment| !segment.serves());
        stuck().any(|segment| !segment.may_soon_serve())
            && stuck().all(|it| it.has_majority_of_disks() && !it.is_outdated && !it.is_refuted)
            && self.uncovered.is_empty()
            && self.disputed().is_empty()
            && self.likely_partition().is_none()
    }

    /// Whether the majority of some waiting segment's disks includes a copied folder. A group may be moved as a whole.
    pub(crate) fn rests_on_copied_folders(&self) -> bool {
        self.segments.iter().filter(|segment| !segment.serves()).any(|segment| {
            let originals = segment.members.iter().filter(|it| !it.is_copied);
            let present = originals.clone().filter(|it| it.status.has_caught_up() || it.is_vacated);
            present.count() < segment.majority() && originals.count() > 0
        })
    }

    /// The command, as it would be typed where this picture was taken.
    pub(crate) fn recover_command(&self) -> String {
        let endpoint = self.client_port_of(self.entrance).expect("the entrance has answered");
        format!("torc recover --endpoint {endpoint}")
    }
}

pub(crate) fn under_way(topology: &Topology) -> Option<String> {
    if topology.is_out() {
        return Some(format!(
            "A recovery has gone on without these nodes, so they serve no more. Empty their folders. But if it was a \
             mistake, stop every node that it has recovered, and run `{} --not-a-partition`.",
            topology.recover_command()
        ));
    }
    topology.is_recovering().then(|| {
        format!(
            "A recovery has paused the ring, and has not finished. If its command has ended, the nodes mostly finish \
             it or call it off within a minute. Otherwise run `{}` again, with the same flags.",
            topology.recover_command()
        )
    })
}

pub(crate) fn other_eras(topology: &Topology) -> Option<Concern> {
    if let Some(Report { location, client_address, .. }) = topology.later_era() {
        let text = format!(
            "A recovery has gone on without this node, which stops when it hears of that. Send no clients here, and \
             ask {} ({client_address}) for the ring's status.",
            location.host
        );
        return Some(Concern { severity: Severity::NeedsPerson, text });
    }
    let names =
        topology.of_other_eras.iter().map(|it| format!("{} ({})", it.location.host, it.client_address));
    let names = Vec::from_iter(names.collect::<BTreeSet<_>>());
    (!names.is_empty()).then(|| Concern {
        severity: Severity::Notice,
        text: format!(
            "The torc on {} was left out by a recovery, and has not heard of that yet. Send no clients there.",
            name_some(names, NODES_NAMED)
        ),
    })
}
