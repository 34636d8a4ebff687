//! A bulk file is visible at once, is as durable as any other write, and reaches RocksDB as a table file of its own.

use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::Barrier;
use std::time::{Duration, Instant};
use std::{fs, iter, thread};

use fastrand::Rng;
use nix::sys::resource::{UsageWho, getrusage};
use torc_protocol::bulk_file::BulkWriter;
use torc_protocol::keys::{Direction, KeyRange};
use torc_protocol::memory_store::Memory;
use torc_protocol::packing::Packing;
use torc_protocol::store::{BulkCommit, Change, Extent, Ingestion, Miss, Source, Store, Table, Visitor};
use torc_protocol::time::Timestamp;
use torc_storage::{DiskStore, Folder, Sizes};

use crate::noise::noise;

const TABLES: [Table; 3] = [Table::Current, Table::ChangeIndex, Table::History];
const KEYS: u16 = 2000;

fn open(path: &Path, cache: usize, wal_file: usize) -> DiskStore {
    DiskStore::open_with(Folder::claim(path).unwrap(), Sizes { cache, wal_file }).unwrap()
}

pub fn key(number: u16) -> Vec<u8> {
    [&b"k"[..], &number.to_be_bytes()].concat()
}

/// The file has one more key at each end, which must be left out. Some 400 keys are worth a table file.
pub fn ingestion_of(numbers: Range<u16>, at: u64) -> Ingestion {
    let mut writer = BulkWriter::new(Packing::Never);
    for number in numbers.start - 1..=numbers.end {
        let value = noise(at + u64::from(number), [0, 900, 1500][usize::from(number % 3)]);
        writer.push(&key(number), &value).unwrap();
    }
    let range = KeyRange::new(key(numbers.start), key(numbers.end));
    let commit = BulkCommit { range, at: Timestamp(at << 16), heads: [vec![at as u8; 24], Vec::new()] };
    Ingestion { file: writer.cut().unwrap(), commit }
}

/// Empties the file's spans first, and passes it through an intent.
pub fn replacing(ingestion: Ingestion, has_source: bool) -> Vec<Change> {
    let (range, file) = (&ingestion.commit.range, ingestion.file.bytes());
    let ((start, end), (table, key)) = (ingestion.span_of_changes(), (Table::Intents, vec![1]));
    let source = has_source.then(|| Source { table, key: key.clone(), bytes: 0..file.len() });
    vec![
        Change::DeleteRange {
            table: Table::Current,
            start: range.start.to_vec(),
            end: range.end.key().map(|end| end.to_vec()),
        },
        Change::DeleteRange { table: Table::ChangeIndex, start, end: Some(end) },
        Change::Put { table, key: key.clone(), value: file.clone() },
        Change::Ingest { ingestion: ingestion.into(), source },
        Change::Delete { table, key },
    ]
}

fn batch(rng: &mut Rng, at: u64) -> Vec<Change> {
    let (table, first) = (Table::Current, rng.u16(1..KEYS));
    let put = Change::Put { table, key: key(first), value: noise(at, [10, 3000][rng.usize(..2)]) };
    match rng.u8(..20) {
        0 | 1 => replacing(ingestion_of(first..first + [1, 30, 450][rng.usize(..3)], at), rng.bool()),
        2 => vec![Change::DeleteRange { table, start: key(first / 2), end: rng.bool().then(|| key(first)) }],
        3..8 => vec![Change::Delete { table, key: key(first) }],
        8..16 => vec![Change::Retire { key: key(first), from: key(first) }],
        _ => vec![Change::Retire { key: key(first), from: key(first) }, put],
    }
}

