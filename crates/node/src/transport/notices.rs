//! How revocations spread, with no service to ask.
//!
//! A node sends a fingerprint of its lists on every connection when it opens, and whenever they change. If the other's
//! differs, that node sends its lists, and is sent whatever they lack. So a list travels as far as packets do, and catches
//! up with a node that was away as soon as that node talks to anybody.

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
    pub fn fingerprint(trust: &Trust) -> Self {
        Self::Fingerprint(trust.tls().revocations.fingerprint())
    }

    pub fn heed(self, trust: &Trust, replies: &Outbox) -> io::Result<()> {
        let may_lack_some = match self {
            Self::Fingerprint(theirs) => theirs != trust.tls().revocations.fingerprint(),
            Self::Lists(pem) => {
                trust.adopt(&pem).map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))?
            }
        };
        if may_lack_some {
            replies.notify(&Self::Lists(trust.tls().revocations.pem().into()));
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
            routes.values().for_each(|outbox| outbox.notify(&Notice::fingerprint(&trust)));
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
