//! Remembers which pages are worth sharing among many callers, and who collects their callers.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::{Instant, NodeId, Peer, Read};
use crate::wire::Referral;

/// How long a page counts as popular after it was last seen to be.
const POPULAR_FOR: Duration = Duration::from_secs(10);

const MAX_POPULAR: usize = 8;

/// A replica lets so many gateways read for their own clients. More would need too many reads, or wait too long between them.
const MAX_SHARING_GATEWAYS: usize = 5;
/// A gateway asks the replica again this often, so that it can count them. A referral lasts while that is answered.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
const REFERRED_FOR: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Referred {
    read: Read,
    referral: Referral,
    given_at: Instant,
    asked_at: Instant,
}

/// The pages that this node has lately been told are popular.
#[derive(Debug, Default)]
pub(crate) struct PopularPages {
    pages: Vec<(Read, Instant)>,
    /// A high estimate of how long such a page takes.
    pub usual_wait: Option<Duration>,
    /// At a replica: when each gateway last asked it for a shared page.
    gateways: BTreeMap<NodeId, Instant>,
    /// At a replica: the neighbours to which it refers gateways, if there are many of those.
    pub collectors: Vec<Peer>,
    /// At a gateway: the latest referral for each page.
    referred: Vec<Referred>,
}

impl PopularPages {
    pub fn note(&mut self, now: Instant, read: &Read) {
        self.pages.retain(|(known, _)| known != read);
        self.pages.insert(0, (read.clone(), now));
        self.pages.truncate(MAX_POPULAR);
    }

    pub fn note_wait(&mut self, wait: Duration) {
        self.usual_wait = Some(self.usual_wait.map_or(wait, |usual| wait.max((usual * 15 + wait) / 16)));
    }

    /// Counts a gateway that has asked this replica for a page. Returns their number if each may share pages itself.
    pub fn permit(&mut self, now: Instant, gateway: NodeId) -> Option<u8> {
        self.gateways.insert(gateway, now);
        self.gateways.retain(|_, asked_at| now - *asked_at < REFERRED_FOR);
        (self.gateways.len() <= MAX_SHARING_GATEWAYS).then_some(self.gateways.len() as u8)
    }

    pub fn note_referral(&mut self, now: Instant, read: &Read, referral: Referral) {
        self.referred.retain(|known| known.read != *read);
        self.referred.insert(0, Referred { read: read.clone(), referral, given_at: now, asked_at: now });
        self.referred.truncate(MAX_POPULAR);
    }

    /// Also says whether this caller is the one to have it renewed.
    pub fn use_referral(&mut self, now: Instant, read: &Read) -> Option<(Referral, bool)> {
        let known =
            self.referred.iter_mut().find(|it| it.read == *read && now - it.given_at < REFERRED_FOR)?;
        let is_due = now - known.asked_at >= RENEWAL_INTERVAL;
        if is_due {
            known.asked_at = now;
        }
        Some((known.referral, is_due))
    }

    pub fn contains(&self, now: Instant, read: &Read) -> bool {
        self.pages.iter().any(|(known, noted)| known == read && now - *noted < POPULAR_FOR)
    }
}
