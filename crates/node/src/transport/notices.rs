//! How revocations spread, with no service to ask.
//!
//! A node names its edition of the list on every connection when it opens, and whenever that edition changes.
//! Whoever has the later one sends it. So a list travels as far as packets do, and catches up with a node
//! that was away as soon as that node talks to anybody.

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::outbox::Outbox;
use super::wire::Notice;
use super::{Payload, Transport};
use crate::gate::Trust;

/// After a renewal, connections are replaced one at a time, so that the handshakes stall nothing.
const REPLACE_EVERY: Duration = Duration::from_millis(5);

impl Notice {
    pub fn edition(trust: &Trust) -> Self {
        Self::Edition(trust.tls().revocations.edition())
    }

    pub fn heed(self, trust: &Trust, replies: &Outbox) -> io::Result<()> {
        let ours = trust.tls().revocations.edition();
        match self {
            Self::Edition(theirs) => match theirs.cmp(&ours) {
                Ordering::Less => replies.notify(&Self::List(trust.tls().revocations.pem().into())),
                Ordering::Greater => replies.notify(&Self::Edition(ours)),
                Ordering::Equal => {}
            },
            Self::List(pem) => {
                trust.adopt(&pem).map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))?
            }
        }
        Ok(())
    }
}

impl<P: Payload> Transport<P> {
    /// Announces each new list. After a renewal, it also moves every route to a connection with the new
    /// certificate, without losing a packet, so that nothing is cut when the old one ends.
    pub(super) async fn follow(self: Arc<Self>, trust: Arc<Trust>) {
        let mut changes = trust.changes();
        let mut serial = trust.tls().certificate.serial;
        while changes.changed().await.is_ok() {
            let routes = self.outboxes.lock().clone();
            routes.values().for_each(|outbox| outbox.notify(&Notice::edition(&trust)));
            let renewed = trust.tls().certificate.serial;
            if std::mem::replace(&mut serial, renewed) != renewed {
                for (route, outbox) in routes {
                    self.retire(route, &outbox);
                    sleep(REPLACE_EVERY).await;
                }
            }
        }
    }
}
