//! Who gets in, on either port, and for how long.
//!
//! On a ring with TLS, nothing that a stranger sends is read by anything but the handshake. Connections that
//! have not got in yet, and those that have, are each bounded in number, at the cost of whoever has the most.

mod handshake_limiter;
mod log;
mod slots;
mod trust;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit};
use tokio::net::TcpStream;
use tokio::time::timeout;
use torc_tls::{Certificate, Stream};

use crate::listener::Listener;
use handshake_limiter::HandshakeLimiter;
pub use log::log_failure;
pub use slots::{Slot, Slots};
pub use trust::Trust;

pub const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);
const WAITING_CONNECTIONS: u64 = 1024;
/// Room for both lanes of 1,000 peers, even while all of them dial anew.
const PEER_CONNECTIONS: u64 = 8192;
const CLIENT_CONNECTIONS: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Port {
    Peers,
    Clients,
}

/// A connection that has got in.
pub struct Admitted {
    pub stream: Stream,
    pub from: SocketAddr,
    /// None in plain text, where anybody may do anything.
    pub certificate: Option<Certificate>,
    pub slot: Arc<Slot>,
}

pub struct ConnectionGate {
    listener: Listener,
    keeper: Gatekeeper,
}

/// Stays with the guests who are inside after the gate has closed.
struct Gatekeeper {
    port: Port,
    trust: Option<Arc<Trust>>,
    waiting: Arc<Slots>,
    inside: Arc<Slots>,
    limiter: HandshakeLimiter,
}

impl ConnectionGate {
    pub fn new(listener: Listener, port: Port, trust: Option<Arc<Trust>>) -> Self {
        // The two gates together leave an eighth of the descriptors to the disk, and a quarter for dialling.
        let descriptors = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
        let inside = if port == Port::Peers { PEER_CONNECTIONS } else { CLIENT_CONNECTIONS };
        let waiting = Slots::new(WAITING_CONNECTIONS.min(descriptors / 16) as usize);
        let inside = Slots::new(inside.min(descriptors / 4) as usize);
        Self {
            listener,
            keeper: Gatekeeper { port, trust, waiting, inside, limiter: HandshakeLimiter::new() },
        }
    }

    /// None in plain text.
    pub fn trust(&self) -> Option<Arc<Trust>> {
        self.keeper.trust.clone()
    }

    pub fn address(&self) -> SocketAddr {
        self.listener.address()
    }

    /// Runs `host` for each guest in a task of its own, for as long as the guest is welcome. Dropping this turns
    /// further guests away.
    pub async fn serve<Stay>(self, host: impl Fn(Admitted) -> Stay + Send + Sync + 'static)
    where
        Stay: Future<Output = io::Result<()>> + Send,
    {
        let shared = Arc::new((self.keeper, host));
        loop {
            let (socket, from) = self.listener.accept().await;
            let shared = shared.clone();
            tokio::spawn(async move {
                let (keeper, host) = &*shared;
                keeper.receive(socket, from, host).await.unwrap_or_else(|error| log_failure(from, &error));
            });
        }
    }
}

impl Gatekeeper {
    async fn receive<Stay: Future<Output = io::Result<()>>>(
        &self,
        socket: TcpStream,
        from: SocketAddr,
        host: impl Fn(Admitted) -> Stay,
    ) -> io::Result<()> {
        let (stream, certificate) = {
            let slot = self.waiting.take(from.ip());
            // Boxed, so that a connection does not keep the handshake's memory for life.
            slot.hold(timeout(HANDSHAKE_PATIENCE, Box::pin(self.admit(socket, &slot)))).await???
        };
        let slot = Arc::new(self.inside.take(from.ip()));
        let stay =
            Box::pin(host(Admitted { stream, from, certificate: certificate.clone(), slot: slot.clone() }));
        slot.hold(while_valid(self.trust.as_deref().zip(certificate), stay)).await?
    }

    async fn admit(&self, socket: TcpStream, slot: &Slot) -> io::Result<(Stream, Option<Certificate>)> {
        if socket.peek(&mut [0]).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let Some(trust) = &self.trust else { return Ok((Stream::plain(socket), None)) };
        self.limiter.wait(slot.queue()).await;
        let (stream, certificate) = trust.accept(self.port, socket).await?;
        self.limiter.refund();
        Ok((stream, Some(certificate)))
    }
}

/// Ends a conversation as soon as the other side's certificate, if it has one, expires or is revoked.
pub async fn while_valid(
    other_side: Option<(&Trust, Certificate)>,
    conversation: impl Future<Output = io::Result<()>>,
) -> io::Result<()> {
    let Some((trust, certificate)) = other_side else { return conversation.await };
    tokio::select! {
        biased;
        error = trust.withdrawal_of(&certificate) => Err(error),
        outcome = conversation => outcome,
    }
}
