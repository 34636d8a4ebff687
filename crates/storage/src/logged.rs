//! A file of the WAL, as it is kept in memory until its checkpoint.

use std::sync::Arc;

use bytes::Bytes;
use torc_wal::Contents;

use crate::overlay::Layer;

#[derive(Default)]
pub struct Logged {
    pub contents: Contents,
    /// The whole value of each put that refers to another row.
    pub values: Vec<Bytes>,
    /// Those of each bulk file.
    pub layers: Vec<[Arc<Layer>; 2]>,
}
