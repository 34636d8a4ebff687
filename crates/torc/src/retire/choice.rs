//! Which nodes the operator means.

use anyhow::{Result, ensure};
use torc_protocol::report::Report;
use torc_topology::Topology;

use super::Ids;

#[derive(clap::Args)]
pub struct Choice {
    /// Nodes as `torc status` shows them, each by its id, its host or an address. A host stands for all its nodes
    #[arg(value_name = "NODE")]
    nodes: Vec<String>,
    /// All the nodes of this site that answer
    #[arg(long, value_name = "NAME")]
    site: Option<String>,
}

impl Choice {
    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty() && self.site.is_none()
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
