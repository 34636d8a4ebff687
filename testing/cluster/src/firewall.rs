//! Cuts the links between nodes with nftables.

use std::net::SocketAddr;

use anyhow::{Context, Result};

use crate::Sandbox;
use crate::sandbox::ADVICE;
use crate::tools::{admin_tool, run, succeed};

/// For nodes on the sandbox's loopback addresses.
pub struct Firewall(());

impl Firewall {
    pub fn new(_: Sandbox) -> Result<Self> {
        nft("add table ip faults; add chain ip faults cuts { type filter hook input priority 0; }")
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
        run("ip link set lo mtu 1500").map(drop)
    }

    pub fn unthrottle(&self) -> Result<()> {
        tc("qdisc del dev lo root")?;
        run("ip link set lo mtu 65536").map(drop)
    }

    pub fn heal(&self) -> Result<()> {
        nft("flush chain ip faults cuts")
    }
}

/// All nodes have the same peer port.
fn drop_packets(from: &[SocketAddr], to: &[SocketAddr], condition: &str) -> Result<()> {
    let set =
        |side: &[SocketAddr]| side.iter().map(|peer| peer.ip().to_string()).collect::<Vec<_>>().join(", ");
    let port = to.first().context("a partition needs two sides")?.port();
    let rule = format!("add rule ip faults cuts ip saddr {{ {} }} ip daddr {{ {} }}", set(from), set(to));
    nft(&["dport", "sport"].map(|field| format!("{rule} tcp {field} {port} {condition} drop")).join("; "))
}

fn nft(script: &str) -> Result<()> {
    succeed(admin_tool("nft").arg(script)).map(drop)
}

fn tc(command: &str) -> Result<()> {
    run(&format!("tc {command}")).map(drop)
}
