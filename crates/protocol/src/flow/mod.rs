//! Admission control. It decides which requests go ahead and when, so nothing here can make an answer wrong.
//!
//! Each control guards against one kind of overload. A new request meets them in this order:
//!
//! 1. `concurrency_limit` bounds the requests in progress while the ring as a whole is slow. A request without room
//!    waits briefly in the admission queue, or is refused.
//! 2. `stall_breaker` refuses a request for a segment that has lost its majority, once enough others wait for it.
//! 3. `load_shedder` measures how far behind this node is. Every packet reports that, and a coordinator refuses a
//!    share of the requests for segments whose replicas are behind.
//! 4. `bulk_limiter` runs at the replicas. A large write waits for a permit from it before it sends its values.
//!
//! The request's side of all four is in `request/`.
//!
//! A node that is slower than its peers says so too, and is then asked last. `checkup` judges that, from the disk's
//! times and from `lateness`, and `sickness` decides when it has lasted too long.

mod bulk_limiter;
mod checkup;
mod concurrency_limit;
mod controls;
mod lateness;
mod load_shedder;
mod sickness;
mod stall_breaker;
mod wide_limiter;

pub(crate) use bulk_limiter::LONGEST_STAY;
pub(crate) use controls::Flow;
pub(crate) use wide_limiter::UNLIMITED_SEGMENTS;
