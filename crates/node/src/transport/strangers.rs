//! Agrees on a wire version with each peer, and remembers for a while those with whom there is none.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use torc_protocol::formats::Versions;

const REMEMBERED_FOR: Duration = Duration::from_secs(60);
const MOST: usize = 16;

#[derive(Default)]
pub struct Strangers(Mutex<BTreeMap<SocketAddr, (Versions, Instant)>>);

impl Strangers {
    pub fn agree(&self, ours: Versions, peer: SocketAddr, theirs: Versions) -> io::Result<u8> {
        let mut met = self.0.lock();
        met.retain(|&other, (_, at)| other != peer && at.elapsed() < REMEMBERED_FOR);
        ours.agree_with(theirs).map_err(|mismatch| {
            if met.len() < MOST {
                met.insert(peer, (theirs, Instant::now()));
            }
            let why = format!("its release of torc is {mismatch}: it speaks {theirs}, and this node {ours}");
            io::Error::new(io::ErrorKind::InvalidData, why)
        })
    }

    pub fn recent(&self) -> Vec<(SocketAddr, Versions)> {
        let met = self.0.lock();
        let recent = met.iter().filter(|(_, (_, at))| at.elapsed() < REMEMBERED_FOR);
        recent.map(|(&peer, &(versions, _))| (peer, versions)).collect()
    }
}
