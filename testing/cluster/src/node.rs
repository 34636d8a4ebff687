//! One machine: its addresses, its disk, and the process that may be running on it.

use std::fmt::{self, Display, Formatter};
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use nix::unistd::Pid;
use serde::Serialize;
use tokio::process::Command;

use crate::{Process, child_command};

const LAST_WORDS_BYTES: u64 = 4096;
/// Gateways' numbers, and so their addresses, lie above those of all nodes.
const FIRST_GATEWAY: u16 = 0xfe01;

/// What a node's `--drill-file` says. It changes those flags while the node runs.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Overrides {
    pub clock_offset_ms: Option<i64>,
    pub copy_mib_per_second: Option<u32>,
}

pub struct Node {
    pub number: u16,
    pub site: usize,
    pub is_gateway: bool,
    pub peer: SocketAddr,
    pub client: SocketAddr,
    /// How often it has been started.
    pub runs: usize,
    pub disk: PathBuf,
    /// A command through which its next runs are started, such as `env LD_PRELOAD=...`. It must end in an `exec`.
    pub launcher: Vec<String>,
    /// A binary that its next runs use in place of the ring's.
    pub program: Option<PathBuf>,
    process: Option<Process>,
}

impl Node {
    pub fn new(number: u16, site: usize, folder: &Path) -> Self {
        // Rings that share a network stay apart by their process ids, and below the ports of outgoing connections.
        let owner = std::process::id();
        let ([high, low], port) = (number.to_be_bytes(), 10_000 + (owner % 20_000) as u16);
        let ip = Ipv4Addr::new(127, 1 + (owner % 254) as u8, high, low);
        let disk = folder.join(format!("node{number}"));
        Self {
            number,
            site,
            peer: (ip, port).into(),
            client: (ip, port + 1).into(),
            is_gateway: false,
            runs: 0,
            disk,
            launcher: Vec::new(),
            program: None,
            process: None,
        }
    }

    pub fn gateway(number: u8, site: usize, folder: &Path) -> Self {
        let disk = folder.join(format!("gateway{number}"));
        Self { is_gateway: true, disk, ..Self::new(FIRST_GATEWAY + u16::from(number), site, folder) }
    }

