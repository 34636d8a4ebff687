//! How revocations and renewals spread, with no service to ask.
//!
//! A node sends a fingerprint of its lists on every connection when it opens, and whenever they change. A node that has heard
//! other fingerprints than its own sends its lists to one of those peers at a time, and is sent whatever they lack. So a list
//! travels as far as packets do, catches up with a node that was away as soon as that node talks to anybody, and reaches each
//! node about once.
//!
//! The renewals of a large ring are too long to be sent by every peer at once. So their edition is announced in the same
//! way, and a node that lacks it asks one peer after another, at random.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use torc_protocol::Lane;

use super::outbox::Outbox;
use super::wire::Notice;
use super::{Payload, Transport};
use crate::gate::Trust;

/// After a renewal, connections are replaced one at a time, so that the handshakes stall nothing.
const REPLACE_EVERY: Duration = Duration::from_millis(5);
const ASK_EVERY: Duration = Duration::from_millis(500);
/// What a donor's link carries.
const BYTES_PER_SECOND: f64 = 12e6;
/// The peers that ask one node for its lists spread their questions over the time that this many answers take.
const CROWD: u32 = 50;
const LONGEST_WAIT: Duration = Duration::from_secs(10);

impl Notice {
    pub fn announce(trust: &Trust, outbox: &Outbox) {
        let tls = trust.tls();
        outbox.notify(&Self::Fingerprint(tls.revocations.fingerprint()));
        tls.renewals.iter().for_each(|renewals| outbox.notify(&Self::Edition(renewals.edition)));
    }
}

pub struct Notices {
    trust: Arc<Trust>,
    /// The connections on which another fingerprint than this node's was heard last.
    dissenters: watch::Sender<Vec<(Weak<Outbox>, u64)>>,
}

impl Notices {
    pub fn start(trust: Arc<Trust>) -> Arc<Self> {
        let notices = Arc::new(Self { trust, dissenters: watch::Sender::default() });
        tokio::spawn(notices.clone().exchange_lists());
        notices
    }

    pub fn heed(&self, notice: Notice, replies: &Arc<Outbox>) {
        let trust = &self.trust;
        let reply = match notice {
            Notice::Fingerprint(theirs) => {
                let (outbox, differs) = (Arc::downgrade(replies), theirs != self.fingerprint());
                self.dissenters.send_modify(|dissenters| {
                    dissenters.retain(|(other, _)| other.strong_count() > 0 && !other.ptr_eq(&outbox));
                    dissenters.extend(differs.then_some((outbox, theirs)));
                });
                None
            }
            // A list that it cannot verify may be a successor's. Once it has heard of that, it is sent the list again.
            Notice::Lists(pem) => trust.adopt(&pem).unwrap_or(false).then(|| self.lists()),
            Notice::Edition(theirs) => {
                trust.newest_edition.send_modify(|newest| *newest = theirs.max(*newest));
                None
            }
            Notice::WantsEditionAfter(theirs) => {
                let later = trust.tls().renewals.clone().filter(|renewals| renewals.edition > theirs);
                later.map(|renewals| Notice::Renewals(renewals.pem.clone()))
            }
            Notice::Renewals(pem) => {
                if let Err(error) = trust.adopt_renewals(&pem) {
                    tracing::warn!("ignores a peer's renewals: {error:#}");
                    trust.newest_edition.send_replace(0);
                }
                None
            }
        };
        reply.iter().for_each(|reply| replies.notify(reply));
    }

    fn fingerprint(&self) -> u64 {
        self.trust.tls().revocations.fingerprint()
    }

    fn lists(&self) -> Notice {
        Notice::Lists(self.trust.tls().revocations.pem().into())
    }

    async fn exchange_lists(self: Arc<Self>) {
        let mut changes = self.dissenters.subscribe();
        while changes.wait_for(|dissenters| !dissenters.is_empty()).await.is_ok() {
            let bytes = self.trust.tls().revocations.pem().len();
            let one_way = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
            // The first node with a new list tells all its peers at once. Those who wait longer have more to choose from.
            sleep((CROWD * one_way).min(LONGEST_WAIT).mul_f64(fastrand::f64())).await;
            if let Some(outbox) = self.take_dissenter() {
                outbox.notify(&self.lists());
                sleep(ASK_EVERY + 2 * one_way).await;
            }
        }
    }

    fn take_dissenter(&self) -> Option<Arc<Outbox>> {
        let (own, mut taken) = (self.fingerprint(), None);
        self.dissenters.send_modify(|dissenters| {
            let is_open = |outbox: &Weak<Outbox>| outbox.upgrade().is_some_and(|it| !it.is_closed());
            dissenters.retain(|(outbox, theirs)| *theirs != own && is_open(outbox));
            if !dissenters.is_empty() {
                taken = dissenters.swap_remove(fastrand::usize(..dissenters.len())).0.upgrade();
            }
        });
        taken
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
