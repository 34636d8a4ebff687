//! The node as a service of the system: its account, and the unit that the package or the tarball has installed.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::unistd::{User, geteuid};

const ACCOUNT: &str = "torc";

pub fn has_systemd() -> bool {
    Path::new("/run/systemd/system").is_dir()
}

/// Says whether the service could be set up, and changes nothing.
pub fn check(unit: &str) -> Result<()> {
    ensure!(
        geteuid().is_root(),
        "setting up the service needs root; use sudo, or give --dir to do without a service"
    );
    if has_systemd() {
        run("systemctl", &["cat", unit]).with_context(|| format!(
            "the {unit} service is not installed; install the package or the tarball, or give --dir to do without it")
        )?;
    }
    Ok(())
}

/// The account that the node runs as, which is made if need be.
pub fn account() -> Result<User> {
    if let Some(user) = User::from_name(ACCOUNT)? {
        return Ok(user);
    }
    run(
        "useradd",
        &["--system", "--user-group", "--home-dir=/nonexistent", "--shell=/usr/sbin/nologin", ACCOUNT],
    )?;
    User::from_name(ACCOUNT)?.context("useradd did not make the account")
}

/// Starts the service, now and at every boot. One that runs already is restarted, to read its new settings.
pub fn start(unit: &str) -> Result<()> {
    run("systemctl", &["daemon-reload"])?;
    run("systemctl", &["enable", unit])?;
    run("systemctl", &["restart", unit])
}

/// Unlike `su`, `setpriv` turns into the command, so that signals reach the node itself.
pub fn as_its_user(command: &str) -> String {
    format!("setpriv --reuid={ACCOUNT} --regid={ACCOUNT} --init-groups {command}")
}

fn run(program: &str, arguments: &[&str]) -> Result<()> {
    let output =
        Command::new(program).args(arguments).output().with_context(|| format!("cannot run {program}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{program} {}` failed: {}", arguments.join(" "), complaint.trim());
    Ok(())
}