fn first_rows(limit: usize, scan: impl FnOnce(Visitor)) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    scan(&mut |key, value| {
        rows.push((key.to_vec(), value.to_vec()));
        if rows.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    rows
}

pub fn everything(store: &dyn Store) -> [Vec<(Vec<u8>, Vec<u8>)>; 3] {
    TABLES.map(|table| {
        first_rows(usize::MAX, |visit| store.scan(table, &[], None, Direction::Ascending, visit))
    })
}

fn compare(store: &DiskStore, model: &Memory, rng: &mut Rng) {
    let (table, start, end) = (TABLES[rng.usize(..3)], key(rng.u16(..KEYS)), key(rng.u16(..KEYS)));
    let (start, end) =
        if table == Table::ChangeIndex { (&[][..], None) } else { (&start[..], Some(&end[..])) };
    let direction = if rng.bool() { Direction::Ascending } else { Direction::Descending };
    let (limit, way) = ([1, 20, 500][rng.usize(..3)], rng.u8(..4));
    let [seen, expected] = [store as &dyn Store, model].map(|it| {
        first_rows(limit, |visit| match way {
            0 => it.scan(table, start, end, direction, visit),
            1 => it.export(start, end, visit),
            2 => _ = it.get(table, start).map(|value| visit(start, &value)),
            _ => _ = it.head(table, start).map(|head| visit(start, &head.length.to_le_bytes())),
        })
    });
    assert!(seen == expected, "{table:?} {start:?}..{end:?} {direction:?}, in way {way}");
}

/// Checkpoints run meanwhile, and loads come late. A pointer that was miscounted would lose a file or keep one.
#[test]
fn bulk_files_agree_with_an_ordered_map_and_leave_no_file_behind() {
    let dir = tempfile::tempdir().unwrap();
    let (mut rng, mut model, mut clock) = (Rng::with_seed(1), Memory::default(), 0..);
    for (cache, wal_file) in [(0, 1 << 20), (64 << 20, 4 << 20), (256 << 10, 1 << 20), (64 << 20, 64 << 10)] {
        let mut store = open(dir.path(), cache, wal_file);
        assert!(everything(&store) == everything(&model));
        let mut under_way = Vec::new();
        for at in clock.by_ref().take(500) {
            (0..4).for_each(|_| compare(&store, &model, &mut rng));
            let (key, go_on) = (key(rng.u16(..KEYS)), &mut |_: &[u8], _: &[u8]| ControlFlow::Continue(()));
            let miss = match rng.u8(..3) {
                0 => store.try_get(Table::Current, &key).err(),
                1 => store.try_scan(Table::Current, &key, None, Direction::Ascending, go_on).err(),
                _ => store.try_export(&key, None, go_on).err(),
            };
            under_way.extend(miss.map(|miss| store.loader().load(miss, 40)));
            let batch = batch(&mut rng, at);
            store.write(batch.clone());
            model.write(batch);
            match rng.u8(..8) {
                0 | 1 => store.syncer().sync(),
                2 => store.learn(std::mem::take(&mut under_way)),
                _ => {}
            }
        }
    }
    let mut store = open(dir.path(), 0, 1 << 20);
    store.write(TABLES.map(|table| Change::DeleteRange { table, start: Vec::new(), end: None }).into());
    drop(store);
    drop(open(dir.path(), 0, 1 << 20));
    let names = fs::read_dir(dir.path().join("store"))
        .unwrap()
        .map(|it| it.unwrap().file_name().into_string().unwrap());
    assert_eq!(
        Vec::from_iter(names.filter(|name| name.contains("values") || name.contains("ingest"))),
        [""; 0]
    );
}

/// Another thread loads the spans of two files again and again, while one batch ingests both.
#[test]
fn no_load_that_runs_during_an_ingestion_hides_a_file() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, mut model) = (open(dir.path(), 64 << 20, 64 << 20), Memory::default());
    for round in 0..400 {
        let files = [1, 5].map(|first| ingestion_of(8 * round + first..8 * round + first + 2, round.into()));
        let (start, end) = files[usize::from(round % 2)].span_of_changes();
        let (table, direction) = (Table::ChangeIndex, Direction::Ascending);
        let miss = Miss::Scan { table, start, end: Some(end), direction, extent: Extent::Whole };
        let batch = Vec::from(files.map(|it| Change::Ingest { ingestion: it.into(), source: None }));
        model.write(batch.clone());
        let (loader, has_begun) = (store.loader(), Barrier::new(2));
        let last_without_the_file = thread::scope(|scope| {
            let loading = scope.spawn(|| {
                has_begun.wait();
                iter::repeat_with(|| loader.load(miss.clone(), 40)).take_while(|it| it.rows.is_empty()).last()
            });
            has_begun.wait();
            thread::sleep(Duration::from_micros(200));
            store.write(batch);
            loading.join().unwrap()
        });
        store.learn(Vec::from_iter(last_without_the_file));
    }
    assert!(everything(&store) == everything(&model));
}

