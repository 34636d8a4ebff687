//! A network and a table of mounts that belong to this program alone, and vanish with it.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result};

use crate::tools::{run, succeed};

/// Tells the new process which namespace it has left.
const OUTER_NAMESPACE: &str = "TORC_OUTER_NAMESPACE";

pub(crate) const ADVICE: &str = "this needs a network namespace, and the programs unshare, ip and nft (on Debian: \
    util-linux, iproute2 and nftables); run as root, or allow user namespaces";

/// Whatever changes links, firewall rules or mounts asks for this, so that the machine's own are never touched.
#[derive(Clone, Copy)]
pub struct Sandbox(());

impl Sandbox {
    /// Starts this program again in new namespaces, and returns there. So call it first.
    pub fn enter() -> Result<Self> {
        let namespace = fs::read_link("/proc/self/ns/net").context(ADVICE)?;
        if env::var_os(OUTER_NAMESPACE).is_none_or(|outer| outer == namespace) {
            succeed(unshare().arg("true")).context(ADVICE)?;
            let error = unshare()
                .arg(env::current_exe()?)
                .args(env::args_os().skip(1))
                .env(OUTER_NAMESPACE, namespace)
                .exec();
            return Err(error).context(ADVICE);
        }
        run("ip link set lo up").context(ADVICE)?;
        Ok(Self(()))
    }
}

fn unshare() -> Command {
    let mut command = Command::new("unshare");
    command.args(["--net", "--mount"]).args((!nix::unistd::geteuid().is_root()).then_some("--map-root-user"));
    command
}