    pub fn site_name(&self) -> String {
        format!("site{}", self.site)
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Prepares its empty disk as the first of a new ring, with the options of a [`start`](Self::start).
    pub fn found(&self, torc: &Path, options: &[String]) -> Result<()> {
        self.found_with_only(torc, &self.with_own(options))
    }

    /// With the options of a [`launch`](Self::launch).
    pub fn found_with_only(&self, torc: &Path, options: &[String]) -> Result<()> {
        let outcome = crate::tools::succeed(&mut self.command(torc, "found", options));
        outcome.map(drop).with_context(|| {
            format!(
                "cannot found a ring at {self}; a binary without `torc found` needs scripts/wrap-old-torc"
            )
        })
    }

    /// Also gives it its site, and the file of its [`Overrides`].
    pub fn start(&mut self, torc: &Path, options: &[String]) -> Result<()> {
        self.launch(torc, &self.with_own(options))
    }

    fn with_own(&self, options: &[String]) -> Vec<String> {
        let own =
            [format!("--site={}", self.site_name()), format!("--drill-file={}", self.drill_file().display())];
        [options, &own].concat()
    }

    /// With nothing but its name, folder and addresses, and these options.
    pub fn launch(&mut self, torc: &Path, options: &[String]) -> Result<()> {
        ensure!(!self.is_running(), "{self} is running already");
        let mut command = self.command(torc, if self.is_gateway { "gateway" } else { "node" }, options);
        self.process = Some(Process::spawn(&mut command, &self.log())?);
        self.runs += 1;
        Ok(())
    }

    fn command(&self, torc: &Path, name: &str, options: &[String]) -> std::process::Command {
        let mut command = child_command(&self.launcher, self.program.as_deref().unwrap_or(torc));
        command.args([name, "--data"]).arg(&self.disk).args(options);
        if !options.iter().any(|option| option.starts_with("--host=")) {
            command.arg(format!("--host={self}"));
        }
        command.args([format!("--listen={}", self.peer), format!("--client={}", self.client)]);
        command
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        self.process()?.signal(signal)
    }

    /// Replaces the file in one step, so that the node never reads half of it.
    pub fn set_overrides(&self, overrides: Overrides) -> Result<()> {
        let draft = self.disk.with_extension("draft");
        fs::write(&draft, serde_json::to_vec(&overrides)?)?;
        Ok(fs::rename(draft, self.drill_file())?)
    }

    /// Whether every thread has stopped. A signal takes a moment, and a write that is under way ends first.
    pub fn is_paused(&self) -> bool {
        self.thread_states().is_ok_and(|states| states.chars().all(|state| state == 'T'))
    }

    /// Unlike [`reap`](Self::reap), it leaves the exit status to be collected.
    pub fn has_ended(&self) -> bool {
        self.thread_states().is_ok_and(|states| states == "Z")
    }

    fn thread_states(&self) -> Result<String> {
        self.process()?.thread_states()
    }

    pub fn read_log(&self) -> Result<String> {
        Ok(fs::read_to_string(self.log())?)
    }

    /// How the process ended, if it has done so since the last call.
    pub fn reap(&mut self) -> Result<Option<ExitStatus>> {
        let status = self.process.as_mut().map(Process::try_wait).transpose()?.flatten();
        self.process.take_if(|_| status.is_some());
        Ok(status)
    }

    pub async fn kill(&mut self) -> Result<()> {
        // A write that is under way ends first, which may take a while.
        let Some(mut process) = self.process.take() else { return Ok(()) };
        tokio::task::spawn_blocking(move || process.end(Signal::SIGKILL)).await?.map(drop)
    }

    /// Also moves the client port, by which the ring's status names its members: the node that was here before
    /// must not be mistaken for the empty one.
    pub fn wipe(&mut self) -> Result<()> {
        self.client.set_port(self.client.port() + 1);
        fs::remove_dir_all(&self.disk).with_context(|| format!("cannot wipe {self}"))
    }

    /// For the rest of this run, no file may grow much beyond the log, which needs room for the node's last message.
    pub async fn fill_disk(&self) -> Result<()> {
        let limit = fs::metadata(self.log())?.len() + LAST_WORDS_BYTES;
        succeed(Command::new("prlimit").args([format!("--pid={}", self.pid()?), format!("--fsize={limit}")]))
            .await
            .with_context(|| format!("cannot fill the disk of {self}"))
    }

    /// Kills the node, unless it has met the full disk and stopped as it should.
    pub async fn end_on_full_disk(&mut self) -> Result<()> {
        let Some(status) = self.reap()? else { return self.kill().await };
        let log = self.read_log()?;
        let advises = log.lines().last().is_some_and(|line| line.contains("make room"));
        ensure!(status.code() == Some(1) && advises, "{self} did not explain why it ended with {status}");
        Ok(())
    }

    pub async fn back_up(&self) -> Result<()> {
        self.copy_disk(&self.backup()).await
    }

    pub async fn copy_disk_to(&self, twin: &Node) -> Result<()> {
        self.copy_disk(&twin.disk).await
    }

    async fn copy_disk(&self, to: &Path) -> Result<()> {
        succeed(Command::new("cp").arg("-a").arg(&self.disk).arg(to))
            .await
            .with_context(|| format!("cannot copy the disk of {self}"))
    }

    pub fn restore(&self) -> Result<()> {
        // The folder and the store's lock stay, as on a volume that is rolled back. New ones would void the boot token.
        let swap_contents = || {
            let [lock, its_copy] = [&self.disk, &self.backup()].map(|disk| disk.join("store/LOCK"));
            if lock.exists() && its_copy.exists() {
                fs::rename(lock, its_copy)?;
            }
            for entry in fs::read_dir(&self.disk)? {
                let path = entry?.path();
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
            }
            for entry in fs::read_dir(self.backup())? {
                let entry = entry?;
                fs::rename(entry.path(), self.disk.join(entry.file_name()))?;
            }
            fs::remove_dir(self.backup())
        };
        swap_contents().with_context(|| format!("cannot roll {self} back"))
    }

    fn backup(&self) -> PathBuf {
        self.disk.with_extension("old")
    }

    fn drill_file(&self) -> PathBuf {
        self.disk.with_extension("json")
    }

    fn log(&self) -> PathBuf {
        self.disk.with_extension("log")
    }

    pub fn pid(&self) -> Result<Pid> {
        self.process().map(Process::pid)
    }

    fn process(&self) -> Result<&Process> {
        self.process.as_ref().with_context(|| format!("{self} is not running"))
    }
}

async fn succeed(command: &mut Command) -> Result<()> {
    let status = command.kill_on_drop(true).status().await?;
    ensure!(status.success(), "{status}");
    Ok(())
}

impl Display for Node {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.number.checked_sub(FIRST_GATEWAY) {
            Some(number) => write!(f, "gateway{number}"),
            None => write!(f, "node{}", self.number),
        }
    }
}
