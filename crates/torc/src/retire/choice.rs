//! Which nodes the operator means.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use torc_protocol::identity::Peer;
use torc_protocol::report::Report;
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

impl Choice {
    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty() && self.site.is_none()
    }

    /// Those at the site that answer or are counted on. One may have been silent when the others were told.
    pub fn at_site(&self, topology: &Topology) -> Ids {
        let members =
            topology.segments.iter().flat_map(|it| it.members.iter().map(|it| &it.peer).chain(&it.holders));
        let site_of = |id| {
            let report = topology.nodes.iter().find(|node| node.peer.id == id);
            report.map(|node| &node.location).or_else(|| topology.location_of(id)).map(|it| &*it.site)
        };
        let known =
            Ids::from_iter(members.chain(topology.nodes.iter().map(|node| &node.peer)).map(|peer| peer.id));
        known.into_iter().filter(|&id| self.site.is_some() && site_of(id) == self.site.as_deref()).collect()
    }

    pub fn silent_at_site(&self, topology: &Topology) -> Vec<String> {
        let silent = topology.silent.iter().filter(|it| Some(&*it.location.site) == self.site.as_deref());
        silent.map(|it| format!("{:?}", it.location.host)).collect()
    }

    /// A node that is named has to answer anyway. An empty choice stands for all.
    pub fn silent_leavers(&self, topology: &Topology) -> BTreeMap<Peer, String> {
        let contacts = topology.nodes.iter().flat_map(|node| &node.contacts).filter(|it| it.leaving);
        let meant = contacts.filter(|it| self.is_empty() || Some(&*it.location.site) == self.site.as_deref());
        let silent = meant.filter(|it| topology.nodes.iter().all(|node| node.peer.id != it.peer.id));
        silent.map(|it| (it.peer, format!("{:?} on {:?}", it.peer.id, it.location.host))).collect()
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
