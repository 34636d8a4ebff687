//! A client's request, from its admission to its answer.

mod admission_queue;
mod atomic;
#[cfg(test)]
mod atomic_tests;
mod backoff;
mod client_request;
mod column;
mod combining;
mod committed_read;
mod compaction;
mod counting;
mod digesting;
mod draft;
mod evaluate;
mod footprint;
mod given_up;
mod long_keys;
mod packed_values;
mod past_readings;
mod permit;
#[cfg(test)]
mod plain_model_tests;
mod planner;
mod presplitting;
mod range_count;
mod renewal_reports;
mod reservation;
mod room_check;
mod shared_page;
mod stale_read;

pub(crate) use admission_queue::{AdmissionQueue, Admitted, Answers};
pub(crate) use client_request::ClientRequest;
pub(crate) use combining::{Combiner, SeenTickets};
pub(crate) use compaction::Compaction;
pub(crate) use digesting::Digesting;
pub(crate) use given_up::{GivenUpQuery, Visit};
pub(crate) use presplitting::Presplitting;
pub(crate) use renewal_reports::BacklogCall;
pub(crate) use shared_page::SharedPage;
