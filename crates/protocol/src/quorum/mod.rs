//! Asking the members of a view, and counting their replies.

mod call;
mod context;

pub(crate) use call::{Answered, Call};
pub(crate) use context::Context;
