//! The versions of what nodes say and store. `CONTRIBUTING.md` says how to change either.

use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::packing::Codec;

pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// A release that changes a packet goes on speaking the version before, so that a ring can be upgraded
/// one node at a time.
pub const WIRE: Versions = Versions { oldest: 20, newest: 20 };
/// A transport drops any packet whose encoding is longer than this.
pub const MAX_PACKET_BYTES: usize = 64 << 20;
/// Of everything in a data folder.
pub const DISK: u32 = 14;

/// Folders from this version on are opened in place.
pub const OLDEST_DISK: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: u8,
    pub newest: u8,
}

/// What keeps one side from talking with the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("too old")]
    TooOld,
    #[error("too new")]
    TooNew,
}

impl Versions {
    /// The newest version that both speak, or else what is wrong with `theirs`.
    pub fn agree_with(self, theirs: Self) -> Result<u8, Mismatch> {
        match self.newest.min(theirs.newest) {
            common if common < self.oldest => Err(Mismatch::TooOld),
            common if common < theirs.oldest => Err(Mismatch::TooNew),
            common => Ok(common),
        }
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self { oldest, newest } if oldest == newest => write!(out, "wire version {newest}"),
            Self { oldest, newest } => write!(out, "wire versions {oldest} to {newest}"),
        }
    }
}

/// What can be sent in each of several versions. With only one, that is its plain postcard encoding.
pub trait Versioned: Serialize + DeserializeOwned {
    const VERSIONS: Versions;

    fn encode(&self, _version: u8, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("packets are plain data");
    }

    /// What its encoding is best packed with, if it is worth a try.
    fn codec(&self) -> Option<Codec> {
        Some(Codec::Lz4)
    }

    fn decode(_version: u8, bytes: &[u8]) -> Option<Self> {
        postcard::take_from_bytes(bytes).ok().and_then(|(value, rest)| rest.is_empty().then_some(value))
    }

    /// For a reader with whom no version has been agreed. The last release reads the oldest, and the first byte names it.
    fn to_labelled_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(512);
        bytes.push(Self::VERSIONS.oldest);
        self.encode(Self::VERSIONS.oldest, &mut bytes);
        bytes
    }

    /// If the last release speaks two versions, this has to go on reading the older of those too.
    fn from_labelled_bytes(bytes: &[u8]) -> Option<Self> {
        let (&version, rest) = bytes.split_first()?;
        (Self::VERSIONS.oldest..=Self::VERSIONS.newest)
            .contains(&version)
            .then(|| Self::decode(version, rest))?
    }
}
