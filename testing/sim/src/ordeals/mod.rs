//! Faults that a ring must overcome while they last. They come after the healing, one at a time, since among
//! other faults nothing can be demanded by any deadline.

mod crash_loop;
mod stranding;

pub use crash_loop::repair_beside_a_crash_loop;
pub use stranding::strand_a_participant;
