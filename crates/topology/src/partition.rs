//! Tells when so much of a ring is silent that the rest of it may be serving out of reach.
//!
//! A real loss of those nodes looks just the same from here, so only a person can say which it is.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};

use torc_protocol::identity::NodeId;

use crate::{ReplicaStatus, Topology};

/// The part of a ring that does not answer.
pub struct Silence {
    nodes: usize,
    answering: usize,
    /// The sites at which no node answers.
    sites: Vec<String>,
}

impl Topology {
    /// Returns something if at least half of the nodes or of the sites are silent, or two whole sites.
    pub fn likely_partition(&self) -> Option<Silence> {
        let answering = Vec::from_iter(self.nodes.iter().map(|node| &*node.location.site));
        Silence::if_wide(&answering, &Vec::from_iter(self.silent_sites().into_values()))
    }

    /// The site of each known node that has not answered.
    pub fn silent_sites(&self) -> BTreeMap<NodeId, &str> {
        let contacts = self.silent.iter().map(|contact| (contact.peer.id, &*contact.location.site));
        let members = self.segments.iter().flat_map(|segment| segment.with(ReplicaStatus::Unreachable));
        let mut silent: BTreeMap<_, _> =
            contacts.chain(members.map(|member| (member.peer.id, &*member.location.site))).collect();
        // Nodes that have been restarted may know of the others only as their witnesses.
        let awaited = self.nodes.iter().flat_map(|node| &node.seats).flat_map(|seat| &seat.awaited_witnesses);
        let witnesses = self.nodes.iter().flat_map(|node| &node.witnesses).chain(awaited);
        silent.extend(witnesses.map(|(peer, location)| (peer.id, &*location.site)));
        // A node that has moved is silent at its old address.
        self.nodes.iter().for_each(|node| _ = silent.remove(&node.peer.id));
        silent
    }
}

impl Silence {
    /// Takes the site of each node.
    pub fn if_wide(answering: &[&str], silent: &[&str]) -> Option<Self> {
        let heard = BTreeSet::from_iter(answering);
        let sites = BTreeSet::from_iter(silent.iter().filter(|site| !heard.contains(site)));
        (silent.len() >= answering.len() || sites.len() >= heard.len().min(2)).then(|| Self {
            nodes: silent.len(),
            answering: answering.len(),
            sites: sites.iter().map(ToString::to_string).collect(),
        })
    }
}

impl Display for Silence {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { nodes, answering, sites } = self;
        write!(f, "This looks like a partition: {nodes} of {} known nodes are silent", nodes + answering)?;
        match &sites[..] {
            [] => {}
            [site] => write!(f, ", among them all at the site {site}")?,
            sites => write!(f, ", among them all at the sites {}", sites.join(" and "))?,
        }
        write!(f, ". They may be running out of reach, and acknowledging writes.")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{node, seat};

    fn silence(answering: &[u16], silent: &[u16]) -> Option<String> {
        let nodes = answering.iter().map(|&number| node(number, [])).collect();
        let silent = silent.iter().map(|&number| node(number, []).as_contact()).collect();
        Topology::of(nodes, silent).likely_partition().map(|silence| silence.to_string())
    }

    #[test]
    fn it_takes_half_of_the_nodes_or_two_sites() {
        assert_eq!(silence(&[1, 2, 4, 5], &[3, 6]), None);
        assert_eq!(silence(&[1, 2, 3], &[1, 4, 5]), None);
        assert!(silence(&[1, 2, 3], &[4, 5, 6]).unwrap().contains("3 of 6 known nodes are silent."));
        assert!(silence(&[1, 4, 7], &[2, 3]).unwrap().contains("all at the sites site-0 and site-2."));
    }

    #[test]
    fn nodes_that_were_restarted_behind_the_cut_still_count_their_witnesses() {
        let others =
            Vec::from_iter([4, 7, 10].map(|number| node(number, [])).map(|it| (it.peer, it.location)));
        let spare = torc_protocol::report::Report { witnesses: others, ..node(1, []) };
        assert!(Topology::of(vec![spare], Vec::new()).likely_partition().is_some());
    }

    #[test]
    fn status_says_so_first_and_does_not_send_the_operator_to_recover() {
        let verdict = Topology::of(vec![node(1, [seat("", "m", 1, [1, 2, 3])])], Vec::new()).verdict();
        assert!(verdict.concerns[0].text.starts_with("This looks like a partition"), "{verdict:?}");
        assert!(verdict.concerns.iter().all(|it| !it.text.contains("torc recover")), "{verdict:?}");
    }
}
