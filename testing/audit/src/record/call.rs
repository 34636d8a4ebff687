//! One call through the public API, and what came of it.

use std::fmt::{self, Display, Formatter};
use std::ops::Bound;

use serde::{Deserialize, Serialize};

use super::{Lease, Micros, Revision};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub node: String,
    pub began: Micros,
    pub ended: Micros,
    pub request: Request,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Txn(Txn),
    Compact(Revision),
    Grant {
        lease: Lease,
        seconds: u64,
    },
    Renew(Lease),
    Inspect(Lease),
    Revoke(Lease),
    Lock {
        name: String,
        lease: Lease,
        way: Way,
    },
    /// `created` is the revision of the holder's key.
    Unlock {
        name: String,
        lease: Lease,
        created: Revision,
        way: Way,
    },
    Proclaim {
        name: String,
        lease: Lease,
        created: Revision,
        value: String,
    },
    Leader {
        name: String,
    },
}

/// How a client gets to the front of a queue.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Way {
    Lock,
    Election,
    /// By ordinary calls on keys, as the mutex in etcd's Go library does.
    Library,
}

/// A single operation without guards or nesting is sent as a plain `Range`, `Put` or `DeleteRange`.
///
/// No operation may touch a key that an earlier one of its branch has written.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Txn {
    pub guards: Vec<Guard>,
    pub success: Vec<Op>,
    pub failure: Vec<Op>,
    pub name: Option<Name>,
    /// Whether it is sent as nested transactions that mean the same.
    #[serde(default)]
    pub is_nested: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    pub lease: Lease,
    pub label: String,
    pub sequence: u64,
}

/// Holds if a revision of the key is `equals`, which for an absent key is 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Guard {
    pub key: String,
    pub field: Field,
    pub equals: Revision,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Field {
    Created,
    Modified,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    Read(Read),
    /// No two puts have the same value, so each value names its writer.
    Put {
        key: String,
        value: String,
        lease: Lease,
        previous: bool,
    },
    Delete {
        span: Span,
        previous: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Read {
    pub span: Span,
    /// 0 for no limit.
    pub limit: usize,
    pub descending: bool,
    /// 0 for the present.
    pub revision: Revision,
    pub count_only: bool,
    pub serializable: bool,
}

/// The keys from `start` up to but not including `end`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub start: String,
    pub end: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Answered(Reply),
    /// The node has said that this attempt changed nothing.
    Refused(String),
    /// The request may take effect at any later time, or never.
    Unknown(String),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    pub revision: Revision,
    /// Whether the guards held, or the lease exists.
    pub succeeded: bool,
    /// One for each operation of the branch that ran.
    pub pages: Vec<Page>,
}

/// What a read found, or what a write replaced.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub rows: Vec<Row>,
    pub count: usize,
    pub more: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub key: String,
    pub value: String,
    pub created: Revision,
    pub modified: Revision,
    pub version: i64,
    pub lease: Lease,
}

impl Txn {
    pub fn of(ops: impl IntoIterator<Item = Op>) -> Self {
        Self { success: ops.into_iter().collect(), ..Self::default() }
    }

    pub fn branch(&self, succeeded: bool) -> &[Op] {
        if succeeded { &self.success } else { &self.failure }
    }
}

impl Op {
    pub fn read(span: Span) -> Self {
        Self::Read(Read { span, ..Read::default() })
    }

    pub fn put(key: impl Into<String>, value: impl Into<String>) -> Self {
        Self::Put { key: key.into(), value: value.into(), lease: 0, previous: false }
    }

    pub fn is_write(&self) -> bool {
        !matches!(self, Self::Read(_))
    }

    pub fn span(&self) -> Span {
        match self {
            Self::Read(Read { span, .. }) | Self::Delete { span, .. } => span.clone(),
            Self::Put { key, .. } => Span::key(key),
        }
    }
}

impl From<Op> for Request {
    fn from(op: Op) -> Self {
        Self::Txn(Txn::of([op]))
    }
}

impl From<Txn> for Request {
    fn from(txn: Txn) -> Self {
        Self::Txn(txn)
    }
}

impl Span {
    pub fn new(start: impl Into<String>, end: impl Into<String>) -> Self {
        Self { start: start.into(), end: end.into() }
    }

    pub fn key(key: &str) -> Self {
        Self::new(key, format!("{key}\0"))
    }

    /// No key of a record has a character as high as `~`.
    pub fn prefix(prefix: &str) -> Self {
        Self::new(prefix, format!("{prefix}~"))
    }

    pub fn is_one_key(&self) -> bool {
        self.end.strip_suffix('\0') == Some(&self.start)
    }

    pub fn contains(&self, key: &str) -> bool {
        *self.start <= *key && *key < *self.end
    }

    pub fn bounds(&self) -> (Bound<&str>, Bound<&str>) {
        (Bound::Included(&self.start), Bound::Excluded(&self.end))
    }
}

impl Outcome {
    pub fn reply(&self) -> Option<&Reply> {
        match self {
            Self::Answered(reply) => Some(reply),
            Self::Refused(_) | Self::Unknown(_) => None,
        }
    }

    /// Whether it is an error with these words.
    pub fn says(&self, words: &str) -> bool {
        matches!(self, Self::Refused(error) | Self::Unknown(error) if error.contains(words))
    }
}

impl Reply {
    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.pages.iter().flat_map(|page| &page.rows)
    }
}

impl Display for Call {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [began, ended] = [self.began, self.ended].map(|time| time as f64 / 1e6);
        let [request, outcome] = [format!("{:?}", self.request), format!("{:?}", self.outcome)];
        write!(f, "[{began:.6} to {ended:.6} s at {}: {request:.500} -> {outcome:.400}]", self.node)
    }
}
