//! A disk that keeps exactly what [`Store`] promises: in a crash, every batch written before the last
//! completed sync began, and some prefix of the later ones.
//!
//! In runs that garble writes, that is not taken on trust: each sync also goes through the real [`Wal`], and such a crash
//! keeps only what can be read back from it.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::ops::{Bound, ControlFlow};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use strum::VariantArray;
use torc_protocol::keys::{Direction, Value};
use torc_protocol::room::Room;
use torc_protocol::store::{Change, Extent, Loaded, LostRows, Miss, Store, Table, Visitor};

use super::cache::Cache;
use super::meter::Metered;
use super::shared_row::SharedRow;
use super::wal::Wal;
use crate::dice::Dice;

/// The contents of a disk at one moment.
#[derive(Clone, Default)]
pub struct Image([BTreeSet<SharedRow>; Table::VARIANTS.len()]);

/// An image lists the rows that it has lost under this, as a real store does in a file.
const LOST: &[u8] = b"~lost/";
const LOST_END: &[u8] = b"~lost0";

impl Image {
    pub fn keys(&self) -> Vec<Vec<u8>> {
        self.0[Table::Current as usize].iter().map(|row| row.key().to_vec()).collect()
    }

    /// The rows between two shares of a table. As in a real store, they are known only by their neighbours.
    pub fn stretch(&self, table: Table, shares: std::ops::Range<f64>) -> LostRows {
        let rows = Vec::from_iter(self.0[table as usize].iter().map(SharedRow::key));
        let [first, beyond] = [shares.start, shares.end].map(|share| (share * rows.len() as f64) as usize);
        let start = rows[..first].last().map(|before| [*before, &[0]].concat()).unwrap_or_default();
        LostRows { table, start, end: rows.get(beyond).map(|row| row.to_vec()) }
    }

    pub(super) fn damage(&mut self, lost: LostRows) {
        let key = [LOST, &self.rows(Table::Meta, LOST, Some(LOST_END)).count().to_be_bytes()].concat();
        let note = Change::Put {
            table: Table::Meta,
            key,
            value: postcard::to_stdvec(&lost).expect("it is plain data").into(),
        };
        let LostRows { table, start, end } = lost;
        self.apply([note, Change::DeleteRange { table, start, end }]);
    }

    fn rows<'a>(
        &'a self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = (&'a [u8], &'a Value)> + use<'a> {
        let end = end.map_or(Bound::Unbounded, |end| Bound::Excluded(end.max(start)));
        self.0[table as usize]
            .range::<[u8], _>((Bound::Included(start), end))
            .map(|row| (row.key(), row.value()))
    }

    fn get(&self, table: Table, key: &[u8]) -> Option<Value> {
        self.0[table as usize].get(key).map(|row| row.value().clone())
    }

    fn apply(&mut self, batch: impl IntoIterator<Item = Change>) {
        for change in batch {
            match change {
                Change::Put { table, key, value } | Change::Repeat { table, key, value, .. } => {
                    drop(self.0[table as usize].replace(SharedRow::new(&key, value)))
                }
                Change::Retire { key, from } => {
                    let value = self.get(Table::Current, &from);
                    self.apply(value.map(|value| Change::Put { table: Table::History, key, value }));
                }
                Change::Ingest { ingestion, .. } => self.apply(Change::puts_of(&ingestion)),
                Change::Delete { table, key } => _ = self.0[table as usize].remove(&key[..]),
                Change::DeleteRange { table, start, end } => {
                    let doomed = self.rows(table, &start, end.as_deref()).map(|(key, _)| key.to_vec());
                    self.apply(doomed.map(|key| Change::Delete { table, key }).collect::<Vec<_>>());
                }
            }
        }
    }
}

#[derive(Default)]
struct Platter {
    durable: Image,
    durable_batches: usize,
    unsynced: VecDeque<Vec<Change>>,
    bytes_written: u64,
    keys_scanned: usize,
    scans: usize,
    rows_visited: usize,
    value_bytes_read: Arc<AtomicUsize>,
    cold_share: f64,
    room: Room,
    is_purging: bool,
    is_far_ahead: bool,
    logged: Option<Logged>,
}

/// The durable contents once more, as a real store has them.
struct Logged {
    checkpoint: Image,
    wal: Wal,
}

#[derive(Clone, Default)]
pub struct Disk(Arc<Mutex<Platter>>);

impl Disk {
    pub fn holding(image: Image) -> Self {
        Self(Arc::new(Mutex::new(Platter { durable: image, ..Platter::default() })))
    }

