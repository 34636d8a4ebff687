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
    File { path: PathBuf, has_tls: bool },
}

impl Endpoints {
    /// The addresses as they are now; never none.
    pub fn list(&self) -> Result<Vec<Address>> {
        let addresses = match self {
            Self::Fixed(addresses) => addresses.clone(),
            Self::File { path, has_tls } => read_addresses(path, *has_tls)?,
        };
        ensure!(!addresses.is_empty(), "there are no endpoints");
        Ok(addresses)
    }
}

pub fn read_addresses(path: &Path, allows_https: bool) -> Result<Vec<Address>> {
    torc_tls::files::read(path, |text| {
        let lines = text.lines().map(|line| line.split_once('#').map_or(line, |(before, _comment)| before));
        let words = lines.flat_map(str::split_whitespace);
        if !allows_https {
            words.clone().try_for_each(torc_tls::refuse_https)?;
        }
        words.map(str::parse).collect()
    })
    .context("cannot read the endpoints")
}
