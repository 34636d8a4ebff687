//! Carries packets between peers, on a best effort: sending never waits, and whatever cannot be
//! delivered soon is dropped. Nothing that a peer sends can harm more than its own connection.
//!
//! A connection is dialled when first needed and then carries both directions. `socket` makes byte
//! streams, and `connection` works on any byte stream, so encryption belongs between those two.

mod connection;
mod outbox;
mod socket;
#[cfg(test)]
mod tests;
mod wire;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::listener::Listener;
use outbox::Outbox;
use wire::Hello;

const INBOX_PACKETS: usize = 1024;
const HELLO_PATIENCE: Duration = Duration::from_secs(5);
const SHORTEST_BACKOFF: Duration = Duration::from_millis(20);
const LONGEST_BACKOFF: Duration = Duration::from_millis(200);

pub trait Payload: Serialize + DeserializeOwned + Send + 'static {}
impl<P: Serialize + DeserializeOwned + Send + 'static> Payload for P {}

/// Each has a connection of its own, so that bulk packets never queue in front of others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Route {
    pub peer: SocketAddr,
    pub bulk: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub packets_sent: Counter,
    pub packets_received: Counter,
    pub packets_dropped: Counter,
    pub bytes_sent: Counter,
    pub bytes_received: Counter,
    pub connections_opened: Counter,
}

pub struct Transport<P> {
    address: SocketAddr,
    outboxes: Mutex<HashMap<Route, Arc<Outbox>>>,
    inbox: mpsc::Sender<P>,
    pub traffic: Traffic,
}

impl<P: Payload> Transport<P> {
    pub fn start(listener: Listener) -> (Arc<Self>, mpsc::Receiver<P>) {
        let (inbox, arrivals) = mpsc::channel(INBOX_PACKETS);
        let (outboxes, traffic) = Default::default();
        let transport = Arc::new(Self { address: listener.address(), outboxes, inbox, traffic });
        tokio::spawn(transport.clone().listen(listener));
        (transport, arrivals)
    }

    /// Only queues: all that is sent on one route before the caller yields leaves in one write.
    pub fn send(self: &Arc<Self>, route: Route, packet: &P) {
        let mut outboxes = self.outboxes.lock();
        let outbox = outboxes.entry(route).or_insert_with(|| {
            let outbox = Arc::<Outbox>::default();
            tokio::spawn(self.clone().dial(route, outbox.clone()));
            outbox
        });
        let counter =
            if outbox.push(packet) { &self.traffic.packets_sent } else { &self.traffic.packets_dropped };
        counter.inc();
    }

    /// Keeps trying for as long as packets keep coming.
    async fn dial(self: Arc<Self>, route: Route, outbox: Arc<Outbox>) {
        let hello = Hello { port: self.address.port(), bulk: route.bulk };
        let mut backoff = SHORTEST_BACKOFF;
        while !outbox.is_empty() {
            // When two peers dial each other at once, both settle on the lower one's connection.
            outbox.set_preferred(self.address < route.peer);
            match socket::dial(self.address.ip(), route.peer, hello).await {
                Ok(stream) => {
                    self.converse(stream, route, &outbox).await;
                    break;
                }
                Err(error) => log_failure(route.peer, &error),
            }
            outbox.set_preferred(false);
            self.traffic.packets_dropped.inc_by(outbox.discard());
            sleep(backoff).await;
            backoff = LONGEST_BACKOFF.min(backoff * 2);
        }
        self.retire(route, &outbox);
    }

    async fn listen(self: Arc<Self>, listener: Listener) {
        loop {
            let (stream, from) = listener.accept().await;
            let transport = self.clone();
            tokio::spawn(async move {
                transport.answer(stream, from).await.unwrap_or_else(|error| log_failure(from, &error));
            });
        }
    }

    async fn answer(&self, mut stream: TcpStream, from: SocketAddr) -> io::Result<()> {
        socket::limit_stalls(&stream)?;
        let hello = timeout(HELLO_PATIENCE, Hello::read(&mut stream)).await??;
        let route = Route { peer: SocketAddr::new(from.ip(), hello.port), bulk: hello.bulk };
        let outbox = Arc::<Outbox>::default();
        self.adopt(route, &outbox);
        self.converse(stream, route, &outbox).await;
        self.retire(route, &outbox);
        Ok(())
    }

    /// A peer that dials has given up on any older connection, so replies go to the new one.
    fn adopt(&self, route: Route, outbox: &Arc<Outbox>) {
        let mut outboxes = self.outboxes.lock();
        if !outboxes.get(&route).is_some_and(|current| current.is_preferred()) {
            outboxes.insert(route, outbox.clone());
        }
    }

    async fn converse(&self, mut stream: TcpStream, route: Route, outbox: &Arc<Outbox>) {
        self.traffic.connections_opened.inc();
        let retire = || self.retire(route, outbox);
        let outcome = connection::run(stream.split(), outbox, &self.inbox, &self.traffic, retire).await;
        outcome.unwrap_or_else(|error| log_failure(route.peer, &error));
    }

    /// From now on, packets for this route need another connection.
    fn retire(&self, route: Route, outbox: &Arc<Outbox>) {
        let mut outboxes = self.outboxes.lock();
        if outboxes.get(&route).is_some_and(|current| Arc::ptr_eq(current, outbox)) {
            outboxes.remove(&route);
        }
        outbox.close();
    }
}

/// Peers come and go all day; only one that talks nonsense is worth a person's attention.
fn log_failure(peer: SocketAddr, error: &io::Error) {
    match error.kind() {
        io::ErrorKind::InvalidData => tracing::warn!("closed the connection with {peer}: {error}"),
        _ => tracing::debug!("no connection with {peer}: {error}"),
    }
}
