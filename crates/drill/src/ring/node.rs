//! One machine: its addresses, its disk, and the process that may be running on it.

use std::fmt::{self, Display, Formatter};
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::{Child, Command};

pub struct Node {
    pub number: u16,
    pub site: usize,
    pub peer: SocketAddr,
    pub client: SocketAddr,
    /// How often it has been started.
    pub runs: usize,
    disk: PathBuf,
    process: Option<Child>,
}

impl Node {
    pub fn new(number: u16, site: usize, folder: &Path) -> Self {
        // Drills that share a network stay apart by their process ids, and below the ports of outgoing connections.
        let drill = std::process::id();
        let ([high, low], port) = (number.to_be_bytes(), 10_000 + (drill % 20_000) as u16);
        let ip = Ipv4Addr::new(127, 1 + (drill % 254) as u8, high, low);
        let disk = folder.join(format!("node{number}"));
        Self {
            number,
            site,
            peer: (ip, port).into(),
            client: (ip, port + 1).into(),
            runs: 0,
            disk,
            process: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn start(&mut self, options: &[String]) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.disk.with_extension("log"))?;
        // The kernel ends the node even if the drill is killed, and Ctrl-C reaches only the drill.
        let mut command = Command::new("setpriv");
        command
            .args(["--pdeathsig", "KILL"])
            .arg(std::env::current_exe()?)
            .process_group(0)
            .kill_on_drop(true);
        command.arg("node").arg("--data").arg(&self.disk).args(options);
        command.args([format!("--listen={}", self.peer), format!("--client={}", self.client)]);
        command.args([format!("--site=site{}", self.site), format!("--host={self}")]);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.process =
            Some(command.spawn().context("cannot start a node through setpriv, a part of util-linux")?);
        self.runs += 1;
        Ok(())
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        let pid = self.process.as_ref().and_then(Child::id).map(|id| Pid::from_raw(id.cast_signed()));
        Ok(kill(pid.with_context(|| format!("{self} is not running"))?, signal)?)
    }

    /// How the process ended, if it has done so since the last call.
    pub fn reap(&mut self) -> Result<Option<ExitStatus>> {
        let status = self.process.as_mut().map(Child::try_wait).transpose()?.flatten();
        self.process.take_if(|_| status.is_some());
        Ok(status)
    }

    pub async fn kill(&mut self) -> Result<()> {
        match self.process.take() {
            Some(mut process) => Ok(process.kill().await?),
            None => Ok(()),
        }
    }

    /// Also moves the client port, by which the ring's status names its members: the node that was here before
    /// must not be mistaken for the empty one.
    pub fn wipe(&mut self) -> Result<()> {
        self.client.set_port(self.client.port() + 1);
        fs::remove_dir_all(&self.disk).with_context(|| format!("cannot wipe {self}"))
    }

    pub async fn back_up(&self) -> Result<()> {
        let status = Command::new("cp")
            .arg("-a")
            .args([&self.disk, &self.backup()])
            .kill_on_drop(true)
            .status()
            .await?;
        ensure!(status.success(), "cannot copy the disk of {self}");
        Ok(())
    }

    pub fn restore(&self) -> Result<()> {
        fs::remove_dir_all(&self.disk)
            .and_then(|()| fs::rename(self.backup(), &self.disk))
            .with_context(|| format!("cannot roll {self} back"))
    }

    fn backup(&self) -> PathBuf {
        self.disk.with_extension("old")
    }
}

impl Display for Node {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "node{}", self.number)
    }
}
