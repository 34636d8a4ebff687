//! Ideal reads, which show how many of torc's reads could have been on time on these machines.
//!
//! Each site's clients send a datagram to five random hosts at once, and a read is done when three have come back. Those meet
//! the stalls, the jitter, the links' queues and the day's faults, but no disk, writer or busy core.
//!
//! A datagram is the number of its read, followed by the addresses that it has yet to visit, the next one last.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use torc_workload::{Kind, ideal_group};

use super::delay::hurry_this_thread;
use super::host::Hosts;
use super::network::socket_at_clients;
use crate::SITES;

pub const PORT: u16 = 7;
pub const DATAGRAM_BYTES: usize = 64;
const MAJORITY: u8 = 3;
/// At each site. That gives a node 45 datagrams a second, which is little beside its own traffic.
const READS_A_SECOND_PER_NODE: usize = 3;
const MOST_READS_A_SECOND: usize = 300;

struct Read {
    sent: Instant,
    replies_in_time: u8,
}

pub struct IdealReads {
    by_site: [Arc<Mutex<Vec<Read>>>; SITES],
}

impl IdealReads {
    pub(super) fn begin(hosts: Hosts, through_nodes: bool) -> Result<Self> {
        let this = Self { by_site: Default::default() };
        let rate = (READS_A_SECOND_PER_NODE * hosts.lock().len()).min(MOST_READS_A_SECOND);
        for (site, reads) in this.by_site.iter().enumerate() {
            let socket = socket_at_clients(site)?;
            let (receiver, replied) = (socket.try_clone()?, reads.clone());
            thread::spawn(move || note_replies(&receiver, &replied));
            let (client, hosts, reads) = (socket.local_addr()?, hosts.clone(), reads.clone());
            thread::spawn(move || {
                hurry_this_thread();
                loop {
                    let routes = choose_routes(&hosts, client, through_nodes.then_some(site));
                    begin_read(&socket, &routes, &mut reads.lock());
                    thread::sleep(Duration::from_secs(1) / rate as u32);
                }
            });
        }
        Ok(this)
    }

    /// Of those that each site sent during `span`, how many were on time, and how many there were.
    pub fn count(&self, span: &Range<Instant>) -> [(u64, u64); SITES] {
        self.by_site.each_ref().map(|reads| {
            let reads = reads.lock();
            let sent = reads.iter().filter(|read| span.contains(&read.sent));
            let on_time = sent.clone().filter(|read| read.replies_in_time >= MAJORITY);
            (on_time.count() as u64, sent.count() as u64)
        })
    }
}

/// The way of each of a read's datagrams, from the last address to the first.
fn choose_routes(hosts: &Hosts, client: SocketAddr, coordinator_at: Option<usize>) -> Vec<Vec<SocketAddr>> {
    let mut by_site: [Vec<_>; SITES] = Default::default();
    hosts.lock().values().filter(|host| host.is_up()).for_each(|host| by_site[host.site].push(host.address));
    let coordinator = coordinator_at.and_then(|site| by_site[site].choose(&mut rand::rng()).copied());
    let route =
        |replica| [Some(client), coordinator, Some(replica), coordinator].into_iter().flatten().collect();
    ideal_group(&by_site, &mut rand::rng()).into_iter().map(route).collect()
}

fn begin_read(socket: &UdpSocket, routes: &[Vec<SocketAddr>], reads: &mut Vec<Read>) {
    let number = reads.len().to_ne_bytes();
    reads.push(Read { sent: Instant::now(), replies_in_time: 0 });
    for route in routes {
        let mut datagram = number.to_vec();
        for address in route {
            let SocketAddr::V4(address) = address else { unreachable!("the hosts have IPv4") };
            datagram.extend(address.ip().octets().into_iter().chain(address.port().to_ne_bytes()));
        }
        pass_on(socket, &datagram);
    }
}

pub(super) fn pass_on(socket: &UdpSocket, datagram: &[u8]) {
    if let Some((rest, &[a, b, c, d, port @ ..])) = datagram.split_last_chunk::<6>() {
        // A datagram that cannot be sent is a reply that never comes.
        _ = socket.send_to(rest, (Ipv4Addr::new(a, b, c, d), u16::from_ne_bytes(port)));
    }
}

fn note_replies(socket: &UdpSocket, reads: &Mutex<Vec<Read>>) {
    hurry_this_thread();
    let mut number = 0usize.to_ne_bytes();
    while socket.recv(&mut number).is_ok() {
        let read = &mut reads.lock()[usize::from_ne_bytes(number)];
        read.replies_in_time += u8::from(read.sent.elapsed() <= Kind::Read.on_time_within());
    }
}