    /// What is sure to outlast a crash.
    pub fn image(&self) -> Image {
        self.platter().durable.clone()
    }

    pub fn mount(&self) -> Box<dyn Store + Send> {
        let visible = self.image();
        let store =
            Mounted { visible, disk: self.clone(), scanning: Default::default(), cache: Cache::default() };
        Box::new(Metered { store, bytes_read: self.platter().value_bytes_read.clone() })
    }

    /// From now on, this share of the reads that may not wait find that their rows are not in memory.
    pub fn set_cold_share(&self, share: f64) {
        self.platter().cold_share = share;
    }

    pub fn set_room(&self, room: Room) {
        self.platter().room = room;
    }

    pub fn set_purging(&self, is_purging: bool) {
        self.platter().is_purging = is_purging;
    }

    /// Until the next sync has ended, the store says that its memory is nearly full of writes.
    pub fn get_far_ahead(&self) {
        self.platter().is_far_ahead = true;
    }

    /// From now on, each sync goes through a WAL.
    pub fn use_wal(&self) {
        let platter = &mut *self.platter();
        if platter.logged.is_none() {
            platter.logged = Some(Logged { checkpoint: platter.durable.clone(), wal: Wal::default() });
        }
    }

    pub fn batches_written(&self) -> usize {
        let platter = self.platter();
        platter.durable_batches + platter.unsynced.len()
    }

    pub fn bytes_written(&self) -> u64 {
        self.platter().bytes_written
    }

    /// How many newest versions all scans so far have gone through.
    pub fn keys_scanned(&self) -> usize {
        self.platter().keys_scanned
    }

    /// How many scans have been made so far, of any table. Each is a search in a real store.
    pub fn scans(&self) -> usize {
        self.platter().scans
    }

    /// The rows of all lookups and scans so far, those of dry runs included.
    pub fn rows_visited(&self) -> usize {
        self.platter().rows_visited
    }

    pub fn value_bytes_read(&self) -> usize {
        self.platter().value_bytes_read.load(Relaxed)
    }

    /// Makes the first `batches` that were ever written durable.
    pub fn persist(&self, batches: usize) {
        let platter = &mut *self.platter();
        let newly_durable = batches.saturating_sub(platter.durable_batches);
        if let Some(Logged { checkpoint, wal }) = &mut platter.logged {
            wal.append(platter.unsynced.range(..newly_durable));
            if wal.is_full() {
                checkpoint.apply(wal.recycle());
            }
        }
        platter.durable.apply(platter.unsynced.drain(..newly_durable).flatten());
        platter.durable_batches += newly_durable;
        platter.is_far_ahead = false;
    }

    /// Returns how many batches were lost.
    pub fn lose_power(&self, dice: &mut Dice) -> usize {
        let unsynced = self.platter().unsynced.len();
        let lost = if dice.chance(0.5) { unsynced } else { dice.among(0..=unsynced) };
        self.persist(self.batches_written() - lost);
        self.platter().unsynced.clear();
        lost
    }

    /// Loses power while the unsynced batches are being written to the WAL. Returns how many there were.
    pub fn garble_last_write(&self, dice: Dice) -> usize {
        let platter = &mut *self.platter();
        let Logged { mut checkpoint, wal } = platter.logged.take().expect("the disk uses a WAL");
        checkpoint.apply(wal.append_and_lose_power(platter.unsynced.iter(), dice));
        platter.durable = checkpoint;
        platter.unsynced.drain(..).count()
    }

    fn platter(&self) -> MutexGuard<'_, Platter> {
        self.0.lock().expect("nothing panics while it holds the disk")
    }
}

/// A running node's view of its disk. Reads take no lock, so a visitor may read again.
struct Mounted {
    visible: Image,
    disk: Disk,
    /// The real store cannot scan a table within a scan of the same, but finds that out only on a miss in its cache.
    scanning: [RefCell<()>; Table::VARIANTS.len()],
    cache: Cache,
}

impl Mounted {
    /// Returns how many rows it has visited.
    fn visit_rows(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> usize {
        let _alone = self.scanning[table as usize].borrow_mut();
        self.disk.platter().scans += 1;
        let mut visited = 0;
        let mut rows = self.visible.rows(table, start, end);
        let visit = |(key, value): (&[u8], &Value)| {
            visited += 1;
            visit(key, value)
        };
        let _: ControlFlow<()> = match direction {
            Direction::Ascending => rows.try_for_each(visit),
            Direction::Descending => rows.rev().try_for_each(visit),
        };
        self.disk.platter().rows_visited += visited;
        visited
    }
}

impl Store for Mounted {
    fn is_far_ahead_of_disk(&self) -> bool {
        self.disk.platter().is_far_ahead
    }

