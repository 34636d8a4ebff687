//! What a store can answer.

use serde::{Deserialize, Serialize};

use super::{Key, Revision, Value};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// The revision in the response's header.
    pub revision: Revision,
    /// True for a request without compares.
    pub succeeded: bool,
    /// One for each step of the branch that ran.
    pub answers: Vec<Answer>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Read(Page),
    Put { previous: Option<Entry> },
    Delete { count: usize, previous: Vec<Entry> },
    Drop,
}

impl Answer {
    /// Every entry that the answer shows.
    pub fn entries(&self) -> &[Entry] {
        match self {
            Self::Read(page) => &page.entries,
            Self::Put { previous } => previous.as_slice(),
            Self::Delete { previous, .. } => previous,
            Self::Drop => &[],
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub entries: Vec<Entry>,
    pub more: bool,
    /// The entries in the span; with a limit, only a lower bound.
    pub count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub key: Key,
    pub value: Value,
    /// The puts since the key was last absent.
    pub version: i64,
    pub create_revision: Revision,
    pub mod_revision: Revision,
}
