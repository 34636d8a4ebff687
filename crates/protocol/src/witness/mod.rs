//! What a disk records of its own past, and what its witnesses have said of that. The messages are sent by
//! `node/witnesses.rs`.

mod lineage;
mod state;

pub(crate) use lineage::{Lineage, Witness};
pub(crate) use state::{HeldAcceptance, WitnessState};
