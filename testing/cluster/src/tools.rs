//! Running other programs.

use std::env;
use std::ffi::OsStr;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use torc_tls::Flags;

/// Runs `program` through `launcher`, which may be empty. The kernel kills it when the calling thread ends, however that
/// happens. Ctrl-C does not reach it, and nor do the certificates that the environment names.
pub fn child_command(launcher: &[String], program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL"]).args(launcher).arg(program).process_group(0);
    for variable in Flags::VARIABLES {
        command.env_remove(variable);
    }
    command
}

/// An ordinary user's `PATH` lacks the folders of these.
pub fn admin_tool(name: &str) -> Command {
    let mut command = Command::new(name);
    command.env("PATH", format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap_or_default()));
    command
}

/// Runs a tool whose arguments contain no spaces.
pub fn run(line: &str) -> Result<String> {
    let mut words = line.split_whitespace();
    succeed(admin_tool(words.next().expect("a command")).args(words)).with_context(|| format!("`{line}`"))
}

/// Returns what it printed.
pub fn succeed(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?)
}
