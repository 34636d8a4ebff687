//! A ring whose nodes the test starts, stops and damages one by one.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::{Deref, DerefMut, Index, IndexMut, Range};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;
use torc_protocol::store::{Change, Store, Table};
use torc_storage::{DiskStore, Folder};

use super::{TIMEOUT, TORC, free_ports, torc, with_hosts};

const REPLICAS: usize = 5;
/// Several of the ticks at which nodes split segments and offer seats.
const REST: Duration = Duration::from_secs(2);

/// Tries until it succeeds. The last error tells why a test gave up.
pub async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Result<T, String>) -> T {
    let started = Instant::now();
    loop {
        match attempt().await {
            Ok(result) => return result,
            Err(obstacle) => assert!(started.elapsed() < TIMEOUT, "gave up: {obstacle}"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

pub fn fresh_loopback_ip() -> Ipv4Addr {
    let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
    Ipv4Addr::new(127, a, b, c)
}

pub struct Fleet {
    pub nodes: Vec<Node>,
    /// Given to every node.
    options: Vec<String>,
    /// Dropped after `nodes`.
    folder: TempDir,
}

impl Fleet {
    /// Returns once the ring is whole.
    pub async fn found(nodes: usize) -> Self {
        Self::found_with(nodes, &[]).await
    }

    pub async fn found_with(nodes: usize, options: &[&str]) -> Self {
        Self::without_nodes(options).grow_to(nodes).await
    }

    pub fn without_nodes(options: &[&str]) -> Self {
        let options = options.iter().map(ToString::to_string).collect();
        Self { nodes: Vec::new(), options, folder: TempDir::new().unwrap() }
    }

    /// The nodes are invited as `node0`, `node1` ... and join with nothing but that file.
    pub async fn found_with_tls(nodes: usize) -> Self {
        Self::found_with_tls_and(nodes, &[]).await
    }

    pub async fn found_with_tls_and(nodes: usize, options: &[&str]) -> Self {
        let fleet = Self::without_nodes(options);
        fleet.authority("create");
        fleet.grow_to(nodes).await
    }

    async fn grow_to(mut self, nodes: usize) -> Self {
        (0..nodes).for_each(|_| self.add());
        self.await_whole().await;
        self
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// Runs `torc authority` in the fleet's folder, and gives what it printed.
    pub fn authority(&self, line: &str) -> String {
        let output =
            torc().current_dir(self.folder()).arg("authority").args(line.split(' ')).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn has_tls(&self) -> bool {
        self.folder().join("torc-authority").exists()
    }

    /// Starts a node with an empty disk. The first one founds the ring.
    pub fn add(&mut self) {
        let number = self.prepare();
        self.start(number);
    }

    pub fn add_at_site(&mut self, site: usize) {
        let number = self.prepare();
        self[number].machine.site = site;
        self.start(number);
    }

    /// Adds a node with an empty disk without starting it, and gives its number.
    pub fn prepare(&mut self) -> usize {
        let number = self.nodes.len();
        let mut machine = torc_cluster::Node::new(number.try_into().unwrap(), 0, self.folder());
        // A test may have several fleets.
        let (ip, port) = (fresh_loopback_ip(), free_ports(2));
        (machine.peer, machine.client) = ((ip, port).into(), (ip, port + 1).into());
        self.nodes.push(Node {
            number,
            data: machine.disk.clone(),
            invitation: machine.disk.with_extension("invitation"),
            preload: None,
            hosts: None,
            advertised_client: None,
            machine,
        });
        if self.has_tls() {
            let seed = self.running().next().unwrap_or(&self[0]).peer;
            self.authority(&format!("invite node{number} --site default --join {seed}"));
        }
        number
    }

    pub fn start(&mut self, number: usize) {
        self.start_with(number, &[]);
    }

    pub fn start_after_power_cut(&mut self, number: usize) {
        self.start_with(number, &["--after-power-cut".to_owned()]);
    }

    pub fn start_with(&mut self, number: usize, options: &[String]) {
        let others = self.nodes.iter().filter(|node| node.number != number);
        let joins: Vec<_> = others.map(|node| format!("--join={}", node.peer)).collect();
        let invitation =
            self.has_tls().then(|| format!("--invitation={}", self[number].invitation.display()));
        let is_founder = joins.is_empty() && self[number].runs == 0;
        let entry = match invitation {
            Some(invitation) => vec![invitation],
            None => joins,
        };
        let options = [&entry[..], &self.options, options].concat();
        if is_founder {
            self[number].found(&options);
        }
        self.nodes[number].start(&options);
    }

    /// `kill -9`, of all at once.
    pub async fn kill(&mut self, numbers: impl IntoIterator<Item = usize> + Clone) {
        numbers.clone().into_iter().for_each(|number| self[number].signal(Signal::SIGKILL));
        for number in numbers {
            self[number].ended().await;
        }
    }

    pub fn running(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_running())
    }

    /// The client address of a running node.
    pub fn endpoint(&self) -> SocketAddr {
        self.running().next().expect("a node is running").client
    }

    /// What `torc status --json` says, or null.
    pub fn status(&self) -> Value {
        let mut status = torc();
        status.args(["status", "--json", &format!("--endpoint={}", self.endpoint())]);
        status.args(self.has_tls().then(|| format!("--cert={}", self[0].invitation.display())));
        serde_json::from_slice(&status.output().unwrap().stdout).unwrap_or_default()
    }

    /// Waits until all the running nodes know of each other, whether or not the ring serves.
    pub async fn await_meeting(&self) {
        eventually(async || {
            let status = self.status();
            let last = self.running().count() - 1;
            status["nodes"].get(last).map(drop).ok_or(format!("the nodes have not met: {status:#}"))
        })
        .await
    }

    /// Kills these nodes, adds as many empty ones, and recovers with the certificates in `flags`.
    pub async fn give_up(&mut self, numbers: Range<usize>, flags: &str) {
        self.kill(numbers.clone()).await;
        numbers.for_each(|_| self.add());
        self.await_meeting().await;
        let mut recover = torc();
        recover.args(["recover", "--yes", "--not-a-partition", &format!("--endpoint={}", self.endpoint())]);
        let output = recover.args(flags.split_whitespace()).current_dir(self.folder()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    pub async fn restart_at_time(&mut self, number: usize, revision: i64) {
        self[number].stop(Signal::SIGINT).await;
        self[number].advance_time(revision);
        self.start(number);
    }

    /// The nodes that vote on the first segment. While a seat moves, they are fewer than five.
    pub fn members(&self) -> Vec<usize> {
        let members: Vec<SocketAddr> =
            serde_json::from_value(self.status()["segments"][0]["members"].clone()).unwrap_or_default();
        self.nodes.iter().filter(|node| members.contains(&node.client)).map(|node| node.number).collect()
    }

    /// Waits until the first segment has five members that vote, and gives those.
    pub async fn await_members(&self) -> Vec<usize> {
        eventually(async || match self.members() {
            members if members.len() == REPLICAS => Ok(members),
            members => Err(format!("only {members:?} vote: {:#}", self.status())),
        })
        .await
    }

    /// Waits until the ring is whole, and its segments have stopped splitting and moving. Gives those.
    pub async fn await_rest(&self) -> Vec<Value> {
        let segments = || self.status()["segments"].as_array().cloned().unwrap_or_default();
        let view = |segment: &Value| ["start", "epoch", "members"].map(|field| segment[field].clone());
        eventually(async || {
            self.await_whole().await;
            let before = segments();
            tokio::time::sleep(REST).await;
            let after = segments();
            let is_at_rest = !after.is_empty() && before.iter().map(view).eq(after.iter().map(view));
            if is_at_rest { Ok(after) } else { Err(format!("{before:?} have become {after:?}")) }
        })
        .await
    }

    /// Waits until the running nodes are one ring, and every segment has all its members.
    pub async fn await_whole(&self) {
        eventually(async || {
            let status = self.status();
            let count = |list: &Value| list.as_array().map_or(0, Vec::len);
            let is_full = |segment: &Value| count(&segment["members"]) == REPLICAS;
            let is_whole = count(&status["nodes"]) == self.running().count()
                && count(&status["segments"]) > 0
                && status["segments"].as_array().into_iter().flatten().all(is_full);
            is_whole.then_some(()).ok_or_else(|| format!("the ring is not whole: {status:#}"))
        })
        .await
    }
}

impl Index<usize> for Fleet {
    type Output = Node;

    fn index(&self, number: usize) -> &Node {
        &self.nodes[number]
    }
}

impl IndexMut<usize> for Fleet {
    fn index_mut(&mut self, number: usize) -> &mut Node {
        &mut self.nodes[number]
    }
}

/// One machine. What it printed is shown if the test fails.
pub struct Node {
    pub number: usize,
    pub data: PathBuf,
    /// Exists only in a fleet with TLS.
    pub invitation: PathBuf,
    /// A library that its next runs load first.
    pub preload: Option<PathBuf>,
    /// A file that its next runs see as /etc/hosts.
    pub hosts: Option<PathBuf>,
    pub advertised_client: Option<SocketAddr>,
    machine: torc_cluster::Node,
}

impl Node {
    /// How many requests it has refused for `reason`, by its metrics.
    pub async fn refusals(&self, reason: &str) -> u64 {
        let text =
            reqwest::get(format!("http://{}/metrics", self.client)).await.unwrap().text().await.unwrap();
        let name = format!(r#"torc_refusals_total{{reason="{reason}"}} "#);
        text.lines()
            .find_map(|line| line.strip_prefix(&name))
            .expect("every reason is listed")
            .parse()
            .unwrap()
    }

    pub fn found(&self, options: &[String]) {
        self.machine.found_with_only(Path::new(TORC), options).unwrap();
    }

    pub fn start(&mut self, options: &[String]) {
        let preload = |library: &PathBuf| ["env".to_owned(), format!("LD_PRELOAD={}", library.display())];
        let hosts = self.hosts.as_deref().into_iter().flat_map(with_hosts);
        self.machine.launcher = hosts.chain(self.preload.iter().flat_map(preload)).collect();
        let mut options = options.to_vec();
        options.extend(self.advertised_client.map(|address| format!("--advertise-client={address}")));
        self.machine.launch(Path::new(TORC), &options).unwrap();
    }

    /// Has a stopped node bring its ring's time up to `revision`, as if two recoveries had happened to leap equally far.
    pub fn advance_time(&self, revision: i64) {
        let mut store = DiskStore::open(Folder::claim(&self.data).unwrap()).unwrap();
        let value = postcard::to_stdvec(&revision.cast_unsigned()).unwrap().into();
        store.write(vec![Change::Put { table: Table::Meta, key: b"first time".into(), value }]);
        store.syncer().sync();
    }

    pub fn pid(&self) -> Pid {
        self.machine.pid().unwrap()
    }

    /// After SIGSTOP it returns only once every thread has stopped. Until then the node still answers.
    pub fn signal(&self, signal: Signal) {
        self.machine.signal(signal).unwrap();
        let sent = Instant::now();
        while signal == Signal::SIGSTOP && !self.is_paused() {
            assert!(sent.elapsed() < TIMEOUT, "node{} does not pause", self.number);
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Waits for the process to end.
    pub async fn ended(&mut self) -> ExitStatus {
        assert!(self.is_running(), "node{} was not running", self.number);
        eventually(async || self.machine.reap().unwrap().ok_or(format!("node{} still runs", self.number)))
            .await
    }

    pub async fn stop(&mut self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        self.ended().await
    }

    /// Waits until it has printed `text`, in capitals or not.
    pub async fn await_log(&self, text: &str) {
        let has_said = || self.log().to_lowercase().contains(text);
        eventually(async || {
            has_said().then_some(()).ok_or(format!("node{} never said {text:?}", self.number))
        })
        .await
    }

    /// All that it has printed, in all its runs.
    pub fn log(&self) -> String {
        self.read_log().unwrap_or_default()
    }
}

impl Deref for Node {
    type Target = torc_cluster::Node;

    fn deref(&self) -> &Self::Target {
        &self.machine
    }
}

impl DerefMut for Node {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.machine
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("node{}:\n{}", self.number, self.log());
        }
    }
}
