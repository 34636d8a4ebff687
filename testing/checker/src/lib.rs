//! Judges recorded client histories. Shares no code with the store that it judges.
//!
//! A [`Workload`] makes requests, the caller records an [`Operation`] for each, and [`check`] says whether a
//! strictly serializable store that keeps torc's promises about revisions could have given those answers.

pub mod atomics;
mod history;
mod judge;
pub mod leases;
mod violation;
mod workload;

pub use history::{
    Answer, Compare, Creation, Entry, Event, Key, Notice, Operand, Operation, Outcome, Page, Read, Relation,
    Request, Response, Revision, Span, Step, Time, Value, Watch,
};
pub use judge::{check, check_with_watches, may_be_refused_as_changed};
pub use violation::{Anomaly, Violation};
pub use workload::{Kind, Workload};
