//! How revocations and renewals spread, with no service to ask.
//!
//! A node sends a fingerprint of its lists on every connection when it opens, and whenever they change. If the other's
//! differs, that node sends its lists, and is sent whatever they lack. So a list travels as far as packets do, and catches
//! up with a node that was away as soon as that node talks to anybody.
//!
//! The renewals of a large ring are too long to be sent by every peer at once. So their edition is announced in the same
//! way, and a node that lacks it asks one peer after another, at random.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use torc_protocol::Lane;

use super::outbox::Outbox;
use super::wire::Notice;
use super::{Payload, Transport};
use crate::gate::Trust;

/// After a renewal, connections are replaced one at a time, so that the handshakes stall nothing.
const REPLACE_EVERY: Duration = Duration::from_millis(5);
const ASK_EVERY: Duration = Duration::from_millis(500);

impl Notice {
    pub fn announce(trust: &Trust, outbox: &Outbox) {
        let tls = trust.tls();
        outbox.notify(&Self::Fingerprint(tls.revocations.fingerprint()));
        tls.renewals.iter().for_each(|renewals| outbox.notify(&Self::Edition(renewals.edition)));
    }

    pub fn heed(self, trust: &Trust, replies: &Outbox) {
        let lists = || Self::Lists(trust.tls().revocations.pem().into());
        let reply = match self {
            Self::Fingerprint(theirs) => {
                let is_same = theirs == trust.tls().revocations.fingerprint();
                (!is_same).then(lists)
            }
            // A list that it cannot verify may be a successor's. Once it has heard of that, it is sent the list again.
            Self::Lists(pem) => trust.adopt(&pem).unwrap_or(false).then(lists),
            Self::Edition(theirs) => {
                trust.newest_edition.send_modify(|newest| *newest = theirs.max(*newest));
                None
            }
            Self::WantsEditionAfter(theirs) => {
                let later = trust.tls().renewals.clone().filter(|renewals| renewals.edition > theirs);
                later.map(|renewals| Self::Renewals(renewals.pem.clone()))
            }
            Self::Renewals(pem) => {
                if let Err(error) = trust.adopt_renewals(&pem) {
                    tracing::warn!("ignores a peer's renewals: {error:#}");
                    trust.newest_edition.send_replace(0);
                }
                None
            }
        };
        reply.iter().for_each(|reply| replies.notify(reply));
    }
}

impl<P: Payload> Transport<P> {
    pub(super) async fn fetch_renewals(self: Arc<Self>, trust: Arc<Trust>) {
        let mut newest = trust.newest_edition.subscribe();
        while newest.wait_for(|&newest| newest > trust.tls().edition()).await.is_ok() {
            let mut routes = Vec::from_iter(self.outboxes.lock().clone());
            routes.retain(|(route, _)| route.lane == Lane::Main);
            if let Some((_, outbox)) = fastrand::choice(routes) {
                outbox.notify(&Notice::WantsEditionAfter(trust.tls().edition()));
            }
            sleep(ASK_EVERY).await;
        }
    }

    /// Announces each new list and edition. After a renewal, it also moves every route to a connection with the new
    /// certificate, without losing a packet, so that nothing is cut when the old one ends.
    pub(super) async fn follow(self: Arc<Self>, trust: Arc<Trust>) {
        let mut changes = trust.changes();
        let mut serial = trust.tls().certificate.serial;
        while changes.changed().await.is_ok() {
            let routes = self.outboxes.lock().clone();
            routes.values().for_each(|outbox| Notice::announce(&trust, outbox));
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
