//! A client's request, from its first read to its answer. There are two layers here.
//!
//! The lower one reads, and knows nothing of an `Operation`:
//!
//! - `fetch` reads one key;
//! - `reading` reads ranges, by way of `timestamp_choice` (with `cut` and `fence_request`) and then `paging`;
//! - `round`, `scan`, `pages` and `facts` are what those two steps work with;
//! - `snapshot` fences ranges for other nodes' readers, and `sharing` leaves a popular page to one of its replicas.
//!
//! The upper one runs requests:
//!
//! - `operation` takes a transaction through its stages, and retries it;
//! - `shed_gate` and `pass` admit it;
//! - `planner` says what it has to do next, from what `evaluate` makes of the facts so far;
//! - `shared_page` runs one read for many other nodes.

mod cut;
mod evaluate;
mod facts;
mod fence_request;
mod fetch;
mod operation;
mod pages;
mod paging;
mod pass;
mod planner;
mod reading;
mod round;
mod scan;
mod shared_page;
mod sharing;
mod shed_gate;
mod snapshot;
mod timestamp_choice;

pub(crate) use fetch::Fetch;
pub(crate) use operation::Operation;
pub(crate) use shared_page::SharedPage;
pub(crate) use sharing::PopularPages;
pub(crate) use snapshot::SharedSnapshots;
