//! A process is killed at any moment: while it writes, checkpoints, recycles a file, or recovers from the last kill.
//! Then its unsynced sectors are torn. What it finds next must be a prefix of its batches, with all that were synced.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::ops::ControlFlow;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use std::{env, fs, thread};

use crate::noise::noise;
use bytes::Bytes;
use fastrand::Rng;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Change, Source, Store, Table};
use torc_storage::{DiskStore, Folder, Sizes};
use torc_wal::{SyncPointFile, files};

const WORK_IN: &str = "TORC_TEST_WORK_IN";
const TABLES: [Table; 2] = [Table::Current, Table::ChangeIndex];
/// Values pass through these, and are logged only for the first.
const STATIONS: [Table; 3] = [Table::Intents, Table::Current, Table::History];
const COUNT: &[u8] = b"batches";
const SECTOR: usize = 512;

/// Some are neighbours with no room between them, and some are too long to lie in a cache's slot.
fn key(rng: &mut Rng, number: u16) -> Vec<u8> {
    [&number.to_be_bytes()[..], &[0; 90][..[0, 0, 1, 90][rng.usize(..4)]]].concat()
}

fn span(rng: &mut Rng) -> (Table, Vec<u8>, Option<Vec<u8>>) {
    let (first, width) = (rng.u16(..2000), rng.u16(..200) >> rng.u8(..8));
    (TABLES[rng.usize(..2)], key(rng, first), (rng.u8(..40) > 0).then(|| key(rng, first + width)))
}

fn batch(number: u64) -> Vec<Change> {
    let rng = &mut Rng::with_seed(number);
    let count = Change::Put { table: Table::Meta, key: COUNT.into(), value: number.to_string().into() };
    let changes = (0..rng.usize(..30)).map(|_| {
        let (table, key, end) = span(rng);
        match rng.u8(..) {
            0..2 => Change::DeleteRange { table, start: key, end },
            2..90 => Change::Delete { table, key },
            90 => Change::Put { table, key, value: noise(rng.u64(..), rng.usize(..20_000)) },
            _ => Change::Put { table, key, value: rng.u64(..).to_string().into() },
        }
    });
    changes.chain(edit(number)).chain([count]).collect()
}

/// Prepares one value, and commits one that is a few batches old, in place of one that is many.
fn edit(number: u64) -> Vec<Change> {
    const PREPARED_FOR: u64 = 5;
    const KEYS: u64 = 23;
    // Half of them are large enough to lie in the files of values.
    let body = |number: u64| number.to_be_bytes().repeat([40, 200][number as usize % 2]);
    let value = |number: u64, head: &[u8]| Bytes::from([head, &body(number)].concat());
    let mut changes = vec![Change::Put {
        table: Table::Intents,
        key: number.to_be_bytes().into(),
        value: value(number, b""),
    }];
    if let Some(number) = number.checked_sub(PREPARED_FOR) {
        let (id, key) = (number.to_be_bytes().to_vec(), (number % KEYS * 80).to_be_bytes()[6..].to_vec());
        // Other changes may have reached the row meanwhile, and then the hint is wrong.
        let older = value(number.wrapping_sub(KEYS), b"head");
        let newest = Source { table: Table::Current, key: key.clone(), bytes: 0..older.len() };
        let intent = Source { table: Table::Intents, key: id.clone(), bytes: 0..value(number, b"").len() };
        changes.extend([
            Change::Repeat { table: Table::History, key: id.clone(), value: older, source: newest },
            Change::Repeat { table: Table::Current, key, value: value(number, b"head"), source: intent },
            Change::Delete { table: Table::Intents, key: id },
        ]);
    }
    changes
}

#[derive(Default)]
struct Model(BTreeMap<(Table, Vec<u8>), Bytes>);

impl Model {
    fn rows(&self, table: Table, start: &[u8], end: Option<&[u8]>) -> Vec<(Vec<u8>, Bytes)> {
        let onward = self.0.range((table, start.to_vec())..);
        let within = onward.take_while(|((of, key), _)| *of == table && end.is_none_or(|end| key[..] < *end));
        within.map(|((_, key), value)| (key.clone(), value.clone())).collect()
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Put { table, key, value } | Change::Repeat { table, key, value, .. } => {
                drop(self.0.insert((table, key), value))
            }
            Change::Retire { .. } | Change::Ingest { .. } => {
                unreachable!("heads.rs and ingestion.rs test those")
            }
            Change::Delete { table, key } => drop(self.0.remove(&(table, key))),
            Change::DeleteRange { table, start, end } => {
                for (key, _) in self.rows(table, &start, end.as_deref()) {
                    self.0.remove(&(table, key));
                }
            }
        }
    }

    fn compare(
        &self,
        store: &DiskStore,
        (table, start, end): (Table, Vec<u8>, Option<Vec<u8>>),
        rng: &mut Rng,
    ) {
        assert_eq!(store.get(table, &start).as_ref(), self.0.get(&(table, start.clone())));
        let direction = if rng.bool() { Direction::Ascending } else { Direction::Descending };
        let mut seen = Vec::new();
        store.scan(table, &start, end.as_deref(), direction, &mut |key, value| {
            seen.push((key.to_vec(), Bytes::copy_from_slice(value)));
            ControlFlow::Continue(())
        });
        if direction == Direction::Descending {
            seen.reverse();
        }
        assert!(seen == self.rows(table, &start, end.as_deref()), "{start:?}..{end:?} {direction:?}");
    }
}

