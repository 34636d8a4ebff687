//! Real processes on a donor's network: behind forwarded ports, under names that move, and on their way out.

mod bridges;
mod endpoints;
mod forwarded;
pub mod forwarder;
mod leaving;
mod names;
mod two_rings;

use std::net::SocketAddr;
use std::process::Command;

use crate::support::fleet::{Fleet, eventually};
use serde_json::Value;

/// Whether the command succeeded, and all that it printed.
fn run(command: &mut Command) -> (bool, String) {
    let output = command.output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// The status code and the body of `/health`.
async fn health(client: SocketAddr) -> Result<(u16, String), String> {
    let response =
        reqwest::get(format!("http://{client}/health")).await.map_err(|error| error.to_string())?;
    Ok((response.status().as_u16(), response.text().await.map_err(|error| error.to_string())?))
}

/// Waits until status lists a node at this peer address, and gives its entry.
async fn await_node_at(fleet: &Fleet, peer: SocketAddr) -> Value {
    eventually(async || {
        let status = fleet.status();
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        let node = nodes.find(|node| node["peer"] == peer.to_string());
        node.cloned().ok_or(format!("no node is at {peer}: {status:#}"))
    })
    .await
}
