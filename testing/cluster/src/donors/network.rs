//! Three sites, with one host for clients at each and one for every node and gateway.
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
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result};

use super::delay::{self, Path};
use super::probe::{self, DelayCheck, Probe};
use super::{Limits, NoiseSwitch, Tcp};
use crate::tools::{admin_tool, run, succeed};
use crate::{Node, SITES, Sandbox};

const OPERATOR: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
/// Every link has these at both ends, for good. The kernel's table of neighbours is too small for hundreds of hosts.
const NEIGHBOUR: &str = "169.254.0.1";
const MAC: &str = "02:00:00:00:00:01";
const CLIENTS: u16 = 0xff01;
/// The numbers of gateways and of clients lie from here up, and so in one subnet of 23 bits.
const FIRST_STEADY: u16 = 0xfe00;
const FAULT: &str = "add rule ip sites cuts";
const BURST_BYTES: u32 = 16 << 10;
const CLIENT_PORT: u16 = 2379;
const PEER_PORT: u16 = 2380;

pub struct Network {
    tcp: Tcp,
    probe: Probe,
}

impl Network {
    pub(super) fn new(_: Sandbox, limits: &Limits, noise: &NoiseSwitch) -> Result<Self> {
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
        if limits.noise > 0.0 {
            // Links jitter within a site too, except between steady machines.
            for site in 0..SITES {
                paths.push(Path { from: site, to: site, delay: Duration::ZERO });
                let steady = format!("{}/23", address(site, FIRST_STEADY));
                ip(None, &format!("rule add from {steady} to {steady} lookup main priority 2"))?;
            }
        } else {
            paths.retain(|path| !path.delay.is_zero());
        }
        for (table, path) in (100..).zip(&paths) {
            delay::start(*path, noise).context("cannot delay packets, which needs /dev/net/tun")?;
            let (device, [from, to]) = (path.device(), [path.from, path.to].map(subnet));
            ip(
                None,
                &format!(
                    "route add default dev {device} table {table}\nrule add iif {device} lookup main priority 2\n\
                 rule add from {from} to {to} lookup {table} priority 3"
                ),
            )?;
            if limits.site_link_mbit > 0 && path.from != path.to {
                share_link(&device, limits.site_link_mbit, limits.queue_ms)?;
            }
        }
        for site in 0..SITES {
            add_host(&clients(site), address(site, CLIENTS), limits.tcp)?;
        }
        let ends = (0..SITES).map(|site| (namespace_file(&clients(site)), address(site, CLIENTS)));
        let network = Self { tcp: limits.tcp, probe: Probe::start(ends.collect(), paths)? };
        network.heal().map(|()| network)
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
            _ => format!("add rule ip link loss {}", drop_some(percent)),
        };
        let chain = "add table ip link; add chain ip link loss { type filter hook forward priority 0; }";
        nft(Some(&router(&node.to_string())), &format!("{chain}; flush chain ip link loss; {rule}"))
    }

    /// Its clients still reach its nodes.
    pub fn cut_off(&self, site: usize) -> Result<()> {
        (0..SITES).filter(|&other| other != site).try_for_each(|other| self.part_sites([site, other]))
    }

    pub fn part_sites(&self, sites: [usize; 2]) -> Result<()> {
        part(&[sites.map(subnet)])
    }

    pub fn part_pairs(&self, pairs: &[[SocketAddr; 2]]) -> Result<()> {
        part(&Vec::from_iter(pairs.iter().map(|pair| pair.map(|end| end.ip().to_string()))))
    }

    /// Only the connections of the clients, which stand beside their gateways, are spared.
    pub fn lose_packets_everywhere(&self, percent: u8) -> Result<()> {
        let mut rules = String::new();
        for clients in (0..SITES).map(|site| address(site, CLIENTS)) {
            write!(rules, "{FAULT} ip protocol tcp ip saddr {clients} accept; ")?;
            write!(rules, "{FAULT} ip protocol tcp ip daddr {clients} accept; ")?;
        }
        // A packet is forwarded once into a delay and once out of it.
        nft(None, &format!("{rules}{FAULT} iifname != \"delay*\" {}", drop_some(percent)))
    }

    /// Ends all cuts, and the loss everywhere.
    pub fn heal(&self) -> Result<()> {
        nft(None, &format!("flush chain ip sites cuts; {FAULT} udp dport {} accept", probe::PORT))
    }

    /// How well the delays have been kept since the last call.
    pub fn check_delays(&self) -> Result<DelayCheck> {
        self.probe.take()
    }
}

fn part(pairs: &[[String; 2]]) -> Result<()> {
    let both_ways = pairs.iter().flat_map(|[one, other]| [(one, other), (other, one)]);
    nft(
        None,
        &String::from_iter(
            both_ways.map(|(from, to)| format!("{FAULT} ip saddr {from} ip daddr {to} drop;")),
        ),
    )
}

fn drop_some(percent: u8) -> String {
    format!("numgen random mod 100 <= {} drop", percent - 1)
}

/// The number of the node that has this address. Gateways and clients are no donors.
pub(super) fn donor_at(address: Ipv4Addr) -> Option<u16> {
    Some(address.to_bits() as u16).filter(|&number| number < FIRST_STEADY)
}

/// Opens a socket on the node's machine.
pub(super) fn socket_at(node: &Node, port: u16) -> Result<UdpSocket> {
    let host = namespace_file(&node.to_string());
    Ok(probe::bind_in(&host, address(node.site, node.number), &[port])?.remove(0))
}

pub(super) fn socket_at_clients(site: usize) -> Result<UdpSocket> {
    Ok(probe::bind_in(&namespace_file(&clients(site)), address(site, CLIENTS), &[0])?.remove(0))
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
