//! What must be true of a node between any two turns. Only tests compile this, and it changes nothing that the node does.

mod locks;
mod memory;
mod replicas;
mod require;

pub use crate::io::facts::{Fact, Fingerprint, OpaqueBallot, OpaqueTxnId, Run};
pub use memory::LastCheck;
pub(crate) use memory::check;
