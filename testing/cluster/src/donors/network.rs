//! Three sites, with one host for clients at each and one for every node.
//!
//! ```text
//! node's eth0 ── lan [ its router ] wan ── [ the sandbox ] ── a delay for each pair of sites and direction
//! ```
//!
//! A link's two queues are in the router, as in a donor's modem. A queue on the node itself would never fill, since Linux
//! holds back a socket whose packets are still on its machine. This program reaches each node by a second link, which has no
//! cap and is never cut.

use std::fmt::Write;
use std::fs;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result};

use super::delay::{self, Path};
use super::probe::{DelayCheck, Probe};
use super::{Limits, Tcp};
use crate::tools::{admin_tool, run, succeed};
use crate::{Node, SITES, Sandbox};

const OPERATOR: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
/// Every link has these at both ends, for good. The kernel's table of neighbours is too small for hundreds of hosts.
const NEIGHBOUR: &str = "169.254.0.1";
const MAC: &str = "02:00:00:00:00:01";
const CLIENTS: u16 = 0xff01;
const BURST_BYTES: u32 = 16 << 10;
const CLIENT_PORT: u16 = 2379;
const PEER_PORT: u16 = 2380;

pub struct Network {
    tcp: Tcp,
    probe: Probe,
}

impl Network {
    pub(super) fn new(_: Sandbox, limits: &Limits) -> Result<Self> {
        fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
        for device in ["all", "default"] {
            fs::write(format!("/proc/sys/net/ipv4/conf/{device}/rp_filter"), "0")?;
        }
        ip(None, &format!("address add {OPERATOR} dev lo\nrule add iif lo lookup 200 priority 1"))?;
        nft(None, "add table ip sites; add chain ip sites cuts { type filter hook forward priority 0; }")?;

        let mut paths = Vec::new();
        for ([one, other], round_trip) in [[0, 1], [0, 2], [1, 2]].into_iter().zip(limits.round_trips_ms) {
            let delay = Duration::from_millis(round_trip.into()) / 2;
            paths.extend([Path { from: one, to: other, delay }, Path { from: other, to: one, delay }]);
        }
        paths.retain(|path| !path.delay.is_zero());
        for (table, path) in (100..).zip(&paths) {
            delay::start(*path).context("cannot delay packets, which needs /dev/net/tun")?;
            let (device, [from, to]) = (path.device(), [path.from, path.to].map(subnet));
            ip(
                None,
                &format!(
                    "route add default dev {device} table {table}\nrule add iif {device} lookup main priority 2\n\
                 rule add from {from} to {to} lookup {table} priority 3"
                ),
            )?;
            if limits.site_link_mbit > 0 {
                share_link(&device, limits.site_link_mbit, limits.queue_ms)?;
            }
        }
        for site in 0..SITES {
            add_host(&clients(site), address(site, CLIENTS), limits.tcp)?;
        }
        let ends = (0..SITES).map(|site| (namespace_file(&clients(site)), address(site, CLIENTS)));
        Ok(Self { tcp: limits.tcp, probe: Probe::start(ends.collect(), paths)? })
    }

    /// Sets the node's addresses, and returns a launcher that enters its namespace.
    pub(super) fn connect(&self, node: &mut Node) -> Result<Vec<String>> {
        let (name, ip) = (node.to_string(), address(node.site, node.number));
        if !fs::exists(namespace_file(&name))? {
            add_host(&name, ip, self.tcp)?;
        }
        (node.peer, node.client) = ((ip, PEER_PORT).into(), (ip, CLIENT_PORT).into());
        Ok(launcher(&name))
    }

    pub(super) fn place_beside_clients(&self, gateway: &mut Node) {
        let (ip, offset) = (address(gateway.site, CLIENTS), 2 * (gateway.number % 256));
        (gateway.peer, gateway.client) = ((ip, PEER_PORT + offset).into(), (ip, CLIENT_PORT + offset).into());
    }

    pub(super) fn clients_at(&self, site: usize) -> Vec<String> {
        launcher(&clients(site))
    }

    pub(super) fn cap(&self, node: &Node, mbit: u32, queue_ms: u32) -> Result<()> {
        let queue = match mbit {
            0 => "pfifo".to_owned(),
            _ => format!("tbf rate {mbit}mbit burst {} latency {queue_ms}ms", BURST_BYTES.max(125 * mbit)),
        };
        let router = router(&node.to_string());
        ["lan", "wan"].iter().try_for_each(|device| {
            run(&format!("tc -n {router} qdisc replace dev {device} root {queue}")).map(drop)
        })
    }

