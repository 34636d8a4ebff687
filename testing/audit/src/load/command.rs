//! Runs the commands of the binary under test.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::process::Command;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(150);

#[derive(Clone)]
pub struct Torc(pub PathBuf);

impl Torc {
    /// The kernel ends the command even if the audit is killed.
    pub fn command(&self, words: &[&str], nodes: &[SocketAddr]) -> Command {
        let mut command = Command::new("setpriv");
        command.env("RUST_BACKTRACE", "0");
        command
            .args(["--pdeathsig", "KILL"])
            .arg(&self.0)
            .args(words)
            .kill_on_drop(true)
            .stdin(Stdio::null());
        command.args(nodes.iter().map(|node| format!("--endpoint={node}")));
        for variable in torc_tls::Flags::VARIABLES {
            command.env_remove(variable);
        }
        command
    }

    /// Returns all that it printed. Any exit code but 0 is an error.
    pub async fn run(&self, words: &[&str], nodes: &[SocketAddr]) -> Result<String> {
        finish(&mut self.command(words, nodes)).await.with_context(|| format!("torc {}", words.join(" ")))
    }
}

pub async fn finish(command: &mut Command) -> Result<String> {
    let output = timeout(PATIENCE, command.output()).await.context("it hangs")??;
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(output.status.success(), "{}: {text:.1500}", output.status);
    Ok(text)
}
