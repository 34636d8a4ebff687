//! A listening socket that outlasts failed accepts, such as a spell without free descriptors.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use nix::sys::socket::{setsockopt, sockopt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

pub const BACKLOG: u32 = 4096;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
}

/// A socket for `address`'s family that never delays small writes, nor keeps a restarted node from
/// its port. Accepted connections inherit both.
pub fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    socket.set_reuseaddr(true)?;
    // BBR paces a connection by what it has carried lately, so a large reply after many small ones trickles out.
    // Where the kernel refuses this, its own choice stays.
    _ = setsockopt(&socket, sockopt::TcpCongestion, &"cubic".into());
    Ok(socket)
}

impl Listener {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = socket_for(address)?;
        socket.bind(address)?;
        Ok(Self { address: socket.local_addr()?, socket: socket.listen(BACKLOG)? })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub async fn accept(&self) -> (TcpStream, SocketAddr) {
        accept_patiently(self.address, || self.socket.accept()).await
    }
}

pub async fn accept_patiently<T, Accepting: Future<Output = io::Result<T>>>(
    place: impl Display,
    accept: impl Fn() -> Accepting,
) -> T {
    loop {
        match accept().await {
            Ok(connection) => return connection,
            Err(error) => tracing::warn!("cannot accept on {place}: {error}"),
        }
        tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
    }
}
