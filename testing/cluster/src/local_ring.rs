//! A ring as `torc up` runs it, for tests that need one to talk to and do nothing to its nodes.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;

use crate::{Server, child_command, free_ports};

pub struct LocalRing {
    /// The client address of every node.
    pub endpoints: Vec<SocketAddr>,
    pub server: Server,
}

impl LocalRing {
    /// Returns once the ring serves.
    pub fn start(torc: &Path, nodes: u16) -> Result<Self> {
        let mut up = child_command(&[], torc);
        up.args(["up", "--data=ring", &format!("--nodes={nodes}")]);
        let mut server = Server::spawn(up.arg(format!("--base-port={}", free_ports(4 * nodes))))?;
        let listing = server.folder().join("ring/endpoints");
        let endpoints = server.wait_for(|| {
            let text = fs::read_to_string(&listing).ok()?;
            let endpoints: Vec<_> = text.lines().map_while(|line| line.parse().ok()).collect();
            (endpoints.len() == usize::from(nodes)).then_some(endpoints)
        })?;
        Ok(Self { endpoints, server })
    }
}
