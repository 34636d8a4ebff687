//! The connection gate decides which connections are admitted, on either port, and for how long.
//!
//! On a ring with TLS, nothing but the handshake reads what an unauthenticated connection sends. Connections that
//! wait for admission and those that are admitted are each limited in number. At the limit, the source address with
//! the most connections loses one.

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

pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const WAITING_CONNECTIONS: u64 = 1024;
/// Room for both lanes of 1,000 peers, even while all of them dial anew.
const PEER_CONNECTIONS: u64 = 8192;
const CLIENT_CONNECTIONS: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Port {
    Peers,
    Clients,
}

/// A connection that the gate has admitted.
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

/// The part of the gate that admitted connections still need after the listener has closed.
struct Gatekeeper {
    port: Port,
    trust: Option<Arc<Trust>>,
    waiting: Arc<Slots>,
    admitted: Arc<Slots>,
    limiter: HandshakeLimiter,
}

impl ConnectionGate {
    pub fn new(listener: Listener, port: Port, trust: Option<Arc<Trust>>) -> Self {
        // The two gates together leave an eighth of the descriptors to the disk, and a quarter for dialling.
        let descriptors = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
        let admitted = if port == Port::Peers { PEER_CONNECTIONS } else { CLIENT_CONNECTIONS };
        let waiting = Slots::new(WAITING_CONNECTIONS.min(descriptors / 16) as usize);
        let admitted = Slots::new(admitted.min(descriptors / 4) as usize);
        Self {
            listener,
            keeper: Gatekeeper { port, trust, waiting, admitted, limiter: HandshakeLimiter::new() },
        }
    }

    /// None in plain text.
    pub fn trust(&self) -> Option<Arc<Trust>> {
        self.keeper.trust.clone()
    }

    pub fn address(&self) -> SocketAddr {
        self.listener.address()
    }

    /// Runs `handler` for each admitted connection in a task of its own, until the connection loses its slot or its
    /// certificate. Dropping this future closes the port.
    pub async fn serve<Session>(self, handler: impl Fn(Admitted) -> Session + Send + Sync + 'static)
    where
        Session: Future<Output = io::Result<()>> + Send,
    {
        let shared = Arc::new((self.keeper, handler));
        loop {
            let (socket, from) = self.listener.accept().await;
            let shared = shared.clone();
            tokio::spawn(async move {
                let (keeper, handler) = &*shared;
                keeper.receive(socket, from, handler).await.unwrap_or_else(|error| log_failure(from, &error));
            });
        }
    }
}

impl Gatekeeper {
    async fn receive<Session: Future<Output = io::Result<()>>>(
        &self,
        socket: TcpStream,
        from: SocketAddr,
        handler: impl Fn(Admitted) -> Session,
    ) -> io::Result<()> {
        let (stream, certificate) = {
            let slot = self.waiting.take(from.ip());
            // Boxed, so that a connection does not keep the handshake's memory for life.
            slot.hold(timeout(HANDSHAKE_TIMEOUT, Box::pin(self.admit(socket, &slot)))).await???
        };
        let slot = Arc::new(self.admitted.take(from.ip()));
        let session = Box::pin(handler(Admitted {
            stream,
            from,
            certificate: certificate.clone(),
            slot: slot.clone(),
        }));
        slot.hold(while_valid(self.trust.as_deref().zip(certificate), session)).await?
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
