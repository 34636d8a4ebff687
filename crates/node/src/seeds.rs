//! The addresses at which a node looks for its ring. Host names among them are looked up again and again, because
//! a seed may be a donor's machine with a dynamic DNS name.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};
use torc_tls::Address;

use crate::Error;
use crate::addresses::{Addresses, LOOKUP_AT_START};
use crate::driver::Handle;

const ROUND: Duration = Duration::from_secs(2);
/// A node that has peers needs its seeds only to find the way back after a partition.
const ROUNDS_BETWEEN_LOOKUPS: u32 = 30;

pub struct Seeds {
    addresses: Addresses,
    own: SocketAddr,
    seeds: Vec<Seed>,
}

struct Seed {
    address: Address,
    /// What the last successful lookup gave.
    found: Vec<SocketAddr>,
    is_failing: bool,
}

impl Seeds {
    /// Fails only if the node needs a seed, and every name points where it may not go. One that is unknown may appear later.
    pub async fn resolve(addresses: &Addresses, own: SocketAddr, needs_one: bool) -> Result<Self, Error> {
        let seed =
            |address: &Address| Seed { address: address.clone(), found: Vec::new(), is_failing: false };
        let seeds = addresses.seeds.iter().map(seed).collect();
        let mut seeds = Self { addresses: addresses.clone(), own, seeds };
        let errors = match needs_one {
            // It is to hear all of them before it joins a ring.
            true => seeds.look_up().await,
            false => timeout(LOOKUP_AT_START, seeds.look_up()).await.unwrap_or_default(),
        };
        let is_refusal =
            |error: &&Error| matches!(error, Error::Seed(_, cause) if !matches!(**cause, Error::Lookup(..)));
        let is_hopeless = needs_one && errors.iter().filter(is_refusal).count() == seeds.seeds.len();
        for error in errors {
            if is_hopeless {
                return Err(error);
            }
            warn_of(error);
        }
        Ok(seeds)
    }

    pub fn add(&mut self, peers: Vec<SocketAddr>) {
        let seed = |peer: SocketAddr| Seed { address: peer.into(), found: vec![peer], is_failing: false };
        self.seeds.extend(peers.into_iter().map(seed));
    }

    /// An invitation may name the very node that uses it, which is left out.
    pub fn current(&self) -> Vec<SocketAddr> {
        let found = self.seeds.iter().flat_map(|seed| &seed.found).copied();
        found.filter(|&seed| seed != self.own && seed != self.addresses.listen).collect()
    }

    /// Tells the node whenever a name has come to point elsewhere.
    pub async fn follow(mut self, node: Handle) {
        if self.seeds.iter().all(|seed| matches!(seed.address, Address::Ip(_))) {
            return;
        }
        for round in 1.. {
            sleep(ROUND).await;
            let Some(snapshot) = node.inspect().await else { return };
            let is_alone = snapshot.report.contacts.iter().all(|contact| contact.suspected);
            if is_alone || round % ROUNDS_BETWEEN_LOOKUPS == 1 {
                self.look_up().await.into_iter().for_each(warn_of);
                node.set_seeds(self.current()).await;
            }
        }
    }

    /// Returns the failures that are new.
    async fn look_up(&mut self) -> Vec<Error> {
        let lookups = self.seeds.iter_mut().map(|seed| seed.look_up(&self.addresses));
        join_all(lookups).await.into_iter().flatten().collect()
    }
}

impl Seed {
    async fn look_up(&mut self, addresses: &Addresses) -> Option<Error> {
        match addresses.resolve_peer(&self.address).await {
            Ok(found) => {
                self.found = found;
                self.is_failing = false;
                None
            }
            Err(_) if self.is_failing => None,
            Err(error) => {
                self.is_failing = true;
                Some(Error::Seed(self.address.clone(), error.into()))
            }
        }
    }
}

pub fn warn_of(error: Error) {
    tracing::warn!("{:#}; this node keeps trying", anyhow::Error::from(error));
}
