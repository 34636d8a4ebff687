//! What a client can ask for.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Key, Revision, Value};

/// Runs `success` if every compare holds, and `failure` otherwise, all at one instant.
///
/// As in etcd, a branch may not put a key twice, nor both put and delete it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub compares: Vec<Compare>,
    pub success: Vec<Step>,
    pub failure: Vec<Step>,
    /// `success` may write only if no key that the request names has changed after this.
    #[serde(default)]
    pub unchanged_since: Option<Revision>,
    /// The steps of `success` at these places are each nested in a transaction that has this `unchanged_since`.
    #[serde(default)]
    pub nested_guards: BTreeMap<usize, Revision>,
}

impl Request {
    /// A request that runs `steps` unconditionally.
    pub fn of(steps: impl IntoIterator<Item = Step>) -> Self {
        Self { success: steps.into_iter().collect(), ..Self::default() }
    }

    /// Puts these entries, which are in key order, if no key exists from the first to the last.
    pub fn load(entries: Vec<(Key, Value)>) -> Option<Self> {
        let span = Span::new(&entries.first()?.0, Span::key(&entries.last()?.0).end);
        let puts = entries.into_iter().map(|(key, value)| Step::Put { key, value, previous: false });
        let is_empty = Compare { span, relation: Relation::Equal, operand: Operand::Version(0) };
        Some(Self { compares: vec![is_empty], ..Self::of(puts) })
    }

    /// Its entries, if it does what a bulk file with them would.
    pub fn as_load(&self) -> Option<Vec<(Key, Value)>> {
        let entry = |step: &Step| match step {
            Step::Put { key, value, .. } => Some((key.clone(), value.clone())),
            _ => None,
        };
        let entries: Vec<_> = self.success.iter().map(entry).collect::<Option<_>>()?;
        let load = Self { unchanged_since: self.unchanged_since, ..Self::load(entries.clone())? };
        (entries.is_sorted() && load == *self).then_some(entries)
    }

    pub fn branch(&self, succeeded: bool) -> &[Step] {
        if succeeded { &self.success } else { &self.failure }
    }

    /// The only step of a request that needs no transaction around it.
    pub fn lone_step(&self) -> Option<&Step> {
        match (&self.compares[..], &self.success[..]) {
            ([], [step]) => Some(step),
            _ => None,
        }
    }

    pub fn may_write(&self) -> bool {
        self.success.iter().chain(&self.failure).any(Step::is_write)
    }
}

/// A step sees the writes of the steps before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Read(Read),
    /// `previous` asks for the entry that the put replaces.
    Put {
        key: Key,
        value: Value,
        previous: bool,
    },
    /// Always asks for the entries that it removes.
    Delete(Span),
    /// Deletes the span without telling what it removes, and has a revision even if that is nothing. It is always a lone step.
    Drop {
        span: Span,
        /// It must be refused if the span has been written after this.
        since: Revision,
    },
}

impl Step {
    pub fn is_write(&self) -> bool {
        !matches!(self, Self::Read(_))
    }

    pub fn span(&self) -> Span {
        match self {
            Self::Put { key, .. } => Span::key(key),
            Self::Read(Read { span, .. }) | Self::Delete(span) | Self::Drop { span, .. } => span.clone(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub span: Span,
    /// Never zero.
    pub limit: Option<usize>,
    pub descending: bool,
    pub count_only: bool,
    /// Reads the past, at a revision that an earlier response carried.
    pub revision: Option<Revision>,
}

impl Read {
    /// Reads the whole of `span` as it is now.
    pub fn of(span: Span) -> Self {
        Self { span, limit: None, descending: false, count_only: false, revision: None }
    }
}

/// The keys from `start` up to, but without, `end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub start: Key,
    pub end: Key,
}

impl Span {
    pub fn new(start: impl Into<Key>, end: impl Into<Key>) -> Self {
        Self { start: start.into(), end: end.into() }
    }

    /// The span that holds `key` and nothing else.
    pub fn key(key: &str) -> Self {
        Self::new(key, format!("{key}\0"))
    }

    /// The key, if the span has room for only one.
    pub fn single_key(&self) -> Option<&str> {
        self.end.strip_suffix('\0').filter(|key| *key == self.start)
    }

    pub fn contains(&self, key: &str) -> bool {
        self.start.as_str() <= key && key < self.end.as_str()
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.start < other.end && other.start < self.end
    }

    pub fn covers(&self, other: &Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// What is left to read after a page that ended with `last`.
    pub fn beyond(&self, last: &str, descending: bool) -> Self {
        if descending { Self::new(&self.start, last) } else { Self::new(format!("{last}\0"), &self.end) }
    }
}

/// Holds if `field relation operand` is true of every entry in `span`.
///
/// A span without entries compares as one entry of zeros, except that no compare of its value holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compare {
    pub span: Span,
    pub relation: Relation,
    pub operand: Operand,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relation {
    Equal,
    NotEqual,
    Less,
    Greater,
}

impl Relation {
    pub fn holds(self, ordering: Ordering) -> bool {
        match self {
            Self::Equal => ordering.is_eq(),
            Self::NotEqual => ordering.is_ne(),
            Self::Less => ordering.is_lt(),
            Self::Greater => ordering.is_gt(),
        }
    }
}

/// Which field of an entry is compared, and with what.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operand {
    Value(Value),
    Version(i64),
    CreateRevision(Revision),
    ModRevision(Revision),
}
