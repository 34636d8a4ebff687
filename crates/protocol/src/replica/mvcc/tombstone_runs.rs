//! Long runs of keys in which this node's disk has nothing but tombstones, so that a scan can hop over them.
//!
//! A row that a range tombstone hides counts as a tombstone, so the stores that are passed in must be masked.
//!
//! A run is always true of the newest versions: it is learned by walking them, and split wherever a key is written.
//! Garbage collection only takes rows away. Forgetting a run costs a walk, so runs are saved too. A split is saved before
//! the version that causes it is written, and a crash keeps a prefix of the writes, so the saved runs are as true.

use std::cmp::Reverse;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::layout::parse;
use super::run_table::{RunTable, SavedRun};
use super::versions::scan_current;
use crate::types::{Change, Direction, Key, KeyRange, Ranged, Store, Timestamp, Tuning};
use crate::wire::Row;

const MAX_RUNS: usize = 4096;
/// A run of tombstones is long if this many like it would use up a reply.
const RUNS_PER_REPLY: usize = 64;
/// How far a deletion looks to each side, as a multiple of the length of a long run.
const LOOK_AROUND: usize = 16;
/// Nobody has counted the rows of a dropped range. They may be a whole segment, so its run is among the last to be forgotten.
const DROPPED_ROWS: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TombstoneRun {
    range: KeyRange,
    /// None of its tombstones is later, so a read from then on finds nothing here.
    latest: Timestamp,
    /// The lowest `latest` among the runs that it was combined from.
    earliest: Timestamp,
    /// Roughly how many rows it spares a scan. The parts of a split run share them.
    rows: usize,
}

impl Ranged for TombstoneRun {
    fn range(&self) -> &KeyRange {
        &self.range
    }

    fn set_range(&mut self, range: KeyRange) {
        if range != self.range {
            self.rows /= 2;
        }
        self.range = range;
    }
}

impl SavedRun for TombstoneRun {
    const PREFIX: &'static [u8] = b"tombstones/";
}

impl TombstoneRun {
    fn unexplored(range: KeyRange) -> Self {
        Self { range, latest: Timestamp::ZERO, earliest: Timestamp::MAX, rows: 0 }
    }

    fn add_tombstone(&mut self, at: Timestamp) {
        self.latest = self.latest.max(at);
        self.earliest = self.latest;
        self.rows += 1;
    }

    /// Takes in its neighbour if neither is twice the other's age. A queue then leaves only a few runs behind, and a
    /// read of the past can still hop over most of what was deleted by then.
    fn absorb(&mut self, next: &TombstoneRun, now: Timestamp) -> bool {
        let earliest = self.earliest.min(next.earliest);
        let latest = self.latest.max(next.latest);
        let fits = latest.0.saturating_sub(earliest.0) <= now.0 - latest.0;
        if fits {
            *self =
                Self { range: self.range.hull(&next.range), latest, earliest, rows: self.rows + next.rows };
        }
        fits
    }
}

#[derive(Debug)]
pub(crate) struct TombstoneRuns {
    known: RunTable<TombstoneRun>,
    long_run: usize,
}

impl TombstoneRuns {
    pub fn load(store: &dyn Store, tuning: &Tuning) -> Self {
        Self { known: RunTable::load(store), long_run: (tuning.page_rows / RUNS_PER_REPLY).max(1) }
    }

    /// Must be told of every version that is about to be stored. The batch must be written first.
    #[must_use]
    pub fn before_storing(&mut self, store: &dyn Store, rows: &[Row]) -> Vec<Change> {
        rows.iter().for_each(|row| self.split_at(store, row));
        self.known.take_unsaved()
    }

    /// The same for a range without any rows, which is about to be filled.
    #[must_use]
    pub fn before_ingesting(&mut self, range: &KeyRange) -> Vec<Change> {
        self.known.carve(range);
        self.known.take_unsaved()
    }

    /// Looks for new runs. The batch saves them.
    #[must_use]
    pub fn after_storing(&mut self, store: &dyn Store, within: &KeyRange, rows: &[Row]) -> Vec<Change> {
        rows.iter()
            .filter(|row| !row.version.is_live())
            .for_each(|row| self.look_around(store, within, &row.key));
        self.known.take_unsaved()
    }