    fn has_deleted_enough(&self) -> bool {
        self.is_purging()
    }

    fn is_purging(&self) -> bool {
        self.disk.platter().is_purging
    }

    fn room(&self) -> Room {
        self.disk.platter().room
    }

    fn get(&self, table: Table, key: &[u8]) -> Option<Value> {
        self.disk.platter().rows_visited += 1;
        self.visible.get(table, key)
    }

    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, direction: Direction, visit: Visitor) {
        let visited = self.visit_rows(table, start, end, direction, visit);
        self.disk.platter().keys_scanned += if table == Table::Current { visited } else { 0 };
    }

    fn try_get(&self, table: Table, key: &[u8]) -> Result<Option<Value>, Miss> {
        let cold_share = self.disk.platter().cold_share;
        self.cache.check(cold_share, || Miss::Row { table, key: key.to_vec(), extent: Extent::Whole })?;
        Ok(self.get(table, key))
    }

    fn try_scan(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        let cold_share = self.disk.platter().cold_share;
        let miss = || Miss::Scan {
            table,
            start: start.to_vec(),
            end: end.map(<[u8]>::to_vec),
            direction,
            extent: Extent::Whole,
        };
        self.cache.check(cold_share, miss)?;
        self.visit_rows(table, start, end, direction, visit);
        Ok(())
    }

    fn learn(&mut self, loads: Vec<Loaded>) {
        for loaded in loads {
            self.cache.learn(loaded.miss);
        }
    }

    fn lost_rows(&self) -> Vec<LostRows> {
        self.visible
            .rows(Table::Meta, LOST, Some(LOST_END))
            .map(|(_, lost)| postcard::from_bytes(lost).expect("the image has written it"))
            .collect()
    }

    fn forget_lost_rows(&mut self) {
        if !self.lost_rows().is_empty() {
            self.write(vec![Change::DeleteRange {
                table: Table::Meta,
                start: LOST.into(),
                end: Some(LOST_END.into()),
            }]);
        }
    }

    fn write(&mut self, batch: Vec<Change>) {
        self.visible.apply(batch.iter().cloned());
        let mut platter = self.disk.platter();
        platter.bytes_written += batch.iter().map(Change::weight).sum::<usize>() as u64;
        platter.unsynced.push_back(batch);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(store: &dyn Store, start: &[u8], end: Option<&[u8]>, direction: Direction) -> Vec<u8> {
        let mut keys = Vec::new();
        store.scan(Table::Current, start, end, direction, &mut |key, _| {
            keys.extend(key);
            ControlFlow::Continue(())
        });
        keys
    }

    fn write_four(disk: &Disk) -> Box<dyn Store + Send> {
        let mut store = disk.mount();
        for key in 0..4 {
            store.write(vec![Change::Put { table: Table::Current, key: vec![key], value: Value::new() }]);
        }
        store
    }

    #[test]
    fn a_crash_keeps_what_was_synced_and_any_prefix_of_the_rest() {
        let kept = (0..100).map(|seed| {
            let disk = Disk::default();
            write_four(&disk);
            disk.persist(2);
            disk.lose_power(&mut Dice::new(seed));
            keys(&*disk.mount(), &[], None, Direction::Ascending)
        });
        assert_eq!(kept.collect::<BTreeSet<_>>(), [vec![0, 1], vec![0, 1, 2], vec![0, 1, 2, 3]].into());
    }

    #[test]
    fn a_garbled_write_keeps_what_was_synced() {
        let kept = (0..100).map(|seed| {
            let disk = Disk::default();
            disk.use_wal();
            write_four(&disk);
            disk.persist(2);
            disk.garble_last_write(Dice::new(seed));
            keys(&*disk.mount(), &[], None, Direction::Ascending)
        });
        assert_eq!(kept.collect::<BTreeSet<_>>(), [vec![0, 1], vec![0, 1, 2, 3]].into());
    }

    #[test]
    fn ranges_leave_out_their_end_and_may_be_inverted() {
        let mut store = write_four(&Disk::default());
        assert_eq!(keys(&*store, &[1], Some(&[3]), Direction::Descending), [2, 1]);
        assert_eq!(keys(&*store, &[3], Some(&[1]), Direction::Ascending), [0u8; 0]);
        store.write(vec![Change::DeleteRange { table: Table::Current, start: vec![1], end: Some(vec![3]) }]);
        assert_eq!(keys(&*store, &[], None, Direction::Ascending), [0, 3]);
    }
}
