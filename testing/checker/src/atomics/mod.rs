//! Judges atomic operations and numbered keys. Their calls are part of the history of [`leases`](crate::leases), which
//! their names need.
//!
//! A sum does not say which adds are in it. So every write to a folder also puts its id into the folder's *log*, which is
//! either one value that is appended to, or a feed of numbered keys. The log tells which writes took effect and in what
//! order, even where their clients never heard, and so what every answer must have been.

mod judge;
#[cfg(test)]
mod tests;
mod workload;

use serde::{Deserialize, Serialize};

use crate::history::{Key, Span, Value};
use crate::leases::LeaseId;
pub(crate) use judge::check;
pub(crate) use workload::Workload;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Folder {
    pub prefix: Key,
    pub has_feed: bool,
}

/// One transaction. Its first step writes its id to the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub folder: Folder,
    pub id: String,
    pub steps: Vec<(Key, Step)>,
    /// Whether the steps lie in the failure branch of a nested transaction, whose compare is always false.
    pub is_nested: bool,
    /// Unless this is zero, the request is named by it and its id, and may be sent many times.
    pub lease: LeaseId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Add(i64),
    Min(i64),
    Max(i64),
    Append(Value),
    PutNext(Value),
}

/// Reads the keys of a feed that follow the number `after`, or else the whole folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poll {
    pub folder: Folder,
    pub after: Option<usize>,
}

impl Folder {
    fn key(&self, name: &str) -> Key {
        format!("{}{name}", self.prefix)
    }

    pub fn log(&self) -> Key {
        self.key("log")
    }

    fn numbered(&self, number: usize) -> Key {
        format!("{}/{number:019}", self.log())
    }

    fn number_in(&self, key: &str) -> Option<usize> {
        key.strip_prefix(&self.key("log/"))?.parse().ok()
    }
}

impl Poll {
    pub fn span(&self) -> Span {
        match self.after {
            Some(after) => Span::new(self.folder.numbered(after) + "\0", self.folder.key("log0")),
            None => Span::new(self.folder.key(""), self.folder.key("~")),
        }
    }
}

impl Change {
    /// Such a write ends by adding to a text that it has just written.
    fn must_fail(&self) -> bool {
        self.steps.iter().any(|(key, _)| *key == self.folder.key("text"))
    }
}
