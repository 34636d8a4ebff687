//! What the clients of leases sent and got back.

use serde::{Deserialize, Serialize};

use crate::atomics::{Change, Poll};
use crate::history::{Key, Revision, Span, Time, Value};

/// Zero stands for no lease. No id is granted twice in one history.
pub type LeaseId = i64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// Both times are in microseconds.
    pub began: Time,
    pub ended: Time,
    pub request: Request,
    pub reply: Reply,
}

/// A request names a lease only after its grant has been answered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Request {
    Grant {
        lease: LeaseId,
        seconds: u64,
    },
    Renew {
        lease: LeaseId,
    },
    Revoke {
        lease: LeaseId,
    },
    /// Asks for the lease's time to live and its keys.
    Inspect {
        lease: LeaseId,
    },
    /// No two puts write the same value.
    Put {
        key: Key,
        value: Value,
        lease: LeaseId,
    },
    /// Reads all the keys of the history.
    Scan(Span),
    /// It is sent many times over.
    Named(NamedRequest),
    Compact {
        revision: Revision,
    },
    ReadAt {
        key: Key,
        revision: Revision,
    },
    Change(Change),
    Poll(Poll),
}

/// A transaction that reads `gate`, and puts `witness` if the gate's version is above `version`. Nothing else writes
/// the witness, so its own version counts how often the request has run.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NamedRequest {
    pub lease: LeaseId,
    pub label: String,
    pub sequence: u64,
    pub gate: Key,
    pub version: i64,
    pub witness: Key,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Reply {
    Done {
        revision: Revision,
    },
    /// Answers `Inspect`.
    Keys(Vec<Key>),
    /// Answers `Scan`.
    Entries {
        revision: Revision,
        entries: Vec<Entry>,
    },
    /// Answers `Named`.
    Ran {
        revision: Revision,
        succeeded: bool,
        gate: Option<Entry>,
    },
    /// Answers `Poll`, and `Change` with the result of each step.
    Shown {
        revision: Revision,
        entries: Vec<Entry>,
    },
    NotANumber,
    NoLease,
    /// A put was refused because its lease has too many long keys.
    LeaseFull,
    /// A named request with a higher sequence number has run.
    Superseded,
    Compacted,
    /// The call had no effect, and never will.
    Refused,
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub key: Key,
    pub value: Value,
    pub lease: LeaseId,
    pub version: i64,
    pub create_revision: Revision,
    pub mod_revision: Revision,
}

/// The keys with this in them wait in one queue, like the candidates of an election.
pub(super) const QUEUE: &str = "queue/";

impl Request {
    /// Whether it is one of the calls of [`atomics`](crate::atomics).
    pub fn is_on_folder(&self) -> bool {
        matches!(self, Request::Change(_) | Request::Poll(_))
    }

    /// The lease that must exist for the request to succeed.
    pub fn needs(&self) -> Option<LeaseId> {
        match *self {
            Request::Renew { lease }
            | Request::Revoke { lease }
            | Request::Inspect { lease }
            | Request::Named(NamedRequest { lease, .. }) => Some(lease),
            Request::Put { lease, .. } if lease != 0 => Some(lease),
            _ => None,
        }
    }
}

impl Call {
    pub(super) fn revision(&self) -> Option<Revision> {
        match self.reply {
            Reply::Done { revision } | Reply::Entries { revision, .. } | Reply::Ran { revision, .. } => {
                Some(revision)
            }
            _ => None,
        }
    }

    pub(crate) fn may_have_effect(&self) -> bool {
        matches!(self.reply, Reply::Done { .. } | Reply::Ran { .. } | Reply::Shown { .. } | Reply::Unknown)
    }
}

/// What is wrong with a history, and the calls that show it.
#[derive(Clone, Debug)]
pub struct Violation {
    pub explanation: String,
    pub evidence: Vec<Call>,
}

impl Violation {
    pub(crate) fn new<'a>(
        explanation: impl Into<String>,
        evidence: impl IntoIterator<Item = &'a Call>,
    ) -> Self {
        Self { explanation: explanation.into(), evidence: evidence.into_iter().cloned().collect() }
    }
}

impl std::fmt::Display for Violation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}", self.explanation)?;
        self.evidence.iter().try_for_each(|call| write!(f, "\n  {call:?}"))
    }
}

impl std::error::Error for Violation {}
