//! Where the store's nodes are.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, ensure};
use tonic::transport::Uri;

/// A node's client port: `HOST:PORT`, with or without `http://` or `https://`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Address(Uri);

impl Address {
    pub(super) fn uri(&self) -> Uri {
        self.0.clone()
    }
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let authority = text.trim_start_matches("http://").trim_start_matches("https://");
        let uri = Uri::builder().scheme("http").authority(authority).path_and_query("/").build();
        uri.ok()
            .filter(|uri| uri.port().is_some())
            .map(Self)
            .with_context(|| format!("{text:?} is not HOST:PORT"))
    }
}

pub enum Endpoints {
    Fixed(Vec<Address>),
    File(PathBuf),
}

impl Endpoints {
    /// The addresses as they are now; never none.
    pub fn list(&self) -> anyhow::Result<Vec<Address>> {
        let addresses = match self {
            Self::Fixed(addresses) => addresses.clone(),
            Self::File(path) => std::fs::read_to_string(path)
                .map_err(anyhow::Error::from)
                .and_then(|text| text.split_whitespace().map(str::parse).collect())
                .with_context(|| format!("cannot read endpoints from {}", path.display()))?,
        };
        ensure!(!addresses.is_empty(), "there are no endpoints");
        Ok(addresses)
    }
}
