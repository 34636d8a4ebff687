//! One node of a local ring. It cannot outlive its launcher, and gets no signal from the terminal.

use std::fs::{self, File};
use std::process::Stdio;
use std::time::Duration;
use std::{env, process};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::{Child, Command};
use tokio::time::{Instant, timeout_at};

use super::layout::Place;

const STOPPING_TIMEOUT: Duration = Duration::from_secs(10);

pub struct NodeProcess {
    pub place: Place,
    child: Child,
}

impl NodeProcess {
    pub fn spawn(place: Place, flags: &[String]) -> Result<Self> {
        let log = File::options().create(true).append(true).open(&place.log);
        let log = log.with_context(|| format!("cannot write {}", place.log.display()))?;
        let child = command("node", &place, flags)?.stderr(log).spawn();
        let child = child.with_context(|| format!("cannot start {}", place.name))?;
        Ok(Self { place, child })
    }

    pub fn has_opened_its_folder(&self) -> bool {
        let (Some(id), Ok(folder)) = (self.child.id(), self.place.data.canonicalize()) else { return false };
        let mut files = fs::read_dir(format!("/proc/{id}/fd")).into_iter().flatten().flatten();
        files.any(|file| fs::read_link(file.path()).is_ok_and(|path| path == folder))
    }

    /// If the node has ended: how, and the last thing that it said.
    pub fn obituary(&mut self) -> Option<String> {
        let status = self.child.try_wait().ok()??;
        let Place { name, log, .. } = &self.place;
        let said = fs::read_to_string(log).unwrap_or_default();
        let last_words = said.lines().last().unwrap_or_default();
        Some(format!("{name} has ended ({status}). The last line of {}:\n  {last_words}", log.display()))
    }
}

/// An earlier run that was cut short may have done this already. The node says so if its folder is of no use.
pub async fn found(place: &Place, flags: &[String]) -> Result<()> {
    let was_tried = torc_node::has_data(&place.data);
    let output = command("found", place, flags)?.kill_on_drop(true).output().await?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success() || was_tried, "cannot found the ring: {}", said.trim());
    Ok(())
}

fn command(name: &str, place: &Place, flags: &[String]) -> Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    command
        .args([name, "--data"])
        .arg(&place.data)
        .args(["--listen", &place.peer.to_string(), "--client", &place.client.to_string()])
        .args(["--site", place.site, "--host", &place.name])
        .args(["--die-with-parent", &process::id().to_string()])
        .args(flags)
        .args(place.invitation.exists().then(|| format!("--invitation={}", place.invitation.display())))
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .process_group(0);
    Ok(command)
}

/// Uses SIGINT, after which every node keeps its place.
pub async fn stop_all(nodes: Vec<NodeProcess>) {
    for id in nodes.iter().filter_map(|node| node.child.id()) {
        // It may have ended by itself just now.
        let _ = kill(Pid::from_raw(id as i32), Signal::SIGINT);
    }
    let deadline = Instant::now() + STOPPING_TIMEOUT;
    for mut node in nodes {
        if timeout_at(deadline, node.child.wait()).await.is_err() && node.child.kill().await.is_ok() {
            eprintln!("{} did not stop, and was killed", node.place.name);
        }
    }
}
