//! Merges a majority's pages of one slice into what is true of it.

use crate::io::Io;
use crate::types::{Bug, Event, Key, Timestamp};
use crate::wire::{PackedPage, Readout, Row, Slice, SliceAnswer, Version};

/// A replica's reply, from which one slice after another is taken.
pub(super) struct Witness {
    accounts: std::vec::IntoIter<SliceAnswer>,
    with_values: bool,
    tombstone_gc_ts: Timestamp,
    resolved_ts: Timestamp,
}

/// What is true of a slice, as far as it is known.
pub(super) struct Rows {
    pub rows: Vec<Row>,
    pub end: Ending,
}

#[derive(PartialEq, Eq)]
pub(super) enum Ending {
    Whole,
    After(Key),
    /// Just before this key, which one replica has alive and another may have a later tombstone for.
    InDoubtOf(Key),
}

struct Testimony {
    page: PackedPage,
    with_values: bool,
    tombstone_gc_ts: Timestamp,
    resolved_ts: Timestamp,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Silence {
    Doubtful,
    Deleted,
}

impl Testimony {
    /// What it means if the page lacks a key that another shows at `version`. Gives nothing if this
    /// replica can only have missed that write.
    fn meaning_of_silence(&self, version: Version) -> Option<Silence> {
        // One reply may come from before a deletion reached that replica, and another from after the
        // tombstone was swept.
        let may_have_tombstone = version.at <= self.tombstone_gc_ts || version.at < self.page.omitted;
        let has_had_it = version.at <= self.tombstone_gc_ts.max(self.resolved_ts);
        (version.is_live() && may_have_tombstone).then_some(if has_had_it {
            Silence::Deleted
        } else {
            Silence::Doubtful
        })
    }
}

pub(super) enum Combined {
    /// With the highest timestamp up to which any of the replicas has swept.
    Page(Rows, Timestamp),
    /// The replica that sent the values lags behind another.
    ValuesMissing,
    /// A reply ran out of room, and leaves its last slices for the next round.
    NotReached,
}

impl From<Readout> for Witness {
    fn from(Readout { pages, with_values, tombstone_gc_ts, resolved_ts, .. }: Readout) -> Self {
        Self { accounts: pages.into_iter(), with_values, tombstone_gc_ts, resolved_ts }
    }
}

pub(super) fn combine_next(io: &mut Io, slice: &Slice, witnesses: &mut [Witness]) -> Combined {
    let mut testimonies = Vec::new();
    let mut resolved_ts = None;
    let mut needed_resolved_ts = Timestamp::ZERO;
    for Witness { accounts, with_values, tombstone_gc_ts, resolved_ts: theirs } in witnesses.iter_mut() {
        match accounts.next() {
            Some(SliceAnswer::Page(page)) => {
                resolved_ts = resolved_ts.max(Some(*theirs));
                testimonies.push(Testimony {
                    page,
                    with_values: *with_values,
                    tombstone_gc_ts: *tombstone_gc_ts,
                    resolved_ts: *theirs,
                });
            }
            Some(SliceAnswer::NothingAbove(written)) => needed_resolved_ts = needed_resolved_ts.max(written),
            None => return Combined::NotReached,
        }
    }
    let tombstone_gc_ts = witnesses.iter().map(|witness| witness.tombstone_gc_ts).max().unwrap_or_default();
    let page = (resolved_ts >= Some(needed_resolved_ts)).then(|| combine(io, slice, testimonies)).flatten();
    page.map_or(Combined::ValuesMissing, |page| Combined::Page(page, tombstone_gc_ts))
}

/// The newest version of each key, as far as every page is complete.
/// Gives nothing if a value is wanted and its newest version came without it.
fn combine(io: &mut Io, slice: &Slice, mut testimonies: Vec<Testimony>) -> Option<Rows> {
    testimonies.sort_by_key(|testimony| !testimony.with_values);
    let unpack = |testimony: &Testimony| testimony.page.unpack(testimony.with_values);
    let (first, others) = testimonies.split_first()?;
    if first.with_values && others.iter().all(|other| other.page.agrees_with(&first.page)) {
        return Some(Rows {
            rows: unpack(first)?,
            end: first.page.last_key.clone().map_or(Ending::Whole, Ending::After),
        });
    }

    let pages: Vec<Vec<Row>> = testimonies.iter().map(unpack).collect::<Option<_>>()?;
    let order = |a: &Key, b: &Key| slice.direction.order(a, b);
    let cuts = testimonies.iter().filter_map(|testimony| testimony.page.last_key.clone());
    let cut = if io.planted(Bug::PageWithoutCut) { cuts.max_by(order) } else { cuts.min_by(order) };
    let mut newest: Vec<(&Row, bool)> = (pages.iter().zip(&testimonies))
        .flat_map(|(rows, testimony)| rows.iter().map(|row| (row, testimony.with_values)))
        .filter(|(row, _)| cut.as_ref().is_none_or(|cut| order(&row.key, cut).is_le()))
        .collect();
    newest.sort_by(|(a, _), (b, _)| order(&a.key, &b.key).then(b.version.at.cmp(&a.version.at)));
    newest.dedup_by(|(older, _), (newest, _)| older.key == newest.key);

    let mut rows = Vec::with_capacity(newest.len());
    for (row, with_value) in newest {
        let lacks_it = |rows: &[Row]| rows.binary_search_by(|other| order(&other.key, &row.key)).is_err();
        let verdicts = pages.iter().zip(&testimonies).filter_map(|(rows, testimony)| {
            testimony.meaning_of_silence(row.version).filter(|_| lacks_it(rows))
        });
        match verdicts
            .max()
            .filter(|verdict| *verdict == Silence::Deleted || !io.planted(Bug::DoubtMeansAlive))
        {
            Some(Silence::Deleted) => {}
            Some(Silence::Doubtful) if io.planted(Bug::DoubtMeansDeleted) => {}
            Some(Silence::Doubtful) => {
                io.count(Event::PageInDoubt);
                return Some(Rows { rows, end: Ending::InDoubtOf(row.key.clone()) });
            }
            None if with_value || !slice.values || !row.version.is_live() => rows.push(row.clone()),
            None => return None,
        }
    }
    Some(Rows { rows, end: cut.map_or(Ending::Whole, Ending::After) })
}
