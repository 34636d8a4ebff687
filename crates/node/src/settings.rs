//! What a node is started with, and which combinations are refused before anything is touched.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use nix::ifaddrs::getifaddrs;
use torc_protocol::config::Config;
use torc_protocol::time::Timestamp;
use torc_storage::Folder;

use crate::Error;
use crate::drill_file::Overrides;

#[derive(Clone, Debug)]
pub struct Settings {
    pub data: PathBuf,
    pub config: Config,
    /// The file of this node's certificate. With it, both ports speak only TLS.
    pub invitation: Option<PathBuf>,
    /// Allows plain text on addresses other than loopback.
    pub insecure: bool,
    /// Shifts the wall clock, for fault drills.
    pub clock_offset_ms: i64,
    /// Where a fault drill changes that offset, and the bandwidth for copies, while the node runs.
    pub drill_file: Option<PathBuf>,
    /// Has the allocator return its free memory to the system. It is called only while the node is quiet.
    pub release_memory: fn(),
}

impl Settings {
    pub(crate) fn check(&self) -> Result<(), Error> {
        let Config { address, client_address, seeds, .. } = &self.config;
        if address.ip().is_unspecified() {
            return Err(Error::Undialable(*address));
        }
        if let Some(seed) = seeds.iter().find(|seed| seed.is_ipv4() != address.is_ipv4()) {
            return Err(Error::OtherFamily(*seed));
        }
        let exposed = [address, client_address].into_iter().chain(seeds).find(|at| !at.ip().is_loopback());
        if let Some(exposed) = exposed.filter(|_| !self.insecure && self.invitation.is_none()) {
            return Err(Error::Exposed(*exposed));
        }
        if !self.names_a_ring() && !Folder::exists(&self.data) {
            return Err(Error::NoRing);
        }
        Ok(())
    }

    pub(crate) fn names_a_ring(&self) -> bool {
        self.config.found_with_replicas.is_some() || !self.config.seeds.is_empty()
    }

    /// Those at which the node can be reached.
    pub(crate) fn own_addresses(&self) -> Vec<IpAddr> {
        let mut addresses = vec![self.config.address.ip(), self.config.client_address.ip()];
        if self.config.client_address.ip().is_unspecified() {
            for address in getifaddrs().into_iter().flatten().filter_map(|interface| interface.address) {
                addresses.extend(address.as_sockaddr_in().map(|address| IpAddr::from(address.ip())));
                addresses.extend(address.as_sockaddr_in6().map(|address| IpAddr::from(address.ip())));
            }
        }
        addresses
    }

    pub(crate) fn wall_clock(&self) -> Timestamp {
        let wall = Timestamp::ZERO + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let overrides = self.drill_file.as_deref().and_then(|file| Overrides::read(file).ok());
        let offset_ms = overrides.and_then(|it| it.clock_offset_ms).map_or(self.clock_offset_ms, i64::from);
        let offset = Duration::from_millis(offset_ms.unsigned_abs());
        if offset_ms < 0 { wall - offset } else { wall + offset }
    }
}
