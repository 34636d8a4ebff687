//! The coordinator's side of reads. `fetch` reads one key. `reading` reads ranges in two steps: `snapshot` chooses a
//! timestamp, and `paging` reads at it.

mod facts;
mod fetch;
mod learning;
mod page_queue;
mod pages;
mod paging;
mod reading;
mod round;
mod scan;
mod sharing;
mod snapshot;
mod value_tree;

pub(crate) use facts::{Facts, Need, Seen};
pub(crate) use fetch::Fetch;
pub(crate) use page_queue::{PageQueue, SHARED_READ_TIMEOUT, refer};
pub(crate) use reading::{Audience, Consistency, Findings, Reading};
pub(crate) use round::timeout;
pub(crate) use sharing::{SharedPageCall, only_page, popular_page};
pub(crate) use snapshot::{FEW_SEGMENTS, SharedSnapshots};
pub(crate) use value_tree::{ValueDownload, on_value_ahead, on_value_query};
