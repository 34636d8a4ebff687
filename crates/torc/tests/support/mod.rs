//! Real processes for tests to talk to. Each has its own folder and ports, and ends when it is dropped.

pub mod client;
pub mod fleet;
pub mod receipts;

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, Mutex};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

/// Only a process that hangs takes this long.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// A local ring, as `torc up` runs it.
pub struct Ring {
    /// The client address of every node.
    pub endpoints: Vec<SocketAddr>,
    _server: Server,
}

impl Ring {
    /// Returns once the ring serves.
    pub fn start(nodes: u16) -> Self {
        let mut server = Server::spawn(
            torc()
                .args(["up", "--nodes", &nodes.to_string(), "--data", "ring"])
                .args(["--base-port", &free_ports(4 * nodes).to_string()]),
        );
        let listing = server.folder.path().join("ring/endpoints");
        let endpoints = server.wait_for(|| {
            let text = fs::read_to_string(&listing).ok()?;
            let endpoints: Vec<_> = text.lines().map_while(|line| line.parse().ok()).collect();
            (endpoints.len() == usize::from(nodes)).then_some(endpoints)
        });
        Self { endpoints, _server: server }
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
            Command::new("etcd")
                .args(["--listen-client-urls", &also_at.map_or(url.clone(), |also| format!("{url},{also}"))])
                .args(["--advertise-client-urls", &url])
                .args(options)
                .args(["--listen-peer-urls", &format!("http://127.0.0.1:{}", port + 1)]),
        );
        server.wait_for(|| {
            let health =
                etcdctl(endpoint).args(["endpoint", "health"]).output().expect("etcdctl is installed");
            health.status.success().then_some(())
        });
        Self { endpoint, _server: server }
    }
}

pub fn torc() -> Command {
    Command::new(env!("CARGO_BIN_EXE_torc"))
}

/// Runs in a mount namespace of its own, where the file `hosts` says what host names mean.
pub fn torc_with_hosts(hosts: &Path) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", r#"mount --bind "$0" /etc/hosts && exec "$@""#]);
    command.arg(hosts).arg(torc().get_program());
    command
}

pub fn etcdctl(endpoint: SocketAddr) -> Command {
    let mut command = Command::new("etcdctl");
    command.env("ETCDCTL_API", "3").args(["--endpoints", &endpoint.to_string(), "--command-timeout", "30s"]);
    command
}

/// A process that runs in a temporary folder. What it printed is shown if the test fails.
struct Server {
    process: Child,
    folder: TempDir,
}

impl Server {
    fn spawn(command: &mut Command) -> Self {
        let folder = TempDir::new().unwrap();
        let log = fs::File::create(folder.path().join("log")).unwrap();
        command.current_dir(&folder).stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
        let process = command.spawn().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
        Self { process, folder }
    }

    fn wait_for<T>(&mut self, mut ready: impl FnMut() -> Option<T>) -> T {
        let started = Instant::now();
        loop {
            if let Some(result) = ready() {
                return result;
            }
            assert_eq!(self.process.try_wait().unwrap(), None, "the server exited before it served");
            assert!(started.elapsed() < TIMEOUT, "the server did not come up");
            sleep(Duration::from_millis(50));
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Ok(None) = self.process.try_wait() {
            // Not `Child::kill`: `torc up` has to stop its own children.
            let _ = kill(Pid::from_raw(self.process.id() as i32), Signal::SIGTERM);
            let _ = self.process.wait();
        }
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.folder.path().join("log")).unwrap_or_default());
        }
    }
}

/// The first of `count` free ports in a row, below those that the kernel gives to outgoing connections.
///
/// They are bound only later, so they are handed out in turn. Random ones were now and then given to two tests at once.
pub fn free_ports(count: u16) -> u16 {
    const PORTS: Range<u16> = 10_000..32_000;
    static NEXT: LazyLock<Mutex<u16>> = LazyLock::new(|| Mutex::new(rand::random_range(PORTS)));
    let take = || {
        let mut next = NEXT.lock().unwrap();
        let first = if *next + count <= PORTS.end { *next } else { PORTS.start };
        *next = first + count;
        first
    };
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    std::iter::repeat_with(take)
        .take(1000)
        .find(|&first| (first..first + count).all(is_free))
        .expect("some loopback ports are free")
}
