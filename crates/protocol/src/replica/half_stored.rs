//! The revisions of which this disk may have only some writes, and no intent that would show the others.
//!
//! Versions are fetched in chunks, and do not say whose they are. That is harmless until a recovery gives up the copies that had the
//! rest. The missing keys cannot be known then, so the node names those that stay.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};

use super::mvcc::layout::Timeline;
use super::replicas::Replicas;
use super::state::Contents;
use crate::io::Io;
use crate::types::reserved::TICKETS;
use crate::types::transitions::Transition;
use crate::types::{Change, Direction, Key, KeyRange, Table, Timestamp, decode};
use crate::wire::Row;

const PREFIX: &[u8] = b"half stored/";
const END: &[u8] = b"half stored0";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Span {
    range: KeyRange,
    after: Timestamp,
    until: Timestamp,
}

/// By first key.
#[derive(Debug, Default)]
pub(crate) struct HalfStored(BTreeMap<Key, Span>);

impl HalfStored {
    pub(super) fn load(io: &Io) -> Self {
        let mut spans = BTreeMap::new();
        io.disk.store().scan(Table::Meta, PREFIX, Some(END), Direction::Ascending, &mut |_, record| {
            let span: Span = decode(record);
            spans.insert(span.range.start.clone(), span);
            ControlFlow::Continue(())
        });
        Self(spans)
    }

    /// To be called before the rows are stored in a replica of `range`, which has every write up to `cursor`.
    pub(super) fn note(&mut self, io: &mut Io, range: &KeyRange, cursor: Timestamp, rows: &[Row]) {
        let revisions = rows.iter().map(|row| row.version.at).filter(|&at| at > cursor);
        let Some((first, until)) = revisions.clone().min().zip(revisions.max()) else { return };
        let new = Span { range: range.clone(), after: first.previous(), until };
        let old = self.0.get(&range.start).unwrap_or(&new);
        let (after, until) = (old.after.min(new.after), old.until.max(until));
        self.save(io, Span { range: old.range.hull(range), after, until });
    }

    /// The disk has every write in `range` up to `whole_to`.
    pub(super) fn settle(&mut self, io: &mut Io, range: &KeyRange, whole_to: Timestamp) {
        if let Some(span) = self.0.get(&range.start).filter(|it| range.covers(&it.range)) {
            self.save(io, Span { after: span.after.max(whole_to), ..span.clone() });
        }
    }

    pub fn tick(&mut self, io: &mut Io, replicas: &Replicas) {
        for range in Vec::from_iter(self.0.values().map(|span| span.range.clone())) {
            let copies = replicas.overlapping(&range).filter(|it| it.contents != Contents::Nothing);
            self.settle(io, &range, copies.map(|it| it.cursor()).min().unwrap_or(Timestamp::MAX));
        }
    }

    /// For a range of which a recovery keeps every write only up to `kept_to`.
    pub(super) fn log(&self, io: &mut Io, lossy: &KeyRange, kept_to: Timestamp) {
        let mut revisions = BTreeMap::<_, Vec<_>>::new();
        for Span { range, after, until } in self.0.values().filter(|it| it.range.overlaps(lossy)) {
            let (range, after) = (&range.intersect(lossy), kept_to.max(*after));
            let index = Timeline { table: Table::ChangeIndex, range, after, until: *until };
            let mut next = Some(Vec::new());
            while let Some(from) = next {
                next = index.scan(io.disk.store(), &from, |entry| {
                    let key = entry.key();
                    if !key.starts_with(TICKETS) {
                        revisions.entry(entry.at).or_default().push(key);
                    }
                    ControlFlow::Continue(())
                });
            }
        }
        if !revisions.is_empty() {
            io.log(Transition::KeptInPart { revisions: revisions.into_iter().collect(), ranges: Vec::new() });
        }
    }

    fn save(&mut self, io: &mut Io, span: Span) {
        let key = [PREFIX, &span.range.start].concat();
        if span.after >= span.until {
            self.0.remove(&span.range.start);
            io.disk.write(vec![Change::Delete { table: Table::Meta, key }]);
        } else if self.0.get(&span.range.start) != Some(&span) {
            io.disk.write(vec![Change::put(Table::Meta, key, &span)]);
            self.0.insert(span.range.start.clone(), span);
        }
    }
}
