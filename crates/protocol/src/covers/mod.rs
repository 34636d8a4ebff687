//! Finds the listings that deserve a cover, and opens and closes their covers.
//!
//! `keeper.rs` says which job is due. `demand.rs` and `nomination.rs` judge what is worth doing, and no answer depends
//! on them. Safety rests on `opening.rs`, `unlisting.rs` and the rules in `membership/cover_steps.rs`.

pub(crate) use keeper::CoverKeeper;

mod demand;
mod drain;
mod fan_out;
mod keeper;
mod nomination;
mod opening;
mod stepping;
mod unlisting;
