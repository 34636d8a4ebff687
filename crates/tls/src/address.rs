//! An address as a person gives it: an IP address or a host name, and a port.

use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::time::Duration;
use std::{fmt, io, thread};

use anyhow::{Context, Result, ensure};
use rustls::pki_types::DnsName;
use tokio::sync::oneshot;
use tokio::time::timeout;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    Ip(SocketAddr),
    Name { host: String, port: u16 },
}

impl Address {
    /// Where it points at this moment. Nothing is cached, so asking again follows a name that has moved.
    pub async fn resolve(&self) -> io::Result<Vec<SocketAddr>> {
        let name = match self {
            Self::Ip(address) => return Ok(vec![*address]),
            Self::Name { host, port } => (host.clone(), *port),
        };
        // A runtime waits for its own blocking threads when it ends, and a lookup may hang for a long time.
        let (sender, receiver) = oneshot::channel();
        thread::Builder::new().name("lookup".into()).spawn(move || sender.send(name.to_socket_addrs()))?;
        let addresses = timeout(LOOKUP_TIMEOUT, receiver).await?.map_err(io::Error::other)??;
        Ok(addresses.collect())
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self::Ip(address)
    }
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        const FORM: &str = "it must be HOST:PORT, such as db.example.org:2380, 192.0.2.1:2380 or [::1]:2380";
        if let Ok(address) = text.parse() {
            return Ok(Self::Ip(address));
        }
        let (host, port) = text.rsplit_once(':').context(FORM)?;
        let port = port.parse().ok().context(FORM)?;
        ensure!(DnsName::try_from(host).is_ok(), FORM);
        Ok(Self::Name { host: host.to_owned(), port })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(formatter),
            Self::Name { host, port } => write!(formatter, "{host}:{port}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn takes_a_host_with_a_port_and_nothing_else() {
        for text in ["192.0.2.1:1", "[::1]:2380", "localhost:80", "node_3.example.org:65535"] {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), text);
        }
        for text in ["", "localhost", ":80", "::1:80", "a b:80", "host:65536", "1.2.3.400:80", "http://a:80"]
        {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }
}
