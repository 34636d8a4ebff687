//! What a coordinator tells the deputy that collects a transaction's votes in its place.

use serde::{Deserialize, Serialize};

use super::txn::{KeyMeta, Stamper};
use super::view::ViewRef;
use crate::types::{KeyRange, Peer, Transaction};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Mandate {
    /// Those of the parts, in key order.
    pub scopes: Vec<KeyRange>,
    pub majority: usize,
    pub anchor: ViewRef,
    /// The nearest to the coordinator come first.
    pub managers: Vec<Peer>,
    pub stamper: Stamper,
    pub key_metas: KeyMetas,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum KeyMetas {
    Known(Vec<KeyMeta>),
    /// The deputy evaluates this on what the locks find. It has no values.
    OfBlind(Transaction),
}
