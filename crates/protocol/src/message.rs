//! Everything that nodes say to each other.

use serde::{Deserialize, Serialize};

/// The messages for one peer from one turn of a node. It may be lost, doubled or overtaken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {}

impl Packet {
    /// The names of the messages inside, for traces and scripted tests.
    pub fn kinds(&self) -> impl Iterator<Item = &'static str> {
        std::iter::empty()
    }
}
