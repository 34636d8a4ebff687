//! A gateway to a fleet with TLS, set up by `torc join` as the manual has it.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use nix::sys::signal::Signal;
use torc_cluster::{Process, child_command};

use super::fleet::{Fleet, eventually};
use super::{TORC, free_ports, said_by, torc};

pub struct Gateway {
    /// It listens at this port on all addresses.
    pub client: SocketAddr,
    /// Where its settings are.
    pub folder: PathBuf,
    process: Process,
}

impl Gateway {
    /// Its plain clients may read and write all keys.
    pub async fn for_plain_clients(fleet: &Fleet) -> Self {
        fleet.authority("certify app --role read-write");
        Self::join(fleet, "web", "--plain-cert app.crt --plain-key app.key").await
    }

    /// `flags` are for `torc join`, which runs in the fleet's folder. Returns once the gateway serves.
    pub async fn join(fleet: &Fleet, name: &str, flags: &str) -> Self {
        let seeds = Vec::from_iter(fleet.running().map(|node| node.peer.to_string())).join(",");
        fleet.authority(&format!("invite {name} --site default --join {seeds}"));
        let port = free_ports(2);
        let line = format!(
            "join {name}.invitation --gateway --dir {name} --client 0.0.0.0:{port} --listen 0.0.0.0:{} {flags}",
            port + 1
        );
        said_by(torc().current_dir(fleet.folder()).args(line.split_whitespace())).unwrap();
        let folder = fleet.folder().join(name);
        let gateway = Self { client: (Ipv4Addr::LOCALHOST, port).into(), process: spawn(&folder), folder };
        gateway.await_health().await;
        gateway
    }

    /// `kill -9`, and a new start.
    pub async fn restart(&mut self) {
        self.process.end(Signal::SIGKILL).unwrap();
        self.process = spawn(&self.folder);
        self.await_health().await;
    }

    async fn await_health(&self) {
        let invitation = Some(self.folder.join("gateway.invitation"));
        let connector = torc_tls::Flags { cert: invitation, ..Default::default() }.connector().unwrap();
        eventually(async || {
            connector.get(self.client, "/readyz").await.map_err(|error| format!("{error:#}"))
        })
        .await;
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.folder.join("log")).unwrap_or_default()
    }

    pub async fn await_log(&self, text: &str) {
        eventually(async || self.log().contains(text).then_some(()).ok_or(format!("it never said {text:?}")))
            .await
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("the gateway:\n{}", self.log());
        }
    }
}

fn spawn(folder: &Path) -> Process {
    let mut command = child_command(&[], TORC);
    command.args(["gateway", "--config"]).arg(folder.join("gateway.toml"));
    Process::spawn(&mut command, &folder.join("log")).unwrap()
}
