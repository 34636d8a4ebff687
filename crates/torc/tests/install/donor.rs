//! A machine that joins a test's ring the way that a donor's would.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::support::fleet::{Fleet, eventually};
use crate::support::free_ports;

pub struct Donor {
    pub invitation: PathBuf,
    pub peer: SocketAddr,
    pub client: SocketAddr,
    process: Option<Child>,
}

impl Donor {
    /// It is invited as `alice`, to the site `north`.
    pub fn invited_to(fleet: &Fleet) -> Self {
        fleet.authority(&format!("invite alice --site north --join {}", fleet[0].peer));
        let port = free_ports(2);
        let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random_range(1..255), 1);
        Self {
            invitation: fleet.folder().join("alice.invitation"),
            peer: (ip, port).into(),
            client: (ip, port + 1).into(),
            process: None,
        }
    }

    /// Flags for `torc join` that keep the node on loopback, and off other tests' ports.
    pub fn addresses(&self) -> [String; 2] {
        [format!("--listen={}", self.peer), format!("--client={}", self.client)]
    }

    pub fn start(&mut self, node: &mut Command) {
        self.process = Some(node.stdin(Stdio::null()).spawn().unwrap());
    }

    pub fn pid(&self) -> u32 {
        self.process.as_ref().expect("the node was started").id()
    }

    /// Has another node leave, so that this one must take over. Gives what `torc status` then says of it.
    pub async fn take_over_data(&mut self, fleet: &mut Fleet) -> Value {
        let client = json!(self.client);
        let process = self.process.as_mut().expect("the node was started");
        let listed = eventually(async || {
            assert_eq!(process.try_wait().unwrap(), None, "the donor's node has ended");
            let status = fleet.status();
            let mut nodes = status["nodes"].as_array().into_iter().flatten();
            nodes.find(|node| node["client"] == client).cloned().ok_or(format!("it is not in {status:#}"))
        })
        .await;
        assert!(fleet[4].stop(Signal::SIGTERM).await.success());
        eventually(async || {
            let status = fleet.status();
            match status["segments"][0]["members"].as_array() {
                Some(members) if members.contains(&client) => Ok(()),
                _ => Err(format!("it holds nothing in {status:#}")),
            }
        })
        .await;
        listed
    }
}

impl Drop for Donor {
    fn drop(&mut self) {
        if let Some(process) = &mut self.process {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

/// Runs a command that must succeed, and gives what it printed.
pub fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
