//! Checks a joining node's addresses, and works out the one to advertise if none was given.

use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};

use anyhow::{Context, Result, ensure};
use torc_node::Addresses;
use torc_tls::Address;

/// The ports of `held` are not tried.
pub fn check_ports(addresses: &Addresses, held: &[SocketAddr]) -> Result<()> {
    let bind = |address: SocketAddr, flag: &str| {
        ensure!(address.port() != 0, "{flag} needs a port other than 0");
        let is_new = held.iter().all(|it| it.port() != address.port());
        (is_new.then(|| TcpListener::bind(address)).transpose())
            .with_context(|| format!("cannot listen on {address}; give {flag} another address"))
    };
    // Held meanwhile, so that one port for both is noticed too.
    let _peers = bind(addresses.listen, "--listen")?;
    bind(addresses.client, "--client")?;
    Ok(())
}

pub async fn address_to_advertise(addresses: &Addresses) -> Result<Address> {
    let seed = first_usable_seed(addresses).await?;
    let ensure_beyond_loopback = |address: SocketAddr, flag: &str| {
        ensure!(
            !address.ip().is_loopback() || seed.ip().is_loopback(),
            "{flag} is the loopback address {address}, which the ring's node at {seed} cannot reach"
        );
        Ok(())
    };
    ensure_beyond_loopback(addresses.listen, "--listen")?;
    if let Some(address) = &addresses.advertise {
        ensure_beyond_loopback(addresses.resolve_peer(address).await?[0], "--advertise")?;
        return Ok(address.clone());
    }
    // Connecting a UDP socket sends nothing. It only has the kernel choose the address that packets would leave from.
    let socket = UdpSocket::bind((addresses.listen.ip(), 0))?;
    socket
        .connect(seed)
        .with_context(|| format!("this machine has no route to the ring's node at {seed}"))?;
    let own = SocketAddr::new(socket.local_addr()?.ip(), addresses.listen.port());
    ensure!(
        !is_private(own.ip()) || is_private(seed.ip()),
        "this machine has only the private address {}, which the ring cannot dial. Forward a port of your router to \
         {own}, and give --advertise with the router's public name or address and that port",
        own.ip()
    );
    Ok(own.into())
}

async fn first_usable_seed(addresses: &Addresses) -> Result<SocketAddr> {
    let mut last_error = None;
    for seed in &addresses.seeds {
        match addresses.resolve_peer(seed).await {
            Ok(found) => return Ok(found[0]),
            Err(error) => last_error = Some(error),
        }
    }
    Err(last_error.expect("the invitation has seeds")).context("none of the invitation's nodes can be used")
}

fn is_private(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => {
            let is_behind_carrier_nat = matches!(ip.octets(), [100, 64..128, _, _]);
            ip.is_private() || ip.is_loopback() || ip.is_link_local() || is_behind_carrier_nat
        }
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_loopback() || ip.is_unicast_link_local(),
    }
}