/// The checkpoint has a wipe, a bulk file, and changes to its rows. If it is cut short, it is repeated from the WAL.
fn cut_the_power_in_an_ingestion(files: &str) {
    let open = |path: &Path| open(path, 0, 64 << 20);
    if let Some(path) = crate::child::child_folder() {
        return drop(open(&path));
    }
    let mut batch = replacing(ingestion_of(1..400, 1), true);
    batch.push(Change::Delete { table: Table::Current, key: key(2) });
    batch.push(Change::Put { table: Table::Current, key: key(5), value: noise(0, 2000) });
    let (original, mut model) = (tempfile::tempdir().unwrap(), Memory::default());
    model.write(batch.clone());
    let mut store = open(original.path());
    store.write(batch);
    store.syncer().sync();
    drop(store);
    let writes = crate::power_cut::during_each_whole_write(original.path(), files, |path, _| {
        for _before_and_after_the_checkpoint in 0..2 {
            assert!(everything(&open(path)) == everything(&model));
        }
        // A pointer that the ledger does not count would end the process.
        open(path).write(vec![Change::DeleteRange { table: Table::Current, start: Vec::new(), end: None }]);
        drop(open(path));
    });
    assert!(writes > 0, "nothing was written to {files}");
}

#[test]
fn an_ingestion_outlasts_a_power_cut_in_its_table_file() {
    cut_the_power_in_an_ingestion("/store/ingesting/");
}

#[test]
fn an_ingestion_outlasts_a_power_cut_in_any_manifest() {
    cut_the_power_in_an_ingestion("/store/MANIFEST-");
}

/// RocksDB compacts only as further writes come in.
#[test]
fn an_idle_store_gives_back_the_room_of_a_deleted_range() {
    delete_a_range_and_idle(0);
}

/// The first start checkpoints the deletion, and the second finds it only in the tables.
#[test]
fn the_room_of_a_deleted_range_comes_back_after_restarts_too() {
    delete_a_range_and_idle(2);
}

fn delete_a_range_and_idle(restarts: usize) {
    let folder = tempfile::tempdir().unwrap();
    let mut store = open(folder.path(), 1 << 20, 1 << 20);
    let table_bytes = || -> u64 {
        let files = fs::read_dir(folder.path().join("store")).unwrap().map(|entry| entry.unwrap().path());
        let tables = files.filter(|path| path.extension().is_some_and(|it| it == "sst"));
        tables.filter_map(|path| Some(fs::metadata(path).ok()?.len())).sum()
    };
    let idle_until = |store: &mut DiskStore, wanted: Range<u64>| {
        let began = Instant::now();
        while !wanted.contains(&table_bytes()) {
            assert!(began.elapsed().as_secs() < 120, "the tables have {} bytes", table_bytes());
            store.tidy();
            store.syncer().sync();
            thread::sleep(Duration::from_millis(10));
        }
    };
    let table = Table::Current;
    let put = |number| Change::Put { table, key: key(number), value: noise(number.into(), 500) };
    store.write((0..16_000).map(put).collect());
    idle_until(&mut store, 8_000_000..u64::MAX);
    store.write(vec![Change::DeleteRange { table, start: key(1), end: None }]);
    for _ in 0..restarts {
        drop(store);
        store = open(folder.path(), 1 << 20, 1 << 20);
    }
    idle_until(&mut store, 0..1 << 20);
    assert_eq!(everything(&store)[0].len(), 1);
}

/// Earlier versions let a file of the WAL take that many, and it must still be replayed.
#[test]
fn a_long_change_index_is_checkpointed_in_parts_and_comes_out_the_same() {
    let dir = tempfile::tempdir().unwrap();
    let long_key = |file: u16, row: u16| [key(file), vec![0; 4000], key(row)].concat();
    let peak_mib = || getrusage(UsageWho::RUSAGE_SELF).unwrap().max_rss() >> 10;
    let (mut store, before) = (open(dir.path(), 1 << 20, 1 << 30), peak_mib());
    for file in 0..30 {
        let mut writer = BulkWriter::new(Packing::Never);
        (0..1000).for_each(|row| _ = writer.push(&long_key(file, row), b"").unwrap());
        let file = writer.cut().unwrap();
        let commit = BulkCommit { range: file.range(), at: Timestamp(1), heads: [vec![1; 24], Vec::new()] };
        let ingestion = Ingestion { file, commit };
        let mut last = Vec::new();
        ingestion.visit_changes(|key, _| key.clone_into(&mut last));
        let deletion = Change::Delete { table: Table::ChangeIndex, key: last };
        store.write(vec![Change::Ingest { ingestion: ingestion.into(), source: None }, deletion]);
    }
    for _ in 0..2 {
        store.syncer().sync();
        drop(store);
        store = open(dir.path(), 1 << 20, 1 << 30);
    }
    println!("it took {} MiB", peak_mib() - before);
    assert!(peak_mib() - before < 650);
    let mut rows = 0;
    store.scan(Table::ChangeIndex, &[], None, Direction::Ascending, &mut |_, _| {
        rows += 1;
        ControlFlow::Continue(())
    });
    assert_eq!(rows, 30 * 999);
}
