//! Which nodes the operator means.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use torc_protocol::identity::{Location, NodeId, Peer};
use torc_protocol::report::{ContactReport, Report};
use torc_topology::Topology;

use super::Ids;

#[derive(clap::Args)]
pub struct Choice {
    /// Nodes as `torc status` shows them, each by its id, its host or an address. A host stands for all its nodes
    #[arg(value_name = "NODE")]
    nodes: Vec<String>,
    /// All the nodes of this site
    #[arg(long, value_name = "NAME")]
    site: Option<String>,
}

pub struct Silent {
    pub peer: Peer,
    pub name: String,
    /// It may have taken an order even if no peer has heard of that.
    pub is_known_to_leave: bool,
}

impl Choice {
    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty() && self.site.is_none()
    }

    /// Whether it stands for all the nodes there.
    fn covers(&self, location: &Location) -> bool {
        Some(&*location.site) == self.site.as_deref()
            || self.nodes.iter().any(|name| *location.host == **name)
    }

    /// Those at the site or on the hosts that answer or are counted on. One may have been silent when the others were told.
    pub fn covered(&self, topology: &Topology) -> Ids {
        let members =
            topology.segments.iter().flat_map(|it| it.members.iter().map(|it| &it.peer).chain(&it.holders));
        let location_of = |id| {
            let report = topology.nodes.iter().find(|node| node.peer.id == id);
            report.map(|node| &node.location).or_else(|| topology.location_of(id))
        };
        let known =
            Ids::from_iter(members.chain(topology.nodes.iter().map(|node| &node.peer)).map(|peer| peer.id));
        known.into_iter().filter(|&id| location_of(id).is_some_and(|it| self.covers(it))).collect()
    }

    /// Those that it covers, or whose ids are `chosen`, and that do not answer. An empty choice stands for all.
    pub fn silent(&self, topology: &Topology, chosen: &Ids) -> BTreeMap<NodeId, Silent> {
        let leavers = || topology.nodes.iter().flat_map(|node| &node.contacts).filter(|it| it.leaving);
        let is_meant = |it: &&ContactReport| {
            self.is_empty() || self.covers(&it.location) || chosen.contains(&it.peer.id)
        };
        let is_silent = |it: &&ContactReport| topology.nodes.iter().all(|node| node.peer.id != it.peer.id);
        // Whoever knows of a leave comes last, and so counts.
        let known = topology.silent.iter().chain(leavers()).filter(is_meant).filter(is_silent);
        let silent = |it: &ContactReport| Silent {
            peer: it.peer,
            name: format!("{:?} on {:?}", it.peer.id, it.location.host),
            is_known_to_leave: it.leaving,
        };
        known.map(|it| (it.peer.id, silent(it))).collect()
    }

    pub fn among(&self, topology: &Topology) -> Result<Ids> {
        let mut chosen = Ids::new();
        for name in &self.nodes {
            let found = Vec::from_iter(topology.nodes.iter().filter(|node| is_called(node, name)));
            ensure!(
                !found.is_empty() || !topology.gateways.iter().any(|gateway| is_called(gateway, name)),
                "{name:?} is a gateway, which holds no data; just stop it"
            );
            ensure!(
                !found.is_empty(),
                "no node that answers is called {name:?}; `torc status` lists them, and the ring replaces a dead one by itself"
            );
            // Nodes behind different routers may have the same private address.
            ensure!(
                found.len() == 1 || found.iter().all(|node| *node.location.host == **name),
                "several nodes are called {name:?}; name each by its id or its peer address"
            );
            chosen.extend(found.iter().map(|node| node.peer.id));
        }
        if let Some(site) = &self.site {
            let found = Vec::from_iter(topology.nodes.iter().filter(|node| *node.location.site == **site));
            ensure!(
                !found.is_empty(),
                "no node that answers is at the site {site:?}; `torc status` lists the sites"
            );
            chosen.extend(found.iter().map(|node| node.peer.id));
        }
        Ok(chosen)
    }
}

fn is_called(node: &Report, name: &str) -> bool {
    *node.location.host == *name
        || [format!("{:?}", node.peer.id), format!("{:016x}", node.peer.id.0)].iter().any(|id| id == name)
        || [node.client_address, node.peer.address].iter().any(|address| address.to_string() == name)
}

pub fn name_of(node: &Report) -> String {
    format!("{:?} on {:?} ({})", node.peer.id, node.location.host, node.client_address)
}
