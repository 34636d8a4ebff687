//! TCP connections that open quickly after a partition, and hold little that has not been sent.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::time::Duration;

use nix::sys::socket::{getsockopt, setsockopt, sockopt};
use nix::{getsockopt_impl, libc, sockopt_impl};
use socket2::{SockRef, Socket};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::listener::socket_for;

/// The kernel waits a second before it repeats a lost SYN; overlapping attempts are quicker.
const NEXT_ATTEMPT_AFTER: Duration = Duration::from_millis(200);
const ATTEMPTS: usize = 10;
/// `silence` gives most dead connections up far sooner. This is for one that is stuck on a full link, or whose peer does not read.
const LONGEST_STALL_MS: u32 = 20_000;
/// The kernel would take megabytes, which can neither expire nor be seen to wait. This does not limit the bytes in flight.
const MOST_UNSENT_BYTES: u32 = 32 << 10;

/// The beginning of Linux's `tcp_info`. That of `libc` can be longer than what an older kernel fills in.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct TcpState {
    _states: [u8; 2],
    retransmits: u8,
    _probes_to_rcv_space: [u8; 97],
    total_retrans: u32,
}

sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, TcpState);

/// What TCP has had to send again. Waiting for a peer that does not read counts for nothing here.
#[derive(Clone, Copy, Default)]
pub struct Losses {
    pub repeated_packets: u32,
    /// How often the oldest unacknowledged packet has timed out.
    pub timeouts_in_a_row: u8,
}

impl Losses {
    pub fn of(socket: &impl AsFd) -> Self {
        getsockopt(socket, TcpInfo)
            .map(|it| Self { repeated_packets: it.total_retrans, timeouts_in_a_row: it.retransmits })
            .unwrap_or_default()
    }
}

pub async fn dial(from: IpAddr, to: SocketAddr) -> io::Result<TcpStream> {
    let mut attempts = JoinSet::new();
    for _ in 0..ATTEMPTS {
        attempts.spawn(connect(from, to));
        if let Ok(Some(outcome)) = timeout(NEXT_ATTEMPT_AFTER, attempts.join_next()).await {
            return outcome?;
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

async fn connect(from: IpAddr, to: SocketAddr) -> io::Result<TcpStream> {
    let socket = socket_for(to)?;
    if !from.is_unspecified() {
        // Otherwise each connection takes a port for itself, and the nodes on one machine run out.
        setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
        socket.bind(SocketAddr::new(from, 0))?;
    }
    let stream = socket.connect(to).await?;
    // On loopback, a socket that happens to get the dead peer's own port connects to itself.
    if stream.local_addr()? == to {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    limit_stalls(&SockRef::from(&stream))?;
    Ok(stream)
}

/// Keeps what has to wait in the outbox, and breaks the connection when bytes stay unacknowledged for too long.
pub fn limit_stalls(socket: &Socket) -> io::Result<()> {
    socket.set_tcp_notsent_lowat(MOST_UNSENT_BYTES)?;
    Ok(setsockopt(socket, sockopt::TcpUserTimeout, &LONGEST_STALL_MS)?)
}
