//! Cuts the links between nodes with nftables.
//!
//! A [`Firewall`] exists only inside a network namespace that the drill made for itself, so the machine's own
//! firewall is never touched, and the rules vanish with the drill.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};

/// Tells the new process which namespace it has left.
const OUTER_NAMESPACE: &str = "TORC_DRILL_OUTER_NAMESPACE";

const ADVICE: &str = "partitions need a network namespace, and the programs unshare, ip and nft (on Debian: \
    util-linux, iproute2 and nftables); run as root, allow user namespaces, or choose other --faults";

pub struct Firewall(());

impl Firewall {
    /// Starts this program again in a new network namespace, and returns there.
    pub fn isolate() -> Result<Self> {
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
        succeed(admin_tool("ip").args(["link", "set", "lo", "up"])).context(ADVICE)?;
        nft("add table ip drill; add chain ip drill cuts { type filter hook input priority 0; }")
            .context(ADVICE)?;
        Ok(Self(()))
    }

    /// Loses everything that passes between the two sides' peer ports.
    pub fn separate(&self, one: &[SocketAddr], other: &[SocketAddr]) -> Result<()> {
        drop_packets(one, other, "")?;
        drop_packets(other, one, "")
    }

    /// Loses the data that `from` sends to `to`, whoever opened the connection. Handshakes and bare
    /// acknowledgements pass, since without them TCP would carry nothing the other way either.
    pub fn silence(&self, from: &[SocketAddr], to: &[SocketAddr]) -> Result<()> {
        // Every write ends in a segment with this flag, and nothing after a lost one is delivered.
        drop_packets(from, to, "tcp flags psh")
    }

    /// Limits what each of these nodes receives on its peer port and on the connections that it has opened to peers.
    pub fn throttle(&self, nodes: &[SocketAddr], mbit: u32) -> Result<()> {
        tc("qdisc add dev lo root handle 1: htb")?;
        for (class, node) in (1..).zip(nodes) {
            tc(&format!("class add dev lo parent 1: classid 1:{class} htb rate {mbit}mbit quantum 1500"))?;
            tc(&format!("qdisc add dev lo parent 1:{class} tbf rate {mbit}mbit burst 32k latency 50ms"))?;
            for field in ["dport", "sport"] {
                let rule = format!("match ip dst {} match ip {field} {} 0xffff", node.ip(), node.port());
                tc(&format!("filter add dev lo parent 1: protocol ip prio 1 u32 {rule} flowid 1:{class}"))?;
            }
        }
        // Such a queue would drop the loopback's usual packets of 64 KiB.
        succeed(admin_tool("ip").args(["link", "set", "lo", "mtu", "1500"]))
    }

    pub fn unthrottle(&self) -> Result<()> {
        tc("qdisc del dev lo root")?;
        succeed(admin_tool("ip").args(["link", "set", "lo", "mtu", "65536"]))
    }

    pub fn heal(&self) -> Result<()> {
        nft("flush chain ip drill cuts")
    }
}

/// All nodes have the same peer port.
fn drop_packets(from: &[SocketAddr], to: &[SocketAddr], condition: &str) -> Result<()> {
    let set =
        |side: &[SocketAddr]| side.iter().map(|peer| peer.ip().to_string()).collect::<Vec<_>>().join(", ");
    let port = to.first().context("a partition needs two sides")?.port();
    let rule = format!("add rule ip drill cuts ip saddr {{ {} }} ip daddr {{ {} }}", set(from), set(to));
    nft(&["dport", "sport"].map(|field| format!("{rule} tcp {field} {port} {condition} drop")).join("; "))
}

fn unshare() -> Command {
    let mut command = Command::new("unshare");
    command.arg("--net").args((!nix::unistd::geteuid().is_root()).then_some("--map-root-user"));
    command
}

fn nft(script: &str) -> Result<()> {
    succeed(admin_tool("nft").arg(script))
}

fn tc(command: &str) -> Result<()> {
    succeed(admin_tool("tc").args(command.split(' ')))
}

/// An ordinary user's `PATH` lacks the folders of these.
fn admin_tool(name: &str) -> Command {
    let mut command = Command::new(name);
    command.env("PATH", format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap_or_default()));
    command
}

fn succeed(command: &mut Command) -> Result<()> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
