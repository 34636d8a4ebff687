//! Carries packets between peers, on a best effort: sending never waits, and whatever cannot be
//! delivered soon is dropped. Nothing that a peer sends can harm more than its own connection.
//!
//! A connection is dialled when first needed and then carries both directions. `socket` makes TCP
//! connections, the door makes them TLS on a ring that has it, and `connection` works on either.

mod connection;
#[cfg(test)]
mod fuzz;
mod notices;
mod outbox;
mod slack;
mod socket;
mod strangers;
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
use tokio::io::{AsyncWriteExt, copy, sink};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use torc_protocol::formats::Versioned;
use torc_tls::Stream;

use crate::door::{Door, Guest, HANDSHAKE_PATIENCE, Trust, log_failure, while_valid};
use connection::Agreement;
use outbox::Outbox;
use strangers::Strangers;
use wire::{Hello, Notice};

const INBOX_PACKETS: usize = 1024;
const SHORTEST_BACKOFF: Duration = Duration::from_millis(20);
const LONGEST_BACKOFF: Duration = Duration::from_millis(200);
/// A refusal does not mend itself soon, and each try costs both sides a handshake.
const BACKOFF_AFTER_REFUSAL: Duration = Duration::from_secs(1);

pub trait Payload: Versioned + Send + 'static {}
impl<P: Versioned + Send + 'static> Payload for P {}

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
    /// None in plain text.
    trust: Option<Arc<Trust>>,
    outboxes: Mutex<HashMap<Route, Arc<Outbox>>>,
    inbox: mpsc::Sender<P>,
    pub traffic: Traffic,
    pub strangers: Strangers,
}

impl<P: Payload> Transport<P> {
    pub fn start(door: Door) -> (Arc<Self>, mpsc::Receiver<P>) {
        let (inbox, arrivals) = mpsc::channel(INBOX_PACKETS);
        let (outboxes, traffic, strangers) = Default::default();
        let transport = Arc::new(Self {
            address: door.address(),
            trust: door.trust(),
            outboxes,
            inbox,
            traffic,
            strangers,
        });
        if let Some(trust) = door.trust() {
            tokio::spawn(transport.clone().follow(trust.clone()));
        }
        let host = transport.clone();
        tokio::spawn(door.serve(move |guest| host.clone().answer(guest)));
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
        let mut backoff = SHORTEST_BACKOFF;
        while !outbox.is_empty() {
            // When two peers dial each other at once, both settle on the lower one's connection.
            outbox.set_preferred(self.address < route.peer);
            let Err(error) = self.call(route, &outbox).await else { break };
            log_failure(route.peer, &error);
            outbox.set_preferred(false);
            self.traffic.packets_dropped.inc_by(outbox.discard());
            sleep(if error.kind() == io::ErrorKind::InvalidData { BACKOFF_AFTER_REFUSAL } else { backoff })
                .await;
            backoff = LONGEST_BACKOFF.min(backoff * 2);
        }
        self.retire(route, &outbox);
    }

    /// Fails if it gets no connection, or is refused.
    async fn call(&self, route: Route, outbox: &Arc<Outbox>) -> io::Result<()> {
        let socket = socket::dial(self.address.ip(), route.peer).await?;
        let (mut stream, peer) = match self.trust.as_deref() {
            None => (Stream::plain(socket), None),
            Some(trust) => {
                let greeting = Box::pin(trust.greet_peer(socket));
                let (stream, certificate) = timeout(HANDSHAKE_PATIENCE, greeting).await??;
                (stream, Some((trust, certificate)))
            }
        };
        stream.write_all(&self.hello(route)).await?;
        let agree = |hello: Hello| self.strangers.agree(P::VERSIONS, route.peer, hello.versions);
        match while_valid(peer, self.converse(stream, Agreement::OnHello(&agree), route, outbox)).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => return Err(error),
            outcome => outcome.unwrap_or_else(|error| log_failure(route.peer, &error)),
        }
        Ok(())
    }

    async fn answer(self: Arc<Self>, Guest { mut stream, from, .. }: Guest) -> io::Result<()> {
        socket::limit_stalls(stream.socket())?;
        let hello = timeout(HANDSHAKE_PATIENCE, Hello::read(&mut stream)).await??;
        let route = Route { peer: SocketAddr::new(from.ip(), hello.port), bulk: hello.bulk };
        stream.write_all(&self.hello(route)).await?;
        let version = match self.strangers.agree(P::VERSIONS, route.peer, hello.versions) {
            Ok(version) => version,
            Err(mismatch) => {
                // Hanging up on unread bytes would reset the connection, perhaps before our hello is read.
                stream.shutdown().await?;
                _ = timeout(HANDSHAKE_PATIENCE, copy(&mut stream, &mut sink())).await;
                return Err(mismatch);
            }
        };
        let outbox = Arc::<Outbox>::default();
        self.adopt(route, &outbox);
        // The door may end this conversation at any point.
        scopeguard::defer!(self.retire(route, &outbox));
        self.converse(stream, Agreement::Reached(version), route, &outbox).await
    }

    fn hello(&self, route: Route) -> Vec<u8> {
        Hello { versions: P::VERSIONS, port: self.address.port(), bulk: route.bulk }.encode()
    }

    /// A peer that dials has given up on any older connection, so replies go to the new one.
    fn adopt(&self, route: Route, outbox: &Arc<Outbox>) {
        let mut outboxes = self.outboxes.lock();
        if !outboxes.get(&route).is_some_and(|current| current.is_preferred()) {
            outboxes.insert(route, outbox.clone());
        }
    }

    async fn converse(
        &self,
        stream: Stream,
        agreement: Agreement<'_>,
        route: Route,
        outbox: &Arc<Outbox>,
    ) -> io::Result<()> {
        self.traffic.connections_opened.inc();
        if let Some(trust) = &self.trust {
            outbox.notify(&Notice::edition(trust));
        }
        let retire = || self.retire(route, outbox);
        connection::run(
            tokio::io::split(stream),
            agreement,
            outbox,
            &self.inbox,
            &self.traffic,
            self.trust.as_deref(),
            retire,
        )
        .await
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
