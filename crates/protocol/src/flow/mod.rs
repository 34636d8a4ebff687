//! Admission control and load shedding. Nothing here can make an answer wrong.

mod bulk_limiter;
mod concurrency_limit;
mod controls;
mod load_shedder;
mod stall_breaker;

pub(crate) use bulk_limiter::LONGEST_STAY;
pub(crate) use controls::Flow;
