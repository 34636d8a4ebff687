//! A sequential store with the loosest revisions that the promises allow.

use std::collections::BTreeMap;

use torc_checker::{
    Answer, Compare, Entry, Key, Operand, Page, Read, Request, Response, Revision, Span, Step,
};

#[derive(Clone, Default)]
pub struct Store {
    versions: BTreeMap<Key, Vec<(Revision, Option<Entry>)>>,
    /// Spans that were examined, and the revision up to which they may not change any more.
    drops: Vec<(Span, Revision)>,
    marks: BTreeMap<(Key, Key), Revision>,
}

impl Store {
    /// The lowest revision that `request` can take. It ties with the transactions it conflicts with where it can.
    pub fn lowest_revision(&self, request: &Request) -> Revision {
        let last_write = |span: &Span| self.last_write(span);
        let last_mark = |span: &Span| {
            let overlapping =
                self.marks.iter().filter(|((start, end), _)| *start < span.end && span.start < *end);
            overlapping.map(|(_, revision)| *revision).max()
        };
        let bounds = |(span, is_write): (Span, bool)| match is_write {
            true => last_write(&span).max(last_mark(&span)).map(|revision| revision + 1),
            false => last_write(&span),
        };
        self.footprint(request).into_iter().filter_map(bounds).max().unwrap_or(1).max(1)
    }

    pub fn refuses(&self, request: &Request) -> bool {
        let Some(Step::Drop { span, since }) = request.lone_step() else { return false };
        self.last_write(span) > Some(*since)
    }

    fn last_write(&self, span: &Span) -> Option<Revision> {
        let drops =
            self.drops.iter().filter(|(it, _)| it.start < span.end && span.start < it.end).map(|(_, at)| *at);
        self.within(span).filter_map(|versions| versions.last()).map(|last| last.0).chain(drops).max()
    }

    pub fn apply(&mut self, request: &Request, revision: Revision) -> Response {
        let mark = revision - Revision::from(request.may_write());
        for (span, _) in self.footprint(request) {
            self.mark(span, mark);
        }
        let succeeded = self.succeeds(request);
        let answers = request.branch(succeeded).iter().map(|step| self.run(step, revision)).collect();
        Response { revision, succeeded, answers }
    }

    /// The spans that `request` would examine in the present, and whether it would write them.
    fn footprint(&self, request: &Request) -> Vec<(Span, bool)> {
        let steps = request.branch(self.succeeds(request)).iter().filter_map(|step| match step {
            Step::Read(read) => read.revision.is_none().then(|| (read.span.clone(), false)),
            Step::Put { key, .. } => Some((Span::key(key), true)),
            Step::Delete(span) | Step::Drop { span, .. } => Some((span.clone(), true)),
        });
        request.compares.iter().map(|compare| (compare.span.clone(), false)).chain(steps).collect()
    }

    fn mark(&mut self, span: Span, revision: Revision) {
        let mark = self.marks.entry((span.start, span.end)).or_default();
        *mark = revision.max(*mark);
    }

    fn succeeds(&self, request: &Request) -> bool {
        request.compares.iter().all(|compare| self.holds(compare))
    }

    fn holds(&self, compare: &Compare) -> bool {
        let holds = |entry: Option<&Entry>| {
            compare.relation.holds(match (&compare.operand, entry) {
                (Operand::Value(value), Some(entry)) => entry.value.cmp(value),
                (Operand::Value(_), None) => return false,
                (Operand::Version(n), _) => entry.map_or(0, |entry| entry.version).cmp(n),
                (Operand::CreateRevision(n), _) => entry.map_or(0, |entry| entry.create_revision).cmp(n),
                (Operand::ModRevision(n), _) => entry.map_or(0, |entry| entry.mod_revision).cmp(n),
            })
        };
        let entries = self.entries(&compare.span, Revision::MAX);
        if entries.is_empty() { holds(None) } else { entries.iter().all(|entry| holds(Some(entry))) }
    }

    fn run(&mut self, step: &Step, revision: Revision) -> Answer {
        match step {
            Step::Read(read) => Answer::Read(self.read(read)),
            Step::Put { key, value, previous: asked } => {
                let previous = self.entries(&Span::key(key), Revision::MAX).pop();
                let entry = Entry {
                    key: key.clone(),
                    value: value.clone(),
                    version: previous.as_ref().map_or(1, |entry| entry.version + 1),
                    create_revision: previous.as_ref().map_or(revision, |entry| entry.create_revision),
                    mod_revision: revision,
                };
                self.versions.entry(key.clone()).or_default().push((revision, Some(entry)));
                Answer::Put { previous: previous.filter(|_| *asked) }
            }
            Step::Drop { span, .. } => {
                self.mark(span.clone(), revision);
                self.drops.push((span.clone(), revision));
                for (_, versions) in self.versions.range_mut(span.start.clone()..span.end.clone()) {
                    versions.push((revision, None));
                }
                Answer::Drop
            }
            Step::Delete(span) => {
                let previous = self.entries(span, Revision::MAX);
                for entry in &previous {
                    self.versions.entry(entry.key.clone()).or_default().push((revision, None));
                }
                Answer::Delete { count: previous.len(), previous }
            }
        }
    }

    fn read(&mut self, read: &Read) -> Page {
        if let Some(revision) = read.revision {
            self.mark(read.span.clone(), revision);
        }
        let mut entries = self.entries(&read.span, read.revision.unwrap_or(Revision::MAX));
        let count = entries.len();
        if read.descending {
            entries.reverse();
        }
        entries.truncate(if read.count_only { 0 } else { read.limit.unwrap_or(count) });
        Page { more: !read.count_only && entries.len() < count, entries, count }
    }

    fn entries(&self, span: &Span, revision: Revision) -> Vec<Entry> {
        self.within(span)
            .filter_map(|versions| versions.iter().rfind(|version| version.0 <= revision)?.1.clone())
            .collect()
    }

    fn within(&self, span: &Span) -> impl Iterator<Item = &Vec<(Revision, Option<Entry>)>> {
        self.versions.range(span.start.clone()..span.end.clone()).map(|(_, versions)| versions)
    }
}
