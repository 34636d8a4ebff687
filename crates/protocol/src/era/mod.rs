//! A recovery, which ends one era of a ring and begins the next. `docs/design/membership.md` has the argument.
//!
//! This is the operator's side, and has no I/O, so `torc recover` and the simulator drive the same [`Recovery`]. The
//! nodes' side is in `node/eras.rs`, and the merge is a catch-up.

mod descent;
mod findings;
#[cfg(feature = "invariants")]
mod inspection;
mod links;
mod orphans;
mod past;
mod pieces;
mod plan;
#[cfg(test)]
mod plan_tests;
mod recovery;
mod seating;
mod signer;

pub use findings::{Forecast, Obstacle};
#[cfg(feature = "invariants")]
pub use inspection::IssuedPlan;
pub use recovery::{Options, Recovery, RecoveryOutcome, Stage, Step};

pub use crate::types::coverage::Coverage;
pub use crate::types::identity::Era;
pub use crate::types::leaps::Leaps;
pub use crate::types::loss::{Distrust, Loss, LossKind, TornRevisions};
pub use crate::types::report::EraReport;
pub use crate::wire::{Order, Response};