    /// For a range in which every stored version is hidden by a range tombstone at `at`. The batch saves the run.
    #[must_use]
    pub fn note_dropped(&mut self, range: KeyRange, at: Timestamp) -> Vec<Change> {
        self.remember(TombstoneRun { range, latest: at, earliest: at, rows: DROPPED_ROWS });
        self.known.take_unsaved()
    }

    /// A key that a scan would wrongly hop over.
    #[cfg(feature = "invariants")]
    pub fn hidden_key(
        &self,
        store: &dyn Store,
        dropped: &super::range_tombstones::RangeTombstones,
    ) -> Option<Key> {
        self.known.iter().find_map(|run| {
            let mut hidden = None;
            scan_current(
                &dropped.mask(store, run.latest),
                &run.range,
                Direction::Ascending,
                |key, record| {
                    let version = parse(record).0;
                    hidden =
                        (version.is_live() || version.at > run.latest).then(|| Key::copy_from_slice(key));
                    go_on_if(hidden.is_none())
                },
            );
            hidden
        })
    }

    /// Splits the run that a new version falls in, and keeps each side that is still long.
    fn split_at(&mut self, store: &dyn Store, Row { key, version, .. }: &Row) {
        let is_news = |run: &&TombstoneRun| version.is_live() || version.at > run.latest;
        let Some(run) = self.known.get(key).filter(is_news).cloned() else { return };
        let is_long = |side: &KeyRange| {
            let outwards = if side.start > *key { Direction::Ascending } else { Direction::Descending };
            let mut rows = 0;
            scan_current(store, side, outwards, |_, _| {
                rows += 1;
                go_on_if(rows < self.long_run)
            });
            rows == self.long_run
        };
        let sides: Vec<_> = run.range.without(&KeyRange::single(key)).filter(is_long).collect();
        self.known.carve(&run.range);
        for side in &sides {
            self.known.insert(TombstoneRun { range: side.clone(), rows: run.rows / sides.len(), ..run });
        }
    }

    /// Scans to both sides of about one deletion in every `long_run`, and so finds a run before a reader has to.
    fn look_around(&mut self, store: &dyn Store, within: &KeyRange, key: &Key) {
        if xxh3_64(key).is_multiple_of(self.long_run as u64) {
            let (below, above) = within.split_after(key, Direction::Ascending);
            for (side, outwards) in [(below, Direction::Descending), (above, Direction::Ascending)] {
                let mut steps = 0..LOOK_AROUND * self.long_run;
                self.scan(store, &side, outwards, Timestamp::MAX, |_, record| {
                    go_on_if(!parse(record).0.is_live() && steps.next().is_some())
                });
            }
        }
    }

