//! Judges recorded client histories. Shares no code with the store that it judges.

mod history;
mod workload;

pub use history::{
    Answer, Compare, Entry, Key, Operand, Operation, Outcome, Page, Read, Relation, Request, Response,
    Revision, Span, Step, Time, Value,
};
pub use workload::{Kind, Workload};
