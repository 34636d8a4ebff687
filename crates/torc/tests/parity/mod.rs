//! The parts of the comparison with etcd.

pub mod generator;
pub mod judge;
pub mod revisions;
pub mod twins;