/// Opens the store, checks it against the batches that it claims to hold, and says how many those are.
fn recover(path: &Path, sizes: Sizes, rng: &mut Rng) -> (DiskStore, Model, u64) {
    let store = DiskStore::open_with(Folder::claim(path).unwrap(), sizes).unwrap();
    assert!(!store.replaces_damaged());
    let found =
        store.get(Table::Meta, COUNT).map_or(0, |count| str::from_utf8(&count).unwrap().parse().unwrap());
    let mut model = Model::default();
    (1..=found).flat_map(batch).for_each(|change| model.apply(change));
    TABLES
        .into_iter()
        .chain(STATIONS)
        .for_each(|table| model.compare(&store, (table, Vec::new(), None), rng));
    (store, model, found)
}

/// Prints how many batches are sure to last, which may therefore never fall.
fn work(path: &Path, rng: &mut Rng) {
    let sizes = Sizes { cache: (1 << 20) >> rng.u8(..12), wal_file: (512 << 10) >> rng.u8(..6) };
    println!("\nopening");
    let (mut store, mut model, found) = recover(path, sizes, rng);
    let (written, syncer) = (&*Box::leak(Box::new(AtomicU64::new(found))), store.syncer());
    thread::spawn(move || {
        loop {
            let before = written.load(SeqCst);
            syncer.sync();
            println!("{before}");
        }
    });
    for number in found + 1.. {
        store.write(batch(number));
        written.store(number, SeqCst);
        batch(number).into_iter().for_each(|change| model.apply(change));
        (0..8).for_each(|_| model.compare(&store, span(rng), rng));
    }
}

/// Kills a worker soon after it has printed so many lines, and gives the numbers that it printed.
fn run_and_kill(path: &Path, lines: usize, rng: &mut Rng) -> Vec<u64> {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--nocapture", "a_kill_at_any_moment"]).env(WORK_IN, path).stdout(Stdio::piped());
    let mut worker = command.spawn().unwrap();
    let output = BufReader::new(worker.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut output = output.skip_while(|line| line != "opening");
    let early: Vec<_> = output.by_ref().take(lines).collect();
    thread::sleep(Duration::from_micros(rng.u64(..40_000)));
    worker.kill().unwrap();
    assert_eq!(worker.wait().unwrap().signal(), Some(9), "the worker failed");
    early.into_iter().chain(output).filter_map(|line| line.parse().ok()).collect()
}

/// Overwrites some of the newest WAL file's sectors beyond the last sync, as lost power may.
fn tear(store: &Path, rng: &mut Rng) {
    let start = *files::list(store).unwrap().last().unwrap();
    let synced = SyncPointFile::open(store).unwrap().get().unwrap();
    let unsynced_from = synced.offset_in(start) as usize;
    let wal = files::path(store, start);
    let mut bytes = fs::read(&wal).unwrap();
    for sector in bytes[unsynced_from..].chunks_mut(SECTOR) {
        if rng.u8(..8) == 0 {
            sector.fill(rng.u8(..2));
        }
    }
    fs::write(wal, bytes).unwrap();
}

#[test]
fn a_kill_at_any_moment_leaves_a_prefix_with_all_that_was_synced() {
    if let Some(path) = env::var_os(WORK_IN) {
        return work(path.as_ref(), &mut Rng::new());
    }
    let rng = &mut Rng::new();
    let (dir, mut lasting) = (tempfile::tempdir().unwrap(), 0);
    for _ in 0..24 {
        let printed = run_and_kill(dir.path(), if rng.bool() { 1 } else { rng.usize(2..8) }, rng);
        for &synced in &printed {
            assert!(synced >= lasting, "{lasting} batches were synced, and {synced} are left");
            lasting = synced;
        }
        if !printed.is_empty() {
            tear(&dir.path().join("store"), rng);
        }
    }
    assert!(recover(dir.path(), Sizes::default(), rng).2 >= lasting);
}

#[test]
fn a_wal_file_does_not_end_while_it_is_empty() {
    let dir = tempfile::tempdir().unwrap();
    let (rng, sizes) = (&mut Rng::with_seed(0), Sizes { cache: 0, wal_file: 0 });
    let (mut store, ..) = recover(dir.path(), sizes, rng);
    store.write(batch(1));
    (0..2).for_each(|_| store.syncer().sync());
    drop(store);
    assert_eq!(recover(dir.path(), sizes, rng).2, 1);
}

#[test]
fn a_first_start_that_was_cut_short_is_no_damage() {
    let dir = tempfile::tempdir().unwrap();
    drop(Folder::claim(dir.path()).unwrap());
    fs::create_dir(dir.path().join("store")).unwrap();
    fs::write(dir.path().join("store/MANIFEST-000001"), "torn").unwrap();
    recover(dir.path(), Sizes::default(), &mut Rng::with_seed(0));
}