    /// Like [`scan_current`], but it may pass over tombstones up to `at`. None of those is later than what it returns.
    pub fn scan(
        &mut self,
        store: &dyn Store,
        range: &KeyRange,
        direction: Direction,
        at: Timestamp,
        visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Timestamp {
        let (hopped, learned) = self.walk(store, range, direction, at, visit);
        learned.into_iter().for_each(|run| self.remember(run));
        hopped
    }

    /// Visits the same rows, but remembers nothing, so the store may be that of a dry run.
    pub fn preview(
        &self,
        store: &dyn Store,
        range: &KeyRange,
        direction: Direction,
        at: Timestamp,
        visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) {
        self.walk(store, range, direction, at, visit);
    }

    fn walk(
        &self,
        store: &dyn Store,
        range: &KeyRange,
        direction: Direction,
        at: Timestamp,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> (Timestamp, Vec<TombstoneRun>) {
        let mut walk = Walk { store, direction, at, long_run: self.long_run, learned: Vec::new() };
        let mut rest = range.clone();
        let mut hopped = None;
        let flow = self.known.along(range, direction).filter(|run| run.latest <= at).try_for_each(|run| {
            let (gap, beyond) = rest.around(&run.range, direction);
            walk.through(&gap, hopped.is_some(), &mut visit)?;
            rest = beyond;
            hopped = hopped.max(Some(run.latest));
            ControlFlow::Continue(())
        });
        if flow.is_continue() {
            _ = walk.through(&rest, false, &mut visit);
        }
        (hopped.unwrap_or_default(), walk.learned)
    }

    fn remember(&mut self, run: TombstoneRun) {
        self.known.carve(&run.range);
        let mut stretch = run.range.clone();
        self.known.insert(run);
        while let Some(below) = self.known.below(&stretch.start) {
            stretch.start = below.range.start.clone();
        }
        while let Some(above) = stretch.end.key().and_then(|end| self.known.get(end)) {
            stretch.end = above.range.end.clone();
        }
        let mut chain = self.known.carve(&stretch);
        let now = chain.iter().map(|run| run.latest).max().unwrap_or_default();
        chain.dedup_by(|next, run| run.absorb(next, now));
        if self.known.len() + chain.len() > MAX_RUNS {
            chain.extend(self.known.carve(&KeyRange::ALL));
            chain.sort_by_key(|run| Reverse(run.rows));
            chain.truncate(MAX_RUNS / 2);
        }
        chain.into_iter().for_each(|run| self.known.insert(run));
    }
}

/// Goes through the rows between known runs, and finds new ones.
struct Walk<'a> {
    store: &'a dyn Store,
    direction: Direction,
    at: Timestamp,
    long_run: usize,
    learned: Vec<TombstoneRun>,
}

impl Walk<'_> {
    /// `is_bridge` says that the gap has a run at each end. It is then worth knowing to be empty, however few its
    /// rows are.
    fn through(
        &mut self,
        gap: &KeyRange,
        is_bridge: bool,
        visit: &mut impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let direction = self.direction;
        let backwards = self.direction.reversed();
        let is_long = |run: &TombstoneRun| run.rows >= self.long_run;
        let split = |range: &KeyRange, key: &[u8], way| range.split_after(&Key::copy_from_slice(key), way);
        // The open run reaches to the end of the gap, until a row or the visitor ends it.
        let mut run = Some(TombstoneRun::unexplored(gap.clone()));
        let mut flow = ControlFlow::Continue(());
        scan_current(self.store, gap, direction, |key, record| {
            let version = parse(record).0;
            if !version.is_live() && version.at <= self.at {
                run.get_or_insert_with(|| TombstoneRun::unexplored(split(gap, key, backwards).0))
                    .add_tombstone(version.at);
            } else if let Some(run) = run.take().filter(is_long) {
                self.learned.push(TombstoneRun { range: split(&run.range, key, backwards).1, ..run });
            }
            flow = visit(key, record);
            if flow.is_break()
                && let Some(run) = &mut run
            {
                run.range = split(&run.range, key, direction).0;
            }
            flow
        });
        if let Some(run) = run {
            let fills_bridge = is_bridge && run.range == *gap && !gap.is_empty();
            if is_long(&run) || fills_bridge {
                self.learned.push(run);
            }
        }
        flow
    }
}

