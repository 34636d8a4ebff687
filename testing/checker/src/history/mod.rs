//! What clients sent and what they got back, in terms that belong to no store.
//!
//! The meaning of every field is etcd's. A plain get, put or delete is a [`Request`] of one step.

mod display;
mod request;
mod response;
mod watch;

use serde::{Deserialize, Serialize};

pub use request::{Compare, Operand, Read, Relation, Request, Span, Step};
pub use response::{Answer, Entry, Page, Response};
pub use watch::{Creation, Event, Notice, Watch};

pub type Key = String;
/// No two puts of one history may write the same value: a value names its writer.
pub type Value = String;
pub type Revision = i64;
/// A reading of one clock that all clients share, in any unit. Equal readings order nothing.
pub type Time = u64;

/// One call of one client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    pub client: usize,
    /// Read before the request was sent.
    pub began: Time,
    /// Read after the client had its answer, or had given up.
    pub ended: Time,
    pub request: Request,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Answered(Response),
    /// The store said that the request had no effect, and never will.
    Refused,
    /// The request takes effect wholly or not at all, at any time after it began.
    Unknown,
}

impl Operation {
    pub fn response(&self) -> Option<&Response> {
        match &self.outcome {
            Outcome::Answered(response) => Some(response),
            Outcome::Refused | Outcome::Unknown => None,
        }
    }
}
