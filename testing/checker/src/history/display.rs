//! One line for each operation, for people who have to read a violation.

use std::fmt::{Display, Formatter, Result};

use super::{
    Answer, Compare, Entry, Operand, Operation, Outcome, Read, Relation, Request, Response, Span, Step,
};

/// Shows a list in brackets, without the middle of a long one.
struct List<'a, T>(&'a [T]);

impl<T: Display> Display for List<'_, T> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        const AT_EACH_END: usize = 8;
        let mut items: Vec<_> = self.0.iter().map(T::to_string).collect();
        if items.len() > 2 * AT_EACH_END {
            let middle = AT_EACH_END..items.len() - AT_EACH_END;
            items.splice(middle.clone(), [format!("({} others)", middle.len())]);
        }
        write!(f, "[{}]", items.join(", "))
    }
}

impl Display for Operation {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        write!(f, "client {}, {}..{}: {} => ", self.client, self.began, self.ended, self.request)?;
        match &self.outcome {
            Outcome::Answered(Response { revision, succeeded, answers }) => {
                let branch = if *succeeded { "" } else { "else " };
                write!(f, "{branch}{} at revision {revision}", List(answers))
            }
            Outcome::Refused => write!(f, "refused"),
            Outcome::Unknown => write!(f, "unknown"),
        }
    }
}

impl Display for Request {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        if let Some(since) = self.unchanged_since {
            write!(f, "unchanged since {since}, ")?;
        }
        for (place, since) in &self.nested_guards {
            write!(f, "step {place} unchanged since {since}, ")?;
        }
        if self.compares.is_empty() {
            List(&self.success).fmt(f)
        } else {
            write!(f, "if {} then {} else {}", List(&self.compares), List(&self.success), List(&self.failure))
        }
    }
}

impl Display for Step {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        match self {
            Self::Read(read) => read.fmt(f),
            Self::Put { key, value, previous: false } => write!(f, "put {key}={value}"),
            Self::Put { key, value, previous: true } => write!(f, "swap {key}={value}"),
            Self::Delete(span) => write!(f, "delete {span}"),
            Self::Drop { span, since } => write!(f, "drop {span} if unchanged since {since}"),
        }
    }
}

impl Display for Read {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        write!(f, "{} {}", if self.count_only { "count" } else { "read" }, self.span)?;
        if self.descending {
            write!(f, " descending")?;
        }
        if let Some(limit) = self.limit {
            write!(f, " limit {limit}")?;
        }
        self.revision.map_or(Ok(()), |revision| write!(f, " as of {revision}"))
    }
}

impl Display for Span {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        match self.single_key() {
            Some(key) => key.escape_debug().fmt(f),
            None => write!(f, "{}..{}", self.start.escape_debug(), self.end.escape_debug()),
        }
    }
}

impl Display for Compare {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let (field, operand): (_, &dyn Display) = match &self.operand {
            Operand::Value(value) => ("value", value),
            Operand::Version(version) => ("version", version),
            Operand::CreateRevision(revision) => ("create", revision),
            Operand::ModRevision(revision) => ("mod", revision),
        };
        let relation = match self.relation {
            Relation::Equal => "=",
            Relation::NotEqual => "!=",
            Relation::Less => "<",
            Relation::Greater => ">",
        };
        write!(f, "{field}({}) {relation} {operand}", self.span)
    }
}

impl Display for Answer {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        match self {
            Self::Read(page) => {
                write!(
                    f,
                    "{} of {}{}",
                    List(&page.entries),
                    page.count,
                    if page.more { " and more" } else { "" }
                )
            }
            Self::Put { previous: None } => write!(f, "ok"),
            Self::Put { previous: Some(entry) } => write!(f, "replaced {entry}"),
            Self::Delete { count, previous } => write!(f, "removed {count} {}", List(previous)),
            Self::Drop => write!(f, "dropped"),
        }
    }
}

impl Display for Entry {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { key, value, version, create_revision, mod_revision } = self;
        write!(f, "{key}={value} (mod {mod_revision}, version {version} since {create_revision})")
    }
}