fn go_on_if(condition: bool) -> ControlFlow<()> {
    if condition { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Table;
    use crate::types::memory_store::Memory;
    use crate::wire::Version;

    fn write(store: &mut Memory, tombstone_runs: &mut TombstoneRuns, key: Key, version: Version) {
        let value = version.record(&[]);
        let rows = [Row { key: key.clone(), version, value: Default::default() }];
        store.write(tombstone_runs.before_storing(store, &rows));
        assert_saved_runs_are_true(store);
        store.write(vec![Change::Put { table: Table::Current, key: key.to_vec(), value }]);
        assert_saved_runs_are_true(store);
        store.write(tombstone_runs.after_storing(store, &KeyRange::ALL, &rows));
        assert_saved_runs_are_true(store);
        assert!(RunTable::<TombstoneRun>::load(store).iter().eq(tombstone_runs.known.iter()));
    }

    fn assert_saved_runs_are_true(store: &Memory) {
        for run in RunTable::<TombstoneRun>::load(store).iter() {
            scan_current(store, &run.range, Direction::Ascending, |_, record| {
                let version = parse(record).0;
                assert!(!version.is_live() && version.at <= run.latest, "{run:?} hides {version:?}");
                ControlFlow::Continue(())
            });
        }
    }

    #[test]
    fn a_run_does_not_grow_by_being_split_and_combined() {
        let (mut store, mut tombstone_runs) =
            (Memory::default(), TombstoneRuns { known: RunTable::load(&Memory::default()), long_run: 1 });
        let tombstone = Version::tombstone(Timestamp(1));
        (0..9).for_each(|key| write(&mut store, &mut tombstone_runs, vec![key].into(), tombstone));
        for version in [Version { generation: 1, ..tombstone }, tombstone].repeat(100) {
            write(&mut store, &mut tombstone_runs, vec![4].into(), version);
        }
        assert!(tombstone_runs.known.iter().map(|run| run.rows).sum::<usize>() < 200);
    }

    #[test]
    fn a_deletion_does_not_save_the_runs_around_it_again() {
        let mut store = Memory::default();
        let mut tombstone_runs = TombstoneRuns { known: RunTable::load(&store), long_run: 1 };
        let live = Version { generation: 1, ..Version::tombstone(Timestamp::ZERO) }.record(&[]);
        let put = |key, value| vec![Change::Put { table: Table::Current, key: vec![key], value }];
        (0..200).for_each(|key| store.write(put(key, live.clone())));
        // Old and young runs alternate, so they touch and cannot be combined.
        for (now, key) in (1..).zip((0..200).step_by(2).chain((1..200).step_by(2))) {
            let version = Version::tombstone(Timestamp(now));
            let rows = [Row { key: vec![key].into(), version, value: Default::default() }];
            store.write(tombstone_runs.before_storing(&store, &rows));
            store.write(put(key, version.record(&[])));
            let batch = tombstone_runs.after_storing(&store, &KeyRange::ALL, &rows);
            assert!(batch.len() < 20, "one deletion changes {} rows", batch.len());
            store.write(batch);
        }
    }

    #[test]
    fn readers_leave_no_more_to_save_than_there_are_runs() {
        let mut store = Memory::default();
        let record = |key: u8| Version::tombstone(Timestamp(1 + u64::from(key))).record(&[]);
        let put = |key| Change::Put { table: Table::Current, key: vec![key], value: record(key) };
        store.write((0..200).map(put).collect());
        let mut tombstone_runs = TombstoneRuns { known: RunTable::load(&store), long_run: 1 };
        for start in (0..200).rev() {
            let range = KeyRange { start: vec![start].into(), ..KeyRange::ALL };
            tombstone_runs.scan(&store, &range, Direction::Ascending, Timestamp::MAX, |_, _| go_on_if(true));
        }
        assert_eq!(tombstone_runs.known.take_unsaved().len(), tombstone_runs.known.len());
    }

    #[test]
    fn a_scan_passes_over_nothing_but_the_tombstones_that_it_reports() {
        for seed in 0..200 {
            let (mut rng, mut store) = (fastrand::Rng::with_seed(seed), Memory::default());
            let mut tombstone_runs =
                TombstoneRuns { known: RunTable::load(&Memory::default()), long_run: rng.usize(1..5) };
            let any_key = |rng: &mut fastrand::Rng| Key::from([rng.u8(..30), 0][..rng.usize(1..=2)].to_vec());
            for now in 1..400 {
                let (key, generation) = (any_key(&mut rng), (rng.u8(..8) == 0).into());
                write(
                    &mut store,
                    &mut tombstone_runs,
                    key,
                    Version { generation, ..Version::tombstone(Timestamp(now)) },
                );
                if rng.u8(..4) == 0 {
                    store
                        .write(vec![Change::Delete { table: Table::Current, key: any_key(&mut rng).into() }]);
                }

                let range = KeyRange::new(any_key(&mut rng), any_key(&mut rng));
                let direction = if rng.bool() { Direction::Ascending } else { Direction::Descending };
                let (at, limit, mut visited) =
                    (Timestamp(rng.u64(now / 2..=now)), rng.usize(1..30), Vec::new());
                let passed = tombstone_runs.scan(&store, &range, direction, at, |key, _| {
                    visited.push(key.to_vec());
                    go_on_if(visited.len() < limit)
                });
                let (is_cut, mut visited) = (visited.len() == limit, visited.iter().peekable());
                scan_current(&store, &range, direction, |key, record| {
                    let version = parse(record).0;
                    let was_visited = visited.next_if(|visited| *visited == key).is_some();
                    assert!(was_visited || !version.is_live() && version.at <= passed.min(at), "seed {seed}");
                    go_on_if(!is_cut || visited.peek().is_some())
                });
                assert_eq!(visited.next(), None, "seed {seed}");
            }
        }
    }
}
