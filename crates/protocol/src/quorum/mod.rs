//! Asking the members of a view, counting their replies, and accounting for the time that they take.

mod awaited;
mod call;
mod context;
mod many_calls;
mod precautions;
mod queueing;
mod sequencer_call;
mod silence_check;
mod tracer;

pub(crate) use awaited::{AwaitedReply, ReplyState};
pub(crate) use call::Call;
pub(crate) use context::Context;
pub(crate) use many_calls::{HasCall, take_in_reply};
pub(crate) use queueing::YOUNG_COMMIT;
pub(crate) use sequencer_call::{MAX_USUAL_TIMEOUTS, SequencerCall};
pub(crate) use silence_check::SilenceCheck;
pub(crate) use tracer::{Ended, Queued, Tracer};
