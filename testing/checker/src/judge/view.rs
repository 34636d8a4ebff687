//! From where each step looked at the timelines, and the place among a key's writes that this gives it.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use super::Op;
use super::effects::{Effect, Effects};
use super::timeline::Timeline;
use crate::history::{Answer, Operation, Revision, Span, Step};

#[derive(Clone, Copy)]
pub struct View {
    pub op: Op,
    pub revision: Revision,
    /// The operation's own writes are visible up to, but without, this step.
    step: usize,
    /// It may come before a write that shares its revision.
    may_tie: bool,
    tense: Tense,
}

/// The instant as of which a read must be right.
#[derive(Clone, Copy)]
pub enum Tense {
    /// One during the call.
    Present,
    /// One during an earlier call, whose range it continues or repeats.
    AsOf(Op),
    /// None: the state is consistent, but may be stale.
    Past,
}

/// An operation examined a key after one write and before another.
pub struct Dependency {
    pub op: Op,
    pub tense: Tense,
    pub timeline: usize,
    /// It saw one of these.
    pub versions: RangeInclusive<usize>,
    /// Whether it found the key present, if it told.
    pub found_present: Option<bool>,
}

impl View {
    /// The versions that it may have seen: two only if it ties with another operation's write.
    pub fn candidates(&self, timeline: &Timeline) -> RangeInclusive<usize> {
        let last = timeline.index_at(self.revision);
        let version = &timeline.versions[last];
        match version.written_by {
            Some((writer, step)) if self.may_tie && version.revision == self.revision => {
                let is_own = writer == self.op;
                let first = if is_own && step < self.step { last } else { last - 1 };
                first..=if is_own { first } else { last }
            }
            _ => last..=last,
        }
    }

    /// It comes after every write at or below this revision.
    pub fn lower_bound(&self) -> Revision {
        self.revision - Revision::from(self.may_tie)
    }

    pub fn dependency(
        &self,
        timeline: usize,
        versions: RangeInclusive<usize>,
        found_present: Option<bool>,
    ) -> Dependency {
        Dependency { op: self.op, tense: self.tense, timeline, versions, found_present }
    }
}

pub struct Views<'a, 'h> {
    pub history: &'h [Operation],
    effects: &'a Effects<'h>,
    /// The plain reads that each client made, by the revision that they returned.
    first_pages: HashMap<(usize, Revision), Vec<(Op, &'h Span)>>,
}

impl<'a, 'h> Views<'a, 'h> {
    pub fn new(history: &'h [Operation], effects: &'a Effects<'h>) -> Self {
        let mut first_pages = HashMap::<_, Vec<_>>::new();
        for (op, operation) in history.iter().enumerate() {
            if let (Some(Step::Read(read)), Some(response)) =
                (operation.request.lone_step(), operation.response())
                && matches!(&response.answers[..], [Answer::Read(page)] if page.more)
                && read.revision.is_none()
            {
                first_pages.entry((operation.client, response.revision)).or_default().push((op, &read.span));
            }
        }
        Self { history, effects, first_pages }
    }

    /// Each operation that took effect, as its compares saw the store, and whether they held.
    pub fn of_compares(&self) -> impl Iterator<Item = (View, bool)> {
        self.history.iter().enumerate().filter_map(|(op, operation)| {
            let Effect { revision, succeeded } = self.effects.of(op)?;
            Some((
                View { op, revision, step: 0, may_tie: operation.request.may_write(), tense: Tense::Present },
                succeeded,
            ))
        })
    }

    /// Each step that ran, with its answer if the client got one.
    pub fn of_steps(&self) -> impl Iterator<Item = (View, &'h Step, Option<&'h Answer>)> {
        self.of_compares().flat_map(move |(view, succeeded)| {
            let operation = &self.history[view.op];
            operation.request.branch(succeeded).iter().enumerate().map(move |(position, step)| {
                let mut view = View { step: position, ..view };
                if let Step::Read(read) = step
                    && let Some(revision) = read.revision
                {
                    let tense =
                        self.first_page(operation, revision, &read.span).map_or(Tense::Past, Tense::AsOf);
                    view = View { revision, may_tie: false, tense, ..view };
                }
                (view, step, operation.response().map(|response| &response.answers[position]))
            })
        })
    }

    /// The client's latest first page that a read of `span` at `revision` continues.
    fn first_page(&self, reader: &Operation, revision: Revision, span: &Span) -> Option<Op> {
        let pages = self.first_pages.get(&(reader.client, revision))?.iter();
        let continued =
            pages.filter(|(op, whole)| whole.covers(span) && self.history[*op].ended <= reader.began);
        continued.map(|(op, _)| *op).max_by_key(|op| self.history[*op].began)
    }
}
