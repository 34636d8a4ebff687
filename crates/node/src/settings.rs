//! What a node is started with, and which combinations are refused before anything is touched.

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use torc_protocol::config::Tuning;
use torc_protocol::identity::Location;
use torc_protocol::time::Timestamp;
use torc_storage::Folder;
use torc_tls::ClientFiles;

use crate::drill_file::Overrides;
use crate::gateway_store::GatewayStore;
use crate::{Addresses, Error};

#[derive(Clone, Debug)]
pub enum Role {
    Member {
        data: PathBuf,
    },
    /// It stores no keys. Its folder only lets it find the ring again after a restart.
    Gateway {
        data: Option<PathBuf>,
    },
}

impl Role {
    pub fn data(&self) -> Option<&Path> {
        match self {
            Self::Member { data } => Some(data),
            Self::Gateway { data } => data.as_deref(),
        }
    }
}

/// How a gateway takes clients on its own machine that speak no TLS.
#[derive(Clone, Debug, Default)]
pub struct PlainClients {
    /// The certificate that they count as. A ring with TLS refuses them without one.
    pub files: Option<ClientFiles>,
    /// They come here, and not to the client port.
    pub socket: Option<PathBuf>,
}

impl PlainClients {
    /// Refuses settings with which no plain client could come in.
    pub fn check(&self, client: SocketAddr, has_tls: bool) -> Result<(), Error> {
        let is_on_loopback = client.ip().is_unspecified() || client.ip().is_loopback();
        match (&self.files, &self.socket) {
            (Some(_), _) if !has_tls => Err(Error::PlainCertificateWithoutTls),
            (Some(_), None) if !is_on_loopback => Err(Error::NoLoopback(client)),
            (None, Some(_)) if has_tls => Err(Error::NoPlainCertificate),
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Settings {
    pub role: Role,
    pub addresses: Addresses,
    pub location: Location,
    /// Whether nobody has named that site. A member then stays at the one that its folder shows, if any.
    pub is_site_assumed: bool,
    /// The number of replicas that was asked for. The log says so if the ring has another.
    pub expected_replicas: Option<u8>,
    pub tuning: Tuning,
    /// How many bytes a second the scrub reads.
    pub scrub_rate: u64,
    /// How many bytes of memory its owner gives it.
    pub memory: Option<u64>,
    /// For a node whose clients know of no other.
    pub keeps_clients_when_sick: bool,
    /// Logs the requests that take this long, and those that are refused.
    pub log_slow_requests: Option<Duration>,
    /// The file of this node's certificate. With it, both ports speak only TLS.
    pub invitation: Option<PathBuf>,
    pub plain_clients: PlainClients,
    /// The most that a gateway uses, with its own. Each has a peer port.
    pub coordinators: NonZero<u8>,
    /// Whether a launcher has started it, and will stop it.
    pub has_launcher: bool,
    /// Shifts the wall clock, for fault drills.
    pub clock_offset_ms: i64,
    /// Ignores the boot token at the start, for fault drills.
    pub after_power_cut: bool,
    /// The device through which a hypervisor may tell of a restored snapshot. It need not exist.
    pub vmclock: PathBuf,
    /// Where a fault drill changes that offset, and the bandwidth for copies, while the node runs.
    pub drill_file: Option<PathBuf>,
    /// Has the allocator return its free memory to the system. It is called only while the node is quiet, or short of memory.
    pub release_memory: fn(),
}

impl Settings {
    pub(crate) fn check(&self) -> Result<(), Error> {
        self.addresses.check(!self.has_run_before())?;
        self.plain_clients.check(self.addresses.client, self.invitation.is_some())?;
        match &self.role {
            _ if !self.addresses.seeds.is_empty() || self.has_run_before() => Ok(()),
            Role::Member { .. } => Err(Error::NoRing),
            Role::Gateway { .. } => Err(Error::NoSeeds),
        }
    }

    pub(crate) fn has_run_before(&self) -> bool {
        match &self.role {
            Role::Member { data } => has_data(data),
            Role::Gateway { data } => data.as_deref().is_some_and(GatewayStore::exists),
        }
    }

    pub(crate) fn is_gateway(&self) -> bool {
        matches!(self.role, Role::Gateway { .. })
    }

    pub(crate) fn data(&self) -> Option<&Path> {
        self.role.data()
    }

    pub(crate) fn wall_clock(&self) -> Timestamp {
        let wall = Timestamp::ZERO + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let overrides = self.drill_file.as_deref().and_then(|file| Overrides::read(file).ok());
        let offset_ms = overrides.and_then(|it| it.clock_offset_ms).map_or(self.clock_offset_ms, i64::from);
        let offset = Duration::from_millis(offset_ms.unsigned_abs());
        if offset_ms < 0 { wall - offset } else { wall + offset }
    }
}

/// Whether a node has ever run in this data folder, or a ring was founded in it.
pub fn has_data(folder: &Path) -> bool {
    Folder::exists(folder)
}
