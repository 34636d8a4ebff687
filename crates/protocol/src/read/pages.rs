//! Combines the pages that a majority has sent for one slice into the slice's true rows.
//!
//! Pages leave out tombstones. So when one replica shows a live key that another lacks, the reader must work out
//! whether the second has missed the write or has seen a later deletion.

use super::learning::add_chosen_rows;
use super::scan::{PageEnd, Rows};
use crate::io::Io;
use crate::types::{Bug, Event, Key, Timestamp};
use crate::wire::{PackedPage, RangeTombstone, Readout, Row, Slice, SliceAnswer, Version};

/// A replica's reply, from which one slice after another is taken.
pub(super) struct ReplicaReply {
    answers: std::vec::IntoIter<SliceAnswer>,
    tombstone_gc_ts: Timestamp,
    resolved_ts: Timestamp,
    range_tombstones: Box<[RangeTombstone]>,
}

/// One replica's page of one slice.
struct ReplicaPage {
    page: PackedPage,
    tombstone_gc_ts: Timestamp,
    resolved_ts: Timestamp,
}

/// What a key's absence from a page may mean.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum MissingKey {
    Doubtful,
    Deleted,
}

impl ReplicaPage {
    /// What it means that this page lacks a key which another shows at `version`. Returns nothing if this replica
    /// can only have missed that write.
    fn meaning_of_absence(&self, version: Version) -> Option<MissingKey> {
        // One reply may date from before a deletion reached its replica, and another from after the tombstone was
        // collected.
        let may_have_tombstone = version.at <= self.tombstone_gc_ts || version.at < self.page.omitted;
        let has_had_it = version.at <= self.tombstone_gc_ts.max(self.resolved_ts);
        if !version.is_live() || !may_have_tombstone {
            None
        } else if has_had_it {
            Some(MissingKey::Deleted)
        } else {
            Some(MissingKey::Doubtful)
        }
    }
}

pub(super) enum Combined {
    /// The rows, and the highest tombstone GC timestamp among the replicas.
    Page(Rows, Timestamp),
    /// The replica that sent the values lags behind another.
    ValuesMissing,
    /// A reply ran out of room, and leaves its last slices for the next round.
    NotReached,
}

impl From<Readout> for ReplicaReply {
    fn from(Readout { pages, tombstone_gc_ts, resolved_ts, range_tombstones, .. }: Readout) -> Self {
        Self { answers: pages.into_iter(), tombstone_gc_ts, resolved_ts, range_tombstones }
    }
}

pub(super) fn combine_next(io: &mut Io, slice: &Slice, replies: &mut [ReplicaReply]) -> Combined {
    let mut sources = Vec::with_capacity(replies.len());
    let mut accepted = Vec::new();
    let mut resolved_ts = None;
    let mut needed_resolved_ts = Timestamp::ZERO;
    for ReplicaReply { answers, tombstone_gc_ts, resolved_ts: theirs, .. } in replies.iter_mut() {
        match answers.next() {
            Some(SliceAnswer::Page { committed: page, accepted: undecided }) => {
                resolved_ts = resolved_ts.max(Some(*theirs));
                sources.push(ReplicaPage { page, tombstone_gc_ts: *tombstone_gc_ts, resolved_ts: *theirs });
                accepted.extend(undecided.map(|rows| *rows));
            }
            Some(SliceAnswer::NothingAbove(written)) => needed_resolved_ts = needed_resolved_ts.max(written),
            None => return Combined::NotReached,
        }
    }
    let tombstone_gc_ts = replies.iter().map(|reply| reply.tombstone_gc_ts).max().unwrap_or_default();
    // A replica that sent no page may have a write that none of the pages is sure to include.
    if resolved_ts < Some(needed_resolved_ts) {
        return Combined::ValuesMissing;
    }
    let unpack = |mut page: Rows| Row::unpack_all(&mut page.rows).map(|()| page);
    let dropped = replies.iter().flat_map(|reply| &reply.range_tombstones);
    combine(io, slice, sources, dropped)
        .and_then(|page| add_chosen_rows(io, slice, page, &accepted, replies.len()))
        .and_then(unpack)
        .map_or(Combined::ValuesMissing, |page| Combined::Page(page, tombstone_gc_ts))
}

/// The newest version of each key, as far as every page is complete.
/// Returns nothing if a value is wanted and its newest version came without it.
fn combine<'a>(
    io: &mut Io,
    slice: &Slice,
    mut sources: Vec<ReplicaPage>,
    dropped: impl Iterator<Item = &'a RangeTombstone>,
) -> Option<Rows> {
    // Of two pages that show one version, the earlier is thus the likelier to have its value.
    sources.sort_by_key(|source| source.page.values_from);
    let unpack = |source: &ReplicaPage| source.page.unpack();
    let (first, others) = sources.split_first()?;
    if first.page.values_from == Timestamp::ZERO
        && others.iter().all(|other| other.page.agrees_with(&first.page))
    {
        return Some(Rows {
            rows: unpack(first)?,
            end: first.page.last_key.clone().map_or(PageEnd::Whole, PageEnd::After),
        });
    }

    let pages: Vec<Vec<Row>> = sources.iter().map(unpack).collect::<Option<_>>()?;
    let order = |a: &Key, b: &Key| slice.direction.order(a, b);
    let ends = sources.iter().filter_map(|source| source.page.last_key.clone());
    let last_key = if io.planted(Bug::PageWithoutCut) { ends.max_by(order) } else { ends.min_by(order) };
    let mut newest: Vec<(&Row, bool)> = (pages.iter().zip(&sources))
        .flat_map(|(rows, source)| rows.iter().map(|row| (row, source.page.has_value_of(row.version))))
        .filter(|(row, _)| last_key.as_ref().is_none_or(|last| order(&row.key, last).is_le()))
        .collect();
    newest.sort_by(|(a, _), (b, _)| order(&a.key, &b.key).then(b.version.at.cmp(&a.version.at)));
    newest.dedup_by(|(older, _), (newest, _)| older.key == newest.key);
    if !newest.is_empty() && !io.planted(Bug::PageWithoutRangeTombstones) {
        let dropped = Vec::from_iter(dropped.filter(|tombstone| tombstone.range.overlaps(&slice.range)));
        newest.retain(|(row, _)| !dropped.iter().any(|tombstone| tombstone.hides(&row.key, row.version.at)));
    }

    let mut rows = Vec::with_capacity(newest.len());
    for (row, with_value) in newest {
        let lacks_it = |rows: &[Row]| rows.binary_search_by(|other| order(&other.key, &row.key)).is_err();
        let mut verdict = None;
        for (rows, source) in pages.iter().zip(&sources) {
            if let Some(meaning) = source.meaning_of_absence(row.version)
                && lacks_it(rows)
            {
                verdict = verdict.max(Some(meaning));
            }
        }
        if verdict == Some(MissingKey::Doubtful) && io.planted(Bug::DoubtMeansAlive) {
            verdict = None;
        }
        match verdict {
            Some(MissingKey::Deleted) => {}
            Some(MissingKey::Doubtful) if io.planted(Bug::DoubtMeansDeleted) => {}
            Some(MissingKey::Doubtful) => {
                io.count(Event::PageInDoubt);
                return Some(Rows { rows, end: PageEnd::InDoubtOf(row.key.clone()) });
            }
            None if with_value || !slice.values || !row.version.is_live() => rows.push(row.clone()),
            None => return None,
        }
    }
    Some(Rows { rows, end: last_key.map_or(PageEnd::Whole, PageEnd::After) })
}
