//! What a member has heard from the others of one segment, and the job and the offers that it has under way there.

mod evictions;
mod job;
mod repair_record;
mod seat_offer;
mod settling;
mod state;

pub(crate) use job::{Job, JobEnd};
pub(crate) use seat_offer::{SeatOffer, ThinOffer};
pub(crate) use state::{Offer, Reconciler, Wait};
