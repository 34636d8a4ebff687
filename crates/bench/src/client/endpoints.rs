//! Where the store's nodes are.

use std::fmt::{self, Display};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use http::uri::Authority;

/// A node's client port: `HOST:PORT`, with or without `http://` or `https://`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Address(Arc<str>);

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let address = text.trim_start_matches("http://").trim_start_matches("https://");
        let has_a_port = address.parse::<Authority>().is_ok_and(|authority| authority.port().is_some());
        ensure!(has_a_port, "{text:?} is not HOST:PORT");
        Ok(Self(address.into()))
    }
}

impl Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

pub enum Endpoints {
    Fixed(Vec<Address>),
    File(PathBuf),
}

impl Endpoints {
    /// The addresses as they are now; never none.
    pub fn list(&self) -> Result<Vec<Address>> {
        let addresses = match self {
            Self::Fixed(addresses) => addresses.clone(),
            Self::File(path) => read_addresses(path)?,
        };
        ensure!(!addresses.is_empty(), "there are no endpoints");
        Ok(addresses)
    }
}

pub fn read_addresses(path: &Path) -> Result<Vec<Address>> {
    torc_tls::files::read(path, |text| {
        let lines = text.lines().map(|line| line.split_once('#').map_or(line, |(before, _comment)| before));
        lines.flat_map(str::split_whitespace).map(str::parse).collect()
    })
    .context("cannot read the endpoints")
}
