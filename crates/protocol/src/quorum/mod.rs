//! Asking the members of a view, counting their replies, and accounting for the time that they take.

mod awaited;
mod call;
mod context;
mod tracer;

pub(crate) use awaited::{AwaitedReply, ReplyState};
pub(crate) use call::{Answered, Call};
pub(crate) use context::Context;
pub(crate) use tracer::{Ended, Queued, Tracer};