    /// The node's link loses this percentage of its packets in each direction. At 100 its machine seems to be off.
    pub fn lose_packets(&self, node: &Node, percent: u8) -> Result<()> {
        let rule = match percent {
            0 => String::new(),
            _ => format!("add rule ip link loss numgen random mod 100 <= {} drop", percent - 1),
        };
        let chain = "add table ip link; add chain ip link loss { type filter hook forward priority 0; }";
        nft(Some(&router(&node.to_string())), &format!("{chain}; flush chain ip link loss; {rule}"))
    }

    /// Its clients still reach its nodes.
    pub fn cut_off(&self, site: usize) -> Result<()> {
        let (rule, site) = ("add rule ip sites cuts ip protocol tcp", subnet(site));
        nft(
            None,
            &format!(
                "{rule} ip saddr {site} ip daddr != {site} drop; {rule} ip saddr != {site} ip daddr {site} drop"
            ),
        )
    }

    pub fn heal(&self) -> Result<()> {
        nft(None, "flush chain ip sites cuts")
    }

    /// How well the delays have been kept since the last call.
    pub fn check_delays(&self) -> Result<DelayCheck> {
        self.probe.take()
    }
}

fn address(site: usize, number: u16) -> Ipv4Addr {
    let [high, low] = number.to_be_bytes();
    Ipv4Addr::new(10, site as u8 + 1, high, low)
}

fn subnet(site: usize) -> String {
    format!("{}/16", address(site, 0))
}

fn clients(site: usize) -> String {
    format!("clients{site}")
}

fn router(host: &str) -> String {
    format!("{host}-router")
}

fn namespace_file(host: &str) -> String {
    format!("/run/netns/{host}")
}

fn launcher(host: &str) -> Vec<String> {
    vec!["nsenter".to_owned(), format!("--net={}", namespace_file(host))]
}

fn add_host(host: &str, address: Ipv4Addr, tcp: Tcp) -> Result<()> {
    let router = router(host);
    // Without the limit on segments, TCP would send packets of up to 64 KiB.
    let end = format!("address {MAC} mtu 1500 gso_max_segs 1");
    let mut links = format!("netns add {host}\nnetns add {router}\n");
    writeln!(links, "link add {host} {end} type veth peer wan {end} netns {router}")?;
    writeln!(links, "link add eth0 {end} netns {host} type veth peer lan {end} netns {router}")?;
    writeln!(links, "link add {host}-op {end} type veth peer operator {end} netns {host}")?;
    ip(None, &(links + &route(host, address, "") + &route(&format!("{host}-op"), address, "table 200")))?;
    ip(
        Some(&router),
        &("link set lo up\n".to_owned() + &route("lan", address, "") + &route("wan", "default", "")),
    )?;
    let settings = "net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0";
    run(&format!("nsenter --net={} sysctl -qw {settings}", namespace_file(&router)))?;
    let own = format!("link set lo up\naddress add {address} dev eth0\n");
    let default = route("eth0", "default", &format!("congctl {}", tcp.name()));
    ip(Some(host), &(own + &default + &route("operator", OPERATOR, &format!("src {address}"))))
}

/// Commands for `ip` that bring a link up, and route `to` through it.
fn route(device: &str, to: impl ToString, options: &str) -> String {
    format!(
        "link set {device} addrgenmode none\nlink set {device} up\n\
         neighbour add {NEIGHBOUR} lladdr {MAC} dev {device} nud permanent\n\
         route add {} via {NEIGHBOUR} dev {device} onlink {options}\n",
        to.to_string()
    )
}

/// Only TCP is capped, so that the probe measures the delay alone.
fn share_link(device: &str, mbit: u32, queue_ms: u32) -> Result<()> {
    let queue_bytes = 125 * u64::from(mbit) * u64::from(queue_ms);
    run(&format!("tc qdisc add dev {device} root handle 1: htb"))?;
    run(&format!("tc class add dev {device} parent 1: classid 1:1 htb rate {mbit}mbit quantum 1500"))?;
    run(&format!("tc qdisc add dev {device} parent 1:1 bfifo limit {queue_bytes}"))?;
    run(&format!("tc filter add dev {device} parent 1: protocol ip u32 match ip protocol 6 0xff flowid 1:1"))
        .map(drop)
}

fn ip(namespace: Option<&str>, commands: &str) -> Result<()> {
    const BATCH: &str = "/run/ip-commands";
    fs::write(BATCH, commands)?;
    let mut ip = admin_tool("ip");
    ip.args(namespace.iter().flat_map(|name| ["-n", name])).args(["-batch", BATCH]);
    succeed(&mut ip).map(drop).with_context(|| format!("cannot set up the network with:\n{commands}"))
}

fn nft(namespace: Option<&str>, script: &str) -> Result<()> {
    let mut nsenter = admin_tool("nsenter");
    nsenter.arg(format!("--net={}", namespace.map_or("/proc/self/ns/net".to_owned(), namespace_file)));
    succeed(nsenter.args(["nft", script])).map(drop)
}
