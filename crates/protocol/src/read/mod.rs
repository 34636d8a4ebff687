//! The coordinator's side of reads. `fetch` reads one key. `reading` reads ranges in two steps: `snapshot` chooses a
//! timestamp, and `paging` reads at it.

mod facts;
mod fetch;
mod pages;
mod paging;
mod reading;
mod round;
mod scan;
mod sharing;
mod snapshot;

pub(crate) use facts::{Facts, Need, Seen};
pub(crate) use fetch::Fetch;
pub(crate) use reading::{Audience, Consistency, Findings, Reading};
pub(crate) use round::timeout;
pub(crate) use sharing::{MAX_GATHERING, MIN_GATHERING, SharedPageCall, only_page};
pub(crate) use snapshot::{FEW_SEGMENTS, SharedSnapshots};
