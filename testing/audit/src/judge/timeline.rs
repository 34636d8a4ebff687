//! Every change of every key that any client has learned of.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::Verdict;
use crate::record::{Micros, Record, Revision, Row, Span};

pub type Changes = BTreeMap<Revision, Change>;

pub struct Change {
    /// Nothing for a deletion. A row that was written and never seen has the version 0.
    pub row: Option<Row>,
    /// When a client first knew of it.
    pub known: Micros,
    /// The run that made it. The end of a lease, for instance, is no client's run.
    pub writer: Option<usize>,
}

#[derive(Default)]
pub struct Timeline {
    pub keys: BTreeMap<String, Changes>,
    /// The stretches of revisions in which watches claim to have shown every change. Outside them, a write whose
    /// outcome is unknown may have taken effect unseen.
    watched: BTreeMap<Span, Vec<(Revision, Revision)>>,
}

impl Timeline {
    pub fn as_seen(record: &Record, verdict: &mut Verdict) -> Self {
        let mut timeline = Self::default();
        for call in &record.calls {
            for row in call.outcome.reply().into_iter().flat_map(|reply| reply.rows()) {
                timeline.see(&row.key, row.modified, Some(row), call.ended, verdict);
            }
        }
        for watch in &record.watches {
            for delivery in &watch.deliveries {
                for event in &delivery.events {
                    let row = (!event.is_deletion).then_some(&event.row);
                    timeline.see(&event.row.key, event.row.modified, row, delivery.at, verdict);
                    if let Some(row) = &event.previous {
                        timeline.see(&row.key, row.modified, Some(row), delivery.at, verdict);
                    }
                }
            }
            if watch.filter.is_none() {
                timeline.watched.entry(watch.span.clone()).or_default().extend(watch.claim());
            }
        }
        timeline.watched.values_mut().for_each(join_stretches);
        timeline
    }

    /// Notes a change, on which all who know of it must agree.
    pub fn see(
        &mut self,
        key: &str,
        revision: Revision,
        row: Option<&Row>,
        at: Micros,
        verdict: &mut Verdict,
    ) -> &mut Change {
        match self.keys.entry(key.to_owned()).or_default().entry(revision) {
            Entry::Vacant(entry) => entry.insert(Change { row: row.cloned(), known: at, writer: None }),
            Entry::Occupied(entry) => {
                let change = entry.into_mut();
                let agrees = match (&change.row, row) {
                    (Some(old), Some(new)) if old.version == 0 || new.version == 0 => {
                        (&old.value, old.lease) == (&new.value, new.lease)
                    }
                    (old, new) => old.as_ref() == new,
                };
                verdict.check(&[7, 28], at.max(change.known), agrees, || {
                    format!("{key} at revision {revision} is both {:?} and {row:?}", change.row)
                });
                change.known = change.known.min(at);
                change
            }
        }
    }

    pub fn within<'a>(&'a self, span: &Span) -> impl Iterator<Item = (&'a String, &'a Changes)> + use<'a> {
        self.keys.range::<str, _>(span.bounds())
    }

    pub fn row_at(&self, key: &str, revision: Revision) -> Option<&Row> {
        self.keys.get(key)?.range(..=revision).next_back()?.1.row.as_ref()
    }

    pub fn rows_at(&self, span: &Span, revision: Revision) -> Vec<&Row> {
        let last = self.within(span).filter_map(|(_, changes)| changes.range(..=revision).next_back());
        last.filter_map(|(_, change)| change.row.as_ref()).collect()
    }

    /// The runs that made each key what it is at this revision.
    pub fn last_writers(&self, span: &Span, revision: Revision) -> impl Iterator<Item = usize> {
        self.within(span).filter_map(move |(_, changes)| changes.range(..=revision).next_back()?.1.writer)
    }

    /// A change of these keys above `revision` that a client knew of before `time`.
    pub fn known_above(&self, span: &Span, revision: Revision, time: Micros) -> Option<(&String, Revision)> {
        self.within(span).find_map(|(key, changes)| {
            let (next, change) = changes.range(revision + 1..).next()?;
            (change.known < time).then_some((key, *next))
        })
    }

    /// Whether no change of the key in this stretch can have gone unseen.
    pub fn is_watched(&self, key: &str, after: Revision, until: Revision) -> bool {
        let mut stretches = self.watched.iter().filter(|(span, _)| span.contains(key)).flat_map(|(_, it)| it);
        after >= until || stretches.any(|stretch| stretch.0 <= after && until <= stretch.1)
    }

    /// Whether no change of these keys up to `until` can have gone unseen.
    pub fn is_complete(&self, span: &Span, until: Revision) -> bool {
        let first = self.within(span).filter_map(|(_, changes)| changes.keys().next()).min();
        self.is_watched(&span.start, first.map_or(until, |first| until.min(*first)) - 1, until)
    }
}

fn join_stretches(stretches: &mut Vec<(Revision, Revision)>) {
    stretches.sort_unstable();
    stretches.dedup_by(|next, joined| {
        let adjoins = next.0 <= joined.1;
        if adjoins {
            joined.1 = joined.1.max(next.1);
        }
        adjoins
    });
}
