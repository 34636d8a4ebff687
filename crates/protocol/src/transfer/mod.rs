//! Brings a segment's data to this node. The source's side, and the writing of what arrives, are in `replica/transfer`.

mod anti_entropy;
mod catch_up;
mod destination;
mod download;
mod handoff;
mod hole_sources;
mod mending;
mod pull;
mod txn_state;

pub(crate) use anti_entropy::AntiEntropy;
pub(crate) use catch_up::CatchUp;
pub(crate) use destination::Destination;
pub(crate) use handoff::{
    Handoff, HandoffEnd, invitation_lifetime, is_hopeless, is_still_on_offer, is_too_risky, urgency,
};
pub(crate) use mending::Mending;
pub(crate) use pull::may_outrun_a_copy;
