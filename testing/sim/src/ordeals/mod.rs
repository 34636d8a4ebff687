//! Faults that a ring must overcome while they last. They come after the healing, one at a time, since among
//! other faults nothing can be demanded by any deadline.

mod crash_loop;
mod handoffs;
mod old_survivor;
mod orphans;
mod stranding;
mod survivors;

pub use crash_loop::repair_beside_a_crash_loop;
pub use old_survivor::start_an_old_survivor;
pub use orphans::orphan_some_commits;
pub use stranding::strand_a_participant;
pub use survivors::outlive_a_minority;
