//! Where a node listens, what it tells others to dial, and whom it joins.
//!
//! The protocol knows only socket addresses, so host names are looked up here.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use nix::ifaddrs::getifaddrs;
use tokio::time::timeout;
use torc_tls::Address;

use crate::{Error, Surroundings};

/// A slow name server must not keep a node from starting, if it can do without the answer.
pub(crate) const LOOKUP_AT_START: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Addresses {
    pub listen: SocketAddr,
    /// Where peers dial the node, if that is not `listen`.
    pub advertise: Option<Address>,
    pub client: SocketAddr,
    /// Where clients dial the node, if that is not `client`.
    pub advertise_client: Option<Address>,
    pub seeds: Vec<Address>,
    /// Whether the node may talk beyond loopback: it has TLS, or plain text has been allowed.
    pub may_leave_loopback: bool,
}

/// The addresses that a node gives out. They are fixed for one run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Advertised {
    pub peer: SocketAddr,
    pub client: SocketAddr,
}

impl Addresses {
    /// Refuses what is wrong whatever the host names turn out to mean. A node that knows its ring passes over bad seeds.
    pub(crate) fn check(&self, needs_seeds: bool) -> Result<(), Error> {
        if self.listen.ip().is_unspecified() && self.advertise.is_none() {
            return Err(Error::NothingToAdvertise(self.listen));
        }
        for address in self.advertise.iter().chain(self.seeds.iter().filter(|_| needs_seeds)) {
            if let Address::Ip(address) = *address {
                self.check_peer(address)?;
            }
        }
        self.check_exposure(self.listen)?;
        self.check_exposure(self.client)
    }

    fn check_peer(&self, address: SocketAddr) -> Result<(), Error> {
        if address.is_ipv4() != self.listen.is_ipv4() {
            return Err(Error::OtherFamily(address));
        }
        check_dialable(address)?;
        self.check_exposure(address)
    }

    fn check_exposure(&self, address: SocketAddr) -> Result<(), Error> {
        if self.may_leave_loopback || address.ip().is_loopback() {
            return Ok(());
        }
        Err(Error::Exposed(address))
    }

    /// The socket addresses that this node can use for a peer's address. There is at least one.
    pub async fn resolve_peer(&self, address: &Address) -> Result<Vec<SocketAddr>, Error> {
        let found = resolve(address).await?;
        let usable: Vec<_> = found.iter().copied().filter(|&found| self.check_peer(found).is_ok()).collect();
        if usable.is_empty() {
            self.check_peer(self.prefer_own_family(&found))?;
        }
        Ok(usable)
    }

    /// `peer_port` and `client_port` are the sockets as they were bound.
    pub(crate) async fn advertised(
        &self,
        peer_port: SocketAddr,
        client_port: SocketAddr,
        surroundings: &Surroundings,
    ) -> Result<Advertised, Error> {
        let peer = match &self.advertise {
            Some(name) => {
                or_last_known(surroundings, name, async { Ok(self.resolve_peer(name).await?[0]) }).await?
            }
            None => peer_port,
        };
        let client = match &self.advertise_client {
            Some(name) => or_last_known(surroundings, name, self.resolve_client(name)).await?,
            None if client_port.ip().is_unspecified() => SocketAddr::new(peer.ip(), client_port.port()),
            None => client_port,
        };
        check_dialable(client)?;
        Ok(Advertised { peer, client })
    }

    async fn resolve_client(&self, address: &Address) -> Result<SocketAddr, Error> {
        let found = self.prefer_own_family(&resolve(address).await?);
        check_dialable(found).map(|()| found)
    }

    /// Those at which the node can be reached, for its certificate.
    pub(crate) fn own_ips(&self, advertised: Advertised) -> Vec<IpAddr> {
        let mut ips = vec![advertised.peer.ip(), advertised.client.ip(), self.listen.ip(), self.client.ip()];
        if ips.iter().any(IpAddr::is_unspecified) {
            for address in getifaddrs().into_iter().flatten().filter_map(|interface| interface.address) {
                ips.extend(address.as_sockaddr_in().map(|address| IpAddr::from(address.ip())));
                ips.extend(address.as_sockaddr_in6().map(|address| IpAddr::from(address.ip())));
            }
        }
        ips.sort();
        ips.dedup();
        ips
    }

    fn prefer_own_family(&self, found: &[SocketAddr]) -> SocketAddr {
        let of_own_family = found.iter().find(|address| address.is_ipv4() == self.listen.is_ipv4());
        *of_own_family.unwrap_or(&found[0])
    }
}

/// Where an advertised `name` points, or else where it last did.
async fn or_last_known(
    surroundings: &Surroundings,
    name: &Address,
    lookup: impl Future<Output = Result<SocketAddr, Error>>,
) -> Result<SocketAddr, Error> {
    let last_known = surroundings.known.lock().names.get(&name.to_string()).copied();
    let found = match last_known {
        None => lookup.await?,
        Some(last) => timeout(LOOKUP_AT_START, lookup).await.ok().and_then(Result::ok).unwrap_or_else(|| {
            tracing::warn!("finds no usable address for {name}, and goes on as {last}");
            last
        }),
    };
    surroundings.known.lock().names.insert(name.to_string(), found);
    Ok(found)
}

/// Gives at least one address.
async fn resolve(address: &Address) -> Result<Vec<SocketAddr>, Error> {
    match address.resolve().await {
        Ok(found) if found.is_empty() => Err(Error::Lookup(address.clone(), io::ErrorKind::NotFound.into())),
        Ok(found) => Ok(found),
        Err(error) => Err(Error::Lookup(address.clone(), error)),
    }
}

fn check_dialable(address: SocketAddr) -> Result<(), Error> {
    if address.ip().is_unspecified() || address.ip().is_multicast() || address.port() == 0 {
        return Err(Error::Undialable(address));
    }
    Ok(())
}

/// Where to dial a port of this machine that is bound to `address`.
pub fn from_this_machine(mut address: SocketAddr) -> SocketAddr {
    match address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    address
}
