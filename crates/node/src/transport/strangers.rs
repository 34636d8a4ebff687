//! Agrees on a wire version with each peer, and remembers for a while those with whom there is none.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use torc_protocol::formats::Versions;
use torc_protocol::identity::EraChain;

use super::wire::Hello;

const REMEMBERED_FOR: Duration = Duration::from_secs(60);
const MOST: usize = 16;

#[derive(Default)]
pub struct Strangers {
    met: Mutex<BTreeMap<SocketAddr, (Versions, Instant)>>,
    /// What their hellos have said, until the driver takes it. Other peers tell their eras in packets.
    era_chains: Mutex<Vec<(SocketAddr, EraChain)>>,
}

impl Strangers {
    /// The peer must have been admitted, since its hello can stop this node.
    pub(super) fn agree(&self, ours: Versions, peer: SocketAddr, hello: &Hello) -> io::Result<u8> {
        let theirs = hello.versions;
        let mut met = self.met.lock();
        met.retain(|&other, (_, at)| other != peer && at.elapsed() < REMEMBERED_FOR);
        ours.agree_with(theirs).map_err(|mismatch| {
            if met.len() < MOST {
                met.insert(peer, (theirs, Instant::now()));
            }
            let mut chains = self.era_chains.lock();
            if let Some(chain) = &hello.era_chain
                && chains.len() < MOST
                && chains.iter().all(|(_, known)| known != chain)
            {
                chains.push((peer, chain.clone()));
            }
            let why = format!("its release of torc is {mismatch}: it speaks {theirs}, and this node {ours}");
            io::Error::new(io::ErrorKind::InvalidData, why)
        })
    }

    pub fn take_era_chains(&self) -> Vec<(SocketAddr, EraChain)> {
        std::mem::take(&mut self.era_chains.lock())
    }

    pub fn recent(&self) -> Vec<(SocketAddr, Versions)> {
        let met = self.met.lock();
        let recent = met.iter().filter(|(_, (_, at))| at.elapsed() < REMEMBERED_FOR);
        recent.map(|(&peer, &(versions, _))| (peer, versions)).collect()
    }
}
