//! Asking the members of a view, counting their replies, and accounting for the time that they take.

mod awaited;
mod call;
mod context;
mod many_calls;
mod precautions;
mod sequencer_call;
mod tracer;

pub(crate) use call::Call;
pub(crate) use context::Context;
pub(crate) use many_calls::{HasCall, take_in_reply};
pub(crate) use sequencer_call::SequencerCall;
pub(crate) use tracer::{Ended, Queued, Tracer};
