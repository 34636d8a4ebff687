//! Real processes for tests to talk to. Each has its own folder and ports, and ends when it is dropped.

pub mod client;
pub mod cuts;
pub mod fleet;
pub mod gateway;
pub mod receipts;

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Deref;
use std::path::Path;
use std::process::Command;

use torc_cluster::{LocalRing, Server, admin_tool, child_command};
pub use torc_cluster::{TIMEOUT, free_ports};

pub const TORC: &str = env!("CARGO_BIN_EXE_torc");

/// A local ring, as `torc up` runs it.
pub struct Ring(LocalRing);

impl Ring {
    /// Returns once the ring serves.
    pub fn start(nodes: u16) -> Self {
        Self(LocalRing::start(Path::new(TORC), nodes).unwrap())
    }
}

impl Deref for Ring {
    type Target = LocalRing;

    fn deref(&self) -> &LocalRing {
        &self.0
    }
}

/// A single etcd, to compare with.
pub struct Etcd {
    pub endpoint: SocketAddr,
    _server: Server,
}

impl Etcd {
    /// Returns once it serves.
    pub fn start() -> Self {
        Self::start_with(None, &[])
    }

    /// It also serves a second client URL, if given one.
    pub fn start_with(also_at: Option<&str>, options: &[&str]) -> Self {
        let port = free_ports(2);
        let endpoint = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let url = format!("http://{endpoint}");
        let mut server = Server::spawn(
            child_command(&[], "etcd")
                .args(["--listen-client-urls", &also_at.map_or(url.clone(), |also| format!("{url},{also}"))])
                .args(["--advertise-client-urls", &url])
                .args(options)
                .args(["--listen-peer-urls", &format!("http://127.0.0.1:{}", port + 1)]),
        )
        .unwrap();
        server
            .wait_for(|| {
                let health =
                    etcdctl(endpoint).args(["endpoint", "health"]).output().expect("etcdctl is installed");
                health.status.success().then_some(())
            })
            .unwrap();
        Self { endpoint, _server: server }
    }
}

/// All that it has printed, as an error if it has failed.
pub fn said_by(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    if output.status.success() { Ok(said) } else { Err(said) }
}

/// Gives the test's own network an address that is not one of loopback.
pub fn add_address(address: Ipv4Addr) {
    said_by(admin_tool("ip").args(["address", "add", &format!("{address}/32"), "dev", "lo"])).unwrap();
}

pub fn torc() -> Command {
    Command::new(TORC)
}

/// Runs in a mount namespace of its own, where the file `hosts` says what host names mean.
pub fn torc_with_hosts(hosts: &Path) -> Command {
    child_command(&with_hosts(hosts), TORC)
}

fn with_hosts(hosts: &Path) -> Vec<String> {
    let script = r#"mount --bind "$0" /etc/hosts && exec "$@""#;
    ["unshare", "--map-root-user", "--mount", "sh", "-c", script, hosts.to_str().unwrap()]
        .map(String::from)
        .into()
}

pub fn etcdctl(endpoint: impl ToString) -> Command {
    let mut command = Command::new("etcdctl");
    command.env("ETCDCTL_API", "3").args(["--endpoints", &endpoint.to_string(), "--command-timeout", "30s"]);
    command
}
